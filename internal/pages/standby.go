package pages

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// A follower that is next in line stands by: it has the blocks that its leader writes and reads in memory, and applies
// the deltas to them as they come. That is the work which its checkpoints would do otherwise. A head takes those blocks
// over as they are, and so a new leader neither replays nor waits for the disk.

const (
	// strideBytes of deltas are applied in a fraction of a millisecond.
	strideBytes = 64 << 10
	// A stride that changes more than maxStride is bulk work, and ends a standby.
	maxStride = 16 << 20
	// A head applies at most maxCatchUp of deltas to its standby, and reads at most maxCatchUpReads blocks for that.
	// Beyond either a replay is quicker to begin.
	maxCatchUp, maxCatchUpReads = 1 << 20, 64
)

type standby struct {
	store *Store
	// ended says that the store no longer has it. A head may.
	ended atomic.Bool
	bytes atomic.Int64

	mu sync.Mutex // never held over I/O, or while the pacer may wait
	*follower
}

// StandBy makes a standby if there is none and the node has room, and gives it the committed deltas up to an index,
// which must not be beyond that of the next Checkpoint. It returns how many reads it asked of the disk.
// A head that is open gets those blocks instead.
func (s *Store) StandBy(upTo uint64, caching Caching) (waits int, _ error) {
	s.mu.Lock()
	c, base, landed, pending := s.pool.hold(s), s.base, s.landed, s.pending.clone()
	b, room := s.standby, s.pool.keeping.heirsRoom()
	if s.head != nil {
		room = s.pool.keeping.leadersRoom()
	}
	s.mu.Unlock()
	defer s.pool.release(c)
	defer pending.release()
	if err := c.open(); err != nil || c.index > base.Index { // as after a crash
		return 0, s.report(err)
	}
	r := s.sweeper(c, caching)
	if r.regions = b != nil && len(c.manifest.hot) == 0; r.regions {
		r.directData = false // the next strides will want the neighbours
	}
	var err error
	if b != nil {
		err = b.follow(r, &pending, upTo)
	} else {
		err = s.beginStandby(r, &pending, base, landed, upTo, room)
	}
	return r.waits, s.report(err)
}

func (s *Store) sweeper(c *checkpoint, caching Caching) *sweeper {
	return &sweeper{
		from: c, pacer: s.pool.options.Pacer,
		directHot: caching == CacheNothing && !c.cached, directData: caching <= CacheHot,
	}
}

// beginStandby reads the hot file in one sweep, and what else the deltas change or are expected to.
func (s *Store) beginStandby(r *sweeper, pending *queue, base Position, landed, upTo uint64, room int64) error {
	stride, ok := surveyStride(pending, base, upTo, math.MaxInt64, r.pacer)
	if stride.addHot(r.from.manifest); !ok || stride.memory() > room {
		return nil
	}
	b := &standby{store: s, follower: newFollower(s, base, landed)}
	var expected blockSet
	if mostAreNew := stride.touched.len > 2*int64(len(r.from.manifest.hot)); mostAreNew {
		if expected, ok = b.foresee(r, pending, &stride, room/2); !ok {
			return nil // the store has been told why
		}
	}
	b.book(&s.pool.keeping.heirs, int(stride.memory()/blockSize))
	if err := b.catchUp(r, pending, &stride); err != nil {
		b.free()
		return err
	}
	b.keepExpected(expected)
	b.count()
	s.mu.Lock()
	head, wanted := s.head, s.head == nil && s.standby == nil && !s.closed.Load()
	if wanted {
		s.standby = b
	}
	s.mu.Unlock()
	if wanted {
		return nil
	}
	if b.unbook(); head != nil {
		head.accept(b.follower)
	}
	b.free()
	return nil
}

func (s *Store) currentStandby() *standby {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.standby
}

// Standing returns the memory of the standby, which is zero if there is none.
func (s *Store) Standing() int64 {
	if b := s.currentStandby(); b != nil {
		return b.bytes.Load()
	}
	return 0
}

// Rest closes the files of a store that nobody uses. Its next use opens them again.
func (s *Store) Rest() { s.pool.shut(s) }

// StandDown ends the standby, if there is one.
func (s *Store) StandDown() {
	s.mu.Lock()
	b := s.standby
	s.standby = nil
	s.mu.Unlock()
	b.end()
}

// end may be called with nil. It waits for a stride at most.
func (b *standby) end() {
	if f := b.take(); f != nil {
		f.free()
	}
}

// take ends it, and returns its follower unless somebody else has that.
func (b *standby) take() *follower {
	if b == nil {
		return nil
	}
	b.ended.Store(true)
	b.mu.Lock()
	defer b.mu.Unlock()
	f := b.follower
	b.follower = nil
	return f
}

// with calls work on its follower, and reports whether the store still had that.
func (b *standby) with(work func()) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended.Load() {
		return false
	}
	work()
	return true
}

func (b *standby) count() {
	b.book(&b.pool.keeping.heirs, b.blocks.len)
	b.bytes.Store(int64(b.blocks.len+1) * blockSize)
}

// follow takes the deltas up to an index, a stride at a time. What it cannot follow ends it.
func (b *standby) follow(r *sweeper, pending *queue, upTo uint64) error {
	for {
		var stride stride
		var lacking []int64
		var done, ok bool
		if !b.with(func() {
			stride, ok = surveyStride(pending, b.at, upTo, strideBytes, FlatOut{})
			if done = stride.to == b.at; ok && stride.memory() <= maxStride {
				lacking = b.lacking(&stride)
			} else {
				ok = false
			}
		}) || done && ok {
			return nil
		}
		if !ok {
			b.store.StandDown()
			return nil
		}
		lacked, err := r.read(lacking)
		if err != nil {
			return err
		}
		if err := b.advance(r.from, pending, &stride, lacked); err != nil {
			b.store.StandDown()
			return err
		}
		r.pacer.Yield()
	}
}

func (b *standby) advance(c *checkpoint, pending *queue, s *stride, lacked []image) (err error) {
	if !b.with(func() {
		if err = b.follower.advance(c, pending, s, lacked, FlatOut{}); err == nil {
			b.count()
			return
		}
		b.ended.Store(true)
		b.follower.free() // now, since a head may have it already
		b.follower = nil
	}) {
		for _, i := range lacked {
			c.store.pool.frames.release(i.frame)
		}
	}
	return err
}

func (b *standby) capture() (c *capture) {
	b.with(func() { c = b.follower.capture(b.at.Version, b.deltas) })
	return c
}

// checkpointed is [Head.checkpointed]. It reports false if the deltas that it needs next are gone.
func (b *standby) checkpointed(landed uint64, m *manifest) (current bool) {
	b.with(func() {
		if current = b.deltas >= landed; current {
			rehearsedIn := b.sweptIn // for a standby, only a rehearsal begins a visit
			b.releaseThrough(landed, m, true)
			b.sweptIn = rehearsedIn
			b.dropCached()
			b.count()
		}
	})
	return current
}

// dropCached leaves only the held blocks.
func (o *overlay) dropCached() {
	for o.cached > 0 {
		b := o.cache.newer
		o.uncache(b)
		o.drop(b)
	}
}

// succeed has the head go on from the standby that it was opened with. It needs h.mu, and comes before the overlay's first block.
func (h *Head) succeed() {
	f, s := h.standby.take(), h.store
	if h.standby = nil; f == nil {
		return
	}
	s.mu.Lock()
	c, landed := h.pool.hold(s), s.landed
	s.mu.Unlock()
	defer h.pool.release(c)
	f.unbook()

	if h.openFiles(c) != nil {
		f.free() // and the replay says so
		return
	}
	stride, ok := surveyStride(&h.inherited, f.at, math.MaxUint64, maxCatchUp, FlatOut{})
	near := ok && stride.to.Index >= h.inherited.last && stride.memory() <= maxStride &&
		c.within(f.lacking(&stride)) <= maxCatchUpReads
	if passed := f.deltas < landed; !near || passed { // by a checkpoint that was running
		h.takeBlocks(f)
		f.free()
		return
	}
	f.pinned = true
	err := f.catchUp(&sweeper{from: c, pacer: awaiter{h}}, &h.inherited, &stride)
	if s.report(err) != nil {
		f.free() // the replay meets the same error, if it concerns what is read
		return
	}
	h.forgetReplay()
	h.inherited.release()
	h.free()
	h.overlay = f.overlay
	if h.keeps = true; landed > h.landed {
		h.releaseThrough(landed, c.manifest, true)
	}
	h.countHeld()
}

// bequeath is the reverse of succeed, for a head that is closing: a database that has been busy will want the same blocks
// when it wakes. It returns nil unless the overlay shows just what is committed, and has most of the hot blocks. It needs
// h.mu and the store's.
func (h *Head) bequeath() *standby {
	s, own := h.store, h.seals-h.opened
	level := h.standby == nil && h.inherited.empty() && h.seals == s.deltas && h.sealed == s.version
	busy := h.keeps || own >= minKeepDeltas && uint64(len(h.held)) <= own*blocksPerDelta
	fits := int64(h.blocks.len-h.booked)*blockSize <= h.pool.keeping.heirsRoom()
	if !level || h.unsealed > 0 || h.loans.active != 0 || !busy || !fits || 2*h.blocks.len < s.hotBlocks {
		return nil
	}
	for h.cached > 0 {
		b := h.cache.newer
		h.uncache(b)
		h.retain(b)
	}
	at := Position{max(s.base.Index, s.pending.last), s.version}
	b := &standby{store: s, follower: &follower{overlay: h.overlay, at: at, deltas: s.deltas, pinned: true}}
	h.overlay = overlay{pool: h.pool}
	b.count()
	return b
}

// within counts those of some ascending blocks that it has.
func (m *manifest) within(blocks []int64) int {
	n, _ := slices.BinarySearch(blocks, m.blocks())
	return n
}

// An awaiter is the pacer of work that a head's client waits for.
type awaiter struct{ head *Head }

func (awaiter) Yield()                           {}
func (a awaiter) Occupy(work func() error) error { return a.head.await(work) }
func (a awaiter) Supply(read func() error) error { return a.head.await(read) }
func (a awaiter) Await(read func() error) error  { return a.head.await(read) }

// Pacer returns that of its [Options].
func (p *Pool) Pacer() Pacer { return p.options.Pacer }
