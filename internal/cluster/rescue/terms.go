package rescue

import (
	"context"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// RecordTerms returns nil once no rescue would bring back an entry that a group has overwritten, as far as this
// node's replica knows. It asks the directory once for each term.
func (op *Operator) RecordTerms(group uint64) error {
	s, ok := op.Host.Status(group)
	if !ok {
		return multiraft.ErrNoGroup
	}
	// No delta is proposed before a group's first commit, which follows the file that it was founded with.
	starts := slices.DeleteFunc(slices.Clone(s.Config.Terms), func(t membership.TermStart) bool { return t.Index <= 2 })
	if len(starts) == 0 {
		return nil
	}
	// Groups that share a slot cost each other another write, and nothing else.
	slot, latest := &op.recorded[group%uint64(len(op.recorded))], groupTerm{group, starts[len(starts)-1].Term}
	if known := slot.Load(); known != nil && *known == latest {
		return nil
	}
	if err := op.members.Check(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), env.Patience/2)
	defer cancel()
	err := op.directory.RecordTerms(ctx, s.Config.Name, group, starts)
	if err == nil {
		slot.Store(&latest)
	}
	return err
}

type groupTerm struct{ group, term uint64 }
