package sim

import (
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// encloseReceipt comes before the commit of a write. Sooner or later its client asks what became of it, as if
// the answer had been lost, and holds the cluster to what it is told.
func (s *session) encloseReceipt(v *version, began moment) {
	w, db, group := s.db.w, s.db, s.db.id
	ticket := receipts.Ticket{ID: receipts.ID{Origin: w.rng.Uint64(), Serial: 1}, Position: s.proposer.Position()}
	ticket.Term += pick[uint64](w.rng, 0, 0, 0, 1)
	s.proposer.Enclose(receipts.Append(nil, ticket.ID, []byte(v.String())))
	inquire := func(s *session, c call) {
		if db.id != group {
			return // it was rescued
		}
		s.proposer.Inquire(ticket, func(outcome receipts.Outcome, answer []byte, _ error) {
			switch {
			case !s.p.alive() || db.id != group || outcome == receipts.Unknown:
			case outcome == receipts.Absent:
				w.mark("inquiry: absent")
				db.refuse(v)
			case string(answer) != v.String():
				w.failf("receipts: %v has the answer %q", v, answer)
			default:
				w.mark("inquiry: applied")
				began.history.observe(v, began)
			}
		})
	}
	w.after(w.aroundMillis(1, 50, 1000, 3000), func() {
		if w.now < w.calmAt {
			w.request(db, call{instead: inquire})
		}
	})
}
