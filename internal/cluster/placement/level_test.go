package placement

import (
	"math/rand/v2"
	"testing"
)

func TestLeadersReachAShortNodeThroughOthers(t *testing.T) {
	var cell []*Node
	for i, leaders := range []float64{45, 35, 40, 40, 40} {
		cell = append(cell, &Node{Name: string(rune('a' + i)), Up: true, Cell: 1, Leaders: leaders})
	}
	v := &View{Self: cell[0], Cell: cell, Rand: rand.New(rand.NewPCG(1, 1))}
	voters := []*Node{cell[0], cell[2], cell[3]} // not the node that is short
	var groups []*Group
	for range 45 {
		groups = append(groups, &Group{Voters: voters, Want: voters, Leading: true})
	}
	if got := len(v.Level(groups, 100)); got != 2 {
		t.Errorf("%d transfers, want one to each of the two other voters", got)
	}
}

// The node that is short shares only groups with a call a second, and has a few more such calls.
func TestASmallDifferenceInLoadDoesNotKeepLeadersUneven(t *testing.T) {
	for perGroup, want := range map[float64]bool{1.2: true, 120: false} {
		self := &Node{Name: "a", Up: true, Cell: 1, Leaders: 31, Load: 13 * perGroup}
		short := &Node{Name: "b", Up: true, Cell: 1, Leaders: 25, Load: 22 * perGroup}
		cell := []*Node{self, short}
		v := &View{Self: self, Cell: cell, Rand: rand.New(rand.NewPCG(1, 1))}
		var groups []*Group
		for range 13 {
			groups = append(groups, &Group{Voters: cell, Want: cell, Leading: true, Load: perGroup})
		}
		if got := len(v.Level(groups, 100)); got > 0 != want {
			t.Errorf("%d transfers at %v calls a second for each group", got, perGroup)
		}
	}
}
