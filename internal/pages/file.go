package pages

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A file is a store's database file while it is open.
type file struct {
	disk.File
	store  *Store
	hashes *hashes // changed by Flush alone, under store.mu

	// scanEnd is the offset after the last read that missed the page cache, and after what was
	// fetched with it; scanned is the length of that.
	scanEnd, scanned atomic.Int64

	users   int           // guarded by Pool.mu
	element *list.Element // in Pool.open
}

// close ignores the error: whatever close could report, the next Sync reports too.
func (f *file) close() { _ = f.Close() }

// maxReadAhead bounds what one read fetches on the guess that a scan is under way.
const maxReadAhead = 1 << 20

// read fills a block like readPadded, and calls beforeWaiting if it has to go to the disk.
func (f *file) read(p []byte, off int64, beforeWaiting func()) error {
	if f.ReadCached(p, off) {
		return f.store.note(off/blockSize, 1, nil)
	}
	// A scan of one table skips the pages of the others, and those that are in memory.
	length, last := int64(len(p)), f.scanned.Load()
	if gap := off - f.scanEnd.Load(); gap >= -last && gap <= max(last, 4*blockSize) {
		length = max(length, min(4*last, maxReadAhead))
		f.Prefetch(off, length)
	}
	f.scanEnd.Store(off + length)
	f.scanned.Store(length)
	if beforeWaiting != nil {
		beforeWaiting()
	}
	return f.readBlocks(p, off/blockSize)
}

func (f *file) readBlocks(p []byte, no int64) error {
	return f.store.note(no, blocksIn(int64(len(p))), readPadded(f, p, no*blockSize))
}

// readPadded fills p, with zeros where the file has ended.
func readPadded(f disk.File, p []byte, off int64) error {
	n, err := f.ReadAt(p, off)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(p[n:])
	return nil
}

// acquire returns the store's file, opening it if need be. The caller must call Pool.done.
func (s *Store) acquire() (*file, error) {
	if s.closed.Load() {
		return nil, ErrClosed
	}
	if f := s.pool.use(s); f != nil {
		return f, nil
	}
	s.opening.Lock()
	defer s.opening.Unlock()
	if f := s.pool.use(s); f != nil {
		return f, nil
	}
	f, err := s.open()
	return f, s.note(opened, 1, err)
}

func (s *Store) open() (*file, error) {
	// With no open file, no Flush is under way: the version stands still.
	s.mu.Lock()
	index, v, blurred := s.index, s.flushed, s.blurred
	s.mu.Unlock()
	data, err := s.openData(v)
	if err != nil {
		return nil, err
	}
	f := &file{File: data, store: s, hashes: s.hashes}
	if f.hashes == nil {
		if f.hashes, err = s.openHashes(index, v); err == nil && !blurred {
			err = f.check(v)
		}
		if err != nil {
			f.close()
			return nil, err
		}
		s.hashes = f.hashes
	}
	s.pool.admit(f)
	return f, nil
}

func (s *Store) openData(v Version) (disk.File, error) {
	fsys, name := s.pool.fs, dataPath(s.dir, s.name)
	f, err := fsys.Open(name, disk.Scattered)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	if v.Size == 0 {
		return s.pool.createEmpty(s.dir, s.name)
	}
	// A crash came between the log record that names a staged copy and its rename. A lost rename is
	// done again, so there is no sync here, whose failure only a reader might see.
	err = fsys.Rename(path.Join(s.dir, stagedName), name)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		f, err = fsys.Open(name, disk.Scattered)
	}
	return f, err
}

// openHashes refuses a file from another time than its log, before a replay could write into it.
// The file may be one checkpoint further than the log says, since it is synced first.
func (s *Store) openHashes(index uint64, v Version) (*hashes, error) {
	h, err := readHashes(s.pool.fs, path.Join(s.dir, sidecarName), blocksIn(v.Size))
	switch {
	case err != nil:
		return nil, err
	case h.found.index > max(index, s.committed):
		return nil, fmt.Errorf("%w: %s has entry %d", ErrAhead, s.dir, h.found.index)
	case h.found.index <= index && h.found.version != v:
		return nil, fmt.Errorf("%w: %s is at version %x, not %x", ErrStale, s.dir, h.found.version, v)
	}
	return h, nil
}

// check compares the file's size and hashes with a version. It reads no block.
func (f *file) check(v Version) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	if found := (Version{size, f.hashes.sumFrom(0)}); found != v {
		return damaged("%s is at version %x, not %x", f.store.dir, found, v)
	}
	return nil
}

// hashOf returns the hash of a block as the last Flush left it.
func (f *file) hashOf(no int64) uint64 {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	return f.hashes.get(no)
}

func (s *Store) verify(no int64, block *[blockSize]byte, hash uint64) error {
	if hashBlock(no, block) != hash {
		return damaged("block %d of %s fails its hash", no, dataPath(s.dir, s.name))
	}
	return nil
}

func dataPath(dir, name string) string { return path.Join(dir, name+dataSuffix) }
