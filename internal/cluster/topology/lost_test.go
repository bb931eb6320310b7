package topology

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/format"
)

func TestGiveUp(t *testing.T) {
	before := New("test", []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}})
	after, id := before.Clone(), Identity{"a", 7}
	after.GiveUp([]Identity{id}, []string{"a"})
	if !after.Disowns(id) || after.Disowns(Identity{"a", 8}) || !after.GivenUp("a") ||
		after.GivenUp("b") || before.Disowns(id) || before.GivenUp("a") {
		t.Fatalf("%+v became %+v", before, after)
	}
	if after.Version < before.Version+1000 {
		t.Error("the lost nodes' topology could overtake this one")
	}
	again := after.Clone()
	if again.GiveUp([]Identity{id}, []string{"a"}); string(again.Encode()) != string(after.Encode()) {
		t.Error("a repeat changed it")
	}
	if err := after.Retire("a", Removed); err != nil || after.Join(Node{Name: "a"}) != nil ||
		after.GivenUp("a") || !after.Disowns(id) {
		t.Errorf("a new node of that name: %+v, %v", after, err)
	}
}

func TestOnlyAnotherHistoryIsPartedFrom(t *testing.T) {
	leapt := func(from *Topology, times int, luck uint64) *Topology {
		next := from.Clone()
		for range times {
			next.OutrunFork(luck)
		}
		return next
	}
	first := &Topology{Version: 2, ClusterVersion: format.Third}
	common := leapt(first, 2, 0)
	living, abandoned := leapt(common, 1, 1), leapt(common, 3, 2)
	if !living.PartsFrom(abandoned) {
		t.Error("another history passes for a later version")
	}
	rescued := abandoned.Clone()
	rescued.Root.Group++
	if first.PartsFrom(living) || common.PartsFrom(abandoned) || living.PartsFrom(leapt(living, 2*keptLeaps, 3)) ||
		living.PartsFrom(rescued) {
		t.Error("a later version is taken for another history")
	}
	if living.Supersede(abandoned, 4); living.Version <= abandoned.Version {
		t.Error("the abandoned history is still ahead")
	}
}
