package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

var errStartedEmpty = errors.New("no replica was left of this part of the directory, so it has " +
	"started empty; the databases that a node or the backup has are listed again, and the others are " +
	"not, but 'flotilla salvage' can read them from the lost disks")

// succeed ends a group, puts a successor in its place, and returns that.
func (r *rescue) succeed(ctx context.Context, p *target) (successor, error) {
	succeed := r.succeedTenant
	if p.name == topology.RootName {
		succeed = r.succeedRoot
	} else if topology.IsSystem(p.name) {
		succeed = r.succeedShard
	}
	var next successor
	sources, err := r.gather(ctx, p.holders(), gathering{Groups: []uint64{p.Group}, Seal: true})
	if err == nil {
		sources, err = r.usable(ctx, p, sources)
	}
	if err == nil {
		next, err = succeed(ctx, p, sources)
	}
	switch {
	case errors.Is(err, errStartedEmpty):
		r.Log.Warn("a part of the directory had no replica left, and starts empty")
		return successor{}, fmt.Errorf("%w: %w", outcome.ErrRefused, err)
	case err != nil && r.overtaken(ctx, p, next):
		return successor{}, unneeded(p.name)
	case errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrNotFound):
		return successor{}, err
	case err != nil:
		return successor{}, fmt.Errorf("%w: rescue %q again: %v", outcome.ErrUnknown, p.name, err)
	}
	next.passedOver = r.furtherThan(p, next.from)
	r.Log.Warn("rescued a database from one copy", "database", p.name, "peer", next.Node)
	// If this is lost, the source stays set aside, and repair chooses the nodes.
	remote.Tell(ctx, r.groups, callSettle, next, []string{next.Node})
	return next, nil
}

// overtaken reports whether another rescue has put its own successor in a group's place.
func (r *rescue) overtaken(ctx context.Context, p *target, ours successor) bool {
	if topology.IsSystem(p.name) {
		r.members.Pull(ctx, r.arbiter())
		v := r.members.View()
		return v.ByGroup[p.Group] == nil && v.ByGroup[ours.Group] == nil
	}
	now, err := r.groups.Locate(ctx, p.name)
	return err == nil && now.Group != p.Group && now.Group != ours.Group
}

func (r *rescue) succeedTenant(ctx context.Context, p *target, sources []source) (next successor, _ error) {
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	rescues := r.members.View().Rescues
	e, err := r.directory.Draw(reading, p.name)
	if err != nil {
		return next, err
	} else if e.Group != p.Group || e.State != directory.Live {
		return next, outcome.NoDatabase(p.name)
	}
	q := founding{Config: multiraft.Config{Name: p.name}}
	if q.History, err = r.directory.Terms(reading, p.name, p.Group); err != nil {
		return next, err
	}
	// The directory hears of each revocation before the group does, but a rebuilt one may have missed any.
	if e.Rescues != r.members.View().Rescues || e.Rescues != rescues {
		for _, s := range sources {
			e.NotBefore = max(e.NotBefore, s.Config.Settings.NotBefore)
		}
		e.NotBefore, e.Rescues, p.revoked = r.groups.NextEpoch(e.NotBefore), rescues, true
		r.Log.Warn("revoking the tokens of a database that is being rescued, since the directory "+
			"cannot tell which were revoked", "database", p.name)
	}
	q.Config.Settings = multiraft.Settings{NotBefore: e.NotBefore, Serial: e.Serial}
	if next, err = r.found(ctx, p, sources, q); err != nil {
		return next, err
	}
	// A caller that leaves must not part the directory from the group.
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), 2*env.Patience)
	defer cancel()
	e.Group, e.Nodes = next.Group, []string{next.Node}
	if now, err := r.directory.Succeed(ctx, p.Group, e); err != nil || now.Group != e.Group {
		return next, cmp.Or(err, errors.New("the directory has changed meanwhile"))
	}
	return next, r.groups.Publish(ctx, p.name, route.Route{Group: e.Group, Nodes: e.Nodes})
}

// systemFounding describes the successor of a system database. Its serial is the version of the topology,
// by which janitors tell one that is too new for theirs from one that will never be listed.
func (r *rescue) systemFounding(name string) founding {
	settings := multiraft.Settings{Serial: r.members.View().Version}
	return founding{Config: multiraft.Config{Name: name, Settings: settings}}
}

func (r *rescue) succeedShard(ctx context.Context, p *target, sources []source) (successor, error) {
	v := r.members.View()
	i := v.ShardIndex(p.Group)
	if i < 0 {
		sources = nil // an heir starts again, since its parent keeps the rows until the split has ended
	}
	next, err := r.found(ctx, p, sources, r.systemFounding(topology.ShardGroupName(v.Version, remote.NewID())))
	if err != nil {
		return next, err
	}
	system, empty := topology.System{Group: next.Group, Nodes: []string{next.Node}, Cell: v.Self.Cell}, next.Want == nil
	if old := v.ByGroup[p.Group]; old != nil && !empty {
		system.Cell = old.Cell
	}
	if i >= 0 {
		if err := r.rebuild(ctx, v.Shards[i], system); err != nil {
			return next, err
		}
	}
	err = r.members.Amend(ctx, func(t *topology.Topology) error {
		if t.System(next.Group) != nil {
			return nil // an earlier attempt has committed
		}
		// A split may have ended meanwhile, which narrows a shard, and makes one of its heir.
		now := t.ShardIndex(p.Group)
		if t.System(p.Group) == nil || (now < 0) != (i < 0) || i >= 0 && !t.Shards[now].SameSpan(v.Shards[i]) {
			return members.ErrOvertaken
		}
		t.ReplaceShard(p.Group, system)
		t.CountRescue()
		return nil
	})
	if err = cmp.Or(err, r.announce(ctx, next)); err == nil && empty && i >= 0 {
		err = errStartedEmpty
	}
	return next, err
}

// announce tells every node of a system database's successor, which the topology names.
func (r *rescue) announce(ctx context.Context, next successor) error {
	if r.members.View().ByGroup[next.Group] == nil {
		return members.ErrOvertaken
	}
	remote.Tell(ctx, r.groups, remote.CallPublish, next.Group, []string{next.Node})
	return r.members.Spread(ctx, r.roll.Answering())
}

// KeepTokens has a rescue of the root spare all tokens, though the lost nodes alone may have known that one is revoked.
const KeepTokens = WithoutDamaged + 1

// rootChange asks the arbiter to make a group the root.
type rootChange struct {
	Old     uint64
	Root    topology.System
	Missing []topology.Identity
	Lost    []string
	// Revoked and Feed are as the backup has them.
	Revoked auth.Revoked
	Feed    feed.Setting `json:",omitzero"`
	// EndTokens is for those that the cluster has made, and EndSigned for those from the secret, but the Caller.
	// They need format.Fourth.
	EndTokens bool        `json:",omitempty"`
	EndSigned bool        `json:",omitempty"`
	Caller    auth.Digest `json:",omitempty"`
}

// arbiter returns the node that decides between successors of the root, which cannot record its own. It is
// the same for all rescues, since each has heard from every node that is not lost.
func (r *rescue) arbiter() string { return slices.Min(r.roll.Answering()) }

func (r *rescue) succeedRoot(ctx context.Context, p *target, sources []source) (successor, error) {
	next, err := r.found(ctx, p, sources, r.systemFounding(topology.RootName))
	if err != nil {
		return next, err
	}
	if err := cmp.Or(r.checkRoll(ctx), r.members.Spread(ctx, []string{r.arbiter()})); err != nil {
		return next, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*env.Patience)
	defer cancel()
	root := topology.System{Group: next.Group, Nodes: []string{next.Node}, Cell: r.members.View().Root.Cell}
	if err := r.markRoot(ctx, root, p.saved.Restrictions); err != nil {
		return next, err
	}
	p.revoked = !r.keepsTokens && r.members.View().Allows(format.Fourth)
	change := rootChange{Old: p.Group, Root: root, Missing: r.missing, Lost: r.lost, Revoked: p.saved.Revoked, Feed: p.saved.Feed}
	if r.members.View().Allows(format.Fourth) {
		change.EndTokens, change.EndSigned, change.Caller = p.revoked, p.revoked && !r.onProvenDisk(p), auth.Caller(ctx).Digest
	}
	if _, err := callRoot.Call(ctx, r.Peers, r.arbiter(), change); err != nil {
		return next, err
	}
	if r.members.Pull(ctx, r.arbiter()); change.EndSigned {
		p.issuer = r.members.View().Revoked.Signer()
	}
	return next, r.announce(ctx, next)
}

// onProvenDisk reports whether a group had a replica in service on a node that has passed its start, and so was not
// restored. The revocation of a token from the secret succeeds only at every node, so that one knows of each.
func (r *rescue) onProvenDisk(p *target) bool {
	return slices.ContainsFunc(p.Copies, func(c proof.Copy) bool {
		_, unchecked := r.roll.Awaited[c.Node]
		return !unchecked
	})
}

func (op *Operator) changeRootHere(ctx context.Context, q rootChange) (rpc.None, error) {
	return rpc.None{}, op.members.ReplaceRoot(ctx, q.Old, q.Root, func(t *topology.Topology) {
		t.GiveUp(q.Missing, q.Lost)
		if t.Revoked = t.Revoked.Union(q.Revoked); q.EndTokens {
			t.Revoked = t.Revoked.WithAllEnded(t.Cluster)
		}
		if q.Feed.Edition > t.Feed.Edition {
			t.Feed = q.Feed
		}
		if q.EndSigned {
			t.Revoked = t.Revoked.WithSignedEnded()
		}
		t.Revoked = t.Revoked.Sparing(auth.Identity{Digest: q.Caller})
		t.CountRescue()
	})
}
