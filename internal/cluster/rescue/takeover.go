package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// choice proposes the node to rescue a group from.
type choice struct {
	Group    uint64
	Survivor string
}

// agree returns node, unless another rescue that runs at the same time has chosen differently.
func (r *rescue) agree(ctx context.Context, p *target, node string) (string, error) {
	arbiter := p.ArbiterNode()
	if arbiter == "" {
		return node, nil
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	switch chosen, err := callAgree.Call(ctx, r.Peers, arbiter, choice{p.Group, node}); {
	case err != nil:
		return "", systemsql.Harmless(err)
	case chosen != node:
		return "", fmt.Errorf("%w: another rescue has just chosen the replica of %q on %s; "+
			"let it finish, or wait two minutes", outcome.ErrRefused, p.name, chosen)
	}
	return node, nil
}

// disown has the nodes that answered stop listening to some identities.
func (r *rescue) disown(ctx context.Context, ids []topology.Identity) error {
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return work.Parallel(r.roll.Answering(), 64, func(_ int, node string) error {
		_, err := callDisown.Call(ctx, r.Peers, node, ids)
		return err
	})
}

// takeover asks a node to make its replica the whole of a group.
type takeover struct {
	Group uint64
	// Answering are identities that must not be given up.
	Answering []topology.Identity
	// Rescues is how many the replica had had when it was chosen.
	Rescues uint64
	// Caller is the node that waits for it, under a random ID.
	Caller string
	ID     uint64
}

// copyAt returns a node's replica.
func (p *target) copyAt(node string) proof.Copy {
	for _, c := range p.Copies {
		if c.Node == node {
			return c
		}
	}
	return proof.Copy{}
}

func (r *rescue) takeOver(ctx context.Context, p *target, node string) error {
	if node == "" {
		return r.replaceShard(ctx, p.Group)
	}
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	q := takeover{Group: p.Group, Answering: p.Answering, Caller: r.Self.Name, ID: remote.NewID()}
	q.Rescues = p.copyAt(node).Config.Rescue.Count
	r.awaited.Store(q.ID, nil)
	defer r.awaited.Delete(q.ID)
	if _, err := callRescue.Call(ctx, r.Peers, node, q); err != nil {
		return err
	}
	r.Log.Warn("rescued a database from one replica", "database", p.name, "peer", node)
	if s := r.shard(p.Group); s != nil {
		return r.initShard(ctx, *s) // the survivor may have missed a split
	}
	return nil
}

// rescueHere serves a takeover.
func (op *Operator) rescueHere(ctx context.Context, q takeover) (rpc.None, error) {
	// The engine disowns the voters that it cannot reach, and a node that has only just started
	// may hold another database's last replica.
	s, _ := op.Host.Status(q.Group)
	for _, m := range s.Config.Members {
		id := topology.Identity{Node: m.Node, Incarnation: m.Incarnation}
		for slices.Contains(q.Answering, id) && op.Host.Peer(m.Node) != multiraft.PeerUp {
			if !work.Sleep(ctx, 50*time.Millisecond) {
				return rpc.None{}, fmt.Errorf("%s does not hear %s", op.Self.Name, m.Node)
			}
		}
	}
	try := func() error {
		if err := op.checkCurrent(ctx, q); err != nil {
			return err
		}
		return op.rescueReplica(ctx, q.Group)
	}
	err := try()
	for errors.Is(err, multiraft.ErrStarting) && work.Sleep(ctx, 100*time.Millisecond) {
		err = try()
	}
	if s, ok := op.Host.Status(q.Group); ok && err == nil {
		op.hints.Add(s)
	}
	return rpc.None{}, err
}

// checkCurrent refuses a takeover that has been overtaken, or that its caller has given up. Either
// may come long after its evidence was gathered, and would drop replicas that are merely away.
func (op *Operator) checkCurrent(ctx context.Context, q takeover) error {
	awaited, err := callAwaited.Call(ctx, op.Peers, q.Caller, q.ID)
	if err != nil {
		return err
	}
	if s, ok := op.Host.Status(q.Group); !awaited || ok && s.Config.Rescue.Count != q.Rescues {
		return fmt.Errorf("%w: the rescue has reached %s too late", outcome.ErrRefused, op.Self.Name)
	}
	return nil
}

func (r *rescue) shard(group uint64) *topology.Shard {
	shards := r.members.View().Shards
	i := slices.IndexFunc(shards, func(s topology.Shard) bool { return s.Group == group })
	if i >= 0 {
		return &shards[i]
	}
	return nil
}

var errStartedEmpty = errors.New("no replica was left of this part of the directory, so it has " +
	"started empty; the databases that still have a replica are listed again, and the others are " +
	"not, but 'flotilla salvage' can read them from the lost disks")

// replaceShard puts an empty shard in the place of one that has no replica left. Its names would
// otherwise be out of reach for good, however healthy their databases. An heir is replaced likewise,
// and loses nothing: its parent keeps the rows until the split has ended.
func (r *rescue) replaceShard(ctx context.Context, old uint64) error {
	if err := r.replacing.Take(ctx); err != nil {
		return err
	}
	defer r.replacing.Free()
	heir := r.shard(old) == nil
	var system topology.System
	err := members.ErrOvertaken
	for tries := 0; errors.Is(err, members.ErrOvertaken) && tries < 10; tries++ {
		v := r.members.View()
		choices, refused := r.survey.Choose(ctx, survey.Order{Databases: 1, System: true})
		if refused != nil {
			return refused
		}
		system = topology.System{Group: remote.NewID(), Nodes: remote.SiteNames(choices[0]),
			Cell: v.Self.Cell}
		config := multiraft.Config{Name: topology.ShardGroupName(v.Version, system.Group)}
		f := remote.Founding{Group: system.Group, Config: config, Campaign: true}
		if err := r.groups.Found(ctx, f, choices[0], nil); err != nil {
			return err
		}
		err = r.members.Amend(ctx, func(t *topology.Topology) error {
			if t.Version != v.Version && t.System(system.Group) == nil {
				return members.ErrOvertaken
			}
			t.ReplaceShard(old, system)
			return nil
		})
	}
	if err != nil || heir {
		return err
	}
	s := r.shard(system.Group)
	if s == nil {
		return members.ErrOvertaken
	}
	r.Log.Warn("a part of the directory had no replica left, and starts empty")
	return cmp.Or(r.initShard(ctx, *s), fmt.Errorf("%w: %w", outcome.ErrRefused, errStartedEmpty))
}

func (r *rescue) initShard(ctx context.Context, s topology.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return r.directory.Init(ctx, s)
}
