package raftlog

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The log is freed from its old end, so one stream whose base cannot move would keep all of it.
// Such a stream spills: its entries are copied to a file of their own, and are read from there.
//
//  1. The file is synced, and so is its name.
//  2. A record names it. From that record on, the stream needs its entries' segments no more.
//  3. When the base has passed those entries, or an append has replaced them, the stream lets go of
//     the file, once no consumer needs it. It is deleted once that batch is durable.
//
// Open deletes the files that no stream names, which a crash in step 1 or 3 leaves behind.
const (
	spillPrefix = "spill-"
	spillTemp   = ".tmp"
	// spillChunk is how much of a spill is in memory at a time while it is written.
	spillChunk = 1 << 20
)

// A spillFile holds consecutive entries of one stream, encoded as in a record.
type spillFile struct {
	id            uint64
	hash, outline uint64 // as those of a batch
	// first is the index of entries[0], whose positions are offsets in the file. Those after last
	// have been replaced since.
	first, last uint64
	entries     []entryRef
	size        int64
	// namedUntil is the batch in which the stream let go of the file.
	namedUntil int64
}

func (f *spillFile) has(i uint64) bool { return f != nil && f.first <= i && i <= f.last }

func (s *segments) spillPath(id uint64) string {
	return path.Join(s.dir, fmt.Sprintf("%s%016x", spillPrefix, id))
}

func isSpill(name string) bool { return strings.HasPrefix(name, spillPrefix) }

// remove also deletes what a failed Run may have left.
func (f *spillFile) remove(files *segments) error {
	name := files.spillPath(f.id)
	if f.namedUntil == nowhere {
		if err := files.fs.RemoveAll(name + spillTemp); err != nil {
			return err
		}
	}
	return files.fs.RemoveAll(name)
}

// Spill is the copying of a stream's entries out of the shared segments.
type Spill struct {
	stream *Stream
	file   *spillFile
	reads  []*Read
	// newest is the last of the entries. While the stream has it, it has all the others too.
	newest  entryRef
	written bool
}

// Spill prepares to copy the durable entries above the base. It returns nil if that would not
// lower the stream's Age. The Spill must be run, and then given to [Log.FinishSpill], before the
// stream starts another.
func (s *Stream) Spill() *Spill {
	l := s.log
	if s.oldestNeeded() >= l.synced {
		return nil
	}
	l.lastSpill++
	file := &spillFile{id: l.lastSpill, first: s.base.Index + 1, last: s.base.Index}
	sp := &Spill{stream: s, file: file}
	for {
		r := s.Read(file.last+1, s.Last()+1, spillChunk)
		if r == nil {
			sp.newest = s.entries[file.last-s.first]
			return sp
		}
		sp.reads, file.last = append(sp.reads, r), file.last+uint64(len(r.entries))
	}
}

// Run writes the file. If it fails, the entries simply stay where they are.
func (sp *Spill) Run() error {
	files := sp.reads[0].segments
	name := files.spillPath(sp.file.id)
	// Synced before any record names it, or a power loss could take the only copy of the entries.
	err := disk.Publish(files.fs, name, name+spillTemp, sp.fill)
	for _, r := range sp.reads {
		r.finished.Store(true)
	}
	sp.written = err == nil
	return err
}

func (sp *Spill) fill(to disk.File) error {
	file, hash, outline := sp.file, xxh3.New(), xxh3.New()
	var b []byte
	for _, r := range sp.reads {
		entries, err := r.Run()
		if err != nil {
			return err
		}
		b, file.entries = encodeEntries(b[:0], file.size, entries, file.entries)
		if _, err := to.WriteAt(b, file.size); err != nil {
			return err
		}
		_, _ = hash.Write(b) // cannot fail
		hashOutline(outline, b, file.size, file.entries[len(file.entries)-len(entries):])
		file.size += int64(len(b))
	}
	file.hash, file.outline = hash.Sum64(), outline.Sum64()
	return nil
}

// FinishSpill tells the log that sp's Run returned. The file is used only if the stream still needs
// those very entries.
func (l *Log) FinishSpill(sp *Spill) {
	s, file := sp.stream, sp.file
	if !sp.written || !file.has(s.base.Index+1) || file.last > s.Last() ||
		s.entries[file.last-s.first] != sp.newest {
		file.namedUntil = nowhere
		l.staleSpills = append(l.staleSpills, file)
		return
	}
	s.setSpill(file)
	s.setBase(s.base)
	l.appendBase(recordBase, s)
}

// SpilledSize returns the size of the spill files. MaxSize has room for one segment's worth.
func (l *Log) SpilledSize() int64 { return l.spilled }

// setSpill replaces the stream's file. The entries that only the old one had are forgotten.
func (s *Stream) setSpill(file *spillFile) {
	l := s.log
	if old := s.spill; old != nil {
		end := old.last + 1
		if file != nil {
			end = min(end, file.first)
		}
		if end > max(old.first, s.first) {
			s.drop(int(end - s.first))
		}
		old.namedUntil = l.openAt
		l.staleSpills = append(l.staleSpills, old)
		l.spilled, l.permanent = l.spilled-old.size, l.permanent-maxOverhead
	}
	if s.spill = file; file != nil {
		l.spilled, l.permanent = l.spilled+file.size, l.permanent+maxOverhead
	}
}

// cutSpill notes that the entries from index on are being replaced.
func (s *Stream) cutSpill(index uint64) {
	if s.spill != nil {
		s.spill.last = min(s.spill.last, index-1)
	}
}

// spillSpent reports whether the stream has a file of which it needs nothing.
func (s *Stream) spillSpent() bool {
	return s.spill != nil && s.spill.last < max(s.spill.first, s.base.Index+1)
}

// dropSpentSpill lets go of such a file, unless its entries are held for the consumer. It then goes when they are
// released, or as the log would have let go of them.
func (s *Stream) dropSpentSpill() {
	if !s.spillSpent() {
		return
	}
	held := s.log.holdUpTo > 0 && len(s.earlier) > 0 && s.earlier[0].Index < s.spill.last && s.spill.first <= s.spill.last
	if !held {
		s.setSpill(nil)
	}
}

// takeDeletable returns the stale files that no durable record names and no Read uses.
func (l *Log) takeDeletable() (files []*spillFile) {
	l.staleSpills = slices.DeleteFunc(l.staleSpills, func(f *spillFile) bool {
		free := f.namedUntil < l.synced &&
			!slices.ContainsFunc(l.reads, func(r *Read) bool { return r.spill == f })
		if free {
			files = append(files, f)
		}
		return free
	})
	return files
}

// loadSpill puts the entries of the file that replay found named in front of those that it found.
// It returns the index of the last that has rotted there, or zero.
func (s *Stream) loadSpill(present []string) (rotten uint64, err error) {
	file, spent := s.spill, s.spillSpent()
	if s.spill = nil; file == nil || spent {
		return 0, nil
	}
	name := s.log.segments.spillPath(file.id)
	if !slices.Contains(present, path.Base(name)) {
		return 0, fmt.Errorf("%w: %s is missing", ErrDamaged, name)
	}
	b, err := s.log.segments.readFile(name)
	if err != nil {
		return 0, err
	}
	d, whole := file.index(b), xxh3.Hash(b) == file.hash
	if !whole && (d.bad || hashOutline(xxh3.New(), b, 0, file.entries).Sum64() != file.outline) {
		s.log.survived = fmt.Errorf("%w: %s is not as it was written", ErrDamaged, name)
		mended := s.log.segments.mendOutline(b, d, file.entries, file.hash)
		if mended == nil {
			return 0, s.log.survived
		}
		d = file.index(mended)
	}
	if len(s.entries) == 0 {
		s.first = file.last + 1
	}
	if d.bad || file.last-file.first >= uint64(len(file.entries)) ||
		s.first > file.last+1 || s.Last() < file.last {
		return 0, fmt.Errorf("%s is %w", name, disk.ErrUnknownFormat)
	}
	for i := file.first; i <= file.last && !whole; i++ {
		if !file.entries[i-file.first].intact(b, 0) {
			rotten = i
		}
	}
	if s.first > file.first {
		freed := slices.Clone(file.entries[:s.first-file.first])
		for i := range freed {
			freed[i].pos = nowhere
		}
		s.first, s.entries = file.first, append(freed, s.entries...)
	}
	s.setSpill(file)
	return rotten, nil
}

// index finds the entries in the file's bytes.
func (f *spillFile) index(b []byte) *decoder {
	d := newDecoder(b, 0)
	for f.size, f.entries = d.end, nil; len(d.rest) > 0; {
		f.entries = append(f.entries, d.entry())
	}
	return d
}

// sweepSpills deletes the files that no stream names. The log must be durable as it was read.
func (l *Log) sweepSpills(names []string) (err error) {
	files, named := l.segments, map[string]bool{}
	for _, s := range l.streams {
		if s.spill != nil {
			named[files.spillPath(s.spill.id)] = true
			l.lastSpill = max(l.lastSpill, s.spill.id)
		}
	}
	for _, name := range names {
		if full := path.Join(files.dir, name); isSpill(name) && !named[full] {
			err = errors.Join(err, files.fs.RemoveAll(full))
		}
	}
	return err
}

// A spillReader is a source that opens its file on first use.
type spillReader struct {
	fs   disk.FS
	name string
	cursor
}

func (r *spillReader) readAt(buf []byte, pos int64) (err error) {
	if r.file == nil {
		if r.file, err = r.fs.Open(r.name, disk.Existing); err != nil {
			return err
		}
	}
	return readPart(r.file, buf, pos)
}
