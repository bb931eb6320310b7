package topology

import (
	"cmp"
	"maps"
	"slices"
)

// Cells are balanced by their shares of the hashes, which the topology alone shows. A cell may be
// this far above or below the share that it has of the nodes. It is the one above that sets the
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

	middle uint64 // the hash that has half of the cell's below it
}

// Crowded reports whether the cell is due to give some of its databases away.
func (s *Share) Crowded() bool { return s.Has > s.Fair*(1+mostOver) }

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
	shares := map[int]*Share{}
	of := func(cell int) *Share {
		if shares[cell] == nil {
			shares[cell] = new(Share)
		}
		return shares[cell]
	}
	working := map[int]int{}
	for _, n := range t.Nodes {
		if n.State == Removed {
			continue
		}
		if of(n.Cell); n.State == Active && !n.Lost {
			working[n.Cell]++
		}
	}
	maps.DeleteFunc(working, func(_, nodes int) bool { return nodes < t.Replicas })
	total := 0
	for _, nodes := range working {
		total += nodes
	}
	for _, s := range t.Shards {
		if s.Heir == nil {
			of(s.Cell).add(Range{s.From, s.To})
		} else {
			of(s.Cell).add(Range{s.From, s.Cut})
			of(s.Heir.Cell).add(Range{s.Cut, s.To})
		}
	}
	for cell, s := range shares {
		if s.Fair = s.Has; total > 0 { // else there is nowhere better
			s.Fair = float64(working[cell]) / float64(total)
		}
		half := uint64(s.Has * hashes / 2)
		for _, r := range s.Ranges {
			step := min(half, r.To-r.From)
			if s.middle, half = r.From+step, half-step; half == 0 {
				break
			}
		}
	}
	return shares
}

// NextHandover is one step towards fair shares: from the densest cell that has a shard to give, to
// the thinnest. The cells in silent neither give nor take. It returns false if none is needed.
func (t *Topology) NextHandover(silent []int) (Handover, bool) {
	shares, top := t.Shares(), map[int]Shard{}
	for _, s := range t.Shards {
		top[s.Cell] = s
	}
	cells := slices.DeleteFunc(slices.Sorted(maps.Keys(shares)), func(cell int) bool {
		return slices.Contains(silent, cell) && shares[cell].Fair > 0
	})
	byDensity := func(a, b int) int {
		return cmp.Compare(shares[a].Has*shares[b].Fair, shares[b].Has*shares[a].Fair)
	}
	// A cell gives its highest hashes, since those are the ones that its newest nodes hold.
	givers := slices.DeleteFunc(slices.Clone(cells), func(cell int) bool {
		s, ok := top[cell]
		return !ok || s.Heir != nil
	})
	takers := slices.DeleteFunc(cells, func(cell int) bool { return shares[cell].Fair == 0 })
	if len(givers) == 0 || len(takers) == 0 {
		return Handover{}, false
	}
	giver, taker := slices.MaxFunc(givers, byDensity), slices.MinFunc(takers, byDensity)
	from, to := shares[giver], shares[taker]
	h := Handover{Shard: top[giver], Cut: top[giver].From, Cell: taker}
	if from.Fair == 0 {
		return h, true // whole, since the shard may be in no state to be split
	}
	if !from.Crowded() && to.Has >= to.Fair*(1-mostUnder) || from.Has <= from.Fair ||
		to.Has >= to.Fair {
		return Handover{}, false
	}
	amount := min(from.Has-from.Fair*(1-overshoot), to.Fair*(1+overshoot)-to.Has)
	if level := (from.Has*to.Fair - to.Has*from.Fair) / (from.Fair + to.Fair); len(takers) <= 3 {
		amount = min(amount, level) // with few cells, the next join would not use the overshoot
	}
	least := narrowest / float64(len(t.Active()))
	switch width := float64(h.Shard.To-h.Shard.From) / hashes; {
	case width < amount+least/2:
	case amount < least || width < amount+least && width < 2*least:
		return Handover{}, false
	default:
		h.Cut = h.Shard.To - uint64(min(amount, width-least)*hashes)
	}
	return h, true
}
