package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	hardware "github.com/flotilla-db/flotilla/internal/machine"
)

var large = flag.Int("nodes", 100, "the size of the cluster that is compared with one of 50")

// perNode is how many databases a cluster is given for each node.
const perNode = 20

// A reading is what one phase cost a node: the mean, and the highest.
type reading struct {
	phase       string
	mean, worst [3]float64 // links, calls, bytes
}

// measure runs a phase, and then the rest of its time.
func (w *world) measure(phase string, lasts time.Duration, among []*machine, run func()) reading {
	w.locked(func() {
		for _, m := range w.machines {
			m.cost = cost{peers: map[string]bool{}}
		}
	})
	end := time.Now().Add(lasts)
	run()
	time.Sleep(time.Until(end))
	r := reading{phase: phase}
	w.locked(func() {
		for _, m := range among {
			for i, n := range []int{len(m.cost.peers), m.cost.calls, m.cost.bytes} {
				r.mean[i] += float64(n) / float64(len(among))
				r.worst[i] = max(r.worst[i], float64(n))
			}
		}
	})
	return r
}

// inCell returns a process of the cell of a name, as a load balancer would.
func (w *world) inCell(t *topology.Topology, name string) *process {
	cell := t.Cell(t.CellFor(name))
	return w.running(w.byName[cell[topology.Hash("node for "+name)%uint64(len(cell))].Name])
}

func (w *world) fill(count int) (names []string) {
	t := w.topology()
	for i := range count {
		names = append(names, fmt.Sprint("db-", i))
	}
	work.Each(names, len(w.machines), func(_ int, name string) {
		p := w.inCell(t, name)
		if _, err := p.node.Create(p.ctx, cluster.Ref{Name: name}, nil); err != nil {
			w.t.Errorf("creating %s: %v", name, err)
		}
	})
	return names
}

func (w *world) settle() {
	w.t.Helper()
	w.awaitReady(w.machines)
	w.eventually("the cluster comes to rest", w.atRest)
	time.Sleep(40 * time.Second)
}

// costs takes a cluster through its life.
func costs(t *testing.T, nodes int) (readings []reading) {
	simulate(t, 1, 5, func(w *world) {
		began, cpu := time.Now(), hardware.CPUTime()
		w.awaitReady(w.add(nodes - 5))
		w.eventually("the cluster has formed", w.atRest)
		t.Logf("%d nodes have %d cells and %d shards, after %v, %d versions and %v of the process's CPU", nodes,
			len(w.topology().Cells()), len(w.topology().Shards), time.Since(began), w.topology().Version,
			(hardware.CPUTime() - cpu).Round(time.Second))
		w.settle()
		phase := func(name string, among []*machine, run func()) {
			readings = append(readings, w.measure(name, 30*time.Second, among, run))
			w.settle()
		}
		var names []string
		phase("filling", w.machines, func() { names = w.fill(perNode * nodes) })
		phase("idle", w.machines, func() {})
		phase("status", w.machines, func() { p := w.any(); p.node.Overview(p.ctx) })
		phase("cold start", w.machines, func() { w.kill(w.machines...); w.start(w.machines...) })

		top := w.topology()
		cell := w.cell(top.Cells()[2])
		phase("restart", cell, func() {
			w.kill(cell[0])
			time.Sleep(3 * time.Second)
			w.start(cell[0])
		})
		lost := w.cell(top.Root.Cell)
		rest := slices.DeleteFunc(slices.Clone(w.machines),
			func(m *machine) bool { return slices.Contains(lost, m) })
		readings = append(readings, w.measure("lost cell", 30*time.Second, rest,
			func() { w.kill(lost...) }))
		w.kill(cell[0])
		w.start(cell[0])
		w.awaitReady(cell)
		for _, name := range names {
			if top.CellFor(name) != top.Root.Cell && topology.Hash(name)%uint64(nodes) < 10 {
				if status := w.running(cell[0]).write(name); status != database.OK {
					t.Errorf("with the root's cell down, a write to %s: %v", name, status)
				}
			}
		}
		w.start(lost...)
		w.settle()
		phase("join", w.machines, func() { w.add(1) })
	})
	return readings
}

func TestANodeCostsTheSameInALargerCluster(t *testing.T) {
	t.Parallel()
	small, big := costs(t, 50), costs(t, *large)
	for i := range min(len(small), len(big)) {
		t.Logf("%-10s links, calls, bytes: mean %.0f against %.0f; highest %.0f against %.0f",
			big[i].phase, big[i].mean, small[i].mean, big[i].worst, small[i].worst)
		if big[i].phase != "status" && big[i].worst[0] > 0.8*float64(*large) {
			t.Errorf("%s: some node hears from nearly all", big[i].phase)
		}
		for j, what := range []string{"links", "calls", "bytes"} {
			if big[i].mean[j] > 1.5*small[i].mean[j] {
				t.Errorf("%s, %s: %.0f against %.0f", big[i].phase, what, big[i].mean[j], small[i].mean[j])
			}
			// The node that is asked for the status hears from every cell.
			if *large > 100 && big[i].phase != "status" && big[i].worst[j] > 2*small[i].worst[j] {
				t.Errorf("%s, the busiest node's %s: %.0f against %.0f", big[i].phase, what, big[i].worst[j], small[i].worst[j])
			}
		}
	}
}

// The tenth node splits the cell. The seventeenth would split one again, and move about 2.1 shares.
func TestAJoinMovesAtMostTwiceItsShare(t *testing.T) {
	t.Parallel()
	const databases = 1200
	simulate(t, 1, 5, func(w *world) {
		w.fill(databases)
		for nodes := 6; nodes <= 16; nodes++ {
			before := w.tenantCopies()
			w.add(1)
			w.settle()
			shares := float64(w.tenantCopies()-before) / (3 * databases / float64(nodes))
			if t.Logf("node %d: %.2f shares", nodes, shares); shares > 2 {
				t.Fail()
			}
		}
	})
}

func (w *world) tenantCopies() (n int) {
	w.locked(func() { n = w.copied })
	return n
}
