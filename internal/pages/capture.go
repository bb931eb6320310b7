package pages

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A checkpoint gets the blocks of its version in the cheapest of four ways.
//
//	a leader          has them in its head, which is ahead of what is committed: see [Store.Capture]
//	an heir           has them in its standby
//	another follower  reads them all, and applies the deltas in order (follow.go)
//	a replay          makes one at a time: for staged units, after a crash, and if memory or the disk is short
//
// The first three give it a capture.

// A capture is the held blocks of an overlay, pinned as they were after so many of the store's deltas.
type capture struct {
	version Version
	deltas  uint64
	blocks  []captured // ascending, once it is sorted
	next    int        // where copyOut looks first
	// by is an index by which all those deltas were committed, or zero.
	by uint64
}

type captured struct {
	image
	hash uint64
	// copied says that no overlay has ever had the frame.
	copied bool
}

// capture pins the held blocks as of the last seal.
func (o *overlay) capture(version Version, deltas uint64) *capture {
	const ahead = 8
	c := &capture{version: version, deltas: deltas, blocks: make([]captured, 0, len(o.held))}
	for i, b := range o.held {
		if i+2*ahead < len(o.held) {
			prefetch.Value(o.held[i+2*ahead])
			if f := o.held[i+ahead].now; f != nil {
				prefetch.Value(&f.refs)
			}
		}
		switch {
		case b.no >= blocksIn(version.Size):
		case b.dirty:
			c.blocks = append(c.blocks, captured{image{b.no, b.sealed.pin()}, b.hash, false})
		case b.lent:
			c.blocks = append(c.blocks, captured{image{b.no, o.copyOf(b.now)}, b.hash, true})
		default:
			c.blocks = append(c.blocks, captured{image{b.no, b.now.pin()}, b.hash, false})
		}
	}
	return c
}

// release may be called with nil.
func (c *capture) release(s *Store) {
	if c == nil {
		return
	}
	for _, b := range c.blocks {
		if s.pool.frames.release(b.frame) == 0 && !b.copied {
			s.holding.images.Add(-1)
		}
	}
	c.blocks = nil
}

// capture returns nil if some of the head's version is only in deltas.
func (h *Head) capture() *capture {
	defer h.unlock()
	if !h.lock() || !h.inherited.empty() {
		return nil
	}
	return h.overlay.capture(h.sealed, h.seals)
}

// Capture may come before a leader's Checkpoint, which then applies no delta: it writes out what the head shows now.
// It reports whether the deltas up to an index lead there. If not, the caller should wait for [Store.Captured]; a
// Checkpoint that comes too soon does without. Like that, it may wait for the disk.
func (s *Store) Capture(upTo uint64) (ready bool) {
	s.mu.Lock()
	head := s.head
	s.mu.Unlock()
	if head == nil {
		return true
	}
	c := head.capture()
	s.mu.Lock()
	ready = c == nil || s.deltas >= c.deltas && s.pending.last <= upTo
	if !s.closed.Load() {
		c, s.captured = s.captured, c
	}
	s.mu.Unlock()
	c.release(s)
	return ready
}

// Captured returns an index that a Checkpoint must be given to use the capture, once its deltas are committed.
func (s *Store) Captured() (index uint64, committed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.captured
	if c == nil || s.deltas < c.deltas {
		return 0, c == nil
	}
	c.by = cmp.Or(c.by, s.pending.last)
	return c.by, true
}

// DropCapture is for a caller that will make no Checkpoint after all.
func (s *Store) DropCapture() { s.takeCapture().release(s) }

func (s *Store) takeCapture() *capture {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.captured
	s.captured = nil
	return c
}

// takeCaptured is [writer.take] by way of a capture. If it gets none it takes nothing, and reports false.
func (w *writer) takeCaptured(pending *queue, upTo uint64, reached *Position, caching Caching) (taken tally, ok bool, err error) {
	s, base := w.store, *reached
	use := func(c *capture) bool {
		if taken, ok = w.useCapture(c, pending, upTo, reached); !ok {
			c.release(s)
		}
		return ok
	}
	if use(s.takeCapture()) {
		w.holds = w.worthKeeping(taken) && s.pool.keeping.leadersRoom() > 0
		return taken, true, nil
	}
	if w.from.index > base.Index {
		return tally{}, false, nil // rule 3
	}
	r := s.sweeper(w.from, caching)
	if b := s.currentStandby(); b != nil {
		if err := b.follow(r, pending, upTo); err != nil {
			return tally{}, false, err
		}
		if w.holds = use(b.capture()); w.holds {
			return taken, true, nil
		}
	}
	if err := w.gather(r, pending, base, upTo); w.gathered == nil || err != nil {
		return tally{}, false, err
	}
	use(w.gathered.capture(w.gathered.at.Version, w.gathered.deltas))
	w.holds = ok && w.head != nil && w.worthKeeping(taken) && s.pool.keeping.leadersRoom() > w.reserved
	return taken, ok, nil
}

// gather makes a follower for this checkpoint alone, if there is memory for it.
func (w *writer) gather(r *sweeper, pending *queue, base Position, upTo uint64) error {
	pool := w.store.pool
	stride, ok := surveyStride(pending, base, upTo, math.MaxInt64, r.pacer)
	if !ok || stride.to == base || stride.touched.len > w.maxChanged {
		return nil
	}
	stride.addHot(w.from.manifest)
	if w.reserved = stride.memory(); pool.gathered.Add(w.reserved) > pool.options.MaxGatherBytes {
		pool.gathered.Add(-w.reserved)
		w.reserved = 0
		return nil
	}
	w.gathered = newFollower(w.store, base, w.landed)
	return w.gathered.catchUp(r, pending, &stride)
}

func (s *stride) addHot(m *manifest) {
	for _, no := range m.hot {
		s.touched.add(int64(no))
	}
}

// useCapture makes a capture the checkpoint's, if the deltas up to an index lead to it and the disk has room.
func (w *writer) useCapture(c *capture, pending *queue, upTo uint64, reached *Position) (taken tally, ok bool) {
	if c == nil || c.deltas <= w.landed || w.from.index > reached.Index {
		return tally{}, false
	}
	var last commit
	partial := false
	for delta := range pending.through(upTo) {
		if partial = w.landed+taken.deltas == c.deltas; partial {
			break
		}
		last, taken = delta, tally{taken.deltas + 1, taken.weight + delta.weight()}
	}
	// The head's last deltas may never have been committed, and another leader's have taken their numbers.
	if h, _, err := parseHeader(last.delta); err != nil || w.landed+taken.deltas != c.deltas || h.version != c.version {
		return tally{}, false
	}
	c.sort()
	from, changed := w.from.manifest, int64(0)
	sum := from.sumBelow(blocksIn(c.version.Size))
	for no, hash := range c.changes(from) {
		sum, changed = sum^from.hash(no)^hash, changed+1
	}
	if sum != c.version.Sum || changed > w.maxChanged {
		return tally{}, false
	}
	*reached = Position{last.index, c.version}
	w.captured, w.to, w.partial = c, *reached, partial
	return taken, true
}

// sort puts each block straight in its place, which is the count of those below it.
func (c *capture) sort() {
	var all blockSet
	for _, b := range c.blocks {
		all.add(b.no)
	}
	below := make([]int, len(all.words)+1)
	for i, word := range all.words {
		below[i+1] = below[i] + bits.OnesCount64(word)
	}
	sorted := make([]captured, len(c.blocks))
	for _, b := range c.blocks {
		sorted[below[b.no/64]+bits.OnesCount64(all.words[b.no/64]&(1<<(b.no%64)-1))] = b
	}
	c.blocks = sorted
}

// changes yields each block that a manifest does not have so, and its hash.
func (c *capture) changes(from *manifest) func(yield func(int64, uint64) bool) {
	return func(yield func(int64, uint64) bool) {
		for _, b := range c.blocks {
			if b.hash != from.hash(b.no) && !yield(b.no, b.hash) {
				return
			}
		}
	}
}

// copyOut fills a block, if the capture has it. It may be called with nil.
func (c *capture) copyOut(no int64, dst *[blockSize]byte) bool {
	if c == nil {
		return false
	}
	if c.next > 0 && c.blocks[c.next-1].no >= no {
		c.next = 0 // a checkpoint goes through them twice
	}
	for c.next < len(c.blocks) && c.blocks[c.next].no < no {
		c.next++
	}
	i := c.next
	if i == len(c.blocks) || c.blocks[i].no != no {
		return false
	}
	if i+1 < len(c.blocks) && c.blocks[i+1].frame != nil {
		c.blocks[i+1].frame.span().Fetch()
	}
	copy(dst[:], c.blocks[i].frame.bytes()[:])
	return true
}

func (w *writer) worthKeeping(taken tally) bool {
	changed := uint64(0)
	for range w.changes {
		changed++
	}
	return taken.deltas >= minKeepDeltas && changed <= taken.deltas*blocksPerDelta
}

// changes yields each block that the checkpoint changes, in ascending order, and its hash.
func (w *writer) changes(yield func(no int64, hash uint64) bool) {
	if w.captured != nil {
		w.captured.changes(w.from.manifest)(yield)
	} else {
		w.hashes(yield)
	}
}

// endCapture frees what the checkpoint has pinned or gathered. A head that began cold gets what it lacks of that.
func (w *writer) endCapture(published bool) {
	w.captured.release(w.store)
	if f := w.gathered; f != nil {
		if published && w.holds {
			w.head.accept(f)
		}
		f.free()
	}
	w.store.pool.gathered.Add(-w.reserved)
	w.captured, w.gathered, w.reserved, w.holds = nil, nil, 0, false
}
