package feeds

import (
	"container/list"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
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
	return merge(excerpts, 1, "", 0)[0].Version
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

// A node of many replicas, all of which it lists whenever it is asked.
type replicas map[uint64]*multiraft.Status

func (r replicas) EachStatus(groups []uint64, visit func(uint64, *multiraft.Status)) {
	for _, group := range groups {
		visit(group, r[group])
	}
}

func TestTheListOfAllReplicasComesInPages(t *testing.T) {
	const count = 300_000
	held, changed := replicas{}, []uint64{}
	for group := range uint64(count) {
		held[group] = &multiraft.Status{Config: multiraft.Config{Name: fmt.Sprintf("%063d", group)}}
		changed = append(changed, group)
	}
	var l ledger
	l.start(held, func(bool) ([]uint64, bool) { return changed, false })
	x := readPages(place{}, func(q request) (excerpt, error) {
		x := l.after(q)
		if text, _ := json.Marshal(x); len(text) > 4<<20 {
			t.Fatalf("an answer has %d bytes", len(text))
		}
		changed = []uint64{0, count - 1} // one that has been listed, and one that has not
		held[0].LastIndex++
		held[count-1].LastIndex++
		return x, nil
	})
	if all := merge([]*excerpt{x}, 1, "", 0); len(all) != count {
		t.Errorf("it lists %d", len(all))
	}
	if rest := l.after(request{place: x.Place}); len(rest.Rows) != 2 {
		t.Errorf("afterwards it lists %d", len(rest.Rows))
	}
	if twice := merge([]*excerpt{x}, 2, "", 0); twice[0].Version != "" {
		t.Error("a node that has listed a replica twice counts as two")
	}
}

func TestADatabaseThatOnlyOneNodeListsMayBeDeleted(t *testing.T) {
	kept, stale := row{Name: "kept", Group: 1}, row{Name: "stale", Group: 2}
	all := merge([]*excerpt{{Rows: []row{kept}}, nil, {Rows: []row{stale, kept}}}, 2, "", 0)
	if all[0].Version == "" || all[1] != (Version{Name: "stale"}) {
		t.Errorf("it lists %v", all)
	}
}

func TestACellIsSilentOnceAMajorityOfReplicasMayBe(t *testing.T) {
	var nodes []topology.Node
	for i := range 10 {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint(i), Cell: 1 + i/5})
	}
	for want, unheard := range map[string][]int{"[]": {0, 5}, "[2]": {0, 5, 6}} {
		excerpts := slices.Repeat([]*excerpt{{}}, len(nodes))
		for _, i := range unheard {
			excerpts[i] = nil
		}
		if _, cells := silent(nodes, excerpts, 2); fmt.Sprint(cells) != want {
			t.Errorf("without the nodes %v, the cells %v are silent", unheard, cells)
		}
	}
}

func TestAVersionIsAnotherOnceItsLeaderHasRestarted(t *testing.T) {
	version := func(leadersBoot, followersBoot uint32) string {
		rows := []row{{Name: "acme", Group: 1, Term: 2, Index: 3, Leader: "n1"}}
		leader, follower := &excerpt{node: "n1", Place: place{Boot: leadersBoot}}, &excerpt{Rows: rows, node: "n2", Place: place{Boot: followersBoot}}
		return merge([]*excerpt{leader, follower}, 1, "", 0)[0].Version
	}
	if version(1, 1) == version(3, 1) || version(1, 1) != version(1, 3) {
		t.Errorf("the versions are %s, %s and %s", version(1, 1), version(3, 1), version(1, 3))
	}
}

func TestACompleteListHasADatabaseThatNoNodeHolds(t *testing.T) {
	pages := map[string][]directory.Entry{"": {{Name: "firm1"}, {Name: "firm2"}}, "firm2": {{Name: "firm3"}, {Name: "other"}}}
	rest, err := unlisted([]Version{{"firm2", "1"}}, "firm*", func(after string) ([]directory.Entry, bool, error) { return pages[after], after == "", nil })
	if err != nil || !slices.Equal(rest, []Version{{Name: "firm1"}, {Name: "firm3"}}) {
		t.Errorf("it adds %v: %v", rest, err)
	}
}
