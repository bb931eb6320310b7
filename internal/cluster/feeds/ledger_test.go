package feeds

import (
	"container/list"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// listed returns the version of a database whose replicas have these terms and last entries.
func listed(replicas ...multiraft.Status) string {
	var excerpts []*excerpt
	for _, s := range replicas {
		s.Config.Name = "acme"
		l := ledger{byGroup: map[uint64]*list.Element{}}
		l.note(1, &s)
		excerpts = append(excerpts, &excerpt{Rows: []row{l.byGroup[1].Value.(*line).row}})
	}
	return merge(excerpts, "", 0)[0].Version
}

// A consumer that has read a database at one version does not read it again while that is listed.
func TestANewCommitNeverHasAVersionThatWasListedBeforeIt(t *testing.T) {
	leader := func(index uint64) multiraft.Status { return multiraft.Status{Term: 5, LastTerm: 5, LastIndex: index} }
	for name, other := range map[string]multiraft.Status{
		"the last leader has heard of the new term, and still has entries that will not commit": {Term: 5, LastTerm: 4, LastIndex: 12},
		"a follower has begun an election, and reaches nobody":                                  {Term: 6, LastTerm: 5, LastIndex: 11},
	} {
		if before, after := listed(leader(11), other), listed(leader(12), other); before == after {
			t.Errorf("%s: the version stays %s", name, before)
		}
	}
}
