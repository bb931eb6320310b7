package placement

import (
	"cmp"
	"math"
	"slices"
)

// Transfer asks for a group's leadership to pass to another voter.
type Transfer struct {
	Group *Group
	To    *Node
}

// Strays returns up to limit transfers that hand groups to a replica in the cell that they belong
// in. Their new leader, who knows that cell's figures, then gathers the rest.
func (v *View) Strays(groups []*Group, limit int) []Transfer {
	var transfers []Transfer
	for _, g := range groups {
		if !v.away(g) || len(transfers) == limit {
			continue
		}
		if n := g.voterAtHome(v.Rand); n != nil {
			transfers = append(transfers, Transfer{g, n})
		}
	}
	return transfers
}

// scale weighs the cell's nodes by one figure, and tracks Self's share of levelling them.
type scale struct {
	self   *Node
	figure func(*Node) *float64
	mean   float64
	least  float64
	// room is how much each node below the mean may get from Self. Nodes above the mean divide a
	// deficit in proportion to their excess, so together they fill it once.
	room map[*Node]float64
}

func (v *View) weigh(figure func(*Node) *float64) *scale {
	s := &scale{self: v.Self, figure: figure, least: *figure(v.Self), room: map[*Node]float64{}}
	nodes := slices.DeleteFunc(slices.Clone(v.Cell), func(n *Node) bool {
		return n != v.Self && (!n.usable() || n.Shy)
	})
	for _, n := range nodes {
		s.mean += *figure(n) / float64(len(nodes))
		s.least = min(s.least, *figure(n))
	}
	var excess float64
	for _, n := range nodes {
		excess += max(0, *figure(n)-s.mean)
	}
	for _, n := range nodes {
		if s.excess() > 0 && *figure(n) < s.mean {
			s.room[n] = (s.mean - *figure(n)) * s.excess() / excess
		}
	}
	return s
}

func (s *scale) excess() float64 { return *s.figure(s.self) - s.mean }
func (s *scale) gap() float64    { return *s.figure(s.self) - s.least }

// give finds the voter with the most room for a group of that weight, and books it there. The two
// nodes must end clearly closer than they were, so that no transfer invites its reverse.
func (s *scale) give(g *Group, weight float64, allowed func(*Node) bool) *Node {
	var to *Node
	for _, n := range g.Voters {
		if s.room[n] > s.room[to] && weight <= 0.6*(*s.figure(s.self)-*s.figure(n)) && allowed(n) &&
			!slices.Contains(g.Behind, n) {
			to = n
		}
	}
	if to == nil {
		return nil
	}
	if s.room[to] -= weight; g.System {
		s.self.SystemLoad, to.SystemLoad = s.self.SystemLoad-g.Load, to.SystemLoad+g.Load
	} else {
		s.self.Leaders, to.Leaders = s.self.Leaders-1, to.Leaders+1
		s.self.Load, to.Load = s.self.Load-g.Load, to.Load+g.Load
	}
	return to
}

func load(n *Node) *float64       { return &n.Load }
func systemLoad(n *Node) *float64 { return &n.SystemLoad }
func leaders(n *Node) *float64    { return &n.Leaders }

// loadTolerance is a difference in calls a second that is never worth an election.
const loadTolerance = 25

// Overloaded reports whether Self leads so much more of the tenants' traffic than another node that
// it should shed some.
func (v *View) Overloaded() bool { return v.weigh(load).overloaded() }

// SystemsOverloaded is the same for the traffic of system databases.
func (v *View) SystemsOverloaded() bool { return v.weigh(systemLoad).overloaded() }

func (s *scale) overloaded() bool {
	// The more calls there are, the less of a gap is chance, and the nearer the busiest node is to its limit.
	tolerated := min(0.25*s.mean, max(0.06*s.mean, 6*math.Sqrt(s.mean)))
	return s.excess() > tolerated/5 && s.gap() > max(loadTolerance, tolerated)
}

// Shed returns up to limit transfers of busy tenants that bring Self's load down to the mean.
func (v *View) Shed(groups []*Group, limit int) []Transfer {
	return v.weigh(load).shed(groups, false, limit)
}

// ShedSystems is the same for system databases.
func (v *View) ShedSystems(groups []*Group, limit int) []Transfer {
	return v.weigh(systemLoad).shed(groups, true, limit)
}

func (s *scale) shed(groups []*Group, systems bool, limit int) []Transfer {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *Group) bool { return g.quiet() || g.System != systems })
	if s.least < s.mean/2 {
		// A node that is given its whole share gets some of every kind. With only the busiest, which are the largest
		// too, it would supply most of the next refill, and its own loss would be the hardest to take over.
		slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.ID, b.ID) }) // ids are random
	} else {
		slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(b.Load, a.Load) })
	}
	var transfers []Transfer
	for _, g := range groups {
		if s.excess() <= 0 || len(transfers) == limit {
			break
		}
		if !g.Leading || g.Moving {
			continue
		}
		if to := s.give(g, g.Load, func(*Node) bool { return true }); to != nil {
			transfers = append(transfers, Transfer{g, to})
		}
	}
	return transfers
}

// LeadsTooMany reports whether Self leads so many more groups than another node that it should hand some over.
func (v *View) LeadsTooMany() bool {
	s := v.weigh(leaders)
	return s.excess() > 0 && s.gap() > max(2, 0.06*s.mean)
}

// Level returns up to limit transfers that even out the number of leaders. It hands a busy group
// only to a node that stays less loaded than Self, or within loadTolerance of every node, so it never
// undoes the work of Shed.
func (v *View) Level(groups []*Group, limit int) []Transfer {
	if !v.LeadsTooMany() {
		return nil
	}
	s := v.weigh(leaders)
	groups = v.movable(groups)
	slices.SortStableFunc(groups, func(a, b *Group) int { return before(a.quiet(), b.quiet()) })
	if transfers := v.level(s, groups, limit); len(transfers) > 0 {
		return transfers
	}
	// Self may share no group that it leads with the nodes that are short. Then it gives one to
	// each node in between, which passes one of its own on.
	for _, n := range v.Cell {
		if n != v.Self && n.usable() && !n.Shy {
			s.room[n] = 1
		}
	}
	return v.level(s, groups, limit)
}

func (v *View) level(s *scale, groups []*Group, limit int) []Transfer {
	var transfers []Transfer
	leastLoad := v.weigh(load).least
	for _, g := range groups {
		if s.excess() <= 0 || len(transfers) == limit {
			break
		}
		lighter := func(n *Node) bool {
			return g.quiet() || n.Load+2*g.Load <= max(v.Self.Load, leastLoad+0.8*loadTolerance)
		}
		if !g.Leading {
			continue
		}
		if to := s.give(g, 1, lighter); to != nil {
			transfers = append(transfers, Transfer{g, to})
		}
	}
	return transfers
}
