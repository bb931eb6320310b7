package route

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database"
)

// A localAttempt is one at this node's own Databases. If it is given up, the thread that hangs in it keeps it, and may
// go on at any time. So it shares no memory with its call that is ever used again.
type localAttempt struct {
	call   *call // nil once it is given up
	origin database.Origin
	group  uint64
	copied []byte
	handed atomic.Bool // it needs its call no more
	done   func(database.Reply)
}

// attemptHere has unlock run the call at this node.
func (r *Router) attemptHere(c *call, now time.Duration) {
	if c.local == nil {
		a := &localAttempt{call: c}
		a.done = func(reply database.Reply) { r.ranHere(a, reply) }
		c.local = a
	}
	r.lastID++
	c.Origin = database.Origin{Node: r.name, Attempt: r.lastID}
	c.attempt, c.local.origin, c.local.group, r.here[r.lastID] = c.Origin, c.Origin, c.Group, c
	c.local.handed.Store(false)
	r.sweepBy(now, now+freshFor)
	r.later(c)
}

// submitHere must not be called with mu.
func (r *Router) submitHere(c *call) {
	a, dc := c.local, c.Call
	if buffers.Reusable(dc.Body) {
		a.copied = buffers.Clone(dc.Body)
		dc.Body = a.copied
	}
	a.handed.Store(true)
	r.databases.Submit(dc, a.done)
}

func (r *Router) ranHere(a *localAttempt, reply database.Reply) {
	buffers.Free(a.copied)
	r.mu.Lock()
	defer r.unlock()
	if a.copied = nil; a.call == nil {
		r.book.Answered(a.origin, a.group, &reply, r.now())
		return
	}
	delete(r.here, a.origin.Attempt)
	r.settle(a.call, reply)
}

// watchHere gives up this node's own attempts when another node would, once its reads have hung for unfitFor.
func (r *Router) watchHere(now time.Duration) {
	if len(r.here) == 0 || !r.host.ReadsHang() {
		r.hangsSince = 0
		return
	}
	if r.hangsSince == 0 {
		r.hangsSince = now
	}
	r.abandon(r.here, func(c *call) bool {
		hangs := now-max(c.sent, r.hangsSince) >= unfitFor && c.local.handed.Load()
		if hangs {
			c.local.call, c.local = nil, nil
			c.excuse(now)
		}
		return hangs
	})
}
