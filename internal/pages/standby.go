package pages

import (
	"math"
	"slices"
)

// A new leader's first write needs the blocks that every write changes. Those are few, but have most of the
// pending patches. So a follower that is next in line stands by: it keeps a replay going, in which they are
// nearly up to date, and the head takes that over. All other blocks are still made when they are read, since to
// keep them too would take as much memory as a leader does.

// regularPatches is how many pending patches make a block worth keeping up to date.
const regularPatches = 24

// StandBy brings that replay up to the last committed delta. The next checkpoint ends it. Like Warm, it waits for
// the disk.
func (s *Store) StandBy() error {
	s.mu.Lock()
	c, base, pending, r := s.pool.hold(s), s.base, s.pending.clone(), s.standby
	s.standby = nil
	s.mu.Unlock()
	defer s.pool.release(c)
	defer pending.release()

	err := c.open()
	if r == nil {
		if r = new(replay); err == nil {
			err = r.start(c, base, &pending)
		}
	} else if err == nil {
		if n := len(r.patches); cap(r.patches) < n+n/4 { // append would copy them for each quarter
			r.patches, r.keys, r.spare = slices.Grow(r.patches, n), slices.Grow(r.keys, n), make([]key, 0, 2*n)
		}
		err = r.extend(c, &pending)
	}
	if err == nil {
		err = r.advanceRegulars(c)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || s.head != nil || s.closed.Load() {
		r.free()
		return s.report(err)
	}
	s.standby = r
	s.heldBlocks.Store(int64(r.kept()) + r.memory()/blockSize)
	return nil
}

// endStandby needs s.mu. The replay's patches lie in the pending deltas, so it must come before any is dropped.
func (s *Store) endStandby() {
	if s.standby != nil {
		s.standby.free()
		s.standby = nil
	}
	if s.head == nil {
		s.heldBlocks.Store(0)
	}
}

// extend plans the way on through the deltas that a queue has gained. After an error it must be freed.
func (r *replay) extend(c *checkpoint, q *queue) error {
	reached := make(map[int64]uint32, len(r.begun))
	for no, p := range r.begun {
		if reached[no] = uint32(len(r.patches)); len(p.keys) > 0 {
			reached[no] = p.keys[0].position()
		}
	}
	gained := *q
	for len(gained.chunks) > 0 && gained.chunks[0].last <= r.to.Index {
		gained.chunks = gained.chunks[1:]
	}
	gained.dropped = max(gained.dropped, r.to.Index)
	for commit := range gained.through(math.MaxUint64) {
		if err := r.add(commit); err != nil {
			return err
		}
	}
	if err := r.finishPlan(c); err != nil {
		return err
	}
	for no, p := range r.begun {
		keys := r.keysOf(no)
		next, _ := slices.BinarySearch(keys, key(no)<<32|key(reached[no]))
		p.keys = keys[next:]
	}
	return nil
}

// advanceRegulars gives all their patches to the blocks that have many, and keeps them.
func (r *replay) advanceRegulars(c *checkpoint) error {
	pacer := c.store.pool.options.Pacer
	load := func(no int64, block *[blockSize]byte) error {
		return c.read(no, block, func(_ int64, _ *source, _ int64, read func() error) error {
			return pacer.Occupy(read)
		})
	}
	r.pacer = pacer
	defer func() { r.pacer = nil }()
	for keys := r.keys; len(keys) >= regularPatches; keys = keys[1:] {
		no := keys[0].block()
		if keys[regularPatches-1].block() != no {
			continue
		}
		r.exchanging.add(no) // which has make look for it among those that are begun
		p, err := r.begin(no, load)
		if err == nil {
			err = r.advance(p, uint32(len(r.patches)), load)
		}
		if err != nil {
			return err
		}
		keys = keys[len(r.keysOf(no))-1:]
	}
	return nil
}
