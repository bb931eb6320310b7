// Package cluster makes nodes a cluster: it founds and joins one, creates and deletes databases,
// and keeps their replicas whole and evenly spread.
//
// None of it is on the path of a write. The topology (nodes, cells, shards) lives in a root
// database and the names in a sharded directory, both replicated like any tenant's; every node
// caches the first on disk and routes from a cache of the second. No node is in charge: each one
// looks after the databases that it leads, by rules that all share (package placement).
//
// A replica is destroyed only on its own group's word, and otherwise set aside (package proof).
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/traffic"
	"github.com/flotilla-db/flotilla/internal/cluster/upkeep"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// DefaultDeadAfter outlasts a reboot, so that one does not cost a copy of the node's data.
const DefaultDeadAfter = 10 * time.Minute

// patience is how long an administrative call waits for elections and for nodes that are slow.
const patience = 10 * time.Second

// Options configure a node's part of the cluster.
type Options struct {
	Name string
	Zone string
	HTTP string // where clients reach this node

	// Founders maps the founders' names to their peer addresses; Seeds are peer addresses of
	// members. One of the two is set.
	Founders map[string]string
	Seeds    []string
	// DeadAfter is how long a node may be down before its replicas are rebuilt elsewhere.
	DeadAfter time.Duration

	FS        disk.FS            // the data directory
	Record    *topology.Topology // as package record read it
	Secret    string             // its fingerprint, for the record
	TempDir   string             // for imports
	Host      *host.Host
	Router    *route.Router
	Transport *transport.Transport
	// Overloads counts the calls that the node's databases have refused for want of CPU.
	Overloads func() uint64
	Logger    *slog.Logger
}

// Cluster is one node's handle on the whole. It is safe for concurrent use.
type Cluster struct {
	o         Options
	self      topology.Node
	host      *host.Host
	log       *slog.Logger
	peers     *rpc.Peers
	directory *directory.Directory

	membership  membership
	invitations invitations
	rivals      rivals
	creator     creator
	survey      survey
	keeper      keeper
	janitor     janitor
	hints       hints
	arbiter     proof.Arbiter
	traffic     traffic.Meter
	penalty     penalty
	space       space
	upkeep      *upkeep.Tracker
	accountant  *account.Accountant

	exports  slots
	joined   atomic.Pointer[time.Time] // when the node had a working cluster; nil before
	stopping atomic.Bool
}

// New prepares a node's part, and tells the transport and the host of the peers in o.Record. Call
// it before the host starts, and [Cluster.Run] after.
func New(o Options) *Cluster {
	o.DeadAfter = cmp.Or(o.DeadAfter, DefaultDeadAfter)
	c := &Cluster{
		o: o,
		self: topology.Node{
			Name: o.Name, Zone: o.Zone, HTTP: o.HTTP, Peer: o.Transport.Advertised(),
		},
		host:    o.Host,
		log:     cmp.Or(o.Logger, slog.Default()),
		exports: make(slots, maxExports),
	}
	c.peers = &rpc.Peers{
		Client: o.Transport.Client(), Mux: o.Transport.Mux(), Sentinels: sentinels, Down: c.down,
	}
	c.directory = directory.New(shards{c})
	c.accountant, c.upkeep = account.New(c.directory, c.askAll), upkeep.NewTracker(c.log)
	c.space.host, c.space.fs = o.Host, o.FS
	c.membership.init()
	c.creator.init()
	c.survey.init()
	c.keeper.init()
	c.janitor.init()
	c.hints.init()
	if o.Record != nil {
		c.install(o.Record)
	}
	c.host.Subscribe(multiraft.Events{
		Peer:   c.peerChanged,
		Config: c.configChanged,
		Doubt:  c.janitor.doubt,
	})
	return c
}

// Run founds or joins the cluster, and then does this node's share of its upkeep until ctx ends.
// It returns nil then, [ErrRemoved], or the reason why the node cannot be a member.
func (c *Cluster) Run(ctx context.Context) error {
	c.invitations.since = time.Now()
	c.serve()
	ctx, stop := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop(nil)
	wg.Go(func() { stop(c.followTopology(ctx)) })
	if err := c.bootstrap(ctx); err != nil {
		stop(err)
	} else {
		c.joined.Store(new(time.Now()))
		c.membership.wake.ring() // its addresses may have changed
		wg.Go(func() { stop(c.inviteMates(ctx)) })
		wg.Go(func() { c.finishRelisting(ctx) })
		wg.Go(func() { c.keep(ctx) })
		wg.Go(func() { c.tidy(ctx) })
		wg.Go(func() { (&review{Cluster: c}).run(ctx) })
		wg.Go(func() { c.writeHints(ctx) })
		wg.Go(func() { c.growDirectory(ctx) })
	}
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Ready reports whether the node can serve or forward requests: it is a member, is not stopping,
// and reaches another node and at least half of those in its cell that hold replicas. For a moment
// after it starts it waits to hear from all of the cell.
func (c *Cluster) Ready() bool {
	joined := c.joined.Load()
	if joined == nil || c.stopping.Load() {
		return false
	}
	mates := c.view().mates
	up := func(node string) bool { return c.host.Peer(node) == multiraft.PeerUp }
	if !slices.ContainsFunc(mates, func(mate string) bool { return !up(mate) }) {
		return true
	}
	return time.Since(*joined) > time.Second && slices.ContainsFunc(mates, up) &&
		health.Ready(append([]string{c.self.Name}, mates...), *c.keeper.holders.Load(), up)
}

// Served reports whether the node has been a working member since it started.
func (c *Cluster) Served() bool { return c.joined.Load() != nil }

// Leave makes Ready false, and asks other nodes to give this one no more replicas or leaders.
func (c *Cluster) Leave() { c.stopping.Store(true) }

// HTTPAddress returns where clients reach a node, or "". It takes no lock.
func (c *Cluster) HTTPAddress(node string) string {
	if v := c.view(); v != nil {
		return v.http[node]
	}
	return ""
}

// Observe counts one SQL request from a client. It takes no lock.
func (c *Cluster) Observe(latency time.Duration) { c.traffic.Observe(latency) }

// Coordinator reports whether this node should run the cluster's one-of-a-kind jobs. It is true on
// about one node: for a moment it may be on none, or on two.
// There, rootIndex changes whenever the root database does.
func (c *Cluster) Coordinator() (rootIndex uint64, ok bool) {
	if !c.Served() || !slices.Contains(c.view().Root.Nodes, c.self.Name) {
		return 0, false
	}
	s, ok := c.host.Status(c.view().Root.Group)
	return s.Applied, ok && c.minds(&s)
}

// NoteUpkeep is [upkeep.Tracker.Note], for background work that runs on top of the cluster.
func (c *Cluster) NoteUpkeep(job string, err error) { c.upkeep.Note(job, err) }

// Size returns how many nodes the cluster has, once this one is a member.
func (c *Cluster) Size() int { return len(c.view().Nodes) }

// Directory returns the client of the directory, for use once the node is a member.
func (c *Cluster) Directory() *directory.Directory { return c.directory }

// OnCreate sets work to do on each database created through this node, once it is usable and before
// [Cluster.Create] returns. Call it before [Cluster.Run].
func (c *Cluster) OnCreate(f func(ctx context.Context, name string)) { c.creator.created = f }

// Root runs one transaction on the root database. SQLite's errors are *hrana.Error.
func (c *Cluster) Root(ctx context.Context, stmts ...hrana.Statement) ([]hrana.Result, error) {
	if err := c.member(); err != nil {
		return nil, err
	}
	return c.open(c.view().Root).Transaction(ctx, stmts...)
}

// Exec runs statements on a tenant's database in order, on one stream, until one fails. It returns
// the results of those before it, and rolls back what they leave open. It may write reserved
// tables. It goes by the entry's group, since the name may pass to another database between calls.
func (c *Cluster) Exec(ctx context.Context, e directory.Entry, stmts ...hrana.Statement) (
	[]hrana.Result, error) {
	results, err := c.tenant(e).Steps(ctx, stmts...)
	return results, notFoundIfGone(e, err)
}

// ExecIf is Exec for a transaction that goes on only if check allows it once it has begun.
func (c *Cluster) ExecIf(ctx context.Context, e directory.Entry, begin []hrana.Statement,
	check func() error, rest []hrana.Statement) error {
	return notFoundIfGone(e, c.tenant(e).StepsIf(ctx, begin, check, rest))
}

func (c *Cluster) tenant(e directory.Entry) systemsql.DB {
	return func(call database.Call, done func(database.Reply)) {
		c.o.Router.SubmitTo(route.Route{Group: e.Group, Nodes: e.Nodes}, call, done)
	}
}

func notFoundIfGone(e directory.Entry, err error) error {
	if errors.Is(err, systemsql.ErrNoDatabase) {
		return notFound(e.Name)
	}
	return err
}

// open returns a way to run SQL on a system database.
func (c *Cluster) open(s topology.System) systemsql.DB {
	return func(call database.Call, done func(database.Reply)) {
		to := route.Route{Group: s.Group, Nodes: s.Nodes}
		c.o.Router.SubmitTo(to, call, func(r database.Reply) {
			if r.Status == database.NoGroup || r.Status == database.Deleted {
				// System databases are never deleted, so this one has moved.
				c.membership.suspect()
				r = database.Reply{Status: database.NotApplied, Message: "the directory is moving"}
			}
			done(r)
		})
	}
}

// shards is the node as the directory sees it.
type shards struct{ c *Cluster }

func (s shards) Topology() *topology.Topology          { return s.c.view().Topology }
func (s shards) Outdated()                             { s.c.membership.suspect() }
func (s shards) Open(sys topology.System) systemsql.DB { return s.c.open(sys) }

// member fails until the node has a cluster. After it has succeeded once, view is never nil.
func (c *Cluster) member() error {
	if c.joined.Load() == nil {
		return fmt.Errorf("%w: this node has not joined its cluster yet", ErrNotApplied)
	}
	return nil
}

func (c *Cluster) down(node string) bool {
	return node != c.self.Name && c.host.Peer(node) == multiraft.PeerDown
}

// configChanged and peerChanged run on the engine's loop.
func (c *Cluster) configChanged(s multiraft.Status) {
	c.keeper.events.Add(1)
	c.hints.add(s)
}

func (c *Cluster) peerChanged(_ string, up bool) {
	if !up {
		c.membership.doubt()
		c.membership.mateDown.ring()
	}
	c.keeper.rouse()
	if up {
		// While we were apart, it may have deleted or moved something that we hold.
		c.janitor.sweepSoon()
	}
}

// newGroup draws a group id. Among a million databases, two share one with a chance of 1 in 10⁷;
// in return no counter is shared, and none can be rolled back.
func newGroup() uint64 { return 1 + rand.Uint64N(1<<63-1) }
