package pages

import (
	"errors"
	"io"
	"slices"
	"sync"
)

// A Snapshot is a fixed version of a file. It never holds back Flush, which instead saves the
// blocks it is about to overwrite. It is safe for concurrent use, and must be closed.
//
// A block comes from images if it is there, else from the file. The deltas that were pending at
// the pin are applied on top. They are idempotent, so it does not matter how far Flush has got
// with them, even within a block.
type Snapshot struct {
	store   *Store
	head    *Head // if it was pinned from one
	version Version
	base    Version  // of the file at the pin
	commits []commit // pending at the pin, or those that the head has inherited

	planOnce sync.Once
	plan     plan
	planErr  error

	// Guarded by store.mu.
	images map[int64]image
	saved  int64 // bytes of images that Flush saved
	err    error
}

// An image is a block that a snapshot cannot get from the file.
type image struct {
	frame *frame
	final bool   // it came from the head, and has all deltas
	saved bool   // it came from the file, unchecked,
	hash  uint64 // and should have this hash
}

var errBlurred = errors.New("pages: the file is blurred")

// Pin returns a snapshot of the last committed version. The store must not be blurred.
func (s *Store) Pin() *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := &Snapshot{store: s, base: s.flushed, commits: s.keepPending()}
	if v.version, v.err = lastVersion(v.base, v.commits); s.report(v.err) != nil {
		v.version.Size = blockSize // or a reader would take it for empty, and never see the error
	}
	if s.blurred {
		v.err = errBlurred
	}
	s.snapshots = append(s.snapshots, v)
	return v
}

// Size returns the size of the pinned version.
func (v *Snapshot) Size() int64 { return v.version.Size }

// Version returns the pinned version.
func (v *Snapshot) Version() Version { return v.version }

// ReadAt implements io.ReaderAt.
func (v *Snapshot) ReadAt(p []byte, off int64) (n int, err error) {
	v.store.mu.Lock()
	err = v.failure()
	v.store.mu.Unlock()
	if err != nil {
		return 0, v.store.report(err)
	}
	if off < 0 {
		return 0, errNegative
	}
	want := len(p)
	for p = p[:min(int64(want), max(0, v.version.Size-off))]; n < len(p); {
		at := off + int64(n)
		read, err := v.readPart(p[n:], at/blockSize, int(at%blockSize))
		if err != nil {
			return n, v.store.report(err)
		}
		n += read
	}
	if n < want {
		return n, io.EOF
	}
	return n, nil
}

// readPart reads as much of p as lies in one block.
func (v *Snapshot) readPart(p []byte, no int64, at int) (int, error) {
	if at == 0 && len(p) >= blockSize {
		return blockSize, v.readBlock(no, (*[blockSize]byte)(p))
	}
	frames := &v.store.pool.frames
	whole := frames.get()
	defer frames.release(whole)
	if err := v.readBlock(no, whole.data); err != nil {
		return 0, err
	}
	return copy(p, whole.data[at:]), nil
}

func (v *Snapshot) makePlan() error {
	v.planOnce.Do(func() { v.planErr = v.plan.build(v.base, v.commits) })
	return v.planErr
}

func (v *Snapshot) readBlock(no int64, block *[blockSize]byte) error {
	if err := v.makePlan(); err != nil {
		return err
	}
	img, err := v.start(no, block)
	if err != nil {
		return err
	}
	if c := v.plan.find(no); c != nil && !img.final {
		if err := v.plan.apply(c, block); err != nil {
			return err
		}
		return v.store.verify(no, block, v.plan.hash(c))
	}
	if img.saved {
		return v.store.verify(no, block, img.hash)
	}
	return nil
}

// start fills block with what the deltas apply to, and says whether and how to check it.
func (v *Snapshot) start(no int64, block *[blockSize]byte) (image, error) {
	img, ok, err := v.copyImage(no, block)
	if err == nil && !img.final && no >= v.plan.floor {
		clear(block[:])
		return image{}, nil
	}
	if ok || err != nil {
		return img, err
	}
	f, err := v.store.acquire()
	if err != nil {
		return image{}, err
	}
	defer v.store.pool.done(f)
	hash := f.hashOf(no)
	readErr := f.read(block[:], no*blockSize, nil)
	// Flush saves a block before it writes. If there is still no image, it did not interfere.
	if img, ok, err := v.copyImage(no, block); ok || err != nil {
		return img, err
	}
	return image{saved: true, hash: hash}, readErr
}

func (v *Snapshot) copyImage(no int64, block *[blockSize]byte) (image, bool, error) {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	img, ok := v.images[no]
	if ok {
		*block = *img.frame.bytes()
	}
	return img, ok, v.failure()
}

// Close releases the snapshot. Later reads fail with ErrClosed.
func (v *Snapshot) Close() {
	s := v.store
	s.mu.Lock()
	defer s.mu.Unlock()
	v.fail(ErrClosed)
	s.snapshots = slices.DeleteFunc(s.snapshots, func(other *Snapshot) bool { return other == v })
}

// The methods below need store.mu.

func (v *Snapshot) failure() error {
	if v.store.closed.Load() || v.head != nil && v.head.closed.Load() {
		return ErrClosed
	}
	return v.err
}

func (v *Snapshot) fail(err error) {
	for _, img := range v.images {
		v.store.pool.frames.release(img.frame)
	}
	v.store.pool.saved.Add(-v.saved)
	v.images, v.saved, v.err = nil, 0, err
}

// needs reports whether a block must be saved before a flush up to index changes it.
func (v *Snapshot) needs(no int64, index uint64) bool {
	if n := len(v.commits); n > 0 && index <= v.commits[n-1].index {
		return false
	}
	_, has := v.images[no]
	return !has && no < blocksIn(min(v.base.Size, v.version.Size)) && v.failure() == nil
}

func (v *Snapshot) save(no int64, old *frame, hash uint64) {
	pool := v.store.pool
	v.saved += blockSize
	if pool.saved.Add(blockSize) > pool.options.MaxSavedBytes {
		v.fail(ErrTooOld)
		return
	}
	if v.images == nil {
		v.images = make(map[int64]image)
	}
	v.images[no] = image{frame: old.retain(), saved: true, hash: hash}
}
