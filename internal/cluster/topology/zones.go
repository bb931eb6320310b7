package topology

import (
	"cmp"
	"maps"
	"slices"
)

// A cell outlasts any one zone if MinCell of its nodes have at most perZone in each: then a shard keeps three
// of its five replicas, a tenant two of three, and every node two keepers. Such a cell is sound.
// journal/decisions/zones.md shows that the steps below make every cell sound whenever any division of the nodes can.
const perZone = 2

// A mix counts nodes by zone.
type mix map[string]int

func mixOf(nodes []*Node) mix {
	m := mix{}
	for _, n := range nodes {
		m[n.Zone]++
	}
	return m
}

// seats counts the nodes that could be among the MinCell of so many sound cells.
func (m mix) seats(cells int) (total int) {
	for _, nodes := range m {
		total += min(nodes, perZone*cells)
	}
	return min(total, MinCell*cells)
}

// spread is MinCell for a sound cell, and one less for each node that another lacks.
func (m mix) spread() int { return m.seats(1) }

func (m mix) sound() bool { return m.spread() == MinCell }

// soundCells returns how many the nodes are enough for.
func (m mix) soundCells() (cells int) {
	for m.seats(cells+1) == MinCell*(cells+1) {
		cells++
	}
	return cells
}

// with returns the mix with so many more nodes in a zone.
func (m mix) with(zone string, nodes int) mix {
	m = maps.Clone(m)
	m[zone] += nodes
	return m
}

// gain is by how much that changes the spread.
func (m mix) gain(zone string, nodes int) int { return m.with(zone, nodes).spread() - m.spread() }

// A layout has the active nodes of each cell, the newest first. It also has the cells that are draining.
type layout map[int][]*Node

func (t *Topology) layout() layout {
	l := layout{}
	for i := range t.Nodes {
		if n := &t.Nodes[i]; n.State == Active {
			l[n.Cell] = append(l[n.Cell], n)
		} else if n.State == Draining && l[n.Cell] == nil {
			l[n.Cell] = nil
		}
	}
	for _, nodes := range l {
		slices.SortFunc(nodes, func(a, b *Node) int { return b.Joined - a.Joined })
	}
	return l
}

func (l layout) cells() []int { return slices.Sorted(maps.Keys(l)) }

func (l layout) mix() mix { return mixOf(slices.Concat(slices.Collect(maps.Values(l))...)) }

// MendZones exchanges nodes between cells until as many are sound as can be. Where fewer cells could all be
// sound, it dissolves the others. It leaves the cells in silent alone, and returns those that it has changed.
func (t *Topology) MendZones(silent []int) (changed []int) {
	before := slices.Clone(t.Nodes)
	for t.mendOnce(silent) {
	}
	for i, n := range t.Nodes {
		if n.Cell != before[i].Cell {
			changed = append(changed, n.Cell, before[i].Cell)
		}
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}

func (t *Topology) mendOnce(silent []int) bool {
	l := t.layout()
	surplus := len(l) - l.mix().soundCells()
	for _, cell := range silent {
		delete(l, cell)
	}
	mixes, nodes := map[int]mix{}, 0
	for cell, members := range l {
		mixes[cell], nodes = mixOf(members), nodes+len(members)
	}
	// The worst come first: they give before a sound cell does, and the best is the quickest to mend.
	cells := l.cells()
	slices.SortStableFunc(cells, func(a, b int) int {
		return cmp.Or(mixes[a].spread()-mixes[b].spread(), len(l[a])-len(l[b]))
	})
	unsound := slices.DeleteFunc(slices.Clone(cells), func(cell int) bool { return mixes[cell].sound() })
	switch possible := l.mix().soundCells(); {
	case surplus > 0 && possible < len(l) && nodes <= possible*MaxCell:
		t.dissolve(cells[0], l)
		return true
	case len(unsound) > 0 && len(l)-len(unsound) < possible:
		return slices.ContainsFunc(l[unsound[len(unsound)-1]], func(out *Node) bool {
			return mixes[out.Cell][out.Zone] > perZone && l.replace(out, cells, mixes)
		})
	}
	return false
}

// replace exchanges a node for one of a zone that its cell lacks, and reports whether it could. No cell
// changes its size, and none that is sound ceases to be.
func (l layout) replace(out *Node, cells []int, mixes map[int]mix) bool {
	needy := out.Cell
	// takes reports whether a node's cell can do with one of some zone in its place.
	takes := func(n *Node, zone string) bool {
		return !mixes[n.Cell].sound() || mixes[n.Cell].with(n.Zone, -1).with(zone, 1).sound()
	}
	var wanted, spare []*Node
	for _, cell := range cells {
		for _, n := range l[cell] {
			switch lacked := mixes[needy][n.Zone] < perZone; {
			case cell == needy:
			case lacked && takes(n, out.Zone):
				n.Cell, out.Cell = needy, cell
				return true
			case lacked:
				wanted = append(wanted, n)
			case takes(n, out.Zone):
				spare = append(spare, n)
			}
		}
	}
	// The giver needs a node from a third cell in return. No longer chain is ever needed.
	for _, n := range wanted {
		for _, third := range spare {
			if third.Cell != n.Cell && takes(n, third.Zone) {
				n.Cell, third.Cell, out.Cell = needy, n.Cell, third.Cell
				return true
			}
		}
	}
	return false
}

// dissolve deals a cell's nodes out to the other cells of a layout, which must have room for them.
func (t *Topology) dissolve(cell int, l layout) {
	nodes := l[cell]
	delete(l, cell)
	for _, n := range nodes {
		n.Cell = l.neediest(l.below(MaxCell), n.Zone)
		l[n.Cell] = append(l[n.Cell], n)
	}
	t.merge(cell, nodes[0].Cell)
}

// below returns the cells with fewer nodes than some number, in order.
func (l layout) below(size int) []int {
	return slices.DeleteFunc(l.cells(), func(cell int) bool { return len(l[cell]) >= size })
}

// neediest returns that of some cells which most lacks a zone.
func (l layout) neediest(cells []int, zone string) int {
	return slices.MinFunc(cells, func(a, b int) int {
		inA, inB := mixOf(l[a]), mixOf(l[b])
		return cmp.Or(inB.gain(zone, 1)-inA.gain(zone, 1), inA[zone]-inB[zone], len(l[a])-len(l[b]))
	})
}
