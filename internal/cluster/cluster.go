// Package cluster makes nodes a cluster: it founds and joins one, creates and deletes databases,
// and keeps their replicas whole and evenly spread. This package only wires the parts together. Each
// is a package that owns its state, and uses only those that are made before it in [New].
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
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/bootstrap"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/hints"
	"github.com/flotilla-db/flotilla/internal/cluster/janitor"
	"github.com/flotilla-db/flotilla/internal/cluster/keeper"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/setaside"
	"github.com/flotilla-db/flotilla/internal/cluster/sharding"
	"github.com/flotilla-db/flotilla/internal/cluster/space"
	"github.com/flotilla-db/flotilla/internal/cluster/status"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/upkeep"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/salvage"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// DefaultDeadAfter outlasts a reboot, so that one does not cost a copy of the node's data.
const DefaultDeadAfter = 10 * time.Minute

// Transport is what a Cluster needs of a *transport.Transport.
type Transport interface {
	env.Addresses
	SetRoster(transport.Roster)
	Advertised() string
	Client() *http.Client
	Mux() *http.ServeMux
}

// Options configure a node's part of the cluster.
type Options struct {
	Name string
	Zone string
	Cell int    // the one to join, unless it is zero
	HTTP string // where clients reach this node

	// Founders maps the founders' names to their peer addresses; Seeds are peer addresses of
	// members. One of the two is set.
	Founders map[string]string
	Seeds    []string
	// DeadAfter is how long a node may be down before its replicas are rebuilt elsewhere.
	DeadAfter time.Duration
	// ImportCheckTime is for database.CheckImport.
	ImportCheckTime time.Duration

	FS        disk.FS            // the data directory
	Record    *topology.Topology // as package record read it
	Presumed  bool               // likewise
	Secret    string             // its fingerprint, for the record
	TempDir   string             // for imports and rescues; a folder of the data directory
	Host      env.Host
	Shelf     rescue.Shelf // nil, except in tests
	Router    env.Router
	Transport Transport
	// Overloads counts the calls that the node's databases have refused for want of CPU.
	Overloads func() uint64
	// Revocations is kept up to date, for those who judge tokens. Nil makes one.
	Revocations *auth.Revocations
	Wall        func() time.Time // nil, except in tests
	Logger      *slog.Logger
}

// Cluster is one node's handle on the whole. It is safe for concurrent use.
type Cluster struct {
	// The parts that answer the API.
	*tenants.Tenants
	*status.Status
	*rescue.Operator
	*setaside.Copies

	env       *env.Env
	members   *members.Members
	groups    *remote.Groups
	bootstrap *bootstrap.Bootstrap
	space     *space.Space
	survey    *survey.Survey
	hints     *hints.Hints
	janitor   *janitor.Janitor
	keeper    *keeper.Keeper
	balancer  *sharding.Balancer

	secure   bool
	peerNews work.Bell // for followRevocations
}

// New prepares a node's part, and tells the transport and the host of the peers in o.Record. Call
// it before the host starts, and [Cluster.Run] after.
func New(o Options) *Cluster {
	log := cmp.Or(o.Logger, slog.Default())
	e := &env.Env{
		Self: topology.Node{
			Name: o.Name, Zone: o.Zone, Cell: o.Cell, HTTP: o.HTTP, Peer: o.Transport.Advertised(),
			Init: topology.Digest(o.Founders),
		},
		Host: o.Host, Router: o.Router, Addresses: o.Transport, FS: o.FS,
		Log: log, Upkeep: upkeep.NewTracker(log),
		Wall: o.Wall, Revocations: cmp.Or(o.Revocations, new(auth.Revocations)),
	}
	if e.Wall == nil {
		e.Wall = time.Now
	}
	e.Peers = &rpc.Peers{
		Self: o.Name, Client: o.Transport.Client(), Mux: o.Transport.Mux(),
		Sentinels: env.Sentinels, Down: e.Down,
	}
	m := members.New(e, o.Secret)
	o.Transport.SetRoster(m)
	c := &Cluster{env: e, members: m, groups: remote.New(m), space: space.New(e)}
	if c.secure, c.peerNews = o.Secret != "", work.NewBell(); c.secure {
		e.Revocations.FreshUntil(time.Time{})
	}
	c.bootstrap = bootstrap.New(m, c.groups, o.Founders, o.Seeds)
	c.survey = survey.New(m, o.Overloads)
	c.hints = hints.New(m, c.groups)
	if o.Shelf == nil {
		o.Shelf = salvage.NewShelf(e.FS, filepath.Base(o.TempDir))
	}
	c.Copies = setaside.New(m, c.groups, o.Shelf.Describe)
	c.janitor = janitor.New(m, c.groups, c.hints, c.Copies.Review)
	c.keeper = keeper.New(m, c.survey, c.hints, c.janitor.SweepSoon,
		cmp.Or(o.DeadAfter, DefaultDeadAfter))
	c.balancer = sharding.New(m, c.groups, c.survey)
	c.Tenants = tenants.New(tenants.Parts{
		Members: m, Groups: c.groups, Survey: c.survey, Janitor: c.janitor, Space: c.space,
	}, o.TempDir, o.ImportCheckTime)
	c.Status = status.New(m, c.survey)
	c.Operator = rescue.New(rescue.Parts{
		Members: m, Groups: c.groups, Survey: c.survey, Shelf: o.Shelf, Janitor: c.janitor,
		Status: c.Status,
	})
	if o.Record != nil {
		m.Presume(o.Presumed)
		m.Restore(o.Record)
	} else {
		// If only its record is lost, it may lead before it has joined.
		e.Revocations.SetFloor(auth.UnknownFloor)
	}
	o.Host.Subscribe(multiraft.Events{
		Peer: c.peerChanged, Config: c.configChanged, Doubt: c.janitor.Doubt, SetAside: c.Copies.Review,
		Arrived: c.janitor.CheckLater, Gone: o.Router.NoteGone,
	})
	return c
}

// Run waits until the node has a cluster, and then does this node's share of its upkeep until ctx ends.
// It returns nil then, [ErrRemoved], [ErrJoinAnew], or the reason why the node cannot be a member.
func (c *Cluster) Run(ctx context.Context) error {
	c.env.Peers.ServeRelay()
	c.groups.Serve(c.janitor.CheckLater)
	for _, part := range []interface{ Serve() }{
		c.members, c.space, c.survey, c.hints, c.janitor, c.Copies, c.Tenants, c.Operator, c.bootstrap,
	} {
		part.Serve()
	}
	ctx, stop := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop(nil)
	wg.Go(func() { stop(c.members.Run(ctx)) })
	if err := c.bootstrap.Run(ctx); err != nil {
		stop(err)
	} else {
		c.members.Begin()
		wg.Go(func() { stop(c.bootstrap.InviteMates(ctx)) })
		if c.members.AwaitServable(ctx) {
			c.startUpkeep(ctx, &wg)
		}
	}
	<-ctx.Done()
	if err := context.Cause(ctx); errors.Is(err, ErrRemoved) {
		wg.Wait()
		return c.members.Depart()
	} else if !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (c *Cluster) startUpkeep(ctx context.Context, wg *sync.WaitGroup) {
	if c.secure {
		wg.Go(func() { c.followRevocations(ctx) })
	}
	for _, part := range []interface{ Run(context.Context) }{
		c.survey, c.keeper, c.janitor, c.Copies, c.hints, c.balancer,
	} {
		wg.Go(func() { part.Run(ctx) })
	}
}

// configChanged and peerChanged run on the engine's loop.
func (c *Cluster) configChanged(s multiraft.Status) {
	c.keeper.Notice()
	c.hints.Add(s)
}

func (c *Cluster) peerChanged(_ string, up bool) {
	if c.peerNews.Ring(); up {
		c.env.Revocations.SetCutOff(false)
		// While we were apart, it may have deleted or moved something that we hold.
		c.janitor.SweepSoon()
	} else {
		c.members.Doubt()
		c.bootstrap.PeerDown()
	}
	c.keeper.Rouse()
}

// Ready reports whether the node can serve or forward requests: it is a member, is not stopping,
// and reaches another node and at least half of those in its cell that hold replicas. For a moment
// after it starts it waits to hear from all of the cell, and to have them as keepers.
func (c *Cluster) Ready() bool {
	if !c.members.Served() || c.members.Stopping() {
		return false
	}
	mates := c.members.View().Mates
	up := func(node string) bool { return c.env.Host.Peer(node) == multiraft.PeerUp }
	if !slices.ContainsFunc(mates, func(mate string) bool { return !up(mate) }) {
		// A new node's first keeper is often one peer, whose failure would stop it until the others are listed too.
		return c.members.ServedFor(time.Second) || !c.env.Host.Stats().Enlisting
	}
	return c.members.ServedFor(time.Second) && slices.ContainsFunc(mates, up) &&
		health.Ready(append([]string{c.env.Self.Name}, mates...), c.keeper.Holders(), up)
}

// Init is [bootstrap.Bootstrap.Init].
func (c *Cluster) Init(ctx context.Context) (Founded, error) { return c.bootstrap.Init(ctx) }

// Upgrade is [members.Members.Upgrade].
func (c *Cluster) Upgrade(ctx context.Context) (Upgraded, error) { return c.members.Upgrade(ctx) }

// WeighCell is [sharding.Balancer.WeighCell].
func (c *Cluster) WeighCell(ctx context.Context, cell int, weight float64) error {
	return c.balancer.WeighCell(ctx, cell, weight)
}

// MoveToCell is [sharding.Balancer.MoveToCell].
func (c *Cluster) MoveToCell(ctx context.Context, name string, cell int) error {
	return c.balancer.MoveToCell(ctx, name, cell)
}

// Joined says what the node waits for, until it has been a working member.
func (c *Cluster) Joined() error { return c.members.Check() }

// Outdated is [members.Members.Outdated].
func (c *Cluster) Outdated() error { return c.members.Outdated() }

// Served reports whether the node has been a working member since it started.
func (c *Cluster) Served() bool { return c.members.Served() }

// Leave makes Ready false, and asks other nodes to give this one no more replicas or leaders.
func (c *Cluster) Leave() { c.members.Leave() }

// Settle is [janitor.Janitor.Settle].
func (c *Cluster) Settle(ctx context.Context) { c.janitor.Settle(ctx) }

// HTTPAddress returns where clients reach a node, or "". It takes no lock.
func (c *Cluster) HTTPAddress(node string) string { return c.members.HTTPAddress(node) }

// Deadline is [remote.Groups.Deadline].
func (c *Cluster) Deadline(ahead time.Duration) string { return c.groups.Deadline(ahead) }

// CheckDeadline is [remote.Groups.CheckDeadline].
func (c *Cluster) CheckDeadline(ctx context.Context, deadline string) error {
	return c.groups.CheckDeadline(ctx, deadline)
}

// Observe counts one SQL request from a client. It takes no lock.
func (c *Cluster) Observe(latency time.Duration) { c.survey.Traffic().Observe(latency) }

// CellRequests returns how many of those the nodes of this one's cell have had in a second, as of some seconds ago.
func (c *Cluster) CellRequests(ctx context.Context) (perSecond float64) {
	for _, r := range c.survey.Refresh(ctx, survey.Interval) {
		perSecond += r.Rates.Requests
	}
	return perSecond
}

// Fleet returns what work on all databases, such as a migration, needs of this node.
func (c *Cluster) Fleet() Fleet { return Fleet{c.members, c.groups} }

// Fleet runs SQL on the root, the directory and tenants' databases.
type Fleet struct {
	*members.Members
	*remote.Groups
}

// NoteUpkeep is [upkeep.Tracker.Note], for background work that runs on top of the cluster.
func (f Fleet) NoteUpkeep(job string, err error) { f.Members.Upkeep.Note(job, err) }

// Size returns how many nodes the cluster has, once this one is a member.
func (f Fleet) Size() int { return len(f.View().Nodes) }

// Rescues returns how often system databases have been rescued, once this node is a member.
func (f Fleet) Rescues() int { return f.View().Rescues }

// Replicas returns how many this node holds, and how many of those are idle and wait for a checkpoint.
func (f Fleet) Replicas() (held, unsaved int) {
	s := f.Members.Host.Stats()
	return s.Replicas, s.Unsaved
}

// Announce tells all cells that the released migrations have changed, by a number that stands for
// them. A cluster of one cell has nobody to tell.
func (f Fleet) Announce(ctx context.Context, migrations uint64) error {
	if v := f.View(); v.Migrations == migrations || len(v.Shares) == 1 {
		return nil
	}
	return f.Amend(ctx, func(t *topology.Topology) error {
		t.Migrations = migrations
		return nil
	})
}

// Announced returns the last such number to have reached this node, which must be a member.
func (f Fleet) Announced() uint64 { return f.View().Migrations }
