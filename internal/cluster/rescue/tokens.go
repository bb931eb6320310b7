package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// rescueReplica makes this node's replica the whole of its group, so that no revoked token works at
// any moment afterwards.
func (op *Operator) rescueReplica(ctx context.Context, group uint64) error {
	s, ok := op.Host.Status(group)
	if !ok || topology.IsSystem(s.Config.Name) {
		return op.Host.Rescue(ctx, group, 0)
	}
	var cutoff int64
	if op.directoryMayHaveForgotten(ctx) {
		e, err := op.directory.Get(ctx, s.Config.Name)
		if err != nil {
			return err
		}
		known := max(e.NotBefore, s.Config.Settings.NotBefore)
		cutoff = op.groups.NextEpoch(known)
		op.Log.Warn("revoking the tokens of a database that is being rescued, since the directory "+
			"cannot tell which were revoked", "database", s.Config.Name)
	}
	e, err := op.directory.Rescuing(ctx, s.Config.Name, group, cutoff)
	if err != nil {
		return systemsql.Harmless(err)
	}
	return op.Host.Rescue(ctx, group, max(cutoff, e.NotBefore))
}

func (op *Operator) directoryMayHaveForgotten(ctx context.Context) bool {
	if op.members.View().Rescues > 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience/4)
	defer cancel()
	_, err := op.members.ReadRoot(ctx)
	return err != nil || op.members.View().Rescues > 0
}

// EndedAWait tells an operator of the last time that a disk was given up to end a wait. It is empty if
// this node knows of none.
func (op *Operator) EndedAWait() string {
	if op.Revocations.Floor() <= 0 {
		return ""
	}
	return "The tokens of all databases were revoked, so that a node could go on without a disk " +
		"that it waited for. If that node was restored from a copy, any database may have lost its " +
		"latest writes then, rescued or not, and a deleted one may be back."
}

// distrust must precede giving up disks, at any node or in the topology. If a node waits for one of
// them, its own may be old. Its replicas and stale ones then become majorities, which serve at once and
// may have forgotten revocations and deletions. Any node may lead them, so all must know beforehand.
func (r *rescue) distrust(ctx context.Context, gone []topology.Identity) error {
	nodes := r.roll.Answering()
	awaited := r.awaitedBy(nodes)
	i := slices.IndexFunc(gone, func(id topology.Identity) bool {
		return r.roll.Rotted && !r.members.View().Disowns(id) || slices.Contains(awaited, id)
	})
	if i < 0 || r.distrusted {
		return r.requireEveryNode(gone)
	}
	if silent := r.roll.Silent(topology.Names(r.members.View().Members())); len(silent) > 0 {
		return fmt.Errorf("%w: a node waits for a disk of %s (see 'flotilla status'), which is not given "+
			"up while other nodes do not answer; %s", outcome.ErrRefused, gone[i].Node, bringBack(silent))
	}
	r.Log.Warn("revoking the tokens of all databases, since a disk that a node waits for is to be given up",
		"peer", gone[i].Node)
	floor := r.groups.NextEpoch(r.roll.Cutoff)
	if err := r.members.Distrust(ctx, nodes, floor); err != nil {
		return fmt.Errorf("%w: no wait is ended until every node has recorded that all tokens are "+
			"revoked; try again: %v", outcome.ErrUnknown, err)
	}
	r.distrusted = true
	return nil
}

// requireEveryNode refuses to give a disk up while a node is silent. That one may have been restored, and
// would then start without waiting for the disk.
func (r *rescue) requireEveryNode(gone []topology.Identity) error {
	v := r.members.View()
	silent := r.roll.Silent(topology.Names(v.Members()))
	i := slices.IndexFunc(gone, func(id topology.Identity) bool { return !v.Disowns(id) })
	if i < 0 || len(silent) == 0 {
		return nil
	}
	return fmt.Errorf("%w: a disk of %s is not given up while other nodes do not answer, since they may "+
		"have to wait for it; %s", outcome.ErrRefused, gone[i].Node, bringBack(silent))
}
