package rescue

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

func TestAForkedCopyCountsOnlyIfItContinuesTheLivingOne(t *testing.T) {
	type start = membership.TermStart
	copyOf := func(node string, last uint64, terms ...start) (s source) {
		term := terms[len(terms)-1].Term
		s.Node, s.Forked, s.Config.Name, s.Config.Terms = node, node == "forked", "acme", terms
		s.Commit, s.CommitTerm, s.LastIndex, s.LastTerm = last, term, last, term
		return s
	}
	first := start{Index: 2, Before: 1, Term: 2}
	forked := copyOf("forked", 30, first, start{Index: 10, Before: 2, Term: 9})
	uncommitted := copyOf("living", 5, first)
	uncommitted.LastIndex, uncommitted.LastTerm = 7, 3
	for name, c := range map[string]struct {
		living     source
		from, want string
	}{
		"it only lags":                  {living: copyOf("living", 5, first), want: "forked"},
		"it has gone on":                {living: copyOf("living", 7, first, start{Index: 6, Before: 2, Term: 3}), want: "living"},
		"it may have gone on":           {living: uncommitted},
		"the operator chooses it":       {living: uncommitted, from: "living", want: "living"},
		"the operator chooses the fork": {living: uncommitted, from: "forked", want: "forked"},
	} {
		sources, err := (&rescue{from: c.from}).usable(t.Context(), &target{name: "acme"}, []source{c.living, forked})
		if c.want == "" && !errors.Is(err, outcome.ErrRefused) || c.want != "" && (err != nil || sources[0].Node != c.want) {
			t.Errorf("%s: got %+v, %v", name, sources, err)
		}
	}
}
