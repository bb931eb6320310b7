package simulation

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

func TestTheTopologyLeapsAfterAStartBesideASilentKeeper(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		for _, silent := range []bool{false, true} {
			w.settle()
			m, before := w.machines[0], w.topology().Version
			w.kill(m)
			w.locked(func() { m.keeperWasSilent = silent })
			w.start(m)
			time.Sleep(10 * time.Second)
			if leap := w.topology().Version - before; (leap > 100_000) != silent {
				t.Errorf("a keeper was silent: %v, and the version has risen by %d", silent, leap)
			}
		}
	})
}

// Nobody whom the blank machine reaches knows of the removal.
func TestABlankMachineThatWasTakenForARemovedNodeJoinsAnew(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		simulate(t, 1, 4, func(w *world) {
			added := w.add(2)
			seed, m := added[0], added[1]
			w.settle()
			w.kill(m)
			time.Sleep(2 * deadAfter)
			w.cut(1, seed, m)
			p, old := w.running(w.machines[0]), w.topology().Node(m.name).Joined
			w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, m.name, nil) })
			w.locked(func() {
				w.seed = seed
				w.format(m)
			})
			w.start(m)
			if time.Sleep(20 * time.Second); w.running(m).node.Fleet().View() == nil {
				t.Fatal("it was not let in")
			}
			if restarts {
				w.kill(m)
				w.start(m)
			}
			w.cut(0, seed, m)
			time.Sleep(time.Minute)
			if n := w.topology().Node(m.name); n.State != topology.Active || n.Joined == old {
				t.Fatalf("it is listed as %+v", n)
			}
			w.awaitReady(w.machines)
		})
	}
}
