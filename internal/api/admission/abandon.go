package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// A client may close its half of a connection as soon as it has sent its request, and still read the response. It is
// taken to have given up only if the call has lasted for gaveUpAfter.
const gaveUpAfter = 100 * time.Millisecond

// GivesUpAfter is the same for the time at which it closes. From then on, that drops what is left of the call's work.
const GivesUpAfter = 250 * time.Millisecond

// Watch sets the call's Gone if its request ends too late for that to be half a close.
func (x *Exchange) Watch(request context.Context) (stop func() bool) {
	gone, began := new(atomic.Bool), time.Now()
	x.Gone = gone
	return context.AfterFunc(request, func() { gone.Store(time.Since(began) >= GivesUpAfter) })
}

// Abandon comes with the response to a client that has hung up. If the call has begun a transaction, nobody will ever
// have its baton. It would keep the write lock until it timed out, and the clients behind it would give up in their
// turn. So it is rolled back at once.
func (g *Controller) Abandon(x *Exchange, r Response) {
	if r.Problem != nil || r.Omitted != nil || time.Since(x.start) < gaveUpAfter {
		return
	}
	call := g.call(x)
	if undo, begun := call.Undoing(r.Body); begun {
		g.router.Submit(x.Grant.Database, undo, func(database.Reply) {})
	}
}
