package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
	hardware "github.com/flotilla-db/flotilla/internal/machine"
)

const (
	// A heavy database has heavySize bytes or takes heavyLoad calls a second. A node has diskSize and can lead capacity.
	heavySize, diskSize = 1 << 30, 100 << 30
	heavyLoad, capacity = 100, 1850
)

// sizedDisk is a machine's disk, with its replicas on it.
type sizedDisk struct {
	disk.FS
	p *process
}

func (d sizedDisk) Space() (free, total int64, _ error) {
	d.p.w.mu.Lock()
	defer d.p.w.mu.Unlock()
	if d.p.w.sizes == nil {
		return d.FS.Space()
	}
	free = diskSize
	for _, r := range d.p.replicas {
		free -= d.p.w.sizes[r.config.Name]
	}
	return max(free, 0), diskSize, nil
}

// cpuClock returns the CPU time of a node that is fully busy at its capacity.
func (p *process) cpuClock() func() time.Duration {
	at, used := time.Now(), time.Duration(0)
	return func() time.Duration {
		if read(p, func() bool { return p.w.loads != nil }) {
			used += time.Duration(float64(time.Since(at)) * cpus * p.Stats().Load / capacity)
		}
		at = time.Now()
		return used
	}
}

var cpus = hardware.CPUs()

// burden gives cell 2 so many heavy databases, and returns how many of their replicas it has for each node.
func (w *world) burden(count int, full bool) (perNode func() int) {
	names := slices.DeleteFunc(w.fill(600), func(name string) bool { return w.topology().CellFor(name) != 2 })[:count]
	w.settle()
	w.locked(func() {
		w.sizes, w.loads = map[string]int64{}, map[string]float64{}
		for _, name := range names {
			if full {
				w.sizes[name] = heavySize
			} else {
				w.loads[name] = heavyLoad
			}
		}
	})
	w.awaitPressure(true)
	return func() (replicas int) {
		cell := w.cell(2)
		w.locked(func() {
			for _, m := range cell {
				for _, r := range m.replicas {
					if slices.Contains(names, r.config.Name) {
						replicas++
					}
				}
			}
		})
		return replicas / len(cell)
	}
}

func (w *world) awaitPressure(pressed bool) {
	w.t.Helper()
	w.eventually(fmt.Sprint("it is ", pressed, " that cell 2 is pressed"), func() error {
		if tuning := w.topology().TuningOf(2); pressed != (tuning.Pressure == topology.Pressed) {
			return fmt.Errorf("it has %+v", tuning)
		}
		return nil
	})
}

func TestAFullOrHotCellIsRelieved(t *testing.T) {
	for _, c := range []struct {
		name         string
		heavy, joins int
		full         bool
	}{
		{"full, by one node", 178, 1, true}, {"hot, by one node", 126, 1, false},
		{"full, by the other cells", 178, 0, true}, {"hot, by the other cells", 126, 0, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			simulate(t, 1, 21, func(w *world) {
				perNode := w.burden(c.heavy, c.full)
				before := perNode()
				w.add(c.joins)
				w.awaitPressure(false)
				w.settle()
				time.Sleep(time.Minute)
				if top := w.topology(); top.TuningOf(2).Pressure == topology.Pressed || len(top.Cell(2)) != 7+c.joins ||
					perNode() >= before || perNode() < before*6/10 {
					t.Errorf("its %d nodes have gone from %d heavy replicas each to %d, with %+v",
						len(top.Cell(2)), before, perNode(), top.Tunings)
				}
				t.Logf("from %d heavy replicas a node to %d; %+v", before, perNode(), w.topology().Tunings)
			})
		})
	}
}

func TestACellThatARepairHasFilledGetsTheNextNode(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		names := slices.DeleteFunc(w.fill(260), func(name string) bool { return w.topology().CellFor(name) != 2 })
		w.locked(func() {
			w.sizes = map[string]int64{}
			for _, name := range names[:105] {
				w.sizes[name] = heavySize
			}
		})
		w.kill(w.cell(2)[4])
		w.awaitPressure(true)
		if w.awaitReady(w.add(1)); len(w.cell(2)) != 6 {
			t.Error("the new node has joined the other cell")
		}
	})
}

func TestWeightsAndMovesBesideFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 3))
			simulate(t, seed, 10, func(w *world) {
				names, want := w.fill(6), map[string]int{}
				finish := w.startClients(12, rng)
				for range 6 {
					name, cell := names[rng.IntN(len(names))], 1+rng.IntN(2)
					want[name] = cell
					w.eventually("it is moved", func() error { p := w.any(); return p.node.MoveToCell(p.ctx, name, cell) })
					w.eventually("it is weighed", func() error { p := w.any(); return p.node.WeighCell(p.ctx, 1, float64(rng.IntN(3))) })
					time.Sleep(time.Duration(rng.IntN(3000)) * time.Millisecond)
					some := w.cell(1 + rng.IntN(2))[:1+rng.IntN(5)]
					w.kill(some...)
					time.Sleep(time.Duration(rng.IntN(3000)) * time.Millisecond)
					w.start(some...)
				}
				finish()
				for name, cell := range want {
					if got := w.topology().CellFor(name); got != cell {
						t.Errorf("%s is in cell %d, and not in %d", name, got, cell)
					}
					w.eventually("it is found", func() error { p := w.any(); _, err := p.node.Lookup(p.ctx, name); return err })
				}
			})
		})
	}
}
