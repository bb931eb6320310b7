package database

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
)

func TestALeaderServesOnlyTokensThatTheNextCutoffWouldEnd(t *testing.T) {
	const now = 1 << 50
	clock := auth.NewClock(func() int64 { return now })
	h := withTable(t, Options{Clock: clock})
	soon, far := now+auth.MaxAhead.Microseconds(), now+time.Hour.Microseconds()
	(&client{h: h, call: Call{IssuedAt: far}}).expect("unauthorized", all)
	(&client{h: h, call: Call{IssuedAt: soon}}).expect("1", all)
	if served := clock.Served(); served != soon {
		t.Errorf("the next cut-off would lie above a time %d µs from now", served-now)
	}
}

func TestTheFloorStandsInForALowerCutoff(t *testing.T) {
	clock := auth.NewClock(nil)
	h := withTable(t, Options{Clock: clock})
	h.set(func() { h.settings.NotBefore = 100 })
	clock.SetFloor(auth.UnknownFloor)
	(&client{h: h, call: Call{IssuedAt: 100, Bound: true}}).expect("not_leader", all)
	h.expect("1", all)
	clock.SetFloor(200)
	for at, want := range map[int64]string{100: "unauthorized", 200: "1"} {
		(&client{h: h, call: Call{IssuedAt: at}}).expect(want, all)
		(&client{h: h, call: Call{IssuedAt: at, Bound: true}}).expect(want, all)
	}
}

func TestAFloorEndsTheTransactionsOfTheTokensBelowIt(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	h.set(func() { h.settings.NotBefore = 100 })
	a := &client{h: h, call: Call{IssuedAt: 100}}
	a.expect("ok ok", "BEGIN", insertTwo)
	h.m.options.Clock.SetFloor(200)
	a.call.IssuedAt = 200
	a.expect("NOT_APPLIED", "COMMIT")
	a.expect("ok ok ok", "ROLLBACK", "BEGIN", insertThree)
	a.expect("ok 1,3", "COMMIT", all)
}

// overtaken returns a client whose token is revoked by a floor of 200 while its next call runs.
func overtaken(t *testing.T) *client {
	var clock *auth.Clock
	var rise atomic.Bool
	clock = auth.NewClock(func() int64 {
		if rise.Swap(false) { // a new token's date is looked at once it has passed the cut-off
			clock.SetFloor(200)
		}
		return 1000
	})
	h := withTable(t, Options{Clock: clock, TransactionTimeout: time.Hour})
	h.set(func() { h.settings.NotBefore = 100 })
	rise.Store(true)
	return &client{h: h, call: Call{IssuedAt: 100}}
}

func TestAFloorThatRisesDuringACallEndsItsTransaction(t *testing.T) {
	a := overtaken(t)
	a.expect("ok ok", "BEGIN", insertTwo)
	a.call.IssuedAt = 200
	a.expect("NOT_APPLIED", "COMMIT")
	a.h.expect("1", all)
}
