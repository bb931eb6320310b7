package topology

import "slices"

// maxUnaware is how many nodes of a cell may miss a revocation. The fewer, the more disks must
// forget it before half of the cell lack it.
const maxUnaware = 2

// MayReassure returns those of some silent members that might be half of a cell, and so tell each other that they have missed
// nothing. That is the cell as they last knew it. had has a version that each is known to have had, if any.
func (t *Topology) MayReassure(silent []string, had map[string]uint64) (nodes []string) {
	knows := func(node string, entry *Node) bool { return entry.Changed <= max(had[node], firstVersion) }
	// These may have left any cell, and still be counted by its other nodes.
	moved := slices.DeleteFunc(slices.Clone(silent), func(node string) bool { return knows(node, t.Node(node)) })
	// Only a cluster of fewer than MinCell has a cell of which two are half.
	knowsFew := func(node string) bool {
		return len(t.filter(func(n *Node) bool { return n.State != Removed && knows(node, n) })) < MinCell
	}
	for _, cell := range t.Cells() {
		counted := Names(t.filter(func(n *Node) bool { return n.State != Removed && n.Cell == cell && !n.Lost }))
		here := slices.DeleteFunc(slices.Clone(silent), func(node string) bool { return !slices.Contains(counted, node) })
		together := slices.Compact(slices.Sorted(slices.Values(slices.Concat(here, moved))))
		switch {
		case len(here) == 0:
		case 2*len(here) >= len(counted), len(together) > maxUnaware, len(together) > 1 && slices.ContainsFunc(together, knowsFew):
			nodes = append(nodes, together...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes)))
}

// firstVersion is the founding's, which every member has had.
const firstVersion = 1
