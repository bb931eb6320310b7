package pages

import (
	"bytes"
	"sync"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A movable is a file that can move into memory while snapshots read it. Once it has lost its name,
// that gives its space back to a full disk. Nothing but reads may follow, and the [writer.trim] of a
// discarded store, which changes nothing that a snapshot reads.
type movable struct {
	disk.File
	mu      sync.RWMutex
	content *bytes.Reader // set once File is closed
}

// asMovable passes nil on.
func asMovable(f disk.File) disk.File {
	if f == nil {
		return nil
	}
	return &movable{File: f}
}

// move must not run at the same time as Close. What it reads is checked by those who use it.
func (f *movable) move(size int64, pacer Pacer) error {
	content := make([]byte, size)
	for off := int64(0); off < size; off += maxReadAhead {
		part := content[off:min(size, off+maxReadAhead)]
		if err := pacer.Occupy(func() error { return readPadded(f.File, part, off) }); err != nil {
			return err
		}
	}
	f.mu.Lock()
	f.content = bytes.NewReader(content)
	f.mu.Unlock()
	closeFiles(f.File)
	return nil
}

func (f *movable) ReadAt(p []byte, off int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.content != nil {
		return f.content.ReadAt(p, off)
	}
	return f.File.ReadAt(p, off)
}

func (f *movable) ReadCached(p []byte, off int64) bool {
	if !f.mu.TryRLock() {
		return false // the move waits for a read from the disk
	}
	defer f.mu.RUnlock()
	if f.content != nil {
		n, _ := f.content.ReadAt(p, off)
		return n == len(p)
	}
	return f.File.ReadCached(p, off)
}

func (f *movable) Prefetch(off, length int64) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.content == nil {
		f.File.Prefetch(off, length)
	}
}

func (f *movable) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.content != nil {
		return f.content.Size(), nil
	}
	return f.File.Size()
}

func (f *movable) Truncate(size int64) error {
	return f.change(func() error { return f.File.Truncate(size) })
}

func (f *movable) Sync() error { return f.change(f.File.Sync) }

// change keeps a call from a file that has moved. There a sync would fail, and stop the node.
func (f *movable) change(call func() error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.content != nil {
		return ErrClosed
	}
	return call()
}

func (f *movable) Close() error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.content != nil {
		return nil
	}
	return f.File.Close()
}
