// Package route takes a call at any node to the leader of its database, and brings back the reply.
//
// It owns one promise: a call takes effect at most once, and NotApplied is proof. So a call is run
// again only if every earlier attempt was provably not applied, or if it is read-only, has an
// idempotency key or only commits an interactive transaction. Once an attempt has gone unanswered,
// the call ends either in a recorded result or in Unknown, unless a leader proves that attempt void
// (ticket.go). settle, in call.go, is the whole rule.
//
// A name's route comes from a poll of its cell (poll.go), or else from the directory. Routes and leaders are hints.
// A wrong one costs a hop, because only a leader runs anything,
// or lets another node run it (visit.go).
//
// No call has a goroutine or a timer. Calls move when a message arrives or the one sweep runs.
package route

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
	"github.com/flotilla-db/flotilla/internal/route/billing"
	"github.com/flotilla-db/flotilla/internal/transport"
)

const (
	// patience is how long a call looks for a leader. One that a live leader has taken may run for
	// as long as the leader lets it.
	patience = 3 * time.Second
	// An attempt that lasts longRun was running, since no replica waits that long for an election.
	// One such does not count against patience.
	longRun = 2500 * time.Millisecond

	// Clients' calls in flight from this node, and the bytes of their bodies. Beyond either a call
	// is refused. Flotilla's own calls are exempt: clients' calls wait for them.
	maxCalls = 16384
	maxBytes = 256 << 20
)

// A Route says where a database's replicas were last known to be.
type Route struct {
	Group uint64
	Nodes []string
}

// ErrNotFound is a Directory's proof that no database has the name.
var ErrNotFound = errors.New("no such database")

// A Directory finds databases by name, linearizably.
type Directory interface {
	Lookup(ctx context.Context, name string) (Route, error)
}

// Host is what a Router needs of a host.Host.
type Host interface {
	FlushSoon()
	Hurry()
	Peer(node string) multiraft.PeerState
	PeersUp() []string
	ReadsHang() bool
	Look(group uint64, see func(multiraft.Status))
}

// Databases is what a Router needs of a database.Manager.
type Databases interface {
	Submit(c database.Call, done func(database.Reply))
}

// Transport is what a Router needs of a transport.Transport.
type Transport interface {
	Send(node string, ch transport.Channel, parts ...[]byte) bool
	SendFor(node string, owner uint64, parts ...[]byte) bool
	Flush()
	Handle(ch transport.Channel, handler func(from string, msg []byte))
	OnBreak(func(node string))
}

// Options configure a Router.
type Options struct {
	Name      string
	Host      Host
	Databases Databases
	Transport Transport
	// KeyLifetime is how long idempotency keys are kept. Zero stands for a minute or more.
	KeyLifetime time.Duration
	// Connections is how many clients can have to this node. Zero is any number.
	Connections int
	// Allows reports whether the cluster has a version. Nil is for one that has none beyond the first.
	Allows     func(format.Version) bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Router is safe for concurrent use.
type Router struct {
	name        string
	host        Host
	databases   Databases
	transport   Transport
	allows      func(format.Version) bool
	log         *slog.Logger
	complaint   sync.Once
	metrics     metrics
	epoch       time.Time     // times below are measured from it, on the monotonic clock
	keyTrust    time.Duration // how long after a call arrived its key is sure to be remembered
	mostHolding int           // see waitingShare
	stopped     context.Context
	stop        context.CancelFunc
	spare       sync.Pool // of calls
	book        billing.Book

	// mu guards all below, and every call, place and contact. Release it with unlock.
	mu               machine.Mutex
	draining, closed bool
	calls            int // admitted and not finished
	background       int // those of them that Drain does not wait for
	holding          int // those that hold a client's connection
	bytes            int
	firstID          uint64
	lastUnsure       map[string]uint64 // by node: see noteUnsure
	lastID           uint64            // starts at random, so that a reply to an earlier run matches nothing
	lastTicket       receipts.ID
	withoutTickets   bool // set only by tests, whose replicas may keep no receipts

	directory  Directory
	names      cache[string]
	groups     cache[uint64] // for SubmitTo
	lookups    lookups
	cells      Cells
	listings   listings
	contacts   map[string]*contact
	here       map[uint64]*call // at this node's Databases, by attempt
	hangsSince time.Duration    // zero unless its reads hang
	paused     []*call
	lost       []string // see SetLost

	sweeper  *time.Timer
	sweepDue time.Duration // zero if the sweeper is not set
	changed  chan struct{} // if not nil, closed by the next unlock
	header   []byte        // scratch

	// What must wait until mu is released.
	first, last *call // to run here, or to hand back
	kick, flush bool
}

// New returns a Router, which at once serves the calls that other nodes forward.
func New(o Options) *Router {
	first := rand.Uint64()
	r := &Router{
		name:        o.Name,
		host:        o.Host,
		databases:   o.Databases,
		transport:   o.Transport,
		allows:      o.Allows,
		log:         cmp.Or(o.Logger, slog.New(slog.DiscardHandler)),
		epoch:       time.Now().Add(-time.Hour), // so that the zero time is long ago
		keyTrust:    cmp.Or(o.KeyLifetime, time.Minute) / 2,
		mostHolding: cmp.Or(o.Connections/waitingShare, math.MaxInt),
		firstID:     first, lastID: first, lastUnsure: map[string]uint64{},
		lastTicket: receipts.ID{Origin: rand.Uint64()},
		lookups:    lookups{byName: map[string]*lookup{}, polls: map[uint64]*poll{}, lanes: map[int]*lane{}},
		here:       map[uint64]*call{},
		contacts:   map[string]*contact{},
	}
	r.stopped, r.stop = context.WithCancel(context.Background())
	r.metrics = newMetrics(r, o.Registerer)
	r.sweeper = time.AfterFunc(time.Hour, r.sweep)
	r.sweeper.Stop()
	o.Transport.OnBreak(r.broke)
	o.Transport.Handle(transport.Calls, r.receive)
	o.Transport.Handle(transport.Bulk, r.receive)
	return r
}

// SetDirectory says where to look up names. Until then, calls by name wait.
func (r *Router) SetDirectory(d Directory) {
	r.mu.Lock()
	defer r.unlock()
	r.directory = d
}

// Submit runs a call on the named database. It does not block. done is called exactly once, on
// any goroutine, and must not block. Its status is OK, NoGroup (no database has the name),
// NotApplied, Unknown, BadRequest or Unauthorized, and its Leader is the node that ran the call.
// The body may then be given to [buffers.Free], but never be overwritten.
func (r *Router) Submit(name string, dc database.Call, done func(database.Reply)) {
	c := r.newCall(name, &dc, done)
	now := r.now()
	r.mu.Lock()
	defer r.unlock()
	if r.admit(c, now) {
		r.advance(c, now)
	}
}

// SubmitTo is Submit for a database that is not in the directory. It answers NoGroup if every
// listed node lacks a replica, and Deleted if any knows that the database was deleted.
func (r *Router) SubmitTo(route Route, dc database.Call, done func(database.Reply)) {
	c := r.newCall("", &dc, done)
	now := r.now()
	r.mu.Lock()
	defer r.unlock()
	if c.place = r.groups.get(route.Group); c.place == nil {
		c.place = &place{group: route.Group}
		r.groups.put(route.Group, c.place)
	}
	c.place.setNodes(route.Nodes)
	if r.admit(c, now) {
		r.advance(c, now)
	}
}

// Learn records where a database is, and who leads it if that is known.
func (r *Router) Learn(name string, route Route, leader string) {
	r.mu.Lock()
	defer r.unlock()
	if p := r.learn(name, route); leader != "" {
		p.leader = leader
	}
}

// Forget makes the next call to a database look for it anew. Nothing that was asked before counts for that.
func (r *Router) Forget(name string) {
	r.mu.Lock()
	defer r.unlock()
	r.forget(name)
	r.listings.forget(name)
	r.outdateLookup(name)
}

// ForgetWhere is Forget for every name that matches, but leaves the listings to [Router.SetCells]. match must not call the Router.
func (r *Router) ForgetWhere(match func(name string) bool) {
	r.mu.Lock()
	defer r.unlock()
	names := slices.AppendSeq(slices.Collect(maps.Keys(r.names.newer)), maps.Keys(r.names.older))
	for _, name := range slices.AppendSeq(names, maps.Keys(r.lookups.byName)) {
		if match(name) {
			r.forget(name)
			r.outdateLookup(name)
		}
	}
}

// SetLost names the nodes that an operator has given up. They may still run, and serve groups that have been
// replaced. So they get no call until the engine hears them, which it does only on another disk.
func (r *Router) SetLost(nodes []string) {
	r.mu.Lock()
	defer r.unlock()
	r.lost = nodes
}

// Drain turns other nodes' calls away from now on, and waits until no call is in flight, from this
// node or to it, or until ctx ends. A leader that could not hand over would otherwise go on taking
// calls until it stopped, and leave the last of them unknown. Flotilla's own calls from now on do not
// count: with no majority each waits for seconds, and the next has begun by then.
func (r *Router) Drain(ctx context.Context) {
	r.mu.Lock()
	r.draining = true
	r.unlock()
	r.AwaitCalls(ctx)
}

// AwaitCalls returns once none is in flight, from this node or at it, but those of Flotilla's own that have followed Drain.
func (r *Router) AwaitCalls(ctx context.Context) {
	r.await(ctx, func() bool {
		return r.calls == r.background && !r.anyContact(func(p *contact) bool { return len(p.serving) > 0 })
	})
}

// Close ends the calls in flight and refuses new ones. It returns once the nodes that forward to
// this one have stopped doing so, which spares their calls an unknown outcome when the links
// close. It must therefore come before the transport's Close.
func (r *Router) Close() {
	r.mu.Lock()
	r.closed = true
	r.stop()
	now := r.now()
	for _, p := range r.contacts {
		r.abandon(p.pending, func(*call) bool { return true })
		r.takeLeave(p, now)
	}
	r.expireLookups(now)
	r.resume(now, func(*call) bool { return true })
	r.unlock()

	ctx, cancel := context.WithTimeout(context.Background(), freshFor)
	defer cancel()
	r.await(ctx, func() bool {
		return !r.anyContact(func(p *contact) bool { return p.mayCall })
	})
	r.lookups.workers.Wait()
}

func (r *Router) now() time.Duration { return time.Since(r.epoch) }

// await waits until holds, which runs under mu, or until ctx ends.
func (r *Router) await(ctx context.Context, holds func() bool) {
	for {
		r.mu.Lock()
		if holds() {
			r.mu.Unlock()
			return
		}
		if r.changed == nil {
			r.changed = make(chan struct{})
		}
		changed := r.changed
		r.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// later has unlock run the call here, or hand it back if it is finished.
func (r *Router) later(c *call) {
	if r.last == nil {
		r.first = c
	} else {
		r.last.next = c
	}
	r.last = c
}

// unlock releases mu, and then does what might call back into the Router.
func (r *Router) unlock() {
	next, kick, flush := r.first, r.kick, r.flush
	r.first, r.last, r.kick, r.flush = nil, nil, false, false
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
	r.mu.Unlock()

	if flush {
		r.transport.Flush()
	} else if kick {
		r.host.FlushSoon()
	}
	for next != nil {
		c := next
		next, c.next = c.next, nil
		if c.finished {
			r.handBackSafely(c)
			continue
		}
		r.submitHere(c)
	}
}

// handBackSafely lets a panic in a caller's code end only that call, which no list has any more. The others that unlock
// has taken would otherwise never be answered.
func (r *Router) handBackSafely(c *call) {
	defer func() {
		if cause := recover(); cause != nil {
			r.log.Error("handing a reply back panicked", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	r.handBack(c)
}
