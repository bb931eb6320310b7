package pages

// An inheritance is the deltas that were pending when a head opened. The head applies them to each
// block that it reads, so a new leader need not wait for a flush. They only overwrite, so it does
// not matter how far a flush has got with them, even within a block.
type inheritance struct {
	base    Version // of the file then
	commits []commit
	seals   uint64 // it is over once the file has these many of the head's deltas
	plan    *plan  // made on first use
}

// inherited returns the plan of the deltas that the head has inherited and the file may lack, or
// nil if there are none.
func (h *Head) inherited() (*plan, error) {
	in := h.inheritance
	if in == nil {
		return nil, nil
	}
	if in.plan == nil {
		p := new(plan)
		if err := p.build(in.base, in.commits); err != nil {
			return nil, err
		}
		in.plan = p
	}
	return in.plan, nil
}

// A source says how to come by a block that is not in the overlay.
type source struct {
	inFile bool // or else it starts as zeros
	plan   *plan
	change change // to apply on top, if any
	hash   uint64 // of the result
}

func (h *Head) sourceOf(no int64, f *file) (source, error) {
	p, err := h.inherited()
	if p == nil {
		return source{inFile: true, hash: f.hashOf(no)}, err
	}
	from := source{inFile: no < p.floor, plan: p, change: p.find(no)}
	if from.change != nil {
		from.hash = p.hash(from.change)
	} else if from.inFile {
		from.hash = f.hashOf(no)
	}
	return from, nil
}
