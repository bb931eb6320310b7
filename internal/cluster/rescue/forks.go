package rescue

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A disk that belongs to a history which was given up marks all its copies as forked, also those of groups
// that never parted. The terms of two histories cannot be compared, so such a copy competes only if it
// continues every unmarked one. Its tombstone binds nobody, and nor do the deletions in a system database.

func (s source) tip() membership.Tip {
	return membership.Tip{
		Lineage: s.Config.Lineage(), Commit: s.Commit, CommitTerm: s.CommitTerm, Last: s.LastIndex, LastTerm: s.LastTerm,
	}
}

// partForks sorts some sources into those that compete and those that do not, each in their order. Among the
// latter, doubted is one that is further than all unmarked ones, and not known to be of another history.
func partForks(sources []source) (competing, forked []source, doubted *source) {
	living := slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return s.Forked || s.LastIndex == 0 })
	all := func(holds func(source) bool) bool {
		return len(living) > 0 && !slices.ContainsFunc(living, func(l source) bool { return !holds(l) })
	}
	for _, s := range sources {
		continued := func(l source) bool { return s.tip().Continues(l.tip()) }
		mayBeContinued := func(l source) bool { return !s.tip().Differs(l.tip()) && proof.Further(s.Copy, l.Copy) > 0 }
		switch {
		case s.Forked && s.unusable():
		case !s.Forked || !s.Config.System() && all(continued):
			competing = append(competing, s)
		default:
			if forked = append(forked, s); doubted == nil && !s.Config.System() && all(mayBeContinued) {
				doubted = &s
			}
		}
	}
	return competing, forked, doubted
}
