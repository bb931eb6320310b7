package route

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// Each attempt at a call that may write, and has no key, gets a ticket. If it goes unanswered, the call asks
// whoever leads next what became of it: see package receipts.

// issueTicket comes before each attempt at c.target.
func (r *Router) issueTicket(c *call, now time.Duration) {
	if r.withoutTickets || c.Stage == database.Inquiring || c.ReadOnly || c.System || c.Key != "" {
		return
	}
	r.lastTicket.Serial = max(r.lastTicket.Serial+1, uint64(r.epoch.UnixMicro()+now.Microseconds()))
	c.Ticket = receipts.Ticket{ID: r.lastTicket, Position: c.place.position}
	if c.target != c.place.positionOf {
		c.Ticket.Term++ // a guess, which spares most new leaders turning their first calls back
	}
}

func (p *place) notePosition(at receipts.Position, leader string) {
	if at.Term >= max(p.position.Term, 1) {
		p.position, p.positionOf = receipts.Position{Term: at.Term, Index: max(at.Index, p.position.Index)}, leader
	}
}
