package health

import "slices"

// Ready reports whether a node reaches at least half of the nodes of its cell that hold replicas.
// cell includes the node, which reaches itself. While no holder is known, all count as such.
//
// Half is enough: if a cell splits evenly, each side has the majority of some databases.
func Ready(cell, holders []string, reaches func(node string) bool) bool {
	known := slices.ContainsFunc(cell, func(n string) bool { return slices.Contains(holders, n) })
	counted, reached := 0, 0
	for _, node := range cell {
		if known && !slices.Contains(holders, node) {
			continue
		}
		if counted++; reaches(node) {
			reached++
		}
	}
	return 2*reached >= counted
}
