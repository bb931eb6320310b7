package route

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// A leader may refer a read to other nodes. The call visits them in turn until one answers it, and
// otherwise returns to the leader, which then keeps it. A visit cannot write, so it leaves no doubt.

func (r *Router) beginVisits(c *call, reply database.Reply) {
	r.found(c.place, c.target)
	c.Stage, c.Referral, c.referrer = database.Visiting, reply.Referral, c.target
	if c.visits = []string{reply.Leader}; reply.Leader == "" {
		// Always in the same order, so that a database's pages are in as few caches as can be.
		c.visits = slices.DeleteFunc(slices.Clone(c.place.nodes), func(node string) bool { return node == c.target })
	}
}

// visit makes a visiting call's next attempt, or has it wait for one. It reports whether it did.
func (r *Router) visit(c *call, now time.Duration) bool {
	for ; len(c.visits) > 0; c.visits = c.visits[1:] {
		c.target, c.relay, c.sent = c.visits[0], "", now
		if c.target == r.name {
			r.attemptHere(c, now)
			return true
		}
		p := r.contact(c.target)
		switch r.reach(c, p, now) {
		case near:
			if r.forward(c, p, now) {
				return true
			}
		case probing:
			r.pause(c, now, maxPause) // cut short by its answer
			return true
		}
	}
	c.endVisits(database.Last)
	return false
}

func (c *call) endVisits(next database.Stage) { c.Stage, c.asked, c.absent = next, c.asked[:0], 0 }

// settleVisit reports whether a visit has ended the call.
func (r *Router) settleVisit(c *call, reply database.Reply) bool {
	// The leader can run what a follower refuses, but it does not have another node's transaction.
	refused, offered := reply.Status == database.NotApplied, c.Referral.Backlog > 0
	if reply.Status == database.OK || refused && !offered {
		reply.Leader = c.referrer
		r.finish(c, reply)
		return true
	}
	c.excused += r.now() - c.sent
	if c.visits = c.visits[1:]; refused {
		c.endVisits(database.Late)
	}
	return false
}
