package route

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// To forward a call and bring its refusal back takes CPU from two nodes that have none to spare. So once a leader has
// refused one of a database's calls for overload, this node sends it no more of them at once than were left, and refuses the rest
// itself. That lasts for crowdedFor, and then the leader is asked again. See journal/decisions/overload.md.
const crowdedFor = time.Second

// That is only for a database that has minCrowd calls under way from here. A limit of a few would leave its turns half empty.
const minCrowd = 32

// A crowding counts a database's calls that are under way from this node, and remembers its leader's last such refusal.
type crowding struct {
	calls, most int // most holds until a time
	until       time.Duration
	why         string
}

// note takes the refusal of a call that is still counted.
func (w *crowding) note(why string, now time.Duration) {
	if left := w.calls - 1; left >= minCrowd {
		w.most, w.until, w.why = left, now+crowdedFor, why
	}
}

func (w *crowding) leave() {
	if w != nil {
		w.calls--
	}
}

// refuseCrowded reports whether it has refused a call, and otherwise counts it. It refuses none that has made an attempt,
// and none that may end a transaction for which the others wait.
func (r *Router) refuseCrowded(c *call, now time.Duration) bool {
	w := &c.place.crowding
	if c.crowd != nil {
		return false
	}
	if full := now < w.until && w.calls >= w.most; full && !c.System && !c.Finishes() {
		r.refuse(c, w.why)
		return true
	}
	if r.lacksConnection(c, w.calls-1) && !c.Finishes() { // which is counted already
		r.refuse(c, tooManyCalls)
		return true
	}
	c.crowd = w
	w.calls++
	return false
}

// A call over HTTP holds a connection for as long as it waits, as for a write lock. If such calls had all of them, the
// transaction that they wait for could not send its next step. So they get only a share, of which each database must
// leave as much as it holds. A step of an open transaction is never refused for that.
const (
	waitingShare = 2 // one in so many
	tooManyCalls = "this node has too many calls in flight"
)

func (c *call) holdsConnection() bool { return !c.System && !c.relayed && c.Kind != database.Socket }

// lacksConnection reports whether a call would leave too few, if its database has so many under way.
func (r *Router) lacksConnection(c *call, own int) bool {
	return r.holding+own >= r.mostHolding && c.holdsConnection()
}
