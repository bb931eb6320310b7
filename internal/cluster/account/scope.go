package account

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// A scope is the cells that a question concerns. Trouble in one cell must not have all go through their replicas.
type scope struct {
	topology *topology.Topology
	cells    map[int]bool
}

func (s scope) add(nodes ...string) {
	for _, node := range nodes {
		if n := s.topology.Node(node); n != nil {
			s.cells[n.Cell] = true
		}
	}
}

// addShard adds a shard's own cell, and any in which a node has counted one of its databases.
func (s scope) addShard(shard topology.Shard, tallies Answers) {
	s.cells[shard.Cell] = true
	for node, answer := range tallies {
		for from := range answer.Tallies {
			if (Span{shard.From, shard.To}).has(from) {
				s.add(node)
			}
		}
	}
}

// others returns the cells that need not be asked, given those that would not answer.
func (s scope) others(silent []int) []int {
	return slices.DeleteFunc(s.topology.Cells(), func(cell int) bool {
		return s.cells[cell] && !slices.Contains(silent, cell)
	})
}

func holdersOf(replicas []health.Replica) (nodes []string) {
	for _, r := range replicas {
		nodes = append(nodes, r.Node)
		for _, v := range r.Voters {
			nodes = append(nodes, v.Node)
		}
	}
	return topology.Union(nodes, nil)
}
