package route

import (
	"cmp"

	"github.com/flotilla-db/flotilla/internal/database"
)

// MakeFinal sees that no attempt follows one that this node has sent to a node, which may be itself. An
// operator is about to cancel it, and it would run again if that answer were lost with its leader.
//
// It reports false if it is too late for that. If the call was only passed on here, the same is still to be
// done at the origin that it returns.
//
// It says nothing of earlier attempts. A call with a key may have one in doubt, at this node or by its client at
// another, so only its leader can tell that it is over: see [database.Cancellation.IsFinal].
func (r *Router) MakeFinal(node string, attempt uint64) (_ database.Origin, ok bool) {
	r.mu.Lock()
	defer r.unlock()
	c := r.here[attempt]
	if node != r.name {
		c = r.contact(node).pending[attempt]
	}
	switch {
	case c == nil: // it is over, and if it was answered then its leader knows how
		since := cmp.Or(r.lastUnsure[node], r.firstID)
		return database.Origin{}, attempt-since-1 < r.lastID-since
	case c.relayed:
		return c.Origin, true
	}
	c.final = true
	return database.Origin{}, true
}

// noteUnsure marks a call's latest attempt, and so all earlier ones at its node, as one that may have been sent again:
// its answer is missing, or has gone on to a node that may miss it.
func (r *Router) noteUnsure(c *call) {
	if at := c.attempt; at.Attempt-r.firstID > cmp.Or(r.lastUnsure[at.Node], r.firstID)-r.firstID {
		r.lastUnsure[at.Node] = at.Attempt
	}
}
