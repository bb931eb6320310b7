package pages

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Snapshot is a fixed version of a database: a checkpoint, the deltas that were pending, and the
// blocks that a head had changed since. It holds back no checkpoint, and a fold only of the blocks
// that it still reads from name.db. It is ended if it keeps too much (holdings.go). It is safe for
// concurrent use, and must be closed.
type Snapshot struct {
	store   *Store
	head    *Head // if it was pinned from one
	version Version
	closed  atomic.Bool
	expired atomic.Bool
	share   share
	// outlasts says that it may be read although its store is closed.
	outlasts atomic.Bool
	queried  atomic.Bool // query != nil

	mu sync.Mutex // held over reads, so Close only ever tries it
	// from is nil once all is freed.
	from    *checkpoint
	base    Position
	pending queue
	images  []image // sorted once there is a replay
	replay  *replay
	// kept is the bytes that it has been charged, in Pool.replayed if it is for copying.
	kept  int64
	pace  Pacer  // set if it is for copying
	query *query // set if it is for SQL
	// swept are blocks of from, ascending, during a call of ReadRanges.
	swept []image
}

// An image is a block that a head had changed.
type image struct {
	no    int64
	frame *frame
}

func (i image) compare(no int64) int { return cmp.Compare(i.no, no) }

func sortImages(images []image) {
	slices.SortFunc(images, func(a, b image) int { return a.compare(b.no) })
}

// Pin returns a snapshot of the last committed version.
func (s *Store) Pin() *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pin(&Snapshot{version: s.version, pending: s.pending.clone()})
}

// pin completes a snapshot with the latest checkpoint. It needs s.mu.
func (s *Store) pin(v *Snapshot) *Snapshot {
	s.snapshots.Add(1)
	v.store, v.from, v.base = s, s.pool.hold(s), s.base
	s.pool.holdings.add(v)
	return v
}

// ForCopying readies it to be read once, in order, by someone who is in no hurry: its reads from the
// disk wait their turn, as a checkpoint's do. It must be called before the first.
func (v *Snapshot) ForCopying() *Snapshot {
	v.pace = v.store.pool.options.Pacer
	v.store.pool.holdings.exempt(v)
	return v
}

// ForSupply follows ForCopying if the copy is for another node, whose pulls set the pace.
func (v *Snapshot) ForSupply() *Snapshot {
	v.pace = supplier{v.pace}
	return v
}

type supplier struct{ Pacer }

func (supplier) Yield()                           {}
func (s supplier) Occupy(read func() error) error { return s.Supply(read) }

// Detach lets a snapshot outlive its head, once all that it shows is known to be committed. It must be
// called before the first read.
func (v *Snapshot) Detach() {
	if v.failure() == nil {
		v.head = nil
	}
}

// Open opens its files, as its first read would, so that it outlasts [Store.Discard] even if there has
// been none by then. It may wait for the disk. If it fails, that read tries again.
func (v *Snapshot) Open() {
	v.mu.Lock()
	defer v.reap()
	defer v.mu.Unlock()
	if v.failure() == nil && !v.from.isOpen.Load() {
		_ = v.from.open()
	}
}

// Size returns the size of the pinned version.
func (v *Snapshot) Size() int64 { return v.version.Size }

// Version returns the pinned version.
func (v *Snapshot) Version() Version { return v.version }

// ReadAt implements io.ReaderAt.
func (v *Snapshot) ReadAt(p []byte, off int64) (n int, err error) {
	v.mu.Lock()
	defer v.reap()
	defer v.mu.Unlock()
	return v.readAt(p, off)
}

func (v *Snapshot) readAt(p []byte, off int64) (n int, err error) {
	if err := v.failure(); err != nil {
		return 0, err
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

func (v *Snapshot) failure() error {
	if v.closed.Load() || v.store.closed.Load() && !v.outlasts.Load() || v.head != nil && v.head.closed.Load() {
		return ErrClosed
	}
	if v.expired.Load() {
		return ErrTooOld
	}
	return nil
}

// readPart reads as much of p as lies in one block.
func (v *Snapshot) readPart(p []byte, no int64, at int) (int, error) {
	if at == 0 && len(p) >= blockSize {
		return blockSize, v.readBlock(no, (*[blockSize]byte)(p))
	}
	frames := &v.store.pool.frames
	whole := frames.get()
	defer frames.release(whole)
	if err := v.readBlock(no, &whole.data); err != nil {
		return 0, err
	}
	return copy(p, whole.data[at:]), nil
}

func (v *Snapshot) readBlock(no int64, block *[blockSize]byte) error {
	if err := v.prepare(); err != nil {
		return err
	}
	if i, ok := slices.BinarySearchFunc(v.images, no, image.compare); ok {
		*block = *v.images[i].frame.bytes()
		return nil
	}
	if no >= blocksIn(v.replay.to.Version.Size) {
		clear(block[:]) // the head has grown over it, and not written it
		return nil
	}
	if v.query != nil && v.query.rereads.get(no, block) {
		return nil
	}
	_, err := v.replay.read(v.from, no, block, v.load)
	if v.pace != nil {
		v.replay.forget(no)
	} else if v.query != nil && err == nil {
		v.query.rereads.note(no, block)
	}
	return cmp.Or(v.charge(), err)
}

// charge books the memory that it has for itself, and returns ErrTooOld if that has ended it.
func (v *Snapshot) charge() error {
	pool, was := v.store.pool, v.kept
	v.kept = int64(v.replay.kept()) * blockSize
	if v.pace == nil {
		if v.kept += v.replay.memory() + imagesSize(v.images); v.kept != was {
			pool.holdings.charge(v, v.kept)
		}
	} else if v.kept != was && pool.replayed.Add(v.kept-was) > pool.options.MaxReplayBytes && v.kept > was {
		v.expire()
	}
	if v.expired.Load() {
		return ErrTooOld
	}
	return nil
}

func imagesSize(images []image) int64 { return int64(cap(images)) * int64(unsafe.Sizeof(image{})) }

// prepare does what Pin has no time for.
func (v *Snapshot) prepare() error {
	if v.replay != nil {
		return nil
	}
	if !v.from.isOpen.Load() { // a store that it outlasts would refuse
		if err := v.from.open(); err != nil {
			return err
		}
	}
	r := &replay{pacer: v.pace}
	if err := r.start(v.from, v.base, &v.pending); err != nil {
		return err
	}
	sortImages(v.images)
	v.replay = r
	return v.charge()
}

func (v *Snapshot) load(no int64, block *[blockSize]byte) error {
	if v.query != nil {
		return v.query.read(v.from, no, block)
	}
	if i, ok := slices.BinarySearchFunc(v.swept, no, image.compare); ok {
		*block = *v.swept[i].frame.bytes()
		return nil
	}
	return v.from.read(no, block, v.fetch)
}

// fetch is the snapshot's [onMiss].
func (v *Snapshot) fetch(_ int64, from *source, off int64, read func() error) error {
	fetch := func() error {
		from.readAhead(off)
		return read()
	}
	if v.pace != nil {
		return v.pace.Occupy(fetch)
	}
	return v.store.pool.options.Pacer.Await(fetch)
}

// Close releases the snapshot. Later reads fail with ErrClosed.
func (v *Snapshot) Close() {
	if !v.closed.Swap(true) {
		v.store.snapshots.Add(-1)
		v.reap()
	}
}

// expire frees it, and has later reads fail with ErrTooOld.
func (v *Snapshot) expire() {
	v.expired.Store(true)
	v.store.pool.holdings.remove(v)
	v.reap()
}

// reap frees a snapshot that has ended. If someone holds the lock, they will.
func (v *Snapshot) reap() {
	if (v.closed.Load() || v.expired.Load()) && v.mu.TryLock() {
		v.free()
		v.mu.Unlock()
	}
}

func (v *Snapshot) free() {
	if v.from == nil {
		return
	}
	pool := v.store.pool
	pool.holdings.remove(v)
	for _, i := range v.images {
		if pool.frames.release(i.frame) == 0 {
			v.store.holding.images.Add(-1)
		}
	}
	if v.replay != nil {
		v.replay.free()
	}
	if v.pace != nil {
		pool.replayed.Add(-v.kept)
	}
	pool.release(v.from)
	v.pending.release()
	v.from, v.images, v.replay, v.kept = nil, nil, nil, 0
}
