package pages

import (
	"math/bits"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A head lends its frames to its writer, as a sqlite.Lender. While the two share a frame, nobody changes it
// and no snapshot pins it. Before the writer changes it the head takes a copy, and the frame is then the loan's
// alone. When the writer commits, the head adopts that frame, and its copy becomes the old image.
//
// So the head always shows what was committed, and a transaction that never ends leaves nothing to undo.
// A closed head keeps its memory until all loans have ended.

const maxLoans = 64

type loans struct {
	active, private uint64 // a bit for each slot
	of              *[maxLoans]loan
}

type loan struct {
	frame *frame
	block *block // which is not dropped meanwhile. It may be nil if the loan is private.
}

// Lend implements sqlite.Lender. If it cannot read a block, ReadAt will say why.
func (h *Head) Lend(slot int, no int64) *[blockSize]byte {
	defer h.unlock()
	open := h.lock()
	if h.loans.of != nil {
		prefetch.Value(h.loans.of[slot].block)
	}
	h.blocks.expect(no)
	if h.endLoan(slot); !open || (no+1)*blockSize > h.size {
		return nil
	}
	b, err := h.load(no)
	if err != nil || b == nil || b.now == nil {
		return nil
	}
	if h.detach(b); b.now.refs.Load() > 1 {
		pinned := b.now
		b.now = h.copyOf(pinned)
		h.release(pinned)
	}
	h.share(slot, b)
	h.blocks.noteImage(b)
	return &b.now.data
}

// Unshare implements sqlite.Lender.
func (h *Head) Unshare(slot int) *[blockSize]byte {
	defer h.unlock()
	if h.lock(); !h.unshare(slot) {
		return nil
	}
	return &h.loans.of[slot].block.now.data
}

// Adopt implements sqlite.Lender. It is like WriteAt.
func (h *Head) Adopt(slots uint64, numbers *[maxLoans]uint32) (err error) {
	if err := h.cover(bits.OnesCount64(slots) * blockSize); err != nil {
		return err
	}
	defer h.unlock()
	if !h.lock() {
		return ErrClosed
	} else if slots&^h.loans.private != 0 {
		panic("pages: a shared frame was written")
	}
	for ; slots != 0 && err == nil; slots &= slots - 1 {
		slot := bits.TrailingZeros64(slots)
		err = h.adopt(slot, int64(numbers[slot]-1))
	}
	return err
}

func (h *Head) adopt(slot int, no int64) error {
	l := h.loans.of[slot]
	b, err := l.block, h.grow((no+1)*blockSize)
	if err == nil && (b == nil || b.no != no) {
		b, err = h.load(no)
	}
	if err != nil || *b.image() == l.frame.data {
		return err
	}
	if b, err = h.change(b, no); err != nil {
		return err
	}
	if l.block != nil {
		h.detach(l.block)
	}
	h.noteUse(b)
	h.replace(b, l.frame)
	h.share(slot, b)
	return nil
}

// Return implements sqlite.Lender.
func (h *Head) Return(slots uint64) {
	defer h.unlock()
	h.lock()
	for slots &= h.loans.active; slots != 0; slots &= slots - 1 {
		h.endLoan(bits.TrailingZeros64(slots))
	}
	h.evict()
}

// Wanted implements sqlite.Lender. A private frame is in no account, and the others count as cached.
func (h *Head) Wanted(regular uint64) uint64 {
	defer h.unlock()
	h.lock()
	wanted := h.loans.private
	if !h.crowded() {
		return wanted
	}
	cached := 0
	for slots := regular &^ wanted & h.loans.active; slots != 0; slots &= slots - 1 {
		slot := bits.TrailingZeros64(slots)
		if h.loans.of[slot].block.older != nil {
			if cached++; cached > minCached {
				wanted |= 1 << slot
			}
		}
	}
	return wanted | ^regular
}

func (o *overlay) share(slot int, b *block) {
	if o.loans.of == nil {
		o.loans.of = new([maxLoans]loan)
	}
	o.loans.of[slot], b.lent, b.slot = loan{b.now, b}, true, uint8(slot)
	o.loans.active |= 1 << slot
	o.loans.private &^= 1 << slot
}

// unshare reports whether the slot's frame was shared.
func (o *overlay) unshare(slot int) bool {
	if o.loans.active&^o.loans.private&(1<<slot) == 0 {
		return false
	}
	l := o.loans.of[slot]
	o.checkUnchanged(l.block)
	l.block.now = o.copyOf(l.frame)
	o.loans.private |= 1 << slot
	return true
}

// own returns a block's frame, which no writer will change.
func (o *overlay) own(b *block) *frame {
	if b.lent {
		o.unshare(int(b.slot))
	}
	return b.now
}

// detach parts a block from its loan, if it has one.
func (o *overlay) detach(b *block) {
	if o.own(b); b.lent {
		o.loans.of[b.slot].block = nil
		o.takeBack(b)
	}
}

func (o *overlay) takeBack(b *block) {
	if b.lent = false; b.older == b {
		o.link(b)
	}
}

func (o *overlay) endLoan(slot int) {
	if o.loans.active&(1<<slot) == 0 {
		return
	}
	l := o.loans.of[slot]
	if o.loans.private&(1<<slot) != 0 {
		o.release(l.frame)
	} else {
		o.checkUnchanged(l.block)
	}
	if l.block != nil {
		o.takeBack(l.block)
	}
	o.loans.of[slot] = loan{}
	o.loans.active &^= 1 << slot
	o.loans.private &^= 1 << slot
}

func (o *overlay) copyOf(f *frame) *frame {
	own := o.pool.frames.get()
	copy(own.data[:], f.data[:])
	return own
}

// checkUnchanged shows a test that the writer has changed a shared frame.
func (o *overlay) checkUnchanged(b *block) {
	if o.pool.arena.Checks() && !b.dirty && b.hashNow() != b.hash {
		panic("pages: a shared frame was changed")
	}
}
