package topology

import (
	"fmt"
	"testing"
)

func TestRotasFillCellsEvenlyThroughFewConnections(t *testing.T) {
	const nodes, each = 1000, 1000
	var founders []Node
	for i := range nodes {
		founders = append(founders, Node{Name: fmt.Sprint("n", i)})
	}
	top := New("c", founders)
	together := map[int]int{}
	for _, n := range top.Nodes {
		order, used := top.RoundRobin(n.Name), map[int]bool{}
		for turn := range uint64(each) {
			together[order.Cell(turn)]++
			used[order.Cell(turn)] = true
		}
		if len(used) > 16 {
			t.Fatalf("%s created its databases in %d cells", n.Name, len(used))
		}
	}
	alone, order := map[int]int{}, top.RoundRobin("n7")
	for turn := range nodes * order.repeat {
		alone[order.Cell(turn)]++
	}
	for _, cell := range top.Cells() {
		size := len(top.Cell(cell))
		if together[cell] != size*each || alone[cell] != size*int(order.repeat) {
			t.Errorf("cell %d, of %d nodes, got %d from all nodes and %d from one",
				cell, size, together[cell], alone[cell])
		}
	}
}
