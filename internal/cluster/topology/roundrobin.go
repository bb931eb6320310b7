package topology

import "slices"

// nodesPerRepeat sets how long a RoundRobin stays with a cell: for some 110 databases at 1,000 nodes.
const nodesPerRepeat = 64

// A RoundRobin says in which cell one node creates each new database. It gives every active node's cell
// the same number of turns, and has two more properties that matter in a large cluster:
//
//   - It stays with a cell for many turns, so a burst of creations uses a few connections over and
//     over instead of opening one to every node.
//   - Each node's begins at a different place, so if all create equally many, cells fill evenly
//     long before any has been round.
type RoundRobin struct {
	cells  []int // of each active node
	repeat uint64
}

// RoundRobin returns the round robin of the named node.
func (t *Topology) RoundRobin(node string) RoundRobin {
	active := t.Active()
	slices.SortStableFunc(active, func(a, b Node) int { return a.Cell - b.Cell })
	first := max(0, slices.IndexFunc(active, func(n Node) bool { return n.Name == node }))
	r := RoundRobin{repeat: uint64(1 + len(active)/nodesPerRepeat)}
	for _, n := range slices.Concat(active[first:], active[:first]) {
		r.cells = append(r.cells, n.Cell)
	}
	return r
}

// Cell returns the cell whose turn it is.
func (r RoundRobin) Cell(turn uint64) int { return r.cells[turn/r.repeat%uint64(len(r.cells))] }
