package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// A segment's name holds all there is to know about it: its position, its size, the log's id and
// the format's version. The file holds only log bytes, so recycling it is just a rename.
const (
	nameFormat = "%016x-%x-%016x" + nameSuffix
	nameSuffix = format.LogSuffix
	tempName   = "segment.tmp"
)

// segments is the files that hold the positions in [first, end). Each has its full size, and names
// change one at a time with a sync in between, so no crash leaves a short file or a gap.
type segments struct {
	fs   disk.FS
	dir  string
	id   uint64
	size int64
	// maxSize bounds end-first, unless a batch needs more. It is a multiple of size.
	maxSize atomic.Int64
	// outlineDir is [Options.Outlines].
	outlineDir string

	naming     sync.Mutex // held, over I/O, to change first or end
	first, end atomic.Int64

	// freeing is how far the first segment has got on its way out. It is guarded by naming.
	freeing freeing
	// lost is where the last file ends that Open found missing or short. Up to there, none
	// is recycled.
	lost int64
	// hashedToMend and someReadable belong to Open too: see mend.go.
	hashedToMend int64
	someReadable bool

	writer cursor // belongs to the batch being written
	blank  blankSpace
}

// freeing is a change of name that is made, and not yet synced.
type freeing uint8

const (
	notFreeing freeing = iota
	deleted
	recycled
)

// findSegments lists the files in dir, and changes nothing. There may be none, or gaps.
func findSegments(fs disk.FS, dir string, size int64) (s *segments, names []string, err error) {
	if names, err = fs.List(dir); err != nil {
		return nil, nil, err
	}
	if err := checkVersions(dir, names); err != nil {
		return nil, nil, err
	}
	s = &segments{fs: fs, dir: dir, id: rand.Uint64(), size: size}
	var strange string
	var damage error
	for _, name := range names {
		switch {
		case isSegment(name):
			damage = cmp.Or(damage, s.adopt(name))
		case !Makes(name) && name != disk.LostAndFound:
			strange = name
		}
	}
	switch {
	case s.end.Load() > 0:
	case strange != "":
		return nil, nil, fmt.Errorf("%s is %w", path.Join(dir, strange), disk.ErrUnknownFormat)
	case slices.ContainsFunc(names, isSpill), slices.Contains(names, slotsName):
		damage = fmt.Errorf("%w: all segments are missing", ErrDamaged)
	}
	return s, names, damage
}

var anyVersion = regexp.MustCompile(`\.v[0-9]+$`)

func checkVersions(dir string, names []string) error {
	for _, name := range names {
		if anyVersion.MatchString(name) && !isSegment(name) {
			return fmt.Errorf("%s is %w", path.Join(dir, name), disk.ErrUnknownFormat)
		}
	}
	return nil
}

// CheckFormat returns disk.ErrUnknownFormat if the names in dir show that another build has had it.
// It leaves all other errors for Open to find.
func CheckFormat(fs disk.FS, dir string) error {
	names, _ := fs.List(dir)
	return checkVersions(dir, names)
}

func parseName(name string) (start, size int64, id uint64, ok bool) {
	fields := strings.Split(strings.TrimSuffix(name, nameSuffix), "-")
	if len(fields) != 3 {
		return 0, 0, 0, false
	}
	// A field that does not parse does not print as it was.
	start, _ = strconv.ParseInt(fields[0], 16, 64)
	size, _ = strconv.ParseInt(fields[1], 16, 64)
	id, _ = strconv.ParseUint(fields[2], 16, 64)
	return start, size, id, name == fmt.Sprintf(nameFormat, start, size, id) &&
		start >= 0 && size > 0 && size%blockSize == 0 && start%size == 0
}

// isSegment reports whether a file has the name of a segment in this build's format.
func isSegment(name string) bool {
	_, _, _, ok := parseName(name)
	return ok
}

// Makes reports whether a log makes files of that name.
func Makes(name string) bool {
	return isSegment(name) || isSpill(name) || name == tempName || name == slotsName
}

// adopt appends a segment that was found.
func (s *segments) adopt(name string) error {
	start, size, id, _ := parseName(name)
	if s.end.Load() == 0 {
		s.size, s.id = size, id
		s.first.Store(start)
	} else if size != s.size || id != s.id {
		return fmt.Errorf("%w, %s; nothing was changed. Move away either those with %016x in their names "+
			"or those with %016x", ErrMixed, s.dir, s.id, id)
	}
	s.end.Store(start + size)
	return nil
}

func (s *segments) startOf(pos int64) int64 { return pos - pos%s.size }

func (s *segments) path(pos int64) string {
	return path.Join(s.dir, fmt.Sprintf(nameFormat, s.startOf(pos), s.size, s.id))
}

// within returns end, or as much of it as spare segments may take. They leave the last of the
// headroom free, since what was under way may end up in spill files instead.
func (s *segments) within(end int64) int64 { return min(end, s.first.Load()+s.maxSize.Load()-s.size) }

// extend creates segments until they reach end.
func (s *segments) extend(end int64) error {
	for s.end.Load() < end {
		if err := s.create(end); err != nil {
			return err
		}
	}
	return nil
}

// create reserves space and writes nothing, so that an idle node costs no I/O. See blank.go for the price.
func (s *segments) create(end int64) error {
	s.naming.Lock()
	defer s.naming.Unlock()
	if err := s.finishFreeing(); err != nil || s.end.Load() >= end {
		return err
	}
	// If this fails after its rename, the empty file is replaced by whichever comes next.
	allocate := func(f disk.File) error { return f.Allocate(s.size) }
	err := disk.Publish(s.fs, s.path(s.end.Load()), path.Join(s.dir, tempName), allocate)
	if err == nil {
		s.blank.add(s.end.Load())
		s.end.Add(s.size)
	}
	return err
}

// freeOldest makes the first segment the last, or deletes it if the segments already reach enough.
// It does nothing unless that segment ends by before. After an error it may be called again.
func (s *segments) freeOldest(before, enough int64) error {
	s.naming.Lock()
	defer s.naming.Unlock()
	first, end := s.first.Load(), s.end.Load()
	if s.freeing != notFreeing || first+s.size > before {
		return s.finishFreeing()
	}
	if end < enough && end-first < s.maxSize.Load() && first >= s.lost {
		switch err := s.fs.Rename(s.path(first), s.path(end)); {
		case err == nil:
			s.freeing = recycled
			return s.finishFreeing()
		case !errors.Is(err, fs.ErrNotExist): // a file that is gone must not hold up the others
			return err
		}
	}
	if err := s.fs.RemoveAll(s.path(first)); err != nil {
		return err
	}
	s.freeing = deleted
	return s.finishFreeing()
}

// finishFreeing must succeed before any other name changes.
func (s *segments) finishFreeing() error {
	if s.freeing == notFreeing {
		return nil
	}
	// Or a power loss could give the old name back to a file that holds new batches.
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	s.blank.remove(s.first.Load())
	if s.first.Add(s.size); s.freeing == recycled {
		s.end.Add(s.size)
	}
	s.freeing = notFreeing
	return nil
}

// write puts data at pos, durably.
func (s *segments) write(data []byte, pos int64) error {
	// The position after a batch always has a file. That is how Open notices a lost last segment.
	if err := s.extend(pos + int64(len(data)) + 1); err != nil {
		return err
	}
	for small := len(data) <= smallBatch; len(data) > 0; {
		s.blank.enter(s.startOf(pos))
		f, err := s.writer.seek(s, pos, disk.Direct)
		if err != nil {
			return err
		}
		part := data[:min(int64(len(data)), s.size-pos%s.size)]
		if _, err := f.WriteAt(part, pos%s.size); err != nil {
			return err
		}
		if small {
			if err := s.prepareAfter(f, pos+int64(len(part))); err != nil {
				return err
			}
		}
		// This is the sync that clients wait for: what it covers survives any power loss.
		if err := f.Sync(); err != nil {
			return err
		}
		data, pos = data[len(part):], pos+int64(len(part))
	}
	return nil
}

// evict takes the files out of the page cache. They are read twice after a start, which makes the
// kernel prefer them to the databases' pages, and then never again. Failing costs only memory.
func (s *segments) evict() {
	for pos := s.first.Load(); pos < s.end.Load(); pos += s.size {
		if f, err := s.fs.Open(s.path(pos), disk.Existing); err == nil {
			f.Evict(s.size)
			_ = f.Close()
		}
	}
}

// A cursor keeps one segment open.
type cursor struct {
	file  disk.File
	start int64
}

func (c *cursor) seek(s *segments, pos int64, mode disk.Mode) (disk.File, error) {
	if c.file != nil && c.start == s.startOf(pos) {
		return c.file, nil
	}
	if err := c.close(); err != nil {
		return nil, err
	}
	f, err := s.fs.Open(s.path(pos), mode)
	if err != nil {
		return nil, err
	}
	c.file, c.start = f, s.startOf(pos)
	return f, nil
}

func (c *cursor) close() error {
	f := c.file
	if c.file = nil; f == nil {
		return nil
	}
	return f.Close()
}

// A reader goes through the page cache, although writes bypass it. A group's entries are scattered
// among its neighbours', and after a restart or an outage the neighbours are read too. It
// does its own reading ahead, since the kernel's can put megabytes in front of a write.
type reader struct {
	segments *segments
	inTurn   Pace // may be nil
	cursor
}

// readAround is what a read that misses the cache brings in: one operation's worth.
const readAround = 256 << 10

func (r *reader) readAt(buf []byte, pos int64) error {
	size := r.segments.size
	for len(buf) > 0 {
		f, err := r.seek(r.segments, pos, disk.Scattered)
		if err != nil {
			return err
		}
		part := buf[:min(int64(len(buf)), size-pos%size)]
		if off := pos % size; !f.ReadCached(part, off) {
			start, end := off&^(readAround-1), (off+int64(len(part))+readAround-1)&^(readAround-1)
			fetch := func() error {
				// A log that is being read in one place soon will be in the next.
				f.Prefetch(start, min(end+readAround, size)-start)
				return readPart(f, part, off)
			}
			if r.inTurn == nil {
				err = fetch()
			} else {
				err = r.inTurn(fetch)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", r.segments.path(pos), err)
			}
		}
		buf, pos = buf[len(part):], pos+int64(len(part))
	}
	return nil
}

func readPart(f disk.File, buf []byte, offset int64) error {
	switch n, err := f.ReadAt(buf, offset); {
	case n == len(buf):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: a file is cut short", ErrDamaged)
	default:
		return err
	}
}
