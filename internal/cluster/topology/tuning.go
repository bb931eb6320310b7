package topology

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

const (
	// MaxWeight is the highest that a cell can be given.
	MaxWeight = 100
	// A pressed cell gives up shedStep of its weight at a time, until it has leastWeight of the heaviest's.
	shedStep, leastWeight = 0.1, 0.25
	// maxPins bounds the shards that pins make, which is two each.
	maxPins = 256
)

// ErrNoCell reports a number that no cell has.
var ErrNoCell = errors.New("there is no cell")

// Pressure says how near a cell is to the end of its disks or CPUs, by its own word.
type Pressure int

// A cell is given no names while another is under less pressure.
const (
	Easy Pressure = iota
	Tight
	Pressed // it also gets the next node that joins, and gives names away
)

func (p Pressure) String() string {
	return [...]string{"easy", "tight", "pressed"}[min(max(p, Easy), Pressed)]
}

// Tuning is what decides a cell's share of the names, besides its nodes.
type Tuning struct {
	// Weight is what each of its nodes counts for.
	Weight   float64  `json:"weight"`
	Pressure Pressure `json:"pressure,omitempty"`
}

var untuned = Tuning{Weight: 1}

// TuningOf returns that of any cell.
func (t *Topology) TuningOf(cell int) Tuning {
	if tuning, ok := t.Tunings[cell]; ok {
		return tuning
	}
	return untuned
}

func (t *Topology) tune(cell int, weight float64, p Pressure) {
	tunings := map[int]Tuning{}
	maps.Copy(tunings, t.Tunings)
	if tunings[cell] = (Tuning{math.Round(weight*1e4) / 1e4, p}); tunings[cell] == untuned {
		delete(tunings, cell)
	}
	t.Tunings = tunings
}

func (t *Topology) checkCell(cell int) error {
	if !slices.Contains(t.Cells(), cell) {
		return fmt.Errorf("%w %d; see 'flotilla cell list'", ErrNoCell, cell)
	}
	return nil
}

// Weigh sets a cell's weight.
func (t *Topology) Weigh(cell int, weight float64) error {
	if err := t.checkCell(cell); err != nil {
		return err
	}
	takes := func(other int) bool { return other != cell && t.TuningOf(other).Weight > 0 }
	if weight == 0 && !slices.ContainsFunc(t.Cells(), takes) {
		return errors.New("no other cell would take its names")
	}
	t.tune(cell, weight, t.TuningOf(cell).Pressure)
	return nil
}

// Press records a cell's pressure.
func (t *Topology) Press(cell int, p Pressure) {
	if t.checkCell(cell) == nil {
		t.tune(cell, t.TuningOf(cell).Weight, p)
	}
}

// weights returns what the working nodes of each cell count for, and the least pressure where that is
// anything. It leaves out the cells that have too few to hold a database.
func (t *Topology) weights() (weights map[int]float64, least Pressure) {
	weights, least = map[int]float64{}, Pressed
	for _, n := range t.Nodes {
		if n.State == Active && !n.Lost {
			weights[n.Cell]++
		}
	}
	maps.DeleteFunc(weights, func(_ int, nodes float64) bool { return nodes < float64(t.Replicas) })
	weighs := func(cell int) bool { return t.TuningOf(cell).Weight > 0 }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(weights)), weighs) {
		return weights, least // the names must go somewhere
	}
	for cell := range weights {
		if weights[cell] *= t.TuningOf(cell).Weight; weighs(cell) {
			least = min(least, t.TuningOf(cell).Pressure)
		}
	}
	return weights, least
}

// needy returns the cells that are pressed while some other is not, in order.
func (t *Topology) needy() []int {
	weights, least := t.weights()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(weights)), func(cell int) bool {
		return least == Pressed || t.TuningOf(cell).Pressure != Pressed
	})
}

// relieve precedes a join. A cell that is under pressure gains the node, and no names with it. It has to say
// again that it is pressed, so that the next node can go to another.
func (t *Topology) relieve(cell int) {
	if tuning := t.TuningOf(cell); tuning.Pressure > Easy {
		nodes := float64(len(t.layout()[cell]))
		t.tune(cell, tuning.Weight*nodes/(nodes+1), Tight)
	}
}

// Shed lowers the weight of a cell that is pressed while some other is not, and reports whether it did.
func (t *Topology) Shed(cell int) bool {
	weight, heaviest := t.TuningOf(cell).Weight*(1-shedStep), 0.0
	for _, other := range t.Cells() {
		heaviest = max(heaviest, t.TuningOf(other).Weight)
	}
	if weight < leastWeight*heaviest || !slices.Contains(t.needy(), cell) {
		return false
	}
	t.tune(cell, weight, Pressed)
	return true
}

// Pin has a name live in a cell whatever the shares are, or with zero ends that. Handovers then give the
// name's hash a shard of its own, so the cell still stands alone and a proxy's map still leads there.
func (t *Topology) Pin(name string, cell int) error {
	pins := map[string]int{}
	maps.Copy(pins, t.Pins)
	maps.DeleteFunc(pins, func(other string, _ int) bool { return Hash(other) == Hash(name) })
	if cell != 0 {
		if err := t.checkCell(cell); err != nil {
			return err
		}
		if pins[name] = cell; len(pins) > maxPins {
			return fmt.Errorf("%d names have been moved already; release one with 'flotilla db move NAME --cell 0'", maxPins)
		}
	}
	t.Pins = pins
	return nil
}

// pinStep returns the next handover that a pin needs, if there is one that can begin now.
func (t *Topology) pinStep(shares map[int]*Share, silent []int) (Handover, bool) {
	for _, name := range slices.Sorted(maps.Keys(t.Pins)) {
		switch s, hash, cell := t.ShardFor(name), Hash(name), t.Pins[name]; {
		case s.Heir != nil || !shares[cell].works() || slices.Contains(silent, cell) || slices.Contains(silent, s.Cell):
		case s.To > hash+1 && shares[s.Cell].works():
			return Handover{s, hash + 1, s.Cell}, true
		case s.To-s.From > 1 && shares[s.Cell].works(), s.To-s.From == 1 && s.Cell != cell:
			return Handover{s, hash, cell}, true
		}
	}
	return Handover{}, false
}

// forget drops what was said of a cell that has ceased to be, since its number may be used again.
func (t *Topology) forget(cell int) {
	t.tune(cell, untuned.Weight, Easy)
	t.Pins = maps.Clone(t.Pins)
	maps.DeleteFunc(t.Pins, func(_ string, to int) bool { return to == cell })
	if len(t.Cells()) == 1 {
		t.Tunings = nil
	}
}
