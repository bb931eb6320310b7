package cluster

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// A cluster is founded in three steps, and a crash may fall anywhere:
//
//  1. The first founder by name hears from every founder that it is blank and that no cluster has
//     invited it, and makes the replicas of the root and the shards under fresh group ids. If it
//     dies now it starts over, and the janitors later drop what it made.
//  2. It writes its record: topology version 1. The cluster now exists, and every node that is
//     blank, whether late, new or wiped, learns of it from any node that is not.
//  3. Someone creates the system tables and publishes version 2. Nodes are ready from then on.

// greeting is what nodes tell each other before either need be a member.
type greeting struct {
	Node        topology.Node
	Incarnation uint64
	Founders    map[string]string
	Cluster     string // empty while it has none
	Version     uint64
	// Used means that it has no record, but has databases or a cluster's log, and so is not blank.
	Used bool
	// Uninvited means that it has listened for a while, and no cluster has asked for it.
	Uninvited bool

	address string // at which it answered
}

func (c *Cluster) greeting() greeting {
	g := greeting{Node: c.self, Incarnation: c.host.Incarnation(), Founders: c.o.Founders}
	if v := c.view(); v != nil {
		g.Cluster, g.Version = v.Cluster, v.Version
	} else {
		g.Used = c.host.Cluster() != "" || slices.ContainsFunc(c.host.Groups(), func(s multiraft.Status) bool {
			return !isSystem(s.Config.Name)
		})
		g.Uninvited = c.invitations.none()
	}
	return g
}

func (c *Cluster) greeted(_ context.Context, from greeting) (greeting, error) {
	m := &c.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	ours := c.greeting()
	if from.Cluster == "" && from.Node.Name == c.firstFounder() {
		m.canvassed++
	}
	c.heard(from)
	return ours, nil
}

// heard takes note of where a fellow member says that it is now, and of what it knows; or else that
// it has another cluster.
func (c *Cluster) heard(g greeting) {
	v := c.view()
	if v == nil || g.Cluster == "" {
		return
	}
	if v.Cluster == g.Cluster {
		c.o.Transport.SetAddress(g.Node.Name, g.Node.Peer)
		c.offered(g.Node.Name, g.Version)
	} else if n := v.Node(g.Node.Name); n != nil && n.Peer == g.Node.Peer {
		c.rivals.note(n.Name, g.Cluster)
	}
}

func (c *Cluster) firstFounder() string {
	if len(c.o.Founders) == 0 {
		return ""
	}
	return slices.Min(slices.Collect(maps.Keys(c.o.Founders)))
}

// seeds returns the addresses on the command line, but for this node's own.
func (c *Cluster) seeds() []string {
	seeds := slices.Clone(c.o.Seeds)
	for name, address := range c.o.Founders {
		if name != c.self.Name {
			seeds = append(seeds, address)
		}
	}
	return slices.DeleteFunc(seeds, func(address string) bool { return address == c.self.Peer })
}

// greet returns the greetings of the nodes that answer in time, in random order.
func (c *Cluster) greet(ctx context.Context, seeds []string, timeout time.Duration) (
	[]greeting, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ours := c.greeting()
	answers := make([]greeting, len(seeds))
	err := parallel(seeds, 32, func(i int, address string) (err error) {
		answers[i], err = callGreet.Call(ctx, c.peers, address, ours)
		answers[i].address = address
		return err
	})
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return slices.DeleteFunc(answers, func(g greeting) bool { return g.Node.Name == "" }), err
}

// bootstrap returns once the node is a member of a working cluster.
func (c *Cluster) bootstrap(ctx context.Context) error {
	enter := c.resume
	if c.view() == nil {
		enter = c.enter
	}
	if err := enter(ctx); err != nil {
		return err
	}
	if err := c.awaitTables(ctx); err != nil {
		return err
	}
	v := c.view()
	if v.removed() {
		return ErrRemoved
	}
	if _, err := c.honourLosses(ctx, v.Disowned); err != nil {
		return err
	}
	if v.Replicas < 3 {
		c.log.Warn("this cluster is for trials only: it cannot survive the loss of a node",
			"replicas", v.Replicas)
	}
	c.log.Info("member of the cluster", "cluster", v.Cluster, "cell", v.self.Cell,
		"nodes", len(v.Members()))
	return nil
}

// resume checks a node's record against the seeds that happen to be up. It needs none of them.
func (c *Cluster) resume(ctx context.Context) error {
	ours, foreign, seeds := c.view(), 0, c.seeds()
	// If its whole cell was given up, seeds and all, only another cell can tell it so.
	others := slices.DeleteFunc(ours.Members(), func(n topology.Node) bool {
		return n.Cell == ours.self.Cell || slices.Contains(seeds, n.Peer)
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	asked := slices.Concat(seeds, topology.Names(others[:min(len(others), 3)]))
	answers, _ := c.greet(ctx, asked, time.Second)
	for _, g := range answers {
		if g.Cluster != "" && g.Cluster != ours.Cluster {
			foreign++
		}
		c.heard(g)
		if g.Cluster == ours.Cluster && g.Version > c.view().Version {
			c.pull(ctx, g.Node.Name) // it may say that we were removed
		}
	}
	// One stray among the seeds must not keep the rightful members from starting.
	if 2*foreign > len(seeds) {
		return fmt.Errorf("the data directory belongs to cluster %s, but the nodes on the command "+
			"line belong to another. %s", ours.Cluster, whichCluster)
	}
	return nil
}

// enter gives a blank node a cluster: the one that its seeds have, or one that invites it, or else
// a new one.
func (c *Cluster) enter(ctx context.Context) error {
	complaint := time.Now().Add(5 * time.Second)
	for pause := 20 * time.Millisecond; ; pause = min(pause+pause/8, 500*time.Millisecond) {
		err := c.tryToEnter(ctx)
		if err == nil || errors.Is(err, ErrRefused) {
			return err
		}
		if time.Now().After(complaint) {
			c.log.Warn("waiting to found or join the cluster", "reason", err)
			complaint = time.Now().Add(time.Minute)
		}
		if !sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (c *Cluster) tryToEnter(ctx context.Context) error {
	m := &c.membership
	m.mu.Lock()
	canvassed := m.canvassed
	m.mu.Unlock()

	answers, silence := c.greet(ctx, c.seeds(), 2*time.Second)
	var t *topology.Topology
	var err error
	switch member, inviter := mostCommonCluster(answers), c.invitations.latest(); {
	case member != nil && c.checkLog(member.Cluster) != nil:
		return c.checkLog(member.Cluster)
	case member != nil:
		t, err = c.join(ctx, member.address)
	case inviter != "":
		t, err = c.join(ctx, inviter)
	case silence != nil:
		return silence
	case c.self.Name != c.firstFounder():
		return errors.New("no node on the command line has a cluster yet")
	default:
		t, err = c.found(ctx, append(answers, c.greeting()))
	}
	if err == nil {
		err = c.checkLog(t.Cluster)
	}
	if err != nil {
		return err
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.canvassed != canvassed {
		// We have since told a blank first founder that we are blank too, and it may act on that.
		return errors.New("the first founder started over")
	}
	if err := c.save(t); err != nil {
		return fmt.Errorf("%w: writing %s: %w", ErrRefused, record.File, err)
	}
	c.host.Claim(t.Cluster)
	c.install(t)
	return nil
}

// checkLog keeps a node that has lost its record from taking one cluster's replicas into another.
func (c *Cluster) checkLog(cluster string) error {
	if own := c.host.Cluster(); own != "" && own != cluster {
		return fmt.Errorf("%w: %s/ belongs to cluster %s, but the other nodes to %s. %s",
			ErrRefused, datadir.Log, own, cluster, whichCluster)
	}
	return nil
}

func mostCommonCluster(answers []greeting) (member *greeting) {
	count := map[string]int{}
	for i, g := range answers {
		if g.Cluster == "" {
			continue
		}
		if count[g.Cluster]++; member == nil || count[g.Cluster] > count[member.Cluster] {
			member = &answers[i]
		}
	}
	return member
}

// join asks a member to list this node as it is now, and returns a topology that does.
func (c *Cluster) join(ctx context.Context, member string) (*topology.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	encoded, err := callJoin.Call(ctx, c.peers, member, c.self)
	if err != nil {
		return nil, fmt.Errorf("joining: %w", err)
	}
	return topology.Decode(encoded)
}

// found makes the replicas of a new cluster's system databases, and returns its topology.
func (c *Cluster) found(ctx context.Context, founders []greeting) (*topology.Topology, error) {
	byName := map[string]greeting{}
	for _, g := range founders {
		switch name := g.Node.Name; {
		case !maps.Equal(g.Founders, c.o.Founders):
			return nil, fmt.Errorf("%s was started with another --init list", name)
		case g.Used:
			return nil,
				fmt.Errorf("%s is not blank: it has been in a cluster, but has no %s", name, record.File)
		case !g.Uninvited && len(founders) >= 3: // a cluster for trials has only its founders
			return nil, fmt.Errorf("%s may be a member of a cluster already", name)
		}
		byName[g.Node.Name] = g
	}
	var nodes []topology.Node
	for _, name := range slices.Sorted(maps.Keys(c.o.Founders)) {
		if _, ok := byName[name]; !ok {
			return nil, fmt.Errorf("the node at %s is not %s", c.o.Founders[name], name)
		}
		nodes = append(nodes, byName[name].Node)
		c.o.Transport.SetAddress(name, byName[name].Node.Peer)
	}
	c.log.Info("founding a cluster", "founders", len(nodes))
	t := topology.New(crand.Text(), nodes)
	t.Lay(newGroup)

	cells := map[int][]*placement.Node{}
	for _, n := range t.Nodes {
		cells[n.Cell] = append(cells[n.Cell], &placement.Node{Name: n.Name, Zone: n.Zone, Up: true})
	}
	rng := newRand()
	for _, s := range t.Systems() {
		cell := cells[s.Cell]
		s.Nodes = placement.Names(placement.Choose(cell, placement.Copies(cell, t.Replicas), rng))
	}
	return t, parallel(t.Systems(), 16, func(_ int, s *topology.System) error {
		sites := make([]site, len(s.Nodes))
		for i, name := range s.Nodes {
			sites[i] = site{name, byName[name].Incarnation}
		}
		name := shardName(0, s.Group)
		if s == &t.Root {
			name = rootName
		}
		// Nodes take no Raft messages until they have a cluster, so the first use elects.
		return c.foundGroup(ctx, founding{Group: s.Group, Config: multiraft.Config{Name: name}},
			sites, nil)
	})
}

// awaitTables returns once the system tables exist. The first founder creates them; if it does not,
// any node may, since every statement can be repeated.
func (c *Cluster) awaitTables(ctx context.Context) error {
	turn := time.Now().Add(3 * time.Second)
	for v := c.view(); v.Version == 1; v = c.view() {
		if c.self.Name == c.firstFounder() || time.Now().After(turn) {
			if err := c.createTables(ctx, v.Topology); err != nil && ctx.Err() == nil {
				c.log.Warn("waiting for a majority of the founders", "reason", err)
			}
		} else {
			answers, _ := c.greet(ctx, c.seeds(), time.Second)
			for _, g := range answers {
				c.heard(g)
			}
		}
		if !sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *Cluster) createTables(ctx context.Context, t *topology.Topology) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := parallel(t.Shards, 16, func(_ int, s topology.Shard) error {
		return c.directory.Init(ctx, s)
	})
	if err != nil {
		return err
	}
	working := t.Clone()
	working.Version++
	return systemsql.Retry(ctx, func() error {
		_, err := c.open(t.Root).Transaction(ctx,
			hrana.SQL(`CREATE TABLE IF NOT EXISTS topology (
				one PRIMARY KEY CHECK (one = 1),
				version INTEGER NOT NULL, document TEXT NOT NULL)`),
			hrana.SQL(`INSERT OR IGNORE INTO topology VALUES (1, ?, ?)`,
				working.Version, string(working.Encode())))
		if err == nil {
			c.adopt(working)
		}
		return err
	})
}
