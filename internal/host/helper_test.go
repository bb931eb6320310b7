package host

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

func TestCallbacksBesideTheRoundsRunOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ran []int
		batches, made, failure := 0, 0, errors.New("failure")
		h := &helper{afterBatch: func() { batches++ }}
		round := func(callbacks int, wait <-chan struct{}) {
			for range callbacks {
				number := made
				made++
				h.gather(outcome{func(err error) {
					if <-wait; err == failure {
						ran = append(ran, number)
					}
				}, failure})
			}
			h.endRound()
		}
		open, gate := make(chan struct{}), make(chan struct{})
		close(open)

		if round(handOverFrom-1, open); len(ran) != made || batches != 0 {
			t.Fatalf("of a few, the round has run %d itself", len(ran))
		}
		before := made
		round(handOverFrom, gate) // which would block the round, if it ran them
		synctest.Wait()
		if round(1, open); len(ran) != before {
			t.Fatal("a callback has overtaken those that were handed over")
		}
		close(gate)
		if h.close(); len(ran) != made || batches != 2 {
			t.Fatalf("%d of %d had run at the close, in %d batches", len(ran), made, batches)
		}
		if round(handOverFrom, open); len(ran) != made || !slices.IsSorted(ran) {
			t.Fatalf("of %d, these have run: %v", made, ran)
		}
	})
}
