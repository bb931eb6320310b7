package survey

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// The first node leads all the load, of which the balancer would give the second a part.
func TestAStrainedNodeIsGivenNoLeadersWhileAMateIsSwamped(t *testing.T) {
	type stats = multiraft.Stats
	sound, strained, lagged := stats{}, stats{Strained: true}, stats{Lagged: true}
	rationing, slow := stats{Strained: true, Rationing: true}, stats{DiskSlow: true}
	for name, c := range map[string]struct {
		disks [3]stats
		moves bool
	}{
		"from one that rations to a sound one":      {[3]stats{rationing, sound, sound}, true},
		"from one that rations to a strained one":   {[3]stats{rationing, strained, sound}, false},
		"from a slow one to a strained one":         {[3]stats{slow, strained, sound}, false},
		"to a strained one while a third rations":   {[3]stats{strained, strained, rationing}, false},
		"to one that has just caught up":            {[3]stats{rationing, lagged, sound}, false},
		"in a lull":                                 {[3]stats{lagged, strained, lagged}, false},
		"to one that has caught up with sound ones": {[3]stats{sound, lagged, sound}, true},
		"to one that rations":                       {[3]stats{sound, rationing, sound}, false},
		"to a slow one":                             {[3]stats{sound, slow, sound}, false},
		"among disks that are always slow":          {[3]stats{strained, strained, strained}, true},
	} {
		view, reports := &members.View{Topology: new(topology.Topology)}, map[string]*Report{}
		for i, node := range []string{"a", "b", "c"} {
			view.Nodes = append(view.Nodes, topology.Node{Name: node, Cell: 1, State: topology.Active})
			reports[node] = &Report{Node: node, Stats: c.disks[i], Census: new(census)}
		}
		reports["a"].Stats.Load = 3000
		cell := CellOf(view, 1, reports)
		balancer := placement.View{Self: cell[0], Cell: cell}
		busy := []*placement.Group{{Leading: true, Load: 100, Voters: cell[:2]}}
		if moves := len(balancer.Shed(busy, 1)) > 0; moves != c.moves {
			t.Errorf("%s: a leader moves: %v", name, moves)
		}
	}
}
