package bootstrap

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// An operator may found a second cluster on founders that have all started without their volumes.
// Once the volumes return, two clusters claim the same nodes, and clients may reach
// either. Neither can know that it is the real one: an old disk may as well have strayed into a
// cluster that was founded again on purpose. So both show it, and the one that has lost most of a
// cell to the other stops there.

// whichCluster is what an operator can do about that.
const whichCluster = "If nodes were started without their volumes, mount those and start them again"

// rivals holds the cell mates that were last seen with a data directory of another cluster.
type rivals struct {
	mu    sync.Mutex
	nodes map[string]string // to that cluster
}

func (r *rivals) note(node, cluster string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes == nil {
		r.nodes = map[string]string{}
	}
	r.nodes[node] = cluster
}

// judge forgets all but those among the mates that are down. It returns what to show, and whether
// they are most of a cell of that size.
func (r *rivals) judge(down []string, cell int) (outnumbered bool, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.nodes, func(node, _ string) bool { return !slices.Contains(down, node) })
	nodes := slices.Sorted(maps.Keys(r.nodes))
	if len(nodes) == 0 {
		return false, nil
	}
	return 2*len(nodes) > cell, fmt.Errorf("%s last started on a data directory of another cluster, %s. %s",
		strings.Join(nodes, ", "), r.nodes[nodes[0]], whichCluster)
}
