package account

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestALargeShardIsNotListedForItsElections(t *testing.T) {
	w := newWorld(t)
	for i, n := 0, 0; n <= maxListed; i++ {
		if name := fmt.Sprint("more", i); w.topology.ShardFor(name).From == w.topology.ShardFor("db0").From {
			w.create(name)
			n++
		}
	}
	total := len(w.entries)
	w.replicas["n1"]["db0"].Leading = false
	if r := w.want(counts{health.Fine: total - 1, health.Leaderless: 1}); len(r.Judged) > 0 {
		t.Errorf("%d were judged for one handover", len(r.Judged))
	}

	delete(w.replicas, "n1")
	for _, s := range w.replicas["n3"] {
		s.Leading = s.Group%2 == 0
	}
	if r := w.want(counts{health.Short: total}); len(r.Judged) > 100 {
		t.Errorf("%d were judged for a failover", len(r.Judged))
	}

	w.drop("db0", "n3")
	w.want(counts{health.Short: total - 1, health.NoMajority: 1})
	w.drop("db0", "n2")
	w.want(counts{health.Short: total - 1, health.NoMajority: 1})
}

func TestSumsFollowANodeGoingDownWithoutBeingCountedAgain(t *testing.T) {
	w := newWorld(t)
	local := Local{Name: "n2", Topology: w.topology, Down: func(string) bool { return false }}
	sums := NewSums(local)
	for _, s := range w.replicas["n2"] {
		if !s.Config.System() {
			sums.Set(s, false)
			local.Replicas = append(local.Replicas, *s)
		}
	}
	local.Down = func(node string) bool { return node == "n1" }
	sums.Rebase(local, func(*multiraft.Status) bool { return true })
	got, shares := &Answer{Tallies: map[uint64]*health.Tally{}}, map[string]placement.Share{}
	sums.AddTo(got, shares)
	if want := local.Answer(Question{Tally: true}); !reflect.DeepEqual(got, want) || len(shares) != 1 {
		t.Errorf("got %+v and %v, want %+v", got, shares, want)
	}
}
