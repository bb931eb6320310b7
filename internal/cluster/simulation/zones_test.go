package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/database"
)

func (w *world) awaitHealth() {
	w.t.Helper()
	w.awaitReady(w.machines)
	w.eventually("the cluster is healthy", func() error {
		if err := w.atRest(); err != nil {
			return err
		}
		p := w.any()
		o, err := p.node.Overview(p.ctx)
		if err == nil && o.State != health.Healthy {
			err = fmt.Errorf("%+v", o.Problems)
		}
		return err
	})
}

func (w *world) inZone(zone string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.zone != zone })
}

// loseEachZone checks that every database takes a write without any one zone, through nodes that have no route yet.
func (w *world) loseEachZone(names []string) {
	w.t.Helper()
	for _, zone := range []string{"a", "b", "c"} {
		w.awaitHealth()
		w.kill(w.machines...)
		w.start(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.zone == zone })...)
		time.Sleep(5 * time.Second)
		for _, name := range names {
			if status := w.any().write(name); status != database.OK {
				w.t.Fatalf("without zone %s, a write to %s: %v", zone, name, status)
			}
		}
		w.start(w.inZone(zone)...)
	}
}

func TestNoZonesLossStopsADatabaseInAnyOrderOfJoinsAndRemovals(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			zones := strings.Split(strings.Repeat("abc", 6+rng.IntN(3)), "")
			if slices.Sort(zones); seed%2 == 0 {
				rng.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
			}
			simulateIn(t, seed, zones[:5], func(w *world) {
				names := w.fill(150)
				for _, zone := range zones[5:] {
					w.awaitReady(w.addIn(zone))
					time.Sleep(time.Duration(rng.ExpFloat64() * float64(2*time.Second)))
				}
				// Each zone keeps three nodes, which is one for each cell.
				for range rng.IntN(4) {
					w.remove(w.machines[5+rng.IntN(len(w.machines)-5)], rng.IntN(2) == 0)
				}
				w.loseEachZone(names)
			})
		})
	}
}
