package pages

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	// scratchDir is emptied at each start.
	scratchDir = "tmp"
	// scratchMemory is what a scratch file may have in memory at least, and keeps once it is emptied.
	scratchMemory = 256 << 10
)

// A Room lends space on the disk, and takes back a negative amount.
type Room func(bytes int64) bool

// A Scratch is a [disk.Checked] file without a name. Gigabytes of it leave the kernel no backlog, since it grows at the
// pace of background work. It belongs to one goroutine at a time, and must be closed.
type Scratch struct {
	// Memory is the size up to which it needs no disk.
	Memory int64

	pool *Pool
	room Room
	size int64
	// small has its bytes while file is nil.
	small []byte
	file  disk.File
	// taken is what it has of its room, and flushed how far the disk has been given it.
	taken, flushed int64
}

// Scratch returns an empty one, on the disk that has the head's files.
func (h *Head) Scratch(room Room) *Scratch { return &Scratch{pool: h.store.pool, room: room} }

// Scratch is [Head.Scratch] for a snapshot.
func (v *Snapshot) Scratch(room Room) *Scratch { return &Scratch{pool: v.store.pool, room: room} }

// Size returns its size.
func (s *Scratch) Size() int64 { return s.size }

// awaitBudget leaves the work itself outside the budget's slice, as [query.awaitBudget] does.
func (s *Scratch) awaitBudget() { _ = s.pool.options.Pacer.Occupy(func() error { return nil }) }

// ReadAt implements io.ReaderAt.
func (s *Scratch) ReadAt(p []byte, off int64) (int, error) {
	part := p[:min(int64(len(p)), max(0, s.size-off))]
	switch {
	case len(part) == 0:
	case s.file == nil:
		copy(part, s.small[off:])
	case !s.file.ReadCached(part, off):
		s.awaitBudget()
		s.file.Prefetch(off, min(spanBytes, s.size-off))
		if err := readPadded(s.file, part, off); err != nil {
			return 0, err
		}
	}
	if len(part) < len(p) {
		return len(part), io.EOF
	}
	return len(p), nil
}

// WriteAt implements io.WriterAt.
func (s *Scratch) WriteAt(p []byte, off int64) (int, error) {
	if err := s.resize(max(s.size, off+int64(len(p)))); err != nil {
		return 0, err
	}
	if s.file == nil {
		return copy(s.small[off:], p), nil
	}
	n, err := s.file.WriteAt(p, off)
	// What is overwritten is left to the kernel: a page of an index may change a thousand times.
	if from := s.flushed; err == nil && s.size-from >= spanBytes {
		s.awaitBudget()
		s.flushed, err = s.size, s.file.WriteBack(from, s.size-from)
	}
	return n, err
}

// Truncate sets its size.
func (s *Scratch) Truncate(size int64) error {
	if size == 0 && (s.file != nil || cap(s.small) > scratchMemory) {
		return s.Close()
	}
	if err := s.resize(size); err != nil || s.file == nil {
		return err
	}
	s.flushed = min(s.flushed, size)
	return s.file.Truncate(size)
}

func (s *Scratch) resize(size int64) error {
	if s.file == nil && size <= max(s.Memory, scratchMemory) {
		kept := min(size, s.size)
		s.small, s.size = append(s.small[:kept], make([]byte, size-kept)...), size
		return nil
	}
	if size > s.taken {
		more := size - s.taken + spanBytes
		if !s.room(more) {
			return syscall.ENOSPC
		}
		s.taken += more
	}
	if s.file == nil {
		if err := s.create(); err != nil {
			return err
		}
	}
	s.size = size
	return nil
}

func (s *Scratch) create() error {
	fsys, name := s.pool.fs, fmt.Sprint(scratchDir, "/scratch-", s.pool.scratches.Add(1))
	if err := fsys.MkdirAll(scratchDir); err != nil {
		return err
	}
	f, err := fsys.Open(name, disk.Create|disk.Scattered)
	if err != nil {
		return err
	}
	checked, err := disk.Check(f)
	if err = errors.Join(err, fsys.RemoveAll(name)); err == nil {
		_, err = checked.WriteAt(s.small, 0)
	}
	if err != nil {
		closeFiles(f)
		return err
	}
	s.file, s.small = checked, nil
	return nil
}

// Close empties it. It may be used again.
func (s *Scratch) Close() error {
	closeFiles(s.file)
	s.room(-s.taken)
	*s = Scratch{Memory: s.Memory, pool: s.pool, room: s.room}
	return nil
}
