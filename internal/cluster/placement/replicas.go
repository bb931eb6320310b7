package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// View is what one node knows when it plans. Planning updates the figures in it.
type View struct {
	Self *Node
	Cell []*Node // Self's, with Self
	// Replicas is how many a tenant should have.
	Replicas int
	Rand     *rand.Rand
	// Selective keeps Spread from giving latecomers a group that Stays, while others may yet fill them.
	Selective bool
	// NoRoom counts the replicas that Repair left unplaced only for lack of disk space.
	NoRoom int
}

// Group is a database that Self leads, or would if it had a leader.
type Group struct {
	ID      uint64
	Want    []*Node // where it is or is going
	Voters  []*Node
	Behind  []*Node // those that cannot lead it yet
	Moving  bool    // its members are not yet Want
	Leading bool
	Size    int64
	Load    float64
	System  bool
	// Home is the cell that it belongs in. It is 0 while that is about to change.
	Home int
	// Stays says that it is in the half of its cell that does not go with the latecomers when they
	// split off. Keeping it off them now saves moving it back then.
	Stays bool
}

// Progressing reports whether g is moving, and not just waiting for nodes that are down.
func (g *Group) Progressing() bool {
	return g.Moving && up(g.Want) == len(g.Want) && 2*up(g.Voters) > len(g.Voters)
}

// Arriving returns those of some nodes that would need room for a replica of g. System databases
// are small and every tenant depends on them, so they go wherever the disk is not full.
func (g *Group) Arriving(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !g.needsRoom(n) })
}

func (g *Group) needsRoom(n *Node) bool { return !g.System && !slices.Contains(g.Voters, n) }

func (g *Group) hasRoom(n *Node) bool {
	if g.needsRoom(n) {
		return n.Room >= Footprint(g.Size)
	}
	return n.Disk != DiskFull || slices.Contains(g.Voters, n)
}

// Move asks for a group's replicas to be on Want.
type Move struct {
	Group *Group
	Want  []*Node
}

// Budget paces moves. One move may overdraw the bytes, so that any database can move.
type Budget struct {
	Moves int
	Bytes int64
}

// Spend takes a moving group out of the budget.
func (b *Budget) Spend(g *Group) { b.Moves, b.Bytes = b.Moves-1, b.Bytes-g.Size }

func (b *Budget) left() bool { return b.Moves > 0 && b.Bytes > 0 }

// Repair returns the moves that restore the rules: every replica on a node that stays, in one cell,
// in as many zones as the cell has, and off full disks. Groups that lack a live replica come first.
func (v *View) Repair(groups []*Group, budget *Budget) []Move {
	groups = shuffled(groups, v.Rand)
	slices.SortStableFunc(groups, func(a, b *Group) int { return up(a.Voters) - up(b.Voters) })
	var moves []Move
	for _, g := range groups {
		if !budget.left() && !g.Progressing() || 2*up(g.Voters) <= len(g.Voters) {
			continue
		}
		if want := v.mend(g); want != nil {
			v.count(g.Want, want, 1)
			for _, n := range g.Arriving(want) {
				if !slices.Contains(g.Want, n) {
					n.Room -= Footprint(g.Size)
				}
			}
			moves = append(moves, Move{g, want})
			if !g.Progressing() { // else it has been paid for
				budget.Spend(g)
			}
		}
	}
	return moves
}

func up(nodes []*Node) (n int) {
	for _, node := range nodes {
		if node.Up {
			n++
		}
	}
	return n
}

// mend returns better nodes for a group that breaks a rule, or nil.
func (v *View) mend(g *Group) []*Node {
	// A node that died or got stuck before it had its replica is not worth waiting for.
	lost := func(n *Node) bool { return n.Leaving || (!n.Up || n.Stuck) && !slices.Contains(g.Voters, n) }
	if len(g.Want) != v.copies(g) && !g.Moving || slices.ContainsFunc(g.Want, lost) {
		return v.replace(g, lost)
	}
	if g.Moving || g.Home != 0 && g.Home != v.Self.Cell {
		return nil
	}
	stray := func(n *Node) bool { return n.Cell != v.Self.Cell }
	if slices.ContainsFunc(g.Want, stray) {
		if g.Home == 0 {
			return nil
		}
		return v.replace(g, stray)
	}
	if up(g.Want) < len(g.Want) {
		return nil // what follows can wait until the group is whole
	}
	for _, from := range fullestFirst(g.Want) {
		rest := without(g.Want, from)
		if from.Disk != DiskFull && inZone(rest, from.Zone) == 0 {
			continue
		}
		to := best(v.Cell, g.Want, g.Stays, func(n *Node) bool {
			gain := inZone(rest, from.Zone) - inZone(rest, n.Zone)
			return v.fits(g, n) && !n.endangers(rest, len(g.Want)) &&
				(gain > 0 || gain == 0 && from.Disk == DiskFull)
		})
		if to != nil {
			return append(rest, to)
		}
	}
	return nil
}

func (v *View) copies(g *Group) int {
	if !g.System {
		return v.Replicas
	}
	return Copies(v.Cell, v.Replicas)
}

// replace swaps a group's unwanted nodes for others of the cell. An unwanted node stays while there
// is no other, so that a group never shrinks. It returns nil if nothing can be done.
func (v *View) replace(g *Group, unwanted func(*Node) bool) []*Node {
	want := slices.DeleteFunc(slices.Clone(g.Want), unwanted)
	kept, copies := len(want), v.copies(g)
	if kept >= copies {
		slices.SortStableFunc(want, func(a, b *Node) int { return before(a.Up, b.Up) })
		return want[:copies]
	}
	for len(want) < copies {
		fit := func(n *Node) bool { return n.usable() && g.hasRoom(n) && (!n.Stuck || slices.Contains(g.Voters, n)) }
		to := best(v.Cell, want, g.Stays, func(n *Node) bool { return fit(n) && !n.endangers(want, copies) })
		if to == nil {
			to = best(v.Cell, want, g.Stays, fit) // a replica that may go away is better than none
		}
		if to == nil {
			if best(v.Cell, want, g.Stays, func(n *Node) bool { return n.usable() && !g.hasRoom(n) }) != nil {
				v.NoRoom++
			}
			break
		}
		want = append(want, to)
	}
	if len(want) == kept {
		return nil
	}
	for _, n := range g.Want {
		if len(want) < copies && !slices.Contains(want, n) {
			want = append(want, n)
		}
	}
	return want
}

// voterAtHome returns a voter of g in its home that could lead it, or nil.
func (g *Group) voterAtHome(rng *rand.Rand) *Node {
	for _, n := range shuffled(g.Voters, rng) {
		if n.Cell == g.Home && n.usable() {
			return n
		}
	}
	return nil
}

// away reports whether g belongs in another cell than Self's, and is not on its way anywhere. One that
// is in a cell with too few nodes left goes on wanting the lost ones.
func (v *View) away(g *Group) bool { return g.Home != 0 && g.Home != v.Self.Cell && !g.Progressing() }

// fits reports whether n may take a replica of g that could also stay where it is.
func (v *View) fits(g *Group, n *Node) bool {
	return n.usable() && !n.Stuck && n.Disk == DiskRoomy && n.Room > 2*g.Size
}

func (v *View) count(from, to []*Node, weight float64) {
	for _, n := range from {
		n.Replicas -= weight
	}
	for _, n := range to {
		n.Replicas += weight
	}
}

func fullestFirst(nodes []*Node) []*Node {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *Node) int {
		return cmp.Compare(b.Replicas, a.Replicas)
	})
}

// Spread returns moves from the cell's fullest nodes to its emptiest. If it left one to
// chance, it should be asked again even though nothing has changed.
func (v *View) Spread(groups []*Group, budget *Budget) (moves []Move, again bool) {
	var total, nodes float64
	for _, n := range v.Cell {
		if !n.Up && !n.Leaving {
			return nil, false // it may be back soon, and then moves would have to be undone
		}
		if n.usable() {
			total, nodes = total+n.Replicas, nodes+1
		}
	}
	slack := max(3, 0.05*total/max(nodes, 1))
	for _, g := range v.movable(groups) {
		if !budget.left() {
			break
		}
		from, to := v.steepest(g)
		if to == nil || from.Replicas-to.Replicas <= slack {
			continue
		}
		if again = true; v.Selective && g.Stays && to.Latecomer && !from.Latecomer {
			continue
		}
		// Every node of the cell sees the same gap, so count each move as if all had made it. Where
		// fewer moves would close the gap, draw lots.
		weight := min(nodes, (from.Replicas-to.Replicas)/2)
		want := append(without(g.Want, from), to)
		if v.Rand.Float64() < weight/nodes {
			moves = append(moves, Move{g, want})
			budget.Spend(g)
		}
		v.count(g.Want, want, weight)
	}
	return moves, again
}

// steepest returns the move of one of g's replicas that closes the widest gap and loses no zone.
func (v *View) steepest(g *Group) (from, to *Node) {
	for _, f := range g.Want {
		rest := without(g.Want, f)
		for _, t := range v.Cell {
			if !v.fits(g, t) || slices.Contains(g.Want, t) || t.endangers(rest, len(g.Want)) ||
				inZone(rest, t.Zone) > inZone(rest, f.Zone) {
				continue
			}
			if to == nil || f.Replicas-t.Replicas > from.Replicas-to.Replicas {
				from, to = f, t
			}
		}
	}
	return from, to
}

// movable returns the tenants that are at rest and whole inside the cell, in random order but
// for those that latecomers should get, which come first. Busy ones must move as readily as quiet
// ones: a node can only lead the load whose replicas it has.
func (v *View) movable(groups []*Group) []*Group {
	groups = shuffled(groups, v.Rand)
	if slices.ContainsFunc(v.Cell, func(n *Node) bool { return n.Latecomer }) {
		slices.SortStableFunc(groups, func(a, b *Group) int { return before(!a.Stays, !b.Stays) })
	}
	return slices.DeleteFunc(groups, func(g *Group) bool {
		return g.Moving || g.System || g.Home != 0 && g.Home != v.Self.Cell ||
			slices.ContainsFunc(g.Want, func(n *Node) bool {
				return !n.usable() || n.Cell != v.Self.Cell
			})
	})
}

func (g *Group) quiet() bool { return g.Load < 0.5 }

// Misplaced returns, as far as the budget goes, the groups that have no replica in their home to
// gather them there. They need nodes that only that cell can choose. System databases come first.
func (v *View) Misplaced(groups []*Group, budget *Budget) (leaving []*Group) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *Group) bool {
		return !v.away(g) || 2*up(g.Voters) <= len(g.Voters) || g.voterAtHome(v.Rand) != nil
	})
	groups = shuffled(groups, v.Rand)
	slices.SortStableFunc(groups, func(a, b *Group) int { return before(a.System, b.System) })
	for _, g := range groups {
		if budget.left() {
			budget.Spend(g)
			leaving = append(leaving, g)
		}
	}
	return leaving
}
