package topology

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Cells are balanced by their shares of the hashes, which the topology alone shows. A cell may be
// this far above or below the share that it has of the nodes, by weight. It is the one above that sets the
// cluster's highest rate.
const (
	mostOver, mostUnder = 0.05, 0.10
	// overshoot takes a cell this far past its fair share, which saves a handover at the next join.
	overshoot = 0.03
	// narrowest, as a part of one node's share, bounds the shards to eight a node.
	narrowest = 1.0 / 8
)

// A Handover gives the hashes of a shard, from some point on, to another cell.
type Handover struct {
	Shard Shard
	Cut   uint64 // Shard.From for all of it
	Cell  int
}

// Whole reports whether the shard moves as it is. Otherwise it is split, and needs an heir.
func (h Handover) Whole() bool { return h.Cut == h.Shard.From }

// Hand begins a handover. The databases follow by themselves, as does a whole shard. An heir's
// replicas must exist in the new cell.
func (t *Topology) Hand(h Handover, heir System) {
	for i := range t.Shards {
		switch s := &t.Shards[i]; {
		case s.Group != h.Shard.Group:
		case h.Whole():
			s.Cell = h.Cell
		default:
			heir.Cell = h.Cell
			s.Heir, s.Cut = &heir, h.Cut
		}
	}
}

// A Range is the hashes in [From, To).
type Range struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// Share is one cell's part of the hashes.
type Share struct {
	Ranges []Range // in order
	// Has and Fair are parts of the whole. A cell that has too few nodes to hold a database should
	// have nothing.
	Has, Fair float64

	middle uint64  // the hash that has half of the cell's below it
	least  float64 // the narrowest range that is cut off a shard
	enough bool    // it has the nodes to hold a database
}

func (s *Share) works() bool { return s != nil && s.enough }

// surplus and want are the most that one handover takes from the cell, and gives it.
func (s *Share) surplus() float64 { return s.Has - s.Fair*(1-overshoot) }
func (s *Share) want() float64    { return s.Fair*(1+overshoot) - s.Has }

// Crowded reports whether the cell is due to give some of its databases away.
func (s *Share) Crowded() bool { return s.Has > s.Fair+max(s.Fair*mostOver, 2*s.least) }

// Stays reports whether a name of this cell is in the half that it would keep if it split.
func (s *Share) Stays(name string) bool { return Hash(name) < s.middle }

func (s *Share) add(r Range) {
	s.Has += float64(r.To-r.From) / hashes
	if last := len(s.Ranges) - 1; last >= 0 && s.Ranges[last].To == r.From {
		s.Ranges[last].To = r.To
	} else {
		s.Ranges = append(s.Ranges, r)
	}
}

// Shares returns the share of each cell that has members or shards.
func (t *Topology) Shares() map[int]*Share {
	shares, active := map[int]*Share{}, 0
	of := func(cell int) *Share {
		if shares[cell] == nil {
			shares[cell] = new(Share)
		}
		return shares[cell]
	}
	for i := range t.Nodes {
		if n := &t.Nodes[i]; n.State != Removed {
			if of(n.Cell); n.State == Active {
				active++
			}
		}
	}
	for _, s := range t.Shards {
		if s.Heir == nil {
			of(s.Cell).add(Range{s.From, s.To})
		} else {
			of(s.Cell).add(Range{s.From, s.Cut})
			of(s.Heir.Cell).add(Range{s.Cut, s.To})
		}
	}
	for _, s := range shares {
		s.least = narrowest / float64(max(active, 1))
		half := uint64(s.Has * hashes / 2)
		for _, r := range s.Ranges {
			step := min(half, r.To-r.From)
			if s.middle, half = r.From+step, half-step; half == 0 {
				break
			}
		}
	}
	t.deal(shares)
	return shares
}

// deal sets the fair shares, by weight. What a cell under pressure lacks of its own goes to those under the least.
func (t *Topology) deal(shares map[int]*Share) {
	weights, least := t.weights()
	if len(weights) == 0 {
		for _, s := range shares {
			s.Fair = s.Has // there is nowhere better
		}
	}
	cells := slices.Sorted(maps.Keys(weights)) // so that every node rounds alike
	var total, easiest, dealt float64
	for _, cell := range cells {
		total += weights[cell]
	}
	for _, cell := range cells {
		s := shares[cell]
		if s.enough = true; t.TuningOf(cell).Pressure > least {
			s.Fair = min(weights[cell]/total, s.Has)
			dealt += s.Fair
		} else {
			easiest += weights[cell]
		}
	}
	for _, cell := range cells {
		if t.TuningOf(cell).Pressure <= least {
			shares[cell].Fair = (1 - dealt) * weights[cell] / easiest
		}
	}
}

// highest returns each cell's highest shard that is not pinned there. A cell gives those hashes first, since
// they are the ones that its newest nodes hold.
func (t *Topology) highest(shares map[int]*Share) map[int]Shard {
	top, pinned := map[int]Shard{}, map[Range]int{}
	for name, cell := range t.Pins {
		pinned[Range{Hash(name), Hash(name) + 1}] = cell
	}
	for _, s := range t.Shards {
		if pinned[Range{s.From, s.To}] != s.Cell || !shares[s.Cell].works() {
			top[s.Cell] = s
		}
	}
	return top
}

// NextHandover is one step towards a pin, or else towards fair shares: from the densest cell that has a shard
// to give, to the thinnest. The cells in silent neither give nor take. It returns false if none is needed.
func (t *Topology) NextHandover(silent []int) (Handover, bool) {
	shares := t.Shares()
	if h, ok := t.pinStep(shares, silent); ok {
		return h, true
	}
	var givers, takers []int
	top := t.highest(shares)
	for _, cell := range slices.Sorted(maps.Keys(shares)) {
		if slices.Contains(silent, cell) && shares[cell].works() {
			continue
		}
		if s, ok := top[cell]; ok && s.Heir == nil {
			givers = append(givers, cell)
		}
		if shares[cell].Fair > 0 {
			takers = append(takers, cell)
		}
	}
	// pick returns the densest or the thinnest of those cells that qualify, or zero.
	pick := func(extreme func([]int, func(a, b int) int) int, cells []int, qualifies func(*Share) bool) int {
		cells = slices.DeleteFunc(slices.Clone(cells), func(cell int) bool { return !qualifies(shares[cell]) })
		if len(cells) == 0 {
			return 0
		}
		return extreme(cells, func(a, b int) int {
			return cmp.Compare(shares[a].Has*shares[b].Fair, shares[b].Has*shares[a].Fair)
		})
	}
	taker := pick(slices.MinFunc, takers, func(*Share) bool { return true })
	if empty := pick(slices.MaxFunc, givers, func(s *Share) bool { return s.Fair == 0 }); empty != 0 || taker == 0 {
		// Whole, since the shard may be in no state to be split.
		return Handover{top[empty], top[empty].From, taker}, taker != 0
	}
	giver := pick(slices.MaxFunc, givers, (*Share).Crowded)
	if giver == 0 {
		giver = pick(slices.MaxFunc, givers, func(s *Share) bool { return s.Has > s.Fair && s.surplus() >= s.least })
		taker = pick(slices.MinFunc, takers, func(s *Share) bool { return s.Has < s.Fair-max(s.Fair*mostUnder, 2*s.least) })
	}
	if giver == 0 || taker == 0 || shares[taker].Has >= shares[taker].Fair {
		return Handover{}, false
	}
	from, to := shares[giver], shares[taker]
	amount := min(from.surplus(), to.want())
	if level := (from.Has*to.Fair - to.Has*from.Fair) / (from.Fair + to.Fair); len(takers) <= 3 {
		amount = min(amount, level) // with few cells, the next join would not use the overshoot
	}
	if other := func(cell int) bool { return cell != taker && shares[cell].Has == 0 }; slices.ContainsFunc(takers, other) {
		// A shard is split once at a time. So among many new cells, each takes the shares of half of the rest too.
		amount = max(amount, to.Fair*math.Floor(from.surplus()/to.Fair/2))
	}
	amount = max(amount, from.least)
	h := Handover{Shard: top[giver], Cut: top[giver].From, Cell: taker}
	if width := float64(h.Shard.To-h.Shard.From) / hashes; width >= max(amount+from.least/2, 2*from.least) {
		h.Cut = h.Shard.To - uint64(min(amount, width-from.least)*hashes)
	}
	return h, true
}
