package account

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// inZones returns a world with a letter for each node's zone.
func inZones(t *testing.T, zones string) *world {
	w := newWorld(t)
	for i, zone := range zones {
		w.topology.Nodes[i].Zone = string(zone)
	}
	return w
}

// voters parses a list like "n1 +n2 -n3", in which n2 is being swapped in for n3.
func voters(list string) (members []multiraft.Member) {
	swaps := map[byte]membership.Swap{'+': membership.Incoming, '-': membership.Outgoing}
	for i, word := range strings.Fields(list) {
		members = append(members, multiraft.Member{Replica: uint64(i + 1), Node: strings.Trim(word, "+-"), Swap: swaps[word[0]]})
	}
	return members
}

func TestVotersThatNeedOneZone(t *testing.T) {
	for _, c := range []struct {
		zones, voters string
		want          bool
	}{
		{"abc", "n1 n2 n3", false},
		{"aab", "n1 n2 n3", true},
		{"abcab", "n1 n2 n3 n4 n5", false},
		{"aaabc", "n1 n2 n3 n4 n5", true},
		{"abca", "n1 n2 n3 n4", true},
		{"abcd", "n1 n2 n3 n4", false},
		{"abca", "-n1 n2 n3 +n4", false},
		{"aabc", "-n1 n2 n3 +n4", true},
		{"aabc", "+n1 n2 n3 -n4", true},
	} {
		l := Local{Topology: inZones(t, c.zones).topology}
		if got := l.needsOneZone(&multiraft.Config{Members: voters(c.voters)}); got != c.want {
			t.Errorf("%s in the zones %s: %v", c.voters, c.zones, got)
		}
	}
}

func TestAMoveOutOfAZoneCountsOnceEveryVoterKnowsOfIt(t *testing.T) {
	w := inZones(t, "abcab")
	w.want(counts{health.Fine: 100})
	w.replicas["n2"]["db1"].Config.Members = voters("n1 n2 +n3 -n4")
	w.want(counts{health.Fine: 99, health.OneZone: 1})
}

func TestSumsTellASwapFromFourVoters(t *testing.T) {
	w := inZones(t, "abcab")
	sums := NewSums(Local{Name: "n1", Topology: w.topology, Down: func(string) bool { return false }})
	for group, list := range []string{"n1 n2 n3 n4", "-n1 n2 n3 +n4"} {
		s := *w.replicas["n1"]["db1"]
		s.Group, s.Config.Members = uint64(group), voters(list)
		sums.Set(&s, false)
	}
	a := &Answer{Tallies: map[uint64]*health.Tally{}}
	sums.AddTo(a, nil)
	if by := a.Tallies[w.topology.ShardFor("db1").From].Counts.By; by[health.Fine] != 1 || by[health.OneZone] != 1 {
		t.Errorf("the counts are %v", by)
	}
}
