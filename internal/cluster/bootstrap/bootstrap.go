// Package bootstrap gives a node its cluster: it joins one, resumes with the one on its disk, or
// founds one when an operator asks. Afterwards it looks for cell mates that have come back without
// theirs.
package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

const (
	callGreet  rpc.Method[greeting, greeting] = "greet"
	callInvite rpc.Method[greeting, greeting] = "invite"
	callKnows  rpc.Method[greeting, string]   = "knows"
)

// manyNodes is the most that all greet their seeds at each start. In a larger cluster, a node greets those of
// other cells only if no other member answers it.
const manyNodes = 32

// Bootstrap is safe for concurrent use.
type Bootstrap struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	groups    *remote.Groups
	founders  map[string]string // their peer addresses, by name
	others    []string          // the peer addresses of members, for a node that is no founder

	invitations invitations
	rivals      rivals
	mateDown    work.Bell
	founding    work.Slots // one try at a time

	mu     sync.Mutex // orders greetings and the node's entry into a cluster
	polled int        // how often a blank first founder has asked whether we are blank
}

// New takes what the command line says: the founders, or the peer addresses of some members.
func New(m *members.Members, g *remote.Groups, founders map[string]string,
	seeds []string) *Bootstrap {
	b := &Bootstrap{
		Env: m.Env, members: m, directory: m.Directory(), groups: g,
		founders: founders, others: seeds, mateDown: work.NewBell(), founding: make(work.Slots, 1),
	}
	m.Subscribe(members.Events{Changed: func(_, _ *members.View) { b.mateDown.Ring() }})
	return b
}

// Serve answers other nodes from now on.
func (b *Bootstrap) Serve() {
	b.invitations.listen()
	callGreet.Handle(b.Peers, b.greeted)
	callKnows.Handle(b.Peers, b.knows)
	callInit.Handle(b.Peers, b.lead)
	callAnew.Handle(b.Peers, b.beginAnew)
	callInvite.Handle(b.Peers, func(ctx context.Context, from greeting) (greeting, error) {
		b.invitations.note(from.Node.Peer)
		return b.greeted(ctx, from)
	})
}

// PeerDown says that there may be a mate to invite. It does not block.
func (b *Bootstrap) PeerDown() { b.mateDown.Ring() }

// greeting is what nodes tell each other before either need be a member.
type greeting struct {
	Node        topology.Node
	Incarnation uint64
	Reads       format.Range
	Founders    map[string]string
	Cluster     string // empty while it has none
	Version     uint64
	Serving     bool // it takes requests
	// Used means that it has no record, but has databases or a cluster's log, and so is not blank.
	Used bool
	// Uninvited means that it has listened for a while, and no cluster has asked for it.
	Uninvited bool

	address string // at which it answered
}

func (b *Bootstrap) greeting() greeting {
	g := greeting{Node: b.Self, Incarnation: b.Host.Incarnation(), Founders: b.founders}
	g.Reads = format.Readable()
	if v := b.members.View(); v != nil {
		g.Cluster, g.Version, g.Serving = v.Cluster, v.Version, b.members.Served()
	} else {
		g.Used = b.Host.Cluster() != "" || slices.ContainsFunc(b.Host.Groups(),
			func(s multiraft.Status) bool {
				return !topology.IsSystem(s.Config.Name)
			})
		g.Uninvited = b.invitations.none()
	}
	return g
}

func (b *Bootstrap) greeted(_ context.Context, from greeting) (greeting, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ours := b.greeting()
	if from.Cluster == "" && from.Node.Name == b.firstFounder() {
		b.polled++
	}
	b.heard(from)
	return ours, nil
}

// heard takes note of where a fellow member says that it is now, and of what it knows; or else that
// it has another cluster.
func (b *Bootstrap) heard(g greeting) {
	v := b.members.View()
	if v == nil || g.Cluster == "" {
		return
	}
	if v.Cluster == g.Cluster {
		b.Addresses.SetAddress(g.Node.Name, g.Node.Peer)
		b.members.Offered(g.Node.Name, g.Version)
	} else if n := v.Node(g.Node.Name); n != nil && n.Peer == g.Node.Peer {
		b.rivals.note(n.Name, g.Cluster)
	}
}

func (b *Bootstrap) firstFounder() string {
	if len(b.founders) == 0 {
		return ""
	}
	return slices.Min(slices.Collect(maps.Keys(b.founders)))
}

// seeds returns the addresses on the command line, but for this node's own.
func (b *Bootstrap) seeds() []string {
	seeds := slices.Clone(b.others)
	for name, address := range b.founders {
		if name != b.Self.Name {
			seeds = append(seeds, address)
		}
	}
	return slices.DeleteFunc(seeds, func(address string) bool { return address == b.Self.Peer })
}

// greet returns the greetings of the nodes that answer in time, in random order.
func (b *Bootstrap) greet(ctx context.Context, seeds []string, timeout time.Duration) (
	[]greeting, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ours := b.greeting()
	answers := make([]greeting, len(seeds))
	err := work.Parallel(seeds, 32, func(i int, address string) (err error) {
		answers[i], err = callGreet.Call(ctx, b.Peers, address, ours)
		answers[i].address = address
		return err
	})
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return slices.DeleteFunc(answers, func(g greeting) bool { return g.Node.Name == "" }), err
}

// Run returns once the node is a member of a working cluster.
func (b *Bootstrap) Run(ctx context.Context) error {
	enter := b.resume
	if b.members.View() == nil {
		enter = b.enter
	}
	if err := enter(ctx); err != nil {
		return err
	}
	if err := b.members.AwaitVerdict(ctx); err != nil {
		return err
	}
	if err := b.awaitTables(ctx); err != nil {
		return err
	}
	v := b.members.View()
	if v.Removed() {
		return members.ErrRemoved
	}
	if err := b.members.HonourLosses(ctx, v.Disowned); err != nil {
		return err
	}
	if v.Replicas < 3 {
		b.Log.Warn("this cluster is for trials only: it cannot survive the loss of a node",
			"replicas", v.Replicas)
	}
	b.Log.Info("member of the cluster", "cluster", v.Cluster, "cell", v.Self.Cell,
		"nodes", len(v.Members()), "cluster_version", v.ClusterVersion)
	return nil
}

// resume checks a node's record against the seeds that happen to be up. It needs none of them.
func (b *Bootstrap) resume(ctx context.Context) error {
	ours, foreign, seeds := b.members.View(), 0, b.seeds()
	// If its whole cell was given up, seeds and all, only another cell can tell it so.
	others := slices.DeleteFunc(ours.Members(), func(n topology.Node) bool {
		return n.Cell == ours.Self.Cell || slices.Contains(seeds, n.Peer)
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	asked, distant := topology.Names(others[:min(len(others), 3)]), []string(nil)
	for _, seed := range seeds {
		if len(ours.Nodes) > manyNodes && slices.ContainsFunc(ours.Nodes, func(n topology.Node) bool {
			return n.Peer == seed && n.Cell != ours.Self.Cell
		}) {
			distant = append(distant, seed)
		} else {
			asked = append(asked, seed)
		}
	}
	answers, _ := b.greet(ctx, asked, time.Second)
	if !slices.ContainsFunc(answers, func(g greeting) bool { return g.Cluster == ours.Cluster }) {
		more, _ := b.greet(ctx, distant, time.Second)
		answers = append(answers, more...)
	}
	for _, g := range answers {
		if g.Cluster != "" && g.Cluster != ours.Cluster {
			foreign++
		}
		b.heard(g)
		if g.Cluster == ours.Cluster && g.Version > b.members.View().Version {
			b.members.Pull(ctx, g.Node.Name) // it may say that we were removed
		}
	}
	// One stray among the seeds must not keep the rightful members from starting.
	if 2*foreign > len(seeds) {
		return fmt.Errorf("the data directory belongs to cluster %s, but the nodes on the command "+
			"line belong to another. %s", ours.Cluster, whichCluster)
	}
	return nil
}

// enter waits until a blank node has a cluster: the one that its seeds have, one that invites it, or
// one that [Bootstrap.Init] has founded. It never founds one itself, since empty directories look the
// same on the first day and with the volumes not mounted.
func (b *Bootstrap) enter(ctx context.Context) error {
	log := b.Log
	if len(b.founders) > 0 {
		log = log.With("advice", members.FoundingAdvice)
	}
	var said string
	saidAt := time.Now()
	for pause := 20 * time.Millisecond; ; pause = min(pause+pause/8, 500*time.Millisecond) {
		err := b.tryToEnter(ctx)
		if b.members.View() != nil {
			return nil
		}
		if errors.Is(err, outcome.ErrRefused) {
			return err
		}
		if quiet := time.Since(saidAt); quiet > time.Minute || quiet > 2*time.Second && err.Error() != said {
			log.Warn("waiting to found or join the cluster", "reason", err)
			said, saidAt = err.Error(), time.Now()
		}
		if !work.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (b *Bootstrap) tryToEnter(ctx context.Context) error {
	b.mu.Lock()
	polled := b.polled
	b.mu.Unlock()

	answers, silence := b.greet(ctx, b.seeds(), 2*time.Second)
	own, strange := b.ownClusters(ctx, answers)
	if own == nil {
		if inviter := b.invitations.latest(); inviter != "" {
			invited, err := b.greet(ctx, []string{inviter}, 2*time.Second)
			silence = cmp.Or(silence, err)
			own, err = b.ownClusters(ctx, invited)
			strange = cmp.Or(strange, err)
		}
	}
	var t *topology.Topology
	var err error
	switch member := mostCommonCluster(own); {
	case member != nil && b.checkLog(member.Cluster) != nil:
		return b.checkLog(member.Cluster)
	case member != nil:
		t, err = b.join(ctx, *member, own)
	case strange != nil:
		return strange
	default:
		return cmp.Or(silence, errors.New("no node on the command line has a cluster"))
	}
	if err == nil {
		err = b.checkLog(t.Cluster)
	}
	if err != nil {
		return err
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	if b.members.View() != nil {
		return nil // it has founded one meanwhile
	}
	if b.polled != polled {
		// We have since told a blank first founder that we are blank too, and it may act on that.
		return errors.New("the first founder started over")
	}
	return b.members.Enter(t)
}

// join has a member list this node. If that takes no new version, the node is let in as one that has
// lost its disk, perhaps by a member that cannot reach the root and has missed the name's removal.
// So it asks the nodes that would know, and joins through one that is further on.
func (b *Bootstrap) join(ctx context.Context, member greeting, others []greeting) (
	*topology.Topology, error) {
	t, err := b.joinThrough(ctx, member)
	if err != nil || t.Version == 1 || t.Version > member.Version || t.Node(b.Self.Name) == nil {
		return t, err
	}
	var informed []string
	cell := t.Node(b.Self.Name).Cell
	for _, n := range t.Members() {
		if n.Name != b.Self.Name && (n.Cell == cell || slices.Contains(t.Root.Nodes, n.Name)) {
			informed = append(informed, n.Peer)
		}
	}
	answers, _ := b.greet(ctx, informed, time.Second)
	for _, g := range slices.Concat(others, answers) {
		if g.Cluster == member.Cluster && g.Version > member.Version {
			member = g
		}
	}
	if member.Version <= t.Version {
		return t, nil
	}
	return b.joinThrough(ctx, member)
}

func (b *Bootstrap) joinThrough(ctx context.Context, member greeting) (*topology.Topology, error) {
	t, err := b.members.Join(ctx, member.address)
	if err == nil && t.Cluster != member.Cluster {
		err = fmt.Errorf("%s has passed to another cluster", member.address)
	}
	b.members.Presume(err == nil && t.Version > 1 && t.Version <= member.Version)
	return t, err
}

// ownClusters returns the answers of nodes whose cluster this one may join, and what is wrong with
// another's. An address in --init can lead to a strange cluster, through a slip or a stale host
// name, and that one may have all the same names. So a founder joins only a cluster that knows it.
func (b *Bootstrap) ownClusters(ctx context.Context, answers []greeting) (own []greeting, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*knowsWait)
	defer cancel()
	answers = slices.DeleteFunc(slices.Clone(answers), func(g greeting) bool { return g.Cluster == "" })
	ours, known := b.greeting(), make([]bool, len(answers))
	strange := work.Parallel(answers, 32, func(i int, g greeting) error {
		// A log says for itself whose it is, and checkLog goes by that.
		if known[i] = len(b.founders) == 0 || b.Host.Cluster() != ""; known[i] {
			return nil
		}
		cluster, err := callKnows.Call(ctx, b.Peers, g.address, ours)
		if known[i] = cluster == g.Cluster; known[i] || err != nil {
			return err
		}
		return fmt.Errorf("%s at %s is in cluster %s, which does not know this node as %s. Correct "+
			"--init, or if this node is to be added to that cluster, start it with --join",
			g.Node.Name, g.address, g.Cluster, b.Self.Name)
	})
	for i, g := range answers {
		if known[i] {
			own = append(own, g)
		}
	}
	return own, strange
}

// knowsWait is how long a member tries to reach a founder that asks whether it is known.
const knowsWait = 2 * time.Second

// knows returns this node's cluster if it finds the very node that asks at an address that it has for
// its name, in the topology or on its own command line. Equal addresses would prove less, since a
// host name may lead elsewhere from here.
func (b *Bootstrap) knows(ctx context.Context, asker greeting) (string, error) {
	v := b.members.View()
	if v == nil || !b.mayBeOurs(v, asker) {
		return "", nil
	}
	var addresses []string
	if n := v.Node(asker.Node.Name); n != nil {
		addresses = append(addresses, n.Peer)
	}
	if address := b.founders[asker.Node.Name]; address != "" {
		addresses = append(addresses, address)
	}
	answers, _ := b.greet(ctx, slices.Compact(addresses), knowsWait)
	for _, g := range answers {
		if g.Node.Name == asker.Node.Name && g.Incarnation == asker.Incarnation {
			return v.Cluster, nil
		}
	}
	return "", nil
}

// mayBeOurs reports whether a founder's --init can be of this cluster. A new cluster's founder may have
// been given the address of a dead member of the same name, but its fellow founders are others.
func (b *Bootstrap) mayBeOurs(v *members.View, asker greeting) bool {
	theirs, last := topology.Digest(asker.Founders), v.Node(asker.Node.Name)
	if v.Founding == "" || theirs == v.Founding || theirs == b.Self.Init ||
		last != nil && theirs == last.Init {
		return true
	}
	for name, address := range asker.Founders {
		if n := v.Node(name); name != asker.Node.Name && (n == nil || n.Peer != address) {
			return false
		}
	}
	return len(asker.Founders) > 1
}

// checkLog keeps a node that has lost its record from taking one cluster's replicas into another.
func (b *Bootstrap) checkLog(cluster string) error {
	if own := b.Host.Cluster(); own != "" && own != cluster {
		return fmt.Errorf("%w: %s/ belongs to cluster %s, but the other nodes to %s. %s",
			outcome.ErrRefused, datadir.Log, own, cluster, whichCluster)
	}
	return nil
}

func mostCommonCluster(answers []greeting) (member *greeting) {
	count := map[string]int{}
	for i, g := range answers {
		if count[g.Cluster]++; member == nil || count[g.Cluster] > count[member.Cluster] {
			member = &answers[i]
		}
	}
	return member
}
