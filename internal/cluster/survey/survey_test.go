package survey

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
)

// sheds reports whether the first of three nodes, which leads all the load, gives the second a part.
func sheds(disks [3]multiraft.Stats, refusing ...string) bool {
	return shedsAt([3]float64{3000}, disks, refusing...)
}

// shedsAt is sheds with any loads.
func shedsAt(loads [3]float64, disks [3]multiraft.Stats, refusing ...string) bool {
	view, reports := &members.View{Topology: new(topology.Topology)}, map[string]*Report{}
	for i, node := range []string{"a", "b", "c"} {
		view.Nodes = append(view.Nodes, topology.Node{Name: node, Cell: 1, State: topology.Active})
		reports[node] = &Report{Node: node, Stats: disks[i], Census: new(Census)}
		reports[node].Stats.Load = loads[i]
	}
	for _, node := range refusing {
		reports[node].Refusing = true
	}
	cell := CellOf(view, 1, reports)
	balancer := placement.View{Self: cell[0], Cell: cell}
	busy := []*placement.Group{{Leading: true, Load: 100, Voters: cell[:2]}}
	return len(balancer.Shed(busy, 1)) > 0
}

// These are the figures of a cell of six that stayed uneven: each tenant has two calls a second, and each shard 30.
func TestCallsOnTheDirectoryDoNotKeepTenantsFromANode(t *testing.T) {
	view, reports := &members.View{Topology: new(topology.Topology)}, map[string]*Report{}
	shards := []float64{2, 0, 1, 1, 0, 0}
	for i, leaders := range []int{39, 53, 52, 50, 53, 53} {
		node := string(rune('a' + i))
		view.Nodes = append(view.Nodes, topology.Node{Name: node, Cell: 1, State: topology.Active})
		reports[node] = &Report{
			Node: node, Census: new(Census), Leaders: leaders, SystemLoad: 30 * shards[i],
			Stats: multiraft.Stats{Load: 2.1*float64(leaders) + 30*shards[i]},
		}
	}
	cell := CellOf(view, 1, reports)
	led := func(self int) (*placement.View, []*placement.Group) {
		var groups []*placement.Group
		for range int(shards[self]) {
			groups = append(groups, &placement.Group{System: true, Leading: true, Load: 30, Voters: cell, Want: cell})
		}
		for range int(cell[self].Leaders) {
			groups = append(groups, &placement.Group{Leading: true, Load: 2.1, Voters: cell, Want: cell})
		}
		return &placement.View{Self: cell[self], Cell: cell, Rand: rand.New(rand.NewPCG(1, 1))}, groups
	}

	v, groups := led(0)
	if v.Overloaded() || !v.SystemsOverloaded() {
		t.Errorf("the node with two shards must shed tenants: %v; a shard: %v", v.Overloaded(), v.SystemsOverloaded())
	}
	for self := range cell {
		other, groups := led(self)
		other.Level(groups, 100)
	}
	if cell[0].Leaders < 47 {
		t.Errorf("it has been given leaders up to %v, where the mean is 50", cell[0].Leaders)
	}
	if moves := v.ShedSystems(groups, 100); len(moves) != 1 || !moves[0].Group.System || moves[0].To.SystemLoad != 30 {
		t.Errorf("it does not hand one shard to a node that has none: %v", moves)
	}
}

func TestANodeThatRefusesCallsIsGivenNoLeaders(t *testing.T) {
	var sound [3]multiraft.Stats
	if alone, all := sheds(sound, "a"), sheds(sound, "a", "b", "c"); !alone || all {
		t.Errorf("a leader moves if one node refuses calls: %v; if all do: %v", alone, all)
	}
}

func TestASaturatedNodeIsGivenNoLeadersWhileAMateIsOverloaded(t *testing.T) {
	type stats = multiraft.Stats
	sound, saturated, lagged := stats{}, stats{Saturated: true}, stats{Lagged: true}
	throttling, slow := stats{Saturated: true, Throttling: true}, stats{DiskSlow: true}
	for name, c := range map[string]struct {
		disks [3]stats
		moves bool
	}{
		"from one that throttles to a sound one":     {[3]stats{throttling, sound, sound}, true},
		"from one that throttles to a saturated one": {[3]stats{throttling, saturated, sound}, false},
		"from a slow one to a saturated one":         {[3]stats{slow, saturated, sound}, false},
		"to a saturated one while a third throttles": {[3]stats{saturated, saturated, throttling}, false},
		"to one that has just caught up":             {[3]stats{throttling, lagged, sound}, false},
		"in a lull":                                  {[3]stats{lagged, saturated, lagged}, false},
		"to one that has caught up with sound ones":  {[3]stats{sound, lagged, sound}, true},
		"to one that throttles":                      {[3]stats{sound, throttling, sound}, false},
		"to a slow one":                              {[3]stats{sound, slow, sound}, false},
		"among disks that are always slow":           {[3]stats{saturated, saturated, saturated}, true},
	} {
		if moves := sheds(c.disks); moves != c.moves {
			t.Errorf("%s: a leader moves: %v", name, moves)
		}
	}
}

func TestANodeThatIsShortOfCPUIsRelievedByDisksThatHaveRecovered(t *testing.T) {
	type stats = multiraft.Stats
	lagged, saturated, throttling := stats{Lagged: true}, stats{Lagged: true, Saturated: true}, stats{Throttling: true}
	for name, c := range map[string]struct {
		disks [3]stats
		moves bool
	}{
		"all keep up":        {[3]stats{lagged, lagged, lagged}, true},
		"its own is at work": {[3]stats{lagged, saturated, lagged}, false},
		"a third throttles":  {[3]stats{lagged, lagged, throttling}, false},
	} {
		if moves := sheds(c.disks, "a"); moves != c.moves {
			t.Errorf("%s: a leader moves: %v", name, moves)
		}
	}
}

// Overload leaves the leaders uneven, and at month end a node with too many is short of CPU.
func TestACellIsLevelledAMinuteAfterItsDisksHaveRecovered(t *testing.T) {
	var saturation load.Saturation
	for now := time.Duration(0); now < 11*time.Minute; now += time.Second {
		saturation.Note(now, now < 10*time.Minute)
	}
	if disk := (multiraft.Stats{Lagged: saturation.Lingers()}); !sheds([3]multiraft.Stats{disk, disk, disk}) {
		t.Error("the node with all the load keeps it")
	}
}

// The figures are of a node that had been handed its mates' leaders whenever their disks touched the reserve.
func TestANodeThatRefusesMostCallsShedsLeadersToIdleMates(t *testing.T) {
	if !shedsAt([3]float64{550, 1000, 1000}, [3]multiraft.Stats{}, "a") {
		t.Error("it runs the fewest calls, and so keeps its leaders")
	}
}
