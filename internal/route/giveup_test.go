package route

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

func TestAllCallsForASilentLeaderGoOnOnceItCountsAsDown(t *testing.T) {
	simulate(t, func(w *world) {
		const firstTurn = 100 * time.Millisecond
		w.submit("x", "db", read).is(database.OK)
		w.isolate("a", swallowing)
		time.Sleep(freshFor)
		var waiting []outcome
		for range 50 {
			waiting = append(waiting, w.submit("x", "db", write))
			time.Sleep(10 * time.Millisecond)
		}
		w.change(func() { w.nodes["a"].unfit, w.nodes["b"].delay, w.groups[1].leader = true, firstTurn, "b" })
		down := time.Now()
		for _, o := range waiting {
			o.is(database.OK)
		}
		if took := time.Since(down); took > firstTurn+4*minPause {
			w.t.Fatalf("the last was answered after %v", took)
		}
	})
}
