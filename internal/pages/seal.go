package pages

import (
	"cmp"
	"slices"
	"sync"

	"github.com/flotilla-db/flotilla/internal/buffers"
)

// Deltas are encoded in a recycled buffer, and copied once their size is known.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

const maxScratch = 1 << 20

// Seal returns the delta of all writes since the last Seal, or nil if nothing changed or the head
// is closed. Each block is compared and hashed once, however many transactions wrote it. The delta
// is the caller's, which may pass it to [buffers.Free].
func (h *Head) Seal() []byte {
	defer h.unlock()
	if !h.lock() || h.unsealed == 0 {
		return nil
	}
	h.seals++
	slices.SortFunc(h.dirty, func(a, b *block) int { return cmp.Compare(a.no, b.no) })
	h.sealed.Size = h.size
	for _, b := range h.dirty {
		hash := b.hashNow()
		h.sealed.Sum ^= b.hash ^ hash
		b.hash = hash
	}
	delta := h.encode()
	for _, b := range h.dirty {
		h.pool.frames.release(b.sealed)
		if !b.held {
			h.held = append(h.held, b)
		}
		b.sealed, b.dirty, b.held, b.seal = nil, false, true, h.seals
	}
	clear(h.dirty)
	h.dirty, h.unsealed = h.dirty[:0], 0
	h.setMark()
	h.countHeld()
	return delta
}

func (b *block) hashNow() uint64 {
	if b.now == nil {
		return 0
	}
	return hashBlock(b.no, b.now.data)
}

func (h *Head) encode() []byte {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	room := (*buffer)[:0]
	if h.unsealed > 16*maxScratch {
		// Growing would copy it all in one go, which no other goroutine can interrupt.
		room = make([]byte, 0, h.unsealed)
	}
	var old *[blockSize]byte
	delta, next := appendHeader(room, h.sealed), int64(0)
	for _, b := range h.dirty {
		if b.no >= blocksIn(h.size) {
			break
		}
		from, to := b.sealed.bytes(), b.now.bytes()
		if b.sealed == unread {
			if old == nil {
				old = new([blockSize]byte)
			}
			from = old
			if _, err := h.fetch(b.no, old); err != nil {
				oppose(old, to)
			}
		}
		delta, next = appendRecord(delta, b.no-next, b.hash, from, to), b.no+1
	}
	if cap(delta) <= maxScratch {
		*buffer = delta
	} else if len(delta) > cap(delta)/8 {
		return delta
	}
	return buffers.Clone(delta)
}

// oppose makes other differ from a block in every byte, so that a record overwrites them all.
func oppose(other, block *[blockSize]byte) {
	for i, c := range block {
		other[i] = ^c
	}
}

// Pin returns a snapshot of what the head shows now, whether it is committed or not.
func (h *Head) Pin() *Snapshot {
	s := h.store
	v := &Snapshot{store: s, head: h, version: Version{Size: h.size}}
	defer h.unlock()
	if !h.lock() {
		return v
	}
	v.version.Sum, v.images = h.sealed.Sum, make(map[int64]image, len(h.held)+len(h.dirty))
	for _, b := range h.dirty {
		v.version.Sum ^= b.hash ^ b.hashNow()
		v.images[b.no] = image{frame: b.now.retain(), final: true}
	}
	for _, b := range h.held {
		if !b.dirty {
			v.images[b.no] = image{frame: b.now.retain(), final: true}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.base, s.snapshots = s.flushed, append(s.snapshots, v)
	if in := h.inheritance; in != nil {
		v.base, v.commits = in.base, in.commits
	}
	return v
}

// copyOut spares Flush reading and patching a block, if the head has the very image it wants.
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

// flushed tells the head that n more of its deltas are in the file.
func (h *Head) flushed(n uint64) {
	defer h.unlock()
	if h.lock() {
		if h.landed += n; h.inheritance != nil && h.landed >= h.inheritance.seals {
			h.inheritance = nil
		}
		h.releaseThrough(h.landed)
		h.countHeld()
	}
}

// countHeld keeps Store.Footprint current. A head that has been closed no longer counts.
func (h *Head) countHeld() {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	if h.store.head == h {
		h.store.heldBlocks.Store(int64(len(h.held)))
	}
}
