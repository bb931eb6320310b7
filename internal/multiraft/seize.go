package multiraft

// Seize is [Engine.Lead] for a proposer that no other request ends. Those wait until it is given back, or
// its term is over.
func (e *Engine) Seize(id uint64, done func(*Proposer, error)) {
	e.Lead(id, nil, func(t *Proposer, err error) {
		if err == nil {
			t.group.requests.sole = t
			t.Hold(true)
		}
		done(t, err)
	})
}

func (rs *requests) seized() bool { return rs.sole != nil && !rs.sole.Lost() }

// GiveBack is [Proposer.Release] for a proposer of [Engine.Seize].
func (t *Proposer) GiveBack() {
	t.Release()
	g := t.group
	g.n.loop.Post(func() {
		if g.requests.sole == t {
			g.requests.sole = nil
		}
		if len(g.requests.waiting) > 0 {
			g.sched.rouse()
		}
	})
}
