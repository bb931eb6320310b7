package simulation

import (
	"testing"
	"time"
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
