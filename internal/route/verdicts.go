package route

import (
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/route/billing"
)

// Book returns what corrects the usage of calls that took several attempts. Its verdicts are for the caller to carry.
func (r *Router) Book() *billing.Book { return &r.book }

// Uncounted reports whether a client has had the result of an attempt that has not yet ended here.
func (r *Router) Uncounted() bool {
	r.mu.Lock()
	defer r.unlock()
	return r.anyContact(func(p *contact) bool {
		for id := range p.serving {
			if r.book.Awaits(database.Origin{Node: p.name, Attempt: id}) {
				return true
			}
		}
		return false
	})
}

// noteUnknown remembers the call's latest attempt for judge.
func (r *Router) noteUnknown(c *call, reply *database.Reply) {
	if c.System {
		return
	}
	c.unknown = append(c.unknown, c.attempt)
	r.book.Answered(c.attempt, c.Group, reply, r.now()) // only a reply from this node has a bill
}

// judge gives the verdicts on a call's attempts of unknown outcome. If one stands, that is the first.
func (r *Router) judge(c *call, oneStands bool) {
	for i, at := range c.unknown {
		r.book.Owe(at.Node, billing.Verdict{Attempt: at.Attempt, Stands: oneStands && i == 0})
	}
	c.unknown = nil
}
