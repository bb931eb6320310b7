package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stream"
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
			if o, reached := reaches("db", stepOf(0)); reached || o.is(database.NotApplied).Message != overloaded {
				t.Errorf("at %s, a call outside a transaction passed for a step of one", at)
			}
			step := stepOf(7)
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

// stepOf returns a call whose baton names a transaction, or with zero none.
func stepOf(txn uint64) database.Call {
	baton := new(stream.NewCodec([]byte("key"), nil)).Encode(&stream.State{Step: stream.Step{Txn: txn}}, 1)
	return database.Call{Body: fmt.Appendf(nil, `{"baton":"%s","requests":[]}`, baton)}
}

func TestCallsThatWaitLeaveConnectionsToTheTransactionsThatTheyWaitFor(t *testing.T) {
	const connections = 128
	simulate(t, func(w *world) {
		leader := w.nodes["a"]
		taken := func(name string, c database.Call) bool {
			var before, after int
			w.change(func() { before = leader.calls })
			w.submit("x", name, c)
			time.Sleep(10 * latency)
			w.change(func() { after = leader.calls })
			return after > before
		}
		w.change(func() { w.nodes["x"].mostHolding, leader.delay = connections/waitingShare, 20*time.Second })
		var shares []int
		for group := uint64(2); len(shares) == 0 || shares[len(shares)-1] > 0; group++ {
			name, share := fmt.Sprint("db", group), 0
			w.change(func() { w.create(name, group, "a", "b", "c") })
			for share < connections && taken(name, write) {
				share++
			}
			if shares = append(shares, share); len(shares) > 10 {
				break
			}
		}
		if want := []int{32, 16, 8, 4, 2, 1, 1, 0}; !slices.Equal(shares, want) {
			t.Errorf("the databases in turn got %v connections, want %v", shares, want)
		}
		if taken("db2", stepOf(0)) || taken("db2", database.Call{Body: []byte(`{"baton":"","requests":[]}`)}) {
			t.Error("a stream outside a transaction got a connection")
		}
		for name, c := range map[string]database.Call{
			"a transaction's step": stepOf(7), "a socket's call": {Kind: database.Socket}, "the node's own call": {System: true},
		} {
			if !taken("db2", c) {
				t.Errorf("%s was refused", name)
			}
		}
		time.Sleep(time.Minute)
		if !taken("db2", write) {
			t.Error("the connections were not given back")
		}
		time.Sleep(time.Minute)
	})
}
