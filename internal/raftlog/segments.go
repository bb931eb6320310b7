package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A segment's name holds all there is to know about it: its position, its size, the log's id and
// the format's version. The file holds only log bytes, so recycling it is just a rename.
const (
	nameFormat = "%016x-%x-%016x" + nameSuffix
	nameSuffix = ".v1"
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
	maxSize int64

	naming     sync.Mutex // held, over I/O, to change first or end
	first, end atomic.Int64

	writer cursor // belongs to the batch being written
}

// findSegments lists the files in dir, or starts a log there.
func findSegments(fs disk.FS, dir string, size int64) (*segments, error) {
	if err := fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	// A killed process may have left names that the next power loss would take back.
	if err := disk.SyncDirs(fs, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	s := &segments{fs: fs, dir: dir, id: rand.Uint64(), size: size}
	for _, name := range names {
		if err := s.adopt(name); err != nil {
			return nil, err
		}
	}
	if s.end.Load() > 0 {
		return s, nil
	}
	if slices.ContainsFunc(names, isSpill) {
		return nil, fmt.Errorf("%w: all segments are missing", ErrDamaged)
	}
	return s, s.extend(1)
}

// adopt appends a file that was found, if it is a segment.
func (s *segments) adopt(name string) error {
	if ext := path.Ext(name); !strings.HasPrefix(ext, ".v") {
		return nil
	} else if ext != nameSuffix {
		return fmt.Errorf("log segment %s has a format that this version does not know", name)
	}
	if s.end.Load() == 0 {
		var first int64
		_, err := fmt.Sscanf(name, nameFormat, &first, &s.size, &s.id)
		if err != nil || first < 0 || s.size <= 0 || s.size%blockSize != 0 || first%s.size != 0 {
			return fmt.Errorf("%w: %s is not a segment's name", ErrDamaged, name)
		}
		s.first.Store(first)
		s.end.Store(first)
	}
	if want := s.path(s.end.Load()); path.Base(want) != name {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, want)
	}
	s.end.Add(s.size)
	return nil
}

func (s *segments) startOf(pos int64) int64 { return pos - pos%s.size }

func (s *segments) path(pos int64) string {
	return path.Join(s.dir, fmt.Sprintf(nameFormat, s.startOf(pos), s.size, s.id))
}

// within returns end, or as much of it as spare segments may take. They leave the last of the
// headroom free, since what was under way may end up in spill files instead.
func (s *segments) within(end int64) int64 { return min(end, s.first.Load()+s.maxSize-s.size) }

// extend creates segments until they reach end.
func (s *segments) extend(end int64) error {
	for s.end.Load() < end {
		if err := s.create(end); err != nil {
			return err
		}
	}
	return nil
}

// create reserves space and writes nothing, so that an idle node costs no I/O. The price is that
// syncs commit the file system's journal until the file has been filled once.
func (s *segments) create(end int64) error {
	s.naming.Lock()
	defer s.naming.Unlock()
	if s.end.Load() >= end {
		return nil
	}
	allocate := func(f disk.File) error { return f.Allocate(s.size) }
	err := disk.Publish(s.fs, s.path(s.end.Load()), path.Join(s.dir, tempName), allocate)
	if err == nil {
		s.end.Add(s.size)
	}
	return err
}

// freeOldest makes the first segment the last, or deletes it if the segments already reach enough.
func (s *segments) freeOldest(enough int64) (err error) {
	s.naming.Lock()
	defer s.naming.Unlock()
	first, end := s.first.Load(), s.end.Load()
	oldest, recycle := s.path(first), end < enough && end-first < s.maxSize
	if recycle {
		err = s.fs.Rename(oldest, s.path(s.end.Load()))
	} else {
		err = s.fs.RemoveAll(oldest)
	}
	if err != nil {
		return err
	}
	// Or a power loss could give the old name back to a file that holds new batches.
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	s.first.Add(s.size)
	if recycle {
		s.end.Add(s.size)
	}
	return nil
}

// write puts data at pos, durably.
func (s *segments) write(data []byte, pos int64) error {
	// The position after a batch always has a file. That is how Open notices a lost last segment.
	if err := s.extend(pos + int64(len(data)) + 1); err != nil {
		return err
	}
	for len(data) > 0 {
		f, err := s.writer.seek(s, pos, disk.Direct)
		if err != nil {
			return err
		}
		part := data[:min(int64(len(data)), s.size-pos%s.size)]
		if _, err := f.WriteAt(part, pos%s.size); err != nil {
			return err
		}
		// This is the sync that clients wait for: what it covers survives any power loss.
		if err := f.Sync(); err != nil {
			return err
		}
		data, pos = data[len(part):], pos+int64(len(part))
	}
	return nil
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
	f, err := openPart(s.fs, s.path(pos), mode)
	if err != nil {
		return nil, err
	}
	c.file, c.start = f, s.startOf(pos)
	return f, nil
}

// openPart opens a file that the log cannot do without.
func openPart(in disk.FS, name string, mode disk.Mode) (disk.File, error) {
	f, err := in.Open(name, mode)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return f, err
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
	cursor
}

// prefetch covers as much of [from, to) as is in one file. Errors are left for the read to find.
func (r *reader) prefetch(from, to int64) {
	if f, err := r.seek(r.segments, from, disk.Scattered); err == nil {
		f.Prefetch(from%r.segments.size, to-from)
	}
}

func (r *reader) readAt(buf []byte, pos int64) error {
	size := r.segments.size
	for len(buf) > 0 {
		f, err := r.seek(r.segments, pos, disk.Scattered)
		if err != nil {
			return err
		}
		part := buf[:min(int64(len(buf)), size-pos%size)]
		if err := readPart(f, part, pos%size); err != nil {
			return fmt.Errorf("%s: %w", r.segments.path(pos), err)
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
