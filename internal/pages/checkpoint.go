package pages

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A checkpoint is a database as the disk has it at one index. It stays readable after a later one has
// replaced it, for as long as anyone holds it: its hot file is open, and rule 2 guards name.db.
type checkpoint struct {
	store *Store

	opening sync.Mutex
	isOpen  atomic.Bool // for those who cannot wait for opening
	// These are set once it is open. hot has no file if no block is hot.
	*manifest
	data, hot source
	cached    bool // its hot file was left in the page cache

	place, dataPlace place // of the hot file, and of name.db
	copiers          int   // the snapshots for copying that read it; guarded by holdings.mu

	holders int           // guarded by Pool.mu
	element *list.Element // in Pool.open, while it is its store's latest
}

// open does nothing if the files are open. After an error it can be called again.
func (c *checkpoint) open() error {
	if c.store.closed.Load() {
		return ErrClosed
	}
	c.opening.Lock()
	defer c.opening.Unlock()
	if c.manifest != nil {
		return nil
	}
	return c.store.failure.note(opening, c.load())
}

func (c *checkpoint) load() error {
	s := c.store
	// Nothing can replace a checkpoint that is not open, so this stands still.
	at := s.position()
	if err := s.pool.CompleteRepair(s.dir, s.name, at); err != nil {
		return err
	}
	data, err := s.openData(at.Version)
	if err != nil {
		return err
	}
	m, hot, err := s.findManifest(at)
	if err == nil {
		err = checkSize(data, m, s.dir)
	}
	if err != nil {
		closeFiles(data, hot)
		return err
	}
	c.manifest, c.data, c.hot = m, source{asMovable(data), firstGuesses(m)}, source{asMovable(hot), firstGuesses(m)}
	c.isOpen.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hotBlocks = len(m.hot)
	return nil
}

// checkSize allows for what a checkpoint that did not finish has added.
func checkSize(data disk.File, m *manifest, dir string) error {
	size, err := data.Size()
	if err == nil && size < m.version.Size {
		return damaged("%s has %d bytes of %d", dir, size, m.version.Size)
	}
	return err
}

func (c *checkpoint) close() { closeFiles(c.data.File, c.hot.File) }

// closeFiles ignores errors: whatever was written has been synced.
func closeFiles(files ...disk.File) {
	for _, f := range files {
		if f != nil {
			_ = f.Close()
		}
	}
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

// findManifest returns the manifest in force, and the hot file if it has one. A hot file goes
// before the hashes, since it is removed only after they are durable.
func (s *Store) findManifest(at Position) (*manifest, disk.File, error) {
	m, hot, err := s.fittingManifest(hotName, at)
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrStale) {
		return m, hot, err
	}
	m, hashes, hashesErr := s.fittingManifest(hashesName, at)
	closeFiles(hashes)
	switch missing := errors.Is(hashesErr, fs.ErrNotExist); {
	case missing && errors.Is(err, ErrStale):
		return nil, nil, err
	case missing && at.Version.Size == 0:
		return new(manifest), nil, nil
	}
	return m, nil, hashesErr
}

// fittingManifest refuses a file from another time than its log. It may be further than the log says,
// since it is synced first.
func (s *Store) fittingManifest(name string, at Position) (*manifest, disk.File, error) {
	name = path.Join(s.dir, name)
	m, f, err := openManifest(s.pool.fs, name)
	switch {
	case err != nil:
	case !m.addsUp():
		err = damaged("the hashes in %s do not add up", name)
	case m.index > max(at.Index, s.committed):
		err = fmt.Errorf("%w: %s has entry %d", ErrAhead, s.dir, m.index)
	case m.stale(at):
		err = fmt.Errorf("%w: %s is at version %x, not %x", ErrStale, s.dir, m.version, at.Version)
	}
	if err != nil {
		closeFiles(f)
		return nil, nil, err
	}
	return m, f, nil
}

// locate returns where a block is, or nil for one beyond the end.
func (c *checkpoint) locate(no int64) (*source, int64) {
	if no >= c.blocks() {
		return nil, 0
	}
	if slot, hot := c.slot(no); hot {
		return &c.hot, c.slotOffset(slot)
	}
	return &c.data, no * blockSize
}

// An onMiss is handed each read that has to wait for the disk, and calls read to make it.
type onMiss func(no int64, from *source, off int64, read func() error) error

// read fills a block, unchecked.
func (c *checkpoint) read(no int64, block *[blockSize]byte, miss onMiss) error {
	from, off := c.locate(no)
	if from == nil {
		clear(block[:])
		return nil
	}
	if from.ReadCached(block[:], off) {
		return c.store.failure.note(no, nil)
	}
	return miss(no, from, off, func() error {
		return c.store.failure.note(no, readPadded(from, block[:], off))
	})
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

func (s *Store) verify(no int64, block *[blockSize]byte, hash uint64) error {
	if hashBlock(no, block) != hash {
		return damaged("block %d of %s fails its hash", no, dataPath(s.dir, s.name))
	}
	return nil
}

func dataPath(dir, name string) string { return path.Join(dir, name+dataSuffix) }
