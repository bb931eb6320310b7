package pages

import "sync/atomic"

// A busy database comes back to the same blocks in every cycle of checkpoints. So its leader keeps them, and so does
// its heir (standby.go), and their hot files bypass the page cache: a node has each block once, and asks the kernel
// for none. That memory is the first to go when the node needs some, the heirs' before the leaders'.

// keeping is a node's account of it, in bytes.
type keeping struct {
	room           atomic.Int64
	leaders, heirs atomic.Int64
}

// An overlay keeps its blocks through a checkpoint of at least minKeepDeltas, unless that changes more than
// blocksPerDelta for each, which is bulk work.
const minKeepDeltas, blocksPerDelta = 4, 64

// SetKeepRoom says how much memory there is for the blocks that leaders and heirs keep. At first there is none. If
// they have more, the caller must end that with [Store.StandDown] and [Store.Shed].
func (p *Pool) SetKeepRoom(bytes int64) { p.keeping.room.Store(bytes) }

// Kept returns how much they have.
func (p *Pool) Kept() (leaders, heirs int64) { return p.keeping.leaders.Load(), p.keeping.heirs.Load() }

func (k *keeping) leadersRoom() int64 { return k.room.Load() - k.leaders.Load() }
func (k *keeping) heirsRoom() int64   { return k.leadersRoom() - k.heirs.Load() }

// Crowded reports whether less than a third of the room is free. That much is for the page cache, and for databases that
// become busy. Only the rest may be kept for those that have been.
func (p *Pool) Crowded() bool { return p.keeping.heirsRoom() < p.keeping.room.Load()/3 }

// resting reports whether so few of many blocks have changed that this says nothing of which the next load will want.
func (o *overlay) resting() bool {
	const many, share = 32, 8
	return o.kept >= many && (len(o.held)-o.kept)*share < o.kept && !o.pool.Crowded()
}

// hold keeps a block until a checkpoint has a seal.
func (o *overlay) hold(b *block, seal uint64) {
	if !b.held {
		o.held = append(o.held, b)
	} else if b.kept {
		o.kept--
	}
	b.held, b.kept, b.seal = true, false, seal
}

// retain keeps a block that is neither held nor cached, although the files have it.
func (o *overlay) retain(b *block) {
	b.held, b.kept, b.seal = true, true, 0
	o.held = append(o.held, b)
	o.kept++
}

// promote keeps a cached block that a second visit has come to, such as an inner page of a B-tree.
func (o *overlay) promote(b *block) {
	if o.keeps && o.pool.keeping.leadersRoom() > 0 {
		o.uncache(b)
		o.retain(b)
		o.book(&o.pool.keeping.leaders, o.kept)
	}
}

// book tells one line of the account how many blocks it has for this overlay.
func (o *overlay) book(line *atomic.Int64, blocks int) {
	if line != o.line {
		o.unbook()
	}
	if blocks != o.booked {
		line.Add(int64(blocks-o.booked) * blockSize)
	}
	o.line, o.booked = line, blocks
}

func (o *overlay) unbook() {
	if o.line != nil {
		o.line.Add(-int64(o.booked) * blockSize)
	}
	o.line, o.booked = nil, 0
}

// releaseThrough lets go of the blocks that a checkpoint has once it has a seal. If it keeps blocks, it spares those that
// are hot in its manifest, have only just changed, or have been read again since the checkpoint before. Most others are
// new and full, and the page cache has them for a cycle. Without a manifest it spares none.
func (o *overlay) releaseThrough(seal uint64, m *manifest, keeps bool) {
	const recentSeals = 16
	resting := m != nil && o.resting()
	keeps = keeps || resting
	wanted := func(b *block) bool {
		if b.now == nil || b.no >= m.blocks() {
			return false
		}
		changed, read := !b.kept && seal-b.seal < recentSeals, b.kept && (resting || int32(b.usedIn-o.sweptIn) > 0)
		_, hot := m.slot(b.no)
		return hot || changed || read
	}
	held := o.held[:0]
	o.kept = 0
	for _, b := range o.held {
		if b.seal > seal {
			held = append(held, b)
		} else if keeps && wanted(b) {
			b.kept, held = true, append(held, b)
			o.kept++
		} else {
			b.held, b.kept = false, false
			o.keep(b)
		}
	}
	clear(o.held[len(held):])
	o.held, o.sweptIn, o.keeps, o.landed = held, o.visit, keeps, seal
}

// checkpointed tells the head how many of the store's deltas are no longer pending, and whether it should keep blocks.
func (h *Head) checkpointed(landed uint64, m *manifest, keeps bool) {
	defer h.unlock()
	if !h.lock() {
		return
	}
	h.forgetReplay()
	h.inheritedAfter(h.store.position())
	h.releaseThrough(landed, m, keeps)
	h.pool.account.landed(&h.claim, landed)
	h.countHeld()
}

// Shed has the head let go of the blocks that it only keeps, unless it is in use just now.
func (s *Store) Shed() {
	s.mu.Lock()
	h := s.head
	s.mu.Unlock()
	if h == nil || !h.mu.TryLock() {
		return
	}
	defer h.unlock()
	h.standby.end()
	if h.standby = nil; !h.closed.Load() && h.kept > 0 {
		h.releaseThrough(h.landed, nil, false)
		h.countHeld()
	}
}

// countHeld keeps Store.Footprint and the account current. A head that has been closed no longer counts.
func (h *Head) countHeld() {
	h.book(&h.pool.keeping.leaders, h.kept)
	held := len(h.held) - h.kept
	if h.replay != nil {
		held += h.replay.kept()
	}
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	if h.store.head == h {
		h.store.heldBlocks.Store(int64(held))
	}
}

// accept gives the head those of a follower's blocks that it lacks, and would make just so.
func (h *Head) accept(f *follower) {
	defer h.unlock()
	if h.lock() && h.standby == nil {
		h.takeBlocks(f)
	}
}

func (h *Head) takeBlocks(f *follower) {
	c, err := h.open()
	if err != nil {
		return // and its next read says so
	}
	defer h.pool.release(c)
	end, room := blocksIn(min(h.replay.to.Version.Size, h.sealed.Size)), h.kept+int(h.pool.keeping.leadersRoom()/blockSize)
	for _, b := range f.held {
		// A head that has been closed meanwhile may have opened a checkpoint with another leader's deltas.
		if h.kept >= room || h.closed.Load() {
			break
		}
		current := b.now != nil && b.no < end && h.blocks.get(b.no) == nil && b.hash == h.replay.hash(c, b.no)
		if current {
			h.retain(h.add(b.no, b.now, b.hash))
			b.now, h.keeps = nil, true
		}
	}
	h.countHeld()
}
