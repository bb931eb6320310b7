package pages

import (
	"io"
	"sync"
	"sync/atomic"
)

// A Head is the leader's writable view: the last committed version when it opened, overlaid with
// blocks that are sealed but in no checkpoint, overlaid with blocks that are written but not sealed.
// It belongs to one goroutine at a time, but any may close it.
//
// A block that is not in the overlay is the same in every checkpoint that has some of the head's
// deltas, so it is read from whichever is the latest.
type Head struct {
	store  *Store
	closed atomic.Bool

	beforeWaiting func()

	// Its part of the node's account. covered is the bytes of unsealed that have been charged, and
	// reserves says that the writer may have reserved some.
	claim            claim
	covered          int
	reserves, exempt bool
	sleeper          Sleeper

	mu sync.Mutex // held over reads from the file, so Close only ever tries it
	overlay
	extent
	sealed Version // as of the last Seal
	seals  uint64  // the number that the store's count of deltas will give its last
	opened uint64  // that count when it opened

	// inherited is the deltas that were pending when it opened. They are replayed for each block
	// that is read, so that a new leader need not wait for a checkpoint.
	inherited queue
	replay    *replay // of those, made on first use
	// standby takes their place at the first use, if the store stood by: see standby.go.
	standby *standby

	mark      uint64 // numbers the spans that Undo can drop
	marked    extent
	markDirty int // length of overlay.dirty at the mark
	undo      []undo
}

type extent struct {
	size     int64
	unsealed int // bounds the size of the next delta
}

// An undo restores a block that was already dirty at the mark.
type undo struct {
	block *block
	was   *frame
}

// Head opens the writable view of the last committed version. The previous
// head must be closed; otherwise the new one is born closed. Every delta committed
// while it is open must be its own, in the order of Seal.
func (s *Store) Head() *Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &Head{store: s, sealed: s.version, seals: s.deltas, opened: s.deltas, mark: 1}
	h.pool = s.pool
	if s.head != nil || s.closed.Load() {
		h.closed.Store(true)
		return h
	}
	h.init(s)
	s.head, h.inherited = h, s.pending.clone()
	if h.standby, s.standby = s.standby, nil; h.standby != nil {
		h.standby.ended.Store(true)
	}
	h.size, h.marked.size = h.sealed.Size, h.sealed.Size
	return h
}

// Close drops the overlay, or leaves it to the store as a standby. Later calls fail with ErrClosed, as do snapshots
// pinned from the head.
func (h *Head) Close() {
	s := h.store
	h.closed.Store(true)
	unused := h.mu.TryLock()
	s.mu.Lock()
	if s.head == h {
		s.head = nil
		if s.heldBlocks.Store(0); unused && !s.closed.Load() {
			s.standby = h.bequeath()
		}
	}
	if s.mu.Unlock(); unused {
		h.mu.Unlock()
	}
	s.pool.account.close(&h.claim)
	h.reap()
}

// lock reports whether the head is open. Either way the caller must unlock.
func (h *Head) lock() bool {
	h.mu.Lock()
	return !h.closed.Load()
}

func (h *Head) unlock() {
	h.mu.Unlock()
	h.reap()
}

// reap frees a closed head's memory. If someone holds the lock, their unlock will.
func (h *Head) reap() {
	if h.closed.Load() && h.mu.TryLock() {
		h.forgetReplay()
		h.standby.end()
		h.inherited.release()
		h.forgetUndo()
		if h.loans.active == 0 {
			h.free()
		}
		h.mu.Unlock()
	}
}

// BeforeWaiting has the head call f, unless it is nil, whenever it is about to wait for the disk.
// f must not use the head.
func (h *Head) BeforeWaiting(f func()) { h.beforeWaiting = f }

// Prefetch is worth calling after a pause. It readies the blocks that were used after each of the
// last two, as a database's next transaction takes much the same way as its last.
func (h *Head) Prefetch() {
	defer h.unlock()
	if h.lock() {
		h.prefetch()
	}
}

// Size returns the size of the file as the head shows it.
func (h *Head) Size() int64 { return h.size }

// Unsealed returns an upper bound on the next delta, about 4 KiB for each block changed since the
// last Seal. It is 0 if nothing changed, and grows with every write that changes something.
func (h *Head) Unsealed() int { return h.unsealed }

// Touch counts as a change, so that the next Seal returns a delta even if no byte differs.
func (h *Head) Touch() error {
	defer h.unlock()
	if !h.lock() {
		return ErrClosed
	}
	return h.charge(1)
}

// ReadAt implements io.ReaderAt.
func (h *Head) ReadAt(p []byte, off int64) (n int, err error) {
	defer h.unlock()
	if !h.lock() {
		return 0, ErrClosed
	}
	if off < 0 {
		return 0, errNegative
	}
	want := len(p)
	for p = p[:min(int64(want), max(0, h.size-off))]; n < len(p); {
		at := off + int64(n)
		b, err := h.load(at / blockSize)
		if err != nil {
			return n, err
		}
		n += copy(p[n:], b.image()[at%blockSize:])
	}
	if n < want {
		return n, io.EOF
	}
	h.prefetchImage()
	return n, nil
}

// WriteAt implements io.WriterAt. After an error, part of p may have been written: call Undo.
// It may wait for memory.
func (h *Head) WriteAt(p []byte, off int64) (n int, err error) {
	if err := h.cover(len(p)); err != nil {
		return 0, err
	}
	defer h.unlock()
	if !h.lock() {
		return 0, ErrClosed
	}
	if off < 0 {
		return 0, errNegative
	}
	if len(p) == 0 {
		return 0, nil
	}
	if err := h.grow(min(off, maxSize) + int64(len(p))); err != nil {
		return 0, err
	}
	for n < len(p) {
		no, at := (off+int64(n))/blockSize, int((off+int64(n))%blockSize)
		part := p[n:min(len(p), n+blockSize-at)]
		if err := h.write(no, at, part); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

// Truncate sets the size of the file. After an error, call Undo.
func (h *Head) Truncate(size int64) error {
	defer h.unlock()
	if !h.lock() {
		return ErrClosed
	}
	if size < 0 {
		return errNegative
	}
	if size >= h.size {
		return h.grow(size)
	}
	if err := h.charge(1); err != nil {
		return err
	}
	if at := int(size % blockSize); at > 0 {
		if err := h.write(size/blockSize, at, zeros[at:]); err != nil {
			return err
		}
	}
	// The checkpoint still has the dropped blocks. Cover them with zeros, in case the head grows over
	// them again before the next.
	for no := blocksIn(size); no < blocksIn(h.size); no++ {
		if err := h.erase(no); err != nil {
			return err
		}
	}
	h.size = size
	return nil
}

func (h *Head) grow(size int64) error {
	if size <= h.size {
		return nil
	}
	if size > maxSize || size-h.sealed.Size > maxDelta {
		return ErrTooLarge
	}
	if err := h.charge(1); err != nil {
		return err
	}
	h.size = size
	return nil
}

// charge accounts for bytes that the next delta may need.
func (h *Head) charge(bytes int) error {
	if h.unsealed == 0 {
		bytes += maxHeader
	}
	if h.unsealed+bytes > maxDelta {
		return ErrTooLarge
	}
	h.unsealed += bytes
	return nil
}

func (h *Head) write(no int64, at int, p []byte) error {
	b, err := h.load(no)
	if err != nil {
		return err
	}
	old := b.image()
	if string(old[at:at+len(p)]) == string(p) {
		return nil
	}
	if b, err = h.change(b, no); err != nil {
		return err
	}
	f := h.pool.frames.get()
	if len(p) < blockSize {
		f.data = *old
	}
	copy(f.data[at:], p)
	h.replace(b, f)
	return nil
}

// change charges for a block that the caller will replace, and records it if load has returned nil.
func (h *Head) change(b *block, no int64) (*block, error) {
	cost := maxRecord
	if b != nil && b.dirty && b.now != nil {
		cost = 1
	}
	if err := h.charge(cost); err != nil || b != nil {
		return b, err
	}
	return h.add(no, nil, 0), nil
}

// erase makes a block all zeros without reading it.
func (h *Head) erase(no int64) error {
	if err := h.charge(maxZeroRecord); err != nil {
		return err
	}
	if h.standby != nil {
		h.succeed()
	}
	b := h.blocks.get(no)
	if b == nil {
		c, err := h.open()
		if err != nil {
			return h.store.report(err)
		}
		var hash uint64
		if no < blocksIn(h.replay.to.Version.Size) {
			hash = h.replay.hash(c, no)
		}
		b = h.add(no, unread, hash)
		h.pool.release(c)
	}
	h.replace(b, nil)
	return nil
}

// replace gives a block a new image. The old one goes to whichever of Seal and Undo needs it.
func (h *Head) replace(b *block, f *frame) {
	switch h.detach(b); {
	case !b.dirty:
		h.uncache(b)
		b.dirty, b.sealed = true, b.now
		if len(h.dirty) >= h.pool.options.MaxOldImages && !b.held && b.now != nil {
			h.release(b.now)
			b.sealed = unread
		}
		h.dirty = append(h.dirty, b)
	case b.mark != h.mark:
		h.undo = append(h.undo, undo{b, b.now})
	default:
		h.release(b.now)
	}
	b.now, b.mark = f, h.mark
}

// load returns a block, from the file if need be. It may return nil for a block of zeros.
func (h *Head) load(no int64) (*block, error) {
	if b := h.blocks.get(no); b != nil {
		h.refresh(b)
		return b, nil
	}
	if h.standby != nil {
		h.succeed()
		return h.load(no)
	}
	if no >= blocksIn(h.sealed.Size) {
		return nil, nil
	}
	f := h.pool.frames.get()
	hash, err := h.fetch(no, &f.data)
	if h.closed.Load() {
		err = ErrClosed // the checkpoint may have another leader's deltas
	}
	if err != nil {
		h.pool.frames.release(f)
		return nil, h.store.report(err)
	}
	b := h.add(no, f, hash)
	h.keep(b)
	return b, nil
}

// fetch reads a block that is not in the overlay, and returns its hash.
func (h *Head) fetch(no int64, data *[blockSize]byte) (uint64, error) {
	c, err := h.open()
	if err != nil {
		return 0, err
	}
	defer h.pool.release(c)
	if no >= blocksIn(h.replay.to.Version.Size) {
		clear(data[:]) // one of its own deltas has grown over it, and not written it
		return 0, nil
	}
	return h.replay.read(c, no, data, func(no int64, block *[blockSize]byte) error {
		if from, off := c.locate(no); from != nil && from.wantsRegion(off) && from.readRegion(block, off, h.await) {
			return c.store.failure.note(no, nil)
		}
		return c.read(no, block, h.miss)
	})
}

// miss is the head's [onMiss].
func (h *Head) miss(_ int64, from *source, off int64, read func() error) error {
	from.noteMiss()
	return h.await(func() error {
		from.readAhead(off)
		return read()
	})
}

// await makes a read that is likely to wait for the disk.
func (h *Head) await(read func() error) error {
	if h.beforeWaiting != nil {
		h.beforeWaiting()
	}
	return h.pool.options.Pacer.Await(read)
}

// open holds the latest checkpoint, and has the replay start from it.
func (h *Head) open() (*checkpoint, error) {
	s := h.store
	s.mu.Lock()
	c, base := h.pool.hold(s), s.base
	s.mu.Unlock()
	err := h.openFiles(c)
	if err == nil && (h.replay == nil || h.replay.from != c.index) {
		h.forgetReplay()
		r := new(replay)
		if err = r.start(c, base, h.inheritedAfter(base)); err == nil {
			h.replay = r
		}
	}
	if err != nil {
		h.pool.release(c)
		return nil, err
	}
	return c, nil
}

func (h *Head) openFiles(c *checkpoint) error {
	if !c.isOpen.Load() && h.beforeWaiting != nil { // its folder and its manifest may have left the cache
		h.beforeWaiting()
	}
	return c.open()
}

// inheritedAfter returns the inherited deltas that follow a position of the store.
func (h *Head) inheritedAfter(base Position) *queue {
	h.inherited.drop(base.Index, 0)
	return &h.inherited
}

func (h *Head) forgetReplay() {
	if h.replay != nil {
		h.replay.free()
		h.replay = nil
	}
}

func (b *block) image() *[blockSize]byte {
	if b == nil {
		return &zeros
	}
	return b.now.bytes()
}

// Mark sets the point that Undo returns to.
func (h *Head) Mark() {
	defer h.unlock()
	if h.lock() {
		h.setMark()
	}
}

func (h *Head) setMark() {
	h.forgetUndo()
	h.mark++
	h.marked, h.markDirty = h.extent, len(h.dirty)
}

func (h *Head) forgetUndo() {
	for _, u := range h.undo {
		h.release(u.was)
	}
	clear(h.undo)
	h.undo = h.undo[:0]
}

// Undo drops all writes since the last Mark or Seal.
func (h *Head) Undo() {
	defer h.unlock()
	if !h.lock() {
		return
	}
	for i, u := range h.undo {
		h.detach(u.block)
		u.block.now, h.undo[i].was = u.was, u.block.now
	}
	for _, b := range h.dirty[h.markDirty:] {
		h.detach(b)
		h.release(b.now)
		b.now, b.sealed, b.dirty = b.sealed, nil, false
		h.keep(b)
	}
	clear(h.dirty[h.markDirty:])
	h.dirty, h.extent = h.dirty[:h.markDirty], h.marked
	h.uncover()
	h.setMark()
}
