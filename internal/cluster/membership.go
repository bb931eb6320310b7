package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// view is one version of the topology, with what this node often asks of it. It is immutable.
type view struct {
	*topology.Topology
	encoded []byte
	since   time.Time
	self    topology.Node
	mates   []string // the other members of self's cell
	order   topology.RoundRobin
	http    map[string]string
	systems map[uint64]*topology.System
}

func (v *view) removed() bool { return v.self.State == topology.Removed }

// membership keeps the node's copy of the topology current. Nobody polls the root: versions travel
// with the reports that nodes exchange, and a node that is behind pulls from the one that told it.
type membership struct {
	view atomic.Pointer[view] // nil while blank; its Version only rises

	mu        sync.Mutex // orders changes of view; guards the fields below
	canvassed int        // how often a blank first founder has asked whether we are blank
	pending   []*amendment

	ahead     atomic.Pointer[string] // a node that has a newer version
	suspected atomic.Bool            // the view has led to a wrong place
	// unsure is set until the root has been read since this node started or a peer died. A version
	// spreads from the node that committed it, and that one may have died before it told anyone.
	unsure    atomic.Bool
	wake      bell
	changed   bell // for growDirectory
	mateDown  bell // for inviteMates
	relisting bell // for finishRelisting
	amending  slots
}

func (m *membership) init() {
	m.wake, m.changed, m.mateDown, m.relisting = newBell(), newBell(), newBell(), newBell()
	m.amending = make(slots, 1)
}

func (m *membership) doubt() {
	m.unsure.Store(true)
	m.wake.ring()
}

// suspect asks for a newer topology, from the root if no peer offers one soon.
func (m *membership) suspect() {
	m.suspected.Store(true)
	m.wake.ring()
}

func (c *Cluster) view() *view { return c.membership.view.Load() }

// offered notes the version that another node has.
func (c *Cluster) offered(node string, version uint64) {
	if v := c.view(); v != nil && version > v.Version {
		c.membership.ahead.Store(&node)
		c.membership.wake.ring()
	}
}

// adopt switches to t if it is newer.
func (c *Cluster) adopt(t *topology.Topology) {
	c.membership.mu.Lock()
	defer c.membership.mu.Unlock()
	if v := c.view(); t.Cluster == v.Cluster && t.Version > v.Version {
		c.install(t)
	}
}

func (c *Cluster) install(t *topology.Topology) {
	old := c.view()
	v := &view{
		Topology: t, encoded: t.Encode(), since: time.Now(), order: t.RoundRobin(c.self.Name),
		self:    topology.Node{State: topology.Removed},
		http:    map[string]string{},
		systems: map[uint64]*topology.System{},
	}
	for _, n := range t.Nodes {
		v.http[n.Name] = n.HTTP
		if n.Name == c.self.Name {
			v.self = n
		}
		// An address that has not changed must not undo one that the node itself told us since.
		if old == nil || old.Node(n.Name) == nil || old.Node(n.Name).Peer != n.Peer {
			c.o.Transport.SetAddress(n.Name, n.Peer)
		}
	}
	c.o.Transport.SetAddress(c.self.Name, c.self.Peer)
	for _, s := range t.Systems() {
		v.systems[s.Group] = s
	}
	v.mates = slices.DeleteFunc(topology.Names(t.Cell(v.self.Cell)), func(name string) bool {
		return name == c.self.Name
	})
	c.o.Transport.SetCluster(t.Cluster)
	if old == nil || !slices.Equal(old.mates, v.mates) {
		c.host.Watch(v.mates)
	}
	if old != nil && old.Rescues != t.Rescues {
		c.janitor.sweepSoon()
	}
	c.membership.view.Store(v)
	c.membership.wake.ring()
	c.membership.changed.ring()
	c.membership.mateDown.ring()
	c.membership.relisting.ring()
	c.keeper.wake.ring()
}

// followTopology fetches newer versions and records them, until the node is removed.
func (c *Cluster) followTopology(ctx context.Context) error {
	m := &c.membership
	var recorded uint64
	var honoured []topology.Identity
	if c.o.Record != nil {
		recorded = c.o.Record.Version
		m.doubt()
	}
	for pause := forever; m.wake.wait(ctx, pause); {
		pause = forever
		if c.view() == nil {
			continue
		}
		c.catchUp(ctx)
		var unlisted error
		if c.joined.Load() != nil && !c.listed(c.view().Topology, c.self) {
			unlisted = c.announce(ctx)
		}
		if c.upkeep.Note("announcing this node's addresses", unlisted); unlisted != nil {
			pause = time.Second
		}
		v := c.view()
		if v.Version > recorded {
			// A full disk must not stop the node: an old record only makes a restart ask around.
			err := c.save(v.Topology)
			switch c.upkeep.Note("saving the list of nodes", err); {
			case errors.Is(err, disk.ErrSync):
				return err
			case err != nil:
				pause = patience
			default:
				recorded = v.Version
			}
		}
		if v.removed() {
			return ErrRemoved
		}
		if !slices.Equal(honoured, v.Disowned) {
			if _, err := c.honourLosses(ctx, v.Disowned); err != nil {
				return err
			}
			honoured = v.Disowned
		}
		if v.self.Lost && c.Served() && c.amend(ctx, c.selfFound) != nil {
			pause = time.Second
		}
		if m.unsure.Swap(false) && !c.refresh(ctx) {
			m.unsure.Store(true)
			pause = time.Second
		}
		// While a large cluster forms, versions come by the hundred. Take only a few a second.
		sleep(ctx, time.Duration(len(v.Nodes))*time.Millisecond)
	}
	return ctx.Err()
}

func (c *Cluster) save(t *topology.Topology) error {
	return record.Write(c.o.FS, record.Record{Node: c.self.Name, Secret: c.o.Secret, Topology: t})
}

// honourLosses disowns at this node what has been given up. That fails only if the engine is
// stopping, as it does if its own identity is among them. The engine's reason decides whether the
// node starts again, so this then waits for the end, and gives none of its own.
func (c *Cluster) honourLosses(ctx context.Context, ids []topology.Identity) (none, error) {
	for _, id := range ids {
		if c.host.Disown(ctx, id.Node, id.Incarnation) != nil {
			<-ctx.Done()
			return none{}, ctx.Err()
		}
	}
	return none{}, nil
}

// selfFound edits the topology for a node that was named as lost, and is back under an identity
// that nobody has given up.
func (c *Cluster) selfFound(t *topology.Topology) error {
	if !t.Disowns(topology.Identity{Node: c.self.Name, Incarnation: c.host.Incarnation()}) {
		t.Node(c.self.Name).Lost = false
	}
	return nil
}

func (c *Cluster) catchUp(ctx context.Context) {
	m, v := &c.membership, c.view()
	suspected := m.suspected.Swap(false)
	if suspected && m.ahead.Load() == nil {
		// Give gossip time, in proportion to the number of nodes that might all turn to the root.
		c.keeper.rouse()
		sleep(ctx, 100*time.Millisecond+rand.N(time.Duration(len(v.Nodes))*3*time.Millisecond))
	}
	if node := m.ahead.Swap(nil); node != nil {
		c.pull(ctx, *node)
	}
	if suspected && c.view() == v && v.Version > 1 {
		c.refresh(ctx) // whoever still suspects will ring again
	}
}

// refresh reads the root if it answers promptly, and reports whether it did.
func (c *Cluster) refresh(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.readRoot(ctx)
	return err == nil
}

func (c *Cluster) pull(ctx context.Context, node string) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	encoded, err := callTopology.Call(ctx, c.peers, node, none{})
	if err != nil {
		return // the next exchange offers it again
	}
	t, err := topology.Decode(encoded)
	if err != nil {
		c.log.Error("cannot use a peer's topology", "peer", node, "error", err)
		return
	}
	c.adopt(t)
}

// listed reports whether t has n at its present addresses and zone.
func (c *Cluster) listed(t *topology.Topology, n topology.Node) bool {
	old := t.Node(n.Name)
	return old != nil && old.Peer == n.Peer && old.HTTP == n.HTTP && old.Zone == n.Zone
}

// announce has a member list this node's new addresses. The node cannot do so itself, since the
// root's answer would go to the old one.
func (c *Cluster) announce(ctx context.Context) error {
	members := c.view().Members()
	if c.view().removed() {
		return nil
	}
	t, err := c.join(ctx, members[rand.N(len(members))].Name)
	if err == nil {
		c.adopt(t)
	}
	return err
}

// readRoot brings the view up to the root's version, and returns that. The view may be ahead of a
// root that was rescued from a replica that lagged.
func (c *Cluster) readRoot(ctx context.Context) (version uint64, err error) {
	v := c.view()
	results, err := c.open(v.Root).Steps(ctx, hrana.SQL(
		`SELECT version, CASE WHEN version > ? THEN document END FROM topology`, v.Version))
	if err != nil {
		return 0, systemsql.Harmless(err)
	}
	row := results[0].Rows[0]
	if row[1].Type == hrana.Text {
		t, err := topology.Decode(row[1].Bytes)
		if err != nil {
			return 0, err
		}
		c.adopt(t)
	}
	return uint64(row[0].Int), nil
}

// An amendment edits the topology. It may run more than once, and must not edit if it fails.
type amendment struct {
	edit func(*topology.Topology) error
	err  error
	done bool // err and done belong to whoever holds the amending slot
}

// amend commits an edit to the root. Edits that arrive while one is being committed share the next
// commit, so a thousand nodes can join through one.
func (c *Cluster) amend(ctx context.Context, edit func(*topology.Topology) error) error {
	m, a := &c.membership, &amendment{edit: edit}
	m.mu.Lock()
	m.pending = append(m.pending, a)
	m.mu.Unlock()
	m.amending <- struct{}{} // held for at most patience
	defer m.amending.free()
	if a.done {
		return a.err
	}
	m.mu.Lock()
	batch := m.pending
	m.pending = nil
	m.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := systemsql.Retry(ctx, func() error { return c.tryToAmend(ctx, batch) })
	for _, a := range batch {
		if a.done = true; err != nil {
			a.err = err
		}
	}
	return a.err
}

func (c *Cluster) tryToAmend(ctx context.Context, batch []*amendment) error {
	version, err := c.readRoot(ctx)
	if err != nil {
		return err
	}
	base := c.view()
	t := base.Clone()
	for _, a := range batch {
		a.err = a.edit(t)
	}
	if bytes.Equal(t.Encode(), base.encoded) {
		return nil
	}
	t.Version++
	results, err := c.open(t.Root).Steps(ctx, hrana.SQL(
		`UPDATE topology SET version = ?, document = ? WHERE version = ?`,
		t.Version, string(t.Encode()), version))
	if err != nil {
		return err
	}
	if results[0].AffectedRows == 0 {
		return fmt.Errorf("%w: other nodes keep changing the topology", ErrNotApplied)
	}
	c.adopt(t)
	return nil
}
