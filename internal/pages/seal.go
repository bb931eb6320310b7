package pages

import (
	"cmp"
	"slices"
	"sync"

	"github.com/flotilla-db/flotilla/internal/buffers"
)

// Deltas are encoded in recycled memory, and copied once their size is known.
type workspace struct {
	encoder
	delta []byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

const (
	maxScratch = 1 << 20
	// maxSearched bounds the blocks of a delta in which moved bytes are looked for. A larger one is bulk
	// work, which takes no memory but its own to apply.
	maxSearched = 1024
)

// Seal returns the delta of all writes since the last Seal, or nil if nothing changed or the head
// is closed. Each block is compared and hashed once, however many transactions wrote it. The delta
// is the caller's, which may pass it to [buffers.Free].
func (h *Head) Seal() []byte {
	defer h.unlock()
	if !h.lock() || h.unsealed == 0 {
		h.uncover()
		return nil
	}
	if h.seals++; h.covered > 0 {
		h.covered = 0
		h.store.pool.account.seal(&h.claim, h.seals)
	}
	slices.SortFunc(h.dirty, func(a, b *block) int { return cmp.Compare(a.no, b.no) })
	var rewritten int64
	kept := blocksIn(min(h.sealed.Size, h.size))
	h.sealed.Size = h.size
	for _, b := range h.dirty {
		if b.no < kept {
			rewritten++
		}
	}
	w := workspaces.Get().(*workspace)
	delta := h.encode(w, rewritten)
	workspaces.Put(w) // not after a panic, or its edits would go into another database's delta
	for _, b := range h.dirty {
		h.release(b.sealed)
		h.hold(b, h.seals)
		b.sealed, b.dirty = nil, false
	}
	clear(h.dirty)
	h.dirty, h.unsealed = h.dirty[:0], 0
	h.setMark()
	h.countHeld()
	if h.store.Pinned() {
		h.pool.holdings.enforce()
	}
	return delta
}

func (b *block) hashNow() uint64 {
	if b.now == nil {
		return 0
	}
	return hashBlock(b.no, &b.now.data)
}

// encode also brings the hashes up to date, each just before its block is compared, which then finds it in the first cache.
func (h *Head) encode(w *workspace, rewritten int64) []byte {
	room := w.delta[:0]
	if h.unsealed > 16*maxScratch {
		// Growing would copy it all in one go, which no other goroutine can interrupt.
		room = make([]byte, 0, h.unsealed)
	}
	bulk := len(h.dirty) > min(maxSearched, h.pool.options.MaxOldImages) ||
		slices.ContainsFunc(h.dirty, func(b *block) bool { return b.sealed == unread })
	var reread *[blockSize]byte
	delta, next := appendHeader(room, header{h.sealed, rewritten}), int64(0)
	for _, b := range h.dirty {
		hash := b.hashNow()
		h.sealed.Sum ^= b.hash ^ hash
		if b.hash = hash; b.no >= blocksIn(h.size) {
			continue
		}
		old, now := b.sealed.bytes(), b.now.bytes()
		if b.sealed == unread {
			if reread == nil {
				reread = new([blockSize]byte)
			}
			if old = reread; !h.readAgain(b.no, old) {
				w.addWhole(b.no, b.hash, now)
				old = nil
			}
		}
		if old != nil {
			w.add(b.no, b.hash, old, now)
		}
		if bulk {
			delta, next = w.appendRecords(delta, next)
		}
	}
	appendHeader(delta[:0], header{h.sealed, rewritten}) // again, with the sum
	w.findMoves()
	delta, _ = w.appendRecords(delta, next)
	if cap(delta) <= maxScratch {
		w.delta = delta
	} else if len(delta) > cap(delta)/8 {
		return delta
	}
	return buffers.Clone(delta)
}

func (h *Head) readAgain(no int64, block *[blockSize]byte) bool {
	_, err := h.fetch(no, block)
	return err == nil && !h.closed.Load()
}

// Pin returns a snapshot of what the head shows now, whether it is committed or not.
func (h *Head) Pin() *Snapshot {
	s, v := h.store, &Snapshot{head: h}
	defer h.unlock()
	open := h.lock()
	if v.version.Size = h.size; open {
		v.version.Sum = h.sealed.Sum
		v.images = make([]image, 0, len(h.held)+len(h.dirty))
		for _, b := range h.dirty {
			v.version.Sum ^= b.hash ^ b.hashNow()
			v.images = append(v.images, image{b.no, h.own(b).pin()})
		}
		for _, b := range h.held {
			if !b.dirty {
				v.images = append(v.images, image{b.no, h.own(b).pin()})
			}
		}
	}
	s.read.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if open {
		v.pending = h.inheritedAfter(s.base).clone()
	}
	return s.pin(v)
}

// copyOut spares a checkpoint reading and patching a block, if the head has the very image it wants.
func (h *Head) copyOut(no int64, hash uint64, dst *[blockSize]byte) bool {
	defer h.unlock()
	if !h.lock() {
		return false
	}
	b := h.blocks.get(no)
	if b == nil || b.dirty || b.hash != hash {
		return false
	}
	*dst = *b.now.bytes()
	return true
}
