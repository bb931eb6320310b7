package pages

// inherit fills the overlay of a head that was opened over pending deltas, as if it had sealed them
// itself. It waits for the head's first use, because it reads from the file.
func (h *Head) inherit() {
	if err := h.holdChanges(h.inheritance); err != nil {
		h.store.report(err)
		h.closed.Store(true)
	}
	h.dropInheritance()
}

func (h *Head) dropInheritance() {
	if h.inheritance != nil {
		h.inheritance.Close()
		h.inheritance = nil
	}
}

func (h *Head) holdChanges(v *Snapshot) error {
	if err := v.makePlan(); err != nil {
		return err
	}
	hold := func(no int64, f *frame, hash uint64) {
		b := h.add(no, f, hash)
		b.held, b.seal, h.held = true, h.seals, append(h.held, b)
	}
	for c := range v.plan.changes {
		f := h.pool.frames.get()
		hold(c.block(), f, v.plan.hash(c))
		if err := v.readBlock(c.block(), f.data); err != nil {
			return err
		}
	}
	// The file may hold anything where a delta cut it off or left a hole.
	for no := v.plan.floor; no < v.plan.peak; no++ {
		if h.blocks[no] == nil {
			hold(no, nil, 0)
		}
	}
	return nil
}
