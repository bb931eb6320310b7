package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// Open needs every record, but no entry's data, which is nearly all of the log. So the outlines of about
// a segment's batches are also kept in a file, named by the position of the first:
//
//	file:  | compressed batches | header of the last 40 | hash of both 8 |
//	batch: | size of the outline 4 | outline |
//
// These files are a cache. One is believed only if its segments are there, and the last header is on
// the disk as it says. In place of any other, Open reads the batches themselves.

// outlines gathers those files.
type outlines struct {
	// open has the durable batches since the last of ready.
	open outlineFile
	// ready wait for a chore.
	ready []outlineFile
}

type outlineFile struct {
	start   int64
	batches []byte
	last    header
}

// outlineOf yields b without the data of the entries in it. b begins at start.
func outlineOf(b []byte, start int64, entries []entryRef, yield func([]byte)) {
	var from int64
	for _, e := range entries {
		yield(b[from : e.pos+crcSize-start])
		from = e.end() - start
	}
	yield(b[from:])
}

// noteOutline takes the next batch that is durable.
func (l *Log) noteOutline(h header, records []byte, entries []entryRef) {
	files, f := l.segments, &l.outlines.open
	if files.outlineDir == "" {
		return
	}
	if len(f.batches) == 0 {
		f.start = h.pos
	}
	sizeAt := len(f.batches)
	f.batches, f.last = le.AppendUint32(f.batches, 0), h
	outlineOf(records, h.pos+headerSize, entries, func(part []byte) { f.batches = append(f.batches, part...) })
	le.PutUint32(f.batches[sizeAt:], uint32(len(f.batches)-sizeAt-4))

	end := h.pos + roundUp(h.length)
	switch {
	case int64(len(f.batches)) > files.size/2:
		*f = outlineFile{} // it would save little
	case files.startOf(end) > f.start && len(entries) > 0: // without any, two histories may share a batch
		l.outlines.ready = append(l.outlines.ready, *f)
		*f = outlineFile{batches: make([]byte, 0, len(f.batches)*9/8)}
	}
}

// outlineSuffix tells this log's files, in this build's format, from others.
func (s *segments) outlineSuffix() string { return fmt.Sprintf("-%016x.%d", s.id, format.LogOutline) }

func (s *segments) outlinePath(start int64) string {
	return path.Join(s.outlineDir, fmt.Sprintf("%016x", start)+s.outlineSuffix())
}

// saveOutlines writes some files, and deletes those that no segment needs. A failure costs only time at
// the next start, so none is reported but that of a sync.
func (s *segments) saveOutlines(files []outlineFile) error {
	if s.outlineDir == "" {
		return nil
	}
	names, _ := s.fs.List(s.outlineDir)
	for _, name := range names {
		name = path.Join(s.outlineDir, name)
		if name < s.outlinePath(s.first.Load()) || !strings.HasSuffix(name, s.outlineSuffix()) {
			_ = s.fs.RemoveAll(name)
		}
	}
	for _, f := range files {
		data := append(s2.Encode(nil, f.batches), make([]byte, headerSize)...)
		f.last.put(data[len(data)-headerSize:], s.id)
		_ = s.fs.MkdirAll(s.outlineDir)
		// Without the sync, the start after a power loss would have half a minute of the log to read.
		err := disk.WriteFile(s.fs, s.outlinePath(f.start), le.AppendUint64(data, xxh3.HashSeed(data, uint64(f.start))))
		if errors.Is(err, disk.ErrSync) {
			return err
		}
	}
	return nil
}

// readOutlines returns the batches of the file that begins at start, or nil if there is none to believe.
func (s *segments) readOutlines(start int64) []byte {
	data, err := disk.ReadFile(s.fs, s.outlinePath(start))
	hashAt := len(data) - 8
	if err != nil || hashAt < headerSize || le.Uint64(data[hashAt:]) != xxh3.HashSeed(data[:hashAt], uint64(start)) {
		return nil
	}
	last := data[hashAt-headerSize : hashAt]
	h, ours := parseHeader(last, int64(le.Uint64(last)), s.id)
	if !ours {
		return nil
	}
	var c cursor
	defer c.close()
	for pos := s.startOf(start); pos < h.pos+h.length; pos += s.size {
		f, err := c.seek(s, pos, disk.Scattered)
		if err != nil {
			return nil
		}
		if size, _ := f.Size(); size < s.size {
			return nil
		}
		if found := make([]byte, headerSize); pos == s.startOf(h.pos) &&
			(readPart(f, found, h.pos-pos) != nil || !bytes.Equal(found, last)) {
			return nil
		}
	}
	batches, _ := s2.Decode(nil, data[:hashAt-headerSize])
	return batches
}

// replayOutlines replays the file that begins at the open batch, and reports whether there is one.
func (r *recovery) replayOutlines() (found bool, _ error) {
	l := r.log
	i, listed := slices.BinarySearch(r.outlines, l.openAt)
	if !listed || l.openAt < r.lostTo {
		return false, nil
	}
	batches := l.segments.readOutlines(l.openAt)
	if found = len(batches) > 0; found {
		l.outlines.open, r.pastOutlines = outlineFile{}, i == len(r.outlines)-1
	}
	for len(batches) > 0 {
		outline := batches[4:][:le.Uint32(batches)]
		d := newDecoder(outline, l.openAt+headerSize)
		d.outline, batches = true, batches[4+len(outline):]
		if err := r.replayBatch(d); err != nil {
			return false, err
		}
	}
	return found, nil
}

// listOutlines returns the positions at which files begin.
func (s *segments) listOutlines() (starts []int64) {
	if s.outlineDir == "" {
		return nil
	}
	names, _ := s.fs.List(s.outlineDir)
	for _, name := range names {
		var start int64
		if _, err := fmt.Sscanf(name, "%016x", &start); err == nil && strings.HasSuffix(name, s.outlineSuffix()) {
			starts = append(starts, start)
		}
	}
	return starts
}
