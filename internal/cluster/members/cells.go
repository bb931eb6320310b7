package members

import (
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/route"
)

func lossesOf(t *topology.Topology) uint64 {
	return xxh3.Hash(fmt.Append(nil, t.Rescues, t.Disowned, t.Leaps))
}

// cellsOf tells the router whom it may poll for a name: nobody while the cell has a node that is named as lost,
// or while the name's shard is being split or has a replica elsewhere. route/poll.go says why.
func cellsOf(t *topology.Topology, losses uint64) route.Cells {
	whole := sync.OnceValue(func() map[int]route.Cell { return wholeCells(t, losses) })
	return route.Cells{Losses: losses, Home: t.HomeOf, Of: func(name string) route.Cell {
		if !t.Allows(format.Fourth) {
			return route.Cell{}
		}
		shard := t.ShardFor(name)
		cell := whole()[shard.Cell]
		outside := func(node string) bool { return !slices.Contains(cell.Nodes, node) }
		if shard.Heir != nil || len(shard.Nodes) == 0 || slices.ContainsFunc(shard.Nodes, outside) {
			return route.Cell{}
		}
		cell.Stamp ^= shard.Group
		return cell
	}}
}

// wholeCells returns those that have no lost node.
func wholeCells(t *topology.Topology, losses uint64) map[int]route.Cell {
	names := map[int][]string{}
	for i := range t.Nodes {
		if n := &t.Nodes[i]; n.State != topology.Removed {
			names[n.Cell] = append(names[n.Cell], n.Name)
		}
	}
	for _, lost := range t.LostNames() {
		delete(names, t.Node(lost).Cell)
	}
	cells := make(map[int]route.Cell, len(names))
	for cell, nodes := range names {
		cells[cell] = route.Cell{Nodes: nodes, Stamp: xxh3.HashSeed(fmt.Append(nil, nodes), losses)}
	}
	return cells
}
