package route

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// strandC takes a and b down, and has c say that it has no majority.
func (w *world) strandC() {
	w.submit("x", "db", write).is(database.OK)
	w.change(func() {
		w.nodes["a"].unfit, w.nodes["b"].unfit = true, true
		w.nodes["c"].script = func(database.Call) database.Reply {
			return database.Reply{Status: database.NotLeader, Message: "no quorum"}
		}
	})
	w.isolate("a", refusing)
	w.isolate("b", refusing)
	w.submit("x", "db", write).is(database.NotApplied)
}

func TestCallsShareTheRefusalOfADatabaseWithoutAMajority(t *testing.T) {
	simulate(t, func(w *world) {
		w.strandC()
		const calls, apart = 1000, 10 * time.Millisecond
		waited := 0
		for range calls {
			began := time.Now()
			if r := w.submit("x", "db", write).is(database.NotApplied); r.Message != "no quorum" {
				w.t.Fatalf("refused with %q", r.Message)
			}
			if time.Since(began) > 0 {
				waited++
			}
			time.Sleep(apart)
		}
		if waited == 0 || waited > calls/25 {
			w.t.Errorf("%d calls of %d have looked for the leader", waited, calls)
		}
	})
}

func TestASharedRefusalEndsWithItsCause(t *testing.T) {
	for name, mend := range map[string]func(*world){
		"a node is up":                           func(w *world) { w.change(func() { w.nodes["a"].unfit = false }) },
		"only this node is cut off from the two": func(*world) { time.Sleep(retryStrandedEvery) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.strandC()
				w.submit("x", "db", write).is(database.NotApplied)
				w.change(func() { w.nodes["c"].script = nil })
				w.elect("c")
				mend(w)
				for range 2 {
					w.submit("x", "db", write).is(database.OK)
				}
			})
		})
	}
}

func TestACallLeavesANodeAsSoonAsItIsDown(t *testing.T) {
	simulate(t, func(w *world) {
		o := w.strand(keyed)
		w.change(func() { w.nodes["a"].unfit = true })
		w.elect("b")
		began := time.Now()
		w.nodes["x"].PeerDown()
		if o.is(database.OK); time.Since(began) > 10*latency {
			w.t.Errorf("answered after %v", time.Since(began))
		}
	})
}

func TestCallsDoNotWaitForAnothersDetours(t *testing.T) {
	simulate(t, func(w *world) {
		w.strandC()
		time.Sleep(strandedFor)
		first := w.submit("x", "db", write)
		time.Sleep(maxPause / 2)
		began := time.Now()
		if w.submit("x", "db", write).is(database.NotApplied); time.Since(began) > 0 || len(first.replies) > 0 {
			w.t.Errorf("it has waited for %v, or the first has not", time.Since(began))
		}
		first.is(database.NotApplied)
	})
}
