// Package admission owns what happens to a client's SQL call at the node that accepts it, whatever
// carried it there: checking its token and size, handing it to the router, and turning the reply
// into a status and a body. It knows no HTTP server.
//
// It guarantees that an HTTP error means that nothing ran, and that the memory held by large
// bodies and replies, and by sockets, is bounded for the node and for each database.
package admission

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/memory"
)

// Router takes a call to its database's leader. It is a *route.Router.
type Router interface {
	Submit(name string, c database.Call, done func(database.Reply))
}

// Cluster is what the controller needs of a *cluster.Cluster.
type Cluster interface {
	HTTPAddress(node string) string
	Observe(latency time.Duration)
	KnownRevocations() *auth.Revocations
	LearnRevocations(context.Context) auth.Awareness
	Allows(format.Version) bool
}

// Options configures a Controller.
type Options struct {
	Fetch      Fetcher
	Router     Router
	Cluster    Cluster
	Verifier   *auth.Verifier  // nil lets everyone do everything
	MaxBody    int64           // 0 means DefaultMaxBody
	Budget     int64           // for each of bodies, results and sockets; 0 means DefaultBudget
	Memory     *memory.Account // lends all of that
	Registerer prometheus.Registerer
	Audit      *logging.Audit // may be nil
	Logger     *slog.Logger   // may be nil
}

// The default limits, in bytes.
const (
	DefaultMaxBody = 32 << 20
	DefaultBudget  = 384 << 20

	maxKeyLength = 255
)

// Controller is safe for concurrent use.
type Controller struct {
	fetch       Fetcher
	router      Router
	cluster     Cluster
	verifier    *auth.Verifier
	revocations *auth.Revocations
	learning    learning
	maxBody     int64
	metrics     metrics
	audit       *logging.Audit
	log         callLog

	bodies    budget // for large ones, until they are answered
	results   budget // for large ones, until they are read
	rows      budget // for spooled ones that are read ahead
	buffers   budget // for reading those
	sockets   budget // for what sockets hold beyond their allowances
	confirmed confirmations
	intake    intake
}

// New makes a Controller.
func New(o Options) *Controller {
	limit := cmp.Or(o.Budget, DefaultBudget)
	node := memory.NewLoans[string](o.Memory)
	g := &Controller{
		fetch: o.Fetch, router: o.Router,
		cluster:  o.Cluster,
		verifier: o.Verifier,
		audit:    o.Audit,
		log:      callLog{logger: o.Logger},
		maxBody:  cmp.Or(o.MaxBody, DefaultMaxBody),
		bodies:   newBudget(limit, limit/3, node),
		// These two come after a call has run, so what else its database holds must not count against them.
		results: newBudget(limit, limit/3, memory.NewLoans[string](o.Memory)),
		buffers: newBudget(limit*2/3, limit/3, node),
		rows:    newBudget(limit/4, limit/4, node),
		sockets: newBudget(limit, limit/3, node),
	}
	g.buffers.books, g.intake.cpus = true, max(machine.CPUs(), 1)
	if g.Secure() {
		g.revocations = o.Cluster.KnownRevocations()
	}
	held := func() float64 { return g.bodies.used() + g.results.used() + g.rows.used() + g.buffers.used() }
	g.metrics = newMetrics(o.Registerer, held, g.sockets.used)
	return g
}

// Exchange is one call on its way through the controller.
type Exchange struct {
	Grant Grant
	Kind  database.Kind
	Key   string // the Idempotency-Key, if any
	Body  []byte
	From  fmt.Stringer // the client's address; nil if the node calls on its own
	// OwnClient says that it came with a [ClientHeader].
	OwnClient bool
	Repeats   bool // see [database.Call]
	// RequestID and Traced are from a [RequestIDHeader] and a [TraceHeader].
	RequestID string
	Traced    bool
	// Gone is [database.Call.Gone]. See [GivesUpAfter].
	Gone *atomic.Bool

	start    time.Time
	act      *Act // if it is audited
	outlined int  // how many requests Body stands for, if it is an outline
}

// Response is the answer to an Exchange.
type Response struct {
	Problem *Problem // if not nil, nothing ran and there is no Body
	Body    []byte   // a Hrana response, to be sent with status 200
	Leader  string   // the HTTP address of the node that answered, or ""
	Hold    Hold     // to be released once Body is written
	// RequestID and Timing are for the headers [RequestIDHeader] and [TimingHeader], unless they are empty.
	RequestID, Timing string
	// Pause is for the [WaitHeader], unless it is zero.
	Pause time.Duration
	// Omitted is what Body lacks if there was no room for a Hold. Body may still have the call's baton, of any size, so
	// the hold on the call must last instead.
	Omitted *hrana.Omitted
}

// Whole returns Body with all that it lacks. No Hold covers that, so it must not wait for a client.
func (r Response) Whole() []byte {
	if r.Omitted == nil {
		return r.Body
	}
	restored, _ := r.Omitted.Restore(r.Body)
	whole, _ := io.ReadAll(restored) // from memory
	return whole
}

// Submit starts the call and does not block. done is called once, on any goroutine, and must not
// block either: it should pass the reply to the goroutine that will call Answer.
func (g *Controller) Submit(x *Exchange, done func(database.Reply)) {
	x.start = time.Now()
	if len(x.Key) > maxKeyLength {
		done(database.Reply{
			Status:  database.BadRequest,
			Message: "an Idempotency-Key can have at most 255 bytes; use a UUID",
		})
		return
	}
	if !g.HasCluster() {
		done(database.Reply{Status: database.NotApplied, Message: NoCluster})
		return
	}
	call := g.call(x)
	if g.Secure() {
		// The body may have been slow to come, or the request have waited on its socket.
		if err := g.judge(call.Token, x.Grant.issuer); err != nil {
			done(database.Reply{Status: database.Unauthorized, Message: err.Error()})
			return
		}
	}
	if x.act = g.sqlAct(x); x.act != nil {
		g.submitAudited(x.act, x.Grant.Database, call, done)
		return
	}
	g.router.Submit(x.Grant.Database, call, done)
}

// NoCluster is the reason to refuse a call unless the node [Controller.HasCluster].
const NoCluster = "this node has not joined its cluster yet; use another, or retry shortly"

// HasCluster reports whether the node knows its cluster, and so which tokens are that one's and what its leaders can be
// told. A call that was let in sooner would run once the node has joined, unjudged.
func (g *Controller) HasCluster() bool { return g.cluster.Allows(format.First) }

func (g *Controller) call(x *Exchange) database.Call {
	c := database.Call{
		Kind: x.Kind, Body: x.Body, Key: x.Key,
		ReadOnly: x.Grant.readOnly, Epoch: x.Grant.epoch, Token: x.Grant.token,
		Service: x.Grant.service, NoDDL: x.Grant.noDDL, Repeats: x.Repeats, Gone: x.Gone,
	}
	if g.cluster.Allows(format.Fourth) { // until then it is plain Hrana, as at an older leader
		c.OwnClient, c.Actor = x.OwnClient, x.Grant.subject
	}
	if g.Secure() && g.cluster.Allows(format.Fifth) {
		c.Token = c.Token.IssuedBy(x.Grant.issuer)
	}
	return c
}

// Answer turns the reply to a submitted call into its response.
func (g *Controller) Answer(x *Exchange, reply database.Reply) Response {
	var r Response
	if reply.Leader != "" {
		r.Leader = g.cluster.HTTPAddress(reply.Leader)
	}
	if reply.Status == database.OK {
		var ok bool
		if r.Hold, ok = g.results.take(x.Grant.Database, int64(len(reply.Body)), 0); !ok {
			// The call has run, so dropping its result is the same as losing it on the way.
			reply.Status, reply.Message = database.Unknown, "the result was dropped, because "+
				"too many large results are waiting for their readers; ask for fewer rows at once"
		}
	}
	outcome := rejected
	switch reply.Status {
	case database.OK:
		outcome, r.Body = answered, reply.Body
	case database.NotApplied:
		message := cmp.Or(reply.Message, "nothing was changed; retry shortly")
		if outcome, r.Pause = notApplied, reply.Pause(); r.Pause > 0 && len(x.Body) > large {
			r.Pause = largePause
		}
		g.fail(&r, x, reply.RefusalCode(), message)
	case database.NoGroup:
		r.Problem = NotFound.Because(
			"there is no database %q; create it with `flotilla db create`", x.Grant.Database)
	case database.BadRequest:
		r.Problem = BadRequest.Because("%s", reply.Message)
	case database.Unauthorized:
		why := "the token has been revoked, or is an earlier database's"
		if reply.Message == auth.ErrExpired.Error() {
			why = reply.Message
		}
		if x.Grant.service {
			r.Problem = Unauthorized.Because("%s; make a new one with `flotilla token create`", reply.Message)
		} else {
			r.Problem = Unauthorized.Because("%s; make a new one with `flotilla db token %s`", why, x.Grant.Database)
		}
	default:
		message := cmp.Or(reply.Message, "the call was applied wholly or not at all; "+
			"check which, or repeat it with the same Idempotency-Key")
		outcome = unknown
		g.fail(&r, x, hrana.CodeOutcomeUnknown, message)
	}
	latency := time.Since(x.start)
	g.cluster.Observe(latency)
	g.metrics.latency.Observe(latency.Seconds())
	g.metrics.calls[outcome].Inc()
	g.auditSQL(x, outcome)
	g.trace(&r, x, reply, outcome, latency)
	return r
}

// fail fails every request of a call. That can be ten times the size of the call, and waits for its
// reader like any result.
func (g *Controller) fail(r *Response, x *Exchange, code, message string) {
	var ok bool
	if x.outlined == 0 {
		r.Body = database.Failure(g.call(x), code, message)
		r.Hold, ok = g.results.take(x.Grant.Database, int64(len(r.Body)), 0)
	}
	if !ok {
		r.Body, r.Omitted = database.BriefFailure(g.call(x), x.outlined, code, message)
	}
}

// Do submits the call and waits for its response. The router bounds the wait.
func (g *Controller) Do(x *Exchange) Response { return g.Answer(x, g.await(x)) }

func (g *Controller) await(x *Exchange) database.Reply {
	w := waiters.Get().(*waiter)
	g.Submit(x, w.done)
	reply := <-w.reply
	waiters.Put(w)
	return reply
}

type waiter struct {
	reply chan database.Reply
	done  func(database.Reply)
}

var waiters = sync.Pool{New: func() any {
	reply := make(chan database.Reply, 1)
	return &waiter{reply, func(r database.Reply) { reply <- r }}
}}
