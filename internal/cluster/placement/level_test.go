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
