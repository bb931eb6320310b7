package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestLeadersEvenOutOnceAHotDatabaseHasCooled(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		names := w.fill(100)
		w.settle()
		awaitFewest := func(what string, holds func(leaders int) bool) {
			w.eventually(what, func() error {
				fewest := len(names)
				for _, m := range w.machines {
					fewest = min(fewest, w.running(m).Stats().Leaders)
				}
				if !holds(fewest) {
					return fmt.Errorf("a node leads %d", fewest)
				}
				return nil
			})
		}
		// All are busy, but so slightly that no node has load to shed once they are alike.
		const slight = 0.5
		w.locked(func() {
			w.loads = map[string]float64{}
			for _, name := range names {
				w.loads[name] = slight
			}
			w.loads[names[0]] = heavyLoad
		})
		awaitFewest("the hot one's node has shed the others", func(n int) bool { return n < 10 })
		time.Sleep(time.Minute)
		w.locked(func() { w.loads[names[0]] = slight })
		awaitFewest("it has its share again", func(n int) bool { return n >= 17 })
	})
}
