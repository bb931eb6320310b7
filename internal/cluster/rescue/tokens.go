package rescue

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// lostRevocations is more than a rescue can have lost. While the clocks are behind a cut-off, each
// revocation raises it by one, and no value may come back.
const lostRevocations = 1000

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
		cutoff = op.groups.NextCutoff(ctx, known+lostRevocations, op.members.View().Mates)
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
