package bootstrap

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A cluster is founded only while an operator's request for that is open. Nothing remembers the
// request, so no later start can act on it. There are three steps, and a crash may fall anywhere:
//
//  1. The first founder by name hears from every founder that it is blank and that no cluster has
//     invited it, and makes the replicas of the root and the shards under fresh group ids. If it
//     dies now, the next request starts over, and the janitors later drop what it made.
//  2. It writes its record: topology version 1. The cluster now exists, and every node that is
//     blank, whether late, new or wiped, learns of it from any node that is not. A founder
//     must also be known to that node.
//  3. Someone creates the system tables and publishes version 2. Nodes are ready from then on.

const (
	callInit rpc.Method[map[string]string, Founded] = "init"
	callAnew rpc.Method[struct{}, struct{}]         = "anew"
)

// initPatience lets a request outlast the start of the founders, which first listen for invitations.
const initPatience = 2 * inviteWait

// Founded describes a new cluster.
type Founded struct {
	Cluster string   `json:"cluster"`
	Nodes   []string `json:"nodes"`
}

// Init founds the cluster that the command line names, at any founder. It fails with
// outcome.ErrFounded if one of them has a cluster, and with outcome.ErrNotApplied while one is missing.
func (b *Bootstrap) Init(ctx context.Context) (Founded, error) {
	switch v := b.members.View(); {
	case v != nil:
		return Founded{}, hasCluster(b.Self.Name, v.Cluster)
	case len(b.founders) == 0:
		return Founded{}, fmt.Errorf("%w: %s was started with --join; ask a node that has --init",
			outcome.ErrInvalid, b.Self.Name)
	}
	var founded Founded
	var err error
	for end := time.Now().Add(initPatience); ; {
		founded, err = b.askFirstFounder(ctx)
		if !errors.Is(err, outcome.ErrNotApplied) || time.Now().After(end) ||
			!work.Sleep(ctx, 50*time.Millisecond) {
			break
		}
	}
	if err == nil {
		b.awaitFounders(ctx)
	}
	return founded, err
}

func (b *Bootstrap) askFirstFounder(ctx context.Context) (Founded, error) {
	first := b.firstFounder()
	if first == b.Self.Name {
		return b.lead(ctx, b.founders)
	}
	// One that is paused would take the request late, and until then nobody could say what became of it.
	if _, silence := b.greet(ctx, []string{b.founders[first]}, 2*time.Second); silence != nil {
		return Founded{}, missing(first, silence)
	}
	ctx, cancel := context.WithTimeout(ctx, 4*env.Patience)
	defer cancel()
	founded, err := callInit.Call(ctx, b.Peers, b.founders[first], b.founders)
	if errors.Is(err, rpc.ErrUnreachable) {
		err = missing(first, err)
	}
	return founded, err
}

func missing(founder string, silence error) error {
	return fmt.Errorf("%w: the founder %s is missing: %v", outcome.ErrNotApplied, founder, silence)
}

func hasCluster(node, cluster string) error {
	return fmt.Errorf("%w: %s is in cluster %s", outcome.ErrFounded, node, cluster)
}

// lead takes steps 1 and 2 at the first founder, for a node that was started with these founders.
func (b *Bootstrap) lead(ctx context.Context, founders map[string]string) (Founded, error) {
	if !maps.Equal(founders, b.founders) || b.Self.Name != b.firstFounder() {
		return Founded{}, otherList(b.Self.Name)
	}
	if err := b.founding.Take(ctx); err != nil {
		return Founded{}, err
	}
	defer b.founding.Free()
	greetings, err := b.pollFounders(ctx)
	if err != nil {
		return Founded{}, err
	}
	t, err := b.found(ctx, greetings)
	if err != nil {
		return Founded{}, fmt.Errorf("%w: %v", outcome.ErrNotApplied, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if v := b.members.View(); v != nil {
		return Founded{}, hasCluster(b.Self.Name, v.Cluster)
	}
	if err := b.members.Enter(t); err != nil {
		return Founded{}, fmt.Errorf("%w: %v", outcome.ErrUnknown, err) // the record may be there
	}
	return Founded{t.Cluster, topology.Names(t.Nodes)}, nil
}

func otherList(node string) error {
	return fmt.Errorf("%w: %s was started with another --init list", outcome.ErrNotApplied, node)
}

// pollFounders returns every founder's word that it is blank, by name.
func (b *Bootstrap) pollFounders(ctx context.Context) (map[string]greeting, error) {
	answers, silence := b.greet(ctx, b.seeds(), 2*time.Second)
	answers = append(answers, b.greeting())
	byName := map[string]greeting{}
	for _, g := range answers {
		switch byName[g.Node.Name] = g; {
		case g.Cluster != "":
			return nil, hasCluster(g.Node.Name, g.Cluster)
		case g.Used:
			return nil, fmt.Errorf("%w: %s has been in one, though it has no %s",
				outcome.ErrFounded, g.Node.Name, record.File)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.founders)) {
		switch g, ok := byName[name]; {
		case !ok && silence != nil:
			return nil, missing(name, silence)
		case !ok:
			return nil, fmt.Errorf("%w: the node at %s is not %s", outcome.ErrNotApplied,
				b.founders[name], name)
		case !maps.Equal(g.Founders, b.founders):
			return nil, otherList(name)
		case !g.Uninvited && len(b.founders) >= 3: // a cluster for trials has only its founders
			return nil, fmt.Errorf("%w: %s may be a member of a cluster already", outcome.ErrNotApplied, name)
		}
	}
	return byName, nil
}

// awaitFounders gives them a while to take requests, so that the operator's next one works at any.
func (b *Bootstrap) awaitFounders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	for work.Sleep(ctx, 50*time.Millisecond) {
		if !b.members.Served() {
			continue
		}
		answers, silence := b.greet(ctx, b.seeds(), time.Second)
		if silence != nil || !slices.ContainsFunc(answers, func(g greeting) bool { return !g.Serving }) {
			return
		}
	}
}

// found makes the replicas of a new cluster's system databases, and returns its topology.
func (b *Bootstrap) found(ctx context.Context, byName map[string]greeting) (*topology.Topology, error) {
	var nodes []topology.Node
	for _, name := range slices.Sorted(maps.Keys(b.founders)) {
		nodes = append(nodes, byName[name].Node)
		b.Addresses.SetAddress(name, byName[name].Node.Peer)
	}
	if err := work.Parallel(nodes, 32, func(_ int, n topology.Node) error {
		ctx, cancel := context.WithTimeout(ctx, env.Patience)
		defer cancel()
		_, err := callAnew.Call(ctx, b.Peers, n.Name, struct{}{})
		return err
	}); err != nil {
		return nil, err
	}
	b.Log.Info("founding a cluster", "founders", len(nodes))
	t := topology.New(rand.Text(), nodes)
	t.Founding, t.ClusterVersion = b.Self.Init, format.Readable().Newest
	for _, g := range byName {
		t.ClusterVersion = min(t.ClusterVersion, g.Reads.Newest)
	}
	t.Lay(remote.NewID)

	cells := map[int][]*placement.Node{}
	for _, n := range t.Nodes {
		cells[n.Cell] = append(cells[n.Cell], &placement.Node{Name: n.Name, Zone: n.Zone, Up: true})
	}
	rng := env.NewRand()
	for _, s := range t.Systems() {
		cell := cells[s.Cell]
		s.Nodes = placement.Names(placement.Choose(cell, placement.Copies(cell, t.Replicas), rng))
	}
	return t, work.Parallel(t.Systems(), 16, func(_ int, s *topology.System) error {
		sites := make([]remote.Site, len(s.Nodes))
		for i, name := range s.Nodes {
			sites[i] = remote.Site{Node: name, Incarnation: byName[name].Incarnation}
		}
		name := topology.ShardGroupName(0, s.Group)
		if s == &t.Root {
			name = topology.RootName
		}
		// Nodes take no Raft messages until they have a cluster, so the first use elects.
		return b.groups.Found(ctx, remote.Founding{Group: s.Group,
			Config: multiraft.Config{Name: name}},
			sites, nil)
	})
}

// beginAnew is the first founder's word that all are blank. A node that has restarted with the
// replicas of an earlier try takes no new ones until its peers have vouched for its disk, and they
// cannot before they have a cluster. So it does without them until it has one.
func (b *Bootstrap) beginAnew(context.Context, struct{}) (struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ours := b.greeting(); ours.Cluster == "" && !ours.Used {
		b.Host.Forgo(slices.Collect(maps.Keys(b.founders)))
	}
	return struct{}{}, nil
}

// awaitTables returns once the system tables exist. The first founder creates them; if it does not,
// any node may, since every statement can be repeated.
func (b *Bootstrap) awaitTables(ctx context.Context) error {
	turn := time.Now().Add(3 * time.Second)
	for v := b.members.View(); v.Version == 1; v = b.members.View() {
		if b.Self.Name == b.firstFounder() || time.Now().After(turn) {
			if err := b.createTables(ctx, v.Topology); err != nil && ctx.Err() == nil {
				b.Log.Warn("waiting for a majority of the founders", "reason", err)
			}
		} else {
			answers, _ := b.greet(ctx, b.seeds(), time.Second)
			for _, g := range answers {
				b.heard(g)
			}
		}
		if !work.Sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (b *Bootstrap) createTables(ctx context.Context, t *topology.Topology) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	err := work.Parallel(t.Shards, 16, func(_ int, s topology.Shard) error {
		return b.directory.Init(ctx, s)
	})
	if err != nil {
		return err
	}
	working := t.Clone()
	working.Version++
	if err = b.members.WriteRoot(ctx, working); err == nil {
		b.members.Adopt(working)
	}
	return err
}
