package route

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

func TestWhatALeaderWouldRefuseIsNotSentToIt(t *testing.T) {
	const overloaded = "the node is overloaded; retry after a pause"
	for _, at := range []string{"x", "a"} {
		simulate(t, func(w *world) {
			leader := w.nodes["a"]
			reaches := func(name string, c database.Call) (o outcome, reached bool) {
				var before int
				w.change(func() { before = leader.calls })
				o = w.submit(at, name, c)
				time.Sleep(10 * latency)
				w.change(func() { reached = leader.calls > before })
				return o, reached
			}
			w.change(func() { w.create("other", 2, "a", "b", "c") })
			refuseOne := func() {
				w.change(func() {
					leader.delay = 0
					leader.script = func(database.Call) database.Reply {
						return database.Reply{Status: database.NotApplied, Message: overloaded}
					}
				})
				w.submit(at, "db", write).is(database.NotApplied)
				w.change(func() { leader.script = nil })
			}
			w.change(func() { leader.delay = 4 * crowdedFor })
			for range minCrowd - 1 {
				reaches("db", write)
			}
			refuseOne()
			w.submit(at, "db", write).is(database.OK) // those were too few

			w.change(func() { leader.delay = crowdedFor / 2 })
			first, _ := reaches("db", write)
			refuseOne()
			if o, reached := reaches("db", keyed); reached || o.is(database.NotApplied).Message != overloaded {
				t.Errorf("at %s, one more call was sent, or refused for another reason", at)
			}
			step := database.Call{Body: []byte(`{"baton":"b"}`)}
			own := database.Call{Body: []byte("own"), System: true}
			for _, c := range []database.Call{step, own} {
				w.submit(at, "db", c).is(database.OK)
			}
			w.submit(at, "other", write).is(database.OK)

			first.is(database.OK)
			w.change(func() { leader.delay = 2 * crowdedFor })
			if _, reached := reaches("db", write); !reached {
				t.Errorf("at %s, no call took the place of one that had ended", at)
			}
			w.submit(at, "db", write).is(database.NotApplied)
			time.Sleep(crowdedFor)
			w.submit(at, "db", write).is(database.OK)
		})
	}
}
