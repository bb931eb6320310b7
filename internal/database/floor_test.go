package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
)

func TestTheFloorStandsInForALowerCutoff(t *testing.T) {
	known := new(auth.Revocations)
	h := withTable(t, Options{Revocations: known})
	h.set(func() { h.settings.NotBefore = 100 })
	known.SetFloor(auth.UnknownFloor)
	(&client{h: h, call: Call{Epoch: 100}}).expect("not_leader", all)
	h.expect("1", all)
	known.SetFloor(200)
	for at, want := range map[int64]string{100: "unauthorized", 200: "1"} {
		(&client{h: h, call: Call{Epoch: at}}).expect(want, all)
	}
}

func TestAFloorEndsTheTransactionsOfTheTokensBelowIt(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	h.set(func() { h.settings.NotBefore = 100 })
	a := &client{h: h, call: Call{Epoch: 100}}
	a.expect("ok ok", "BEGIN", insertTwo)
	h.m.options.Revocations.SetFloor(200)
	a.call.Epoch = 200
	a.expect("NOT_APPLIED", "COMMIT")
	a.expect("ok ok ok", "ROLLBACK", "BEGIN", insertThree)
	a.expect("ok 1,3", "COMMIT", all)
}

// overtaken returns a client whose token is revoked by a floor of 200 once its next call is admitted.
func overtaken(t *testing.T) *client {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	h.set(func() { h.settings.NotBefore, h.paused = 100, true })
	go func() {
		h.awaitCommits(1)
		h.m.options.Revocations.SetFloor(200)
		h.set(func() { h.paused = false })
	}()
	return &client{h: h, call: Call{Epoch: 100}}
}

func TestAFloorThatRisesDuringACallEndsItsTransaction(t *testing.T) {
	a := overtaken(t)
	a.expect("ok ok", "BEGIN", insertTwo)
	a.call.Epoch = 200
	a.expect("NOT_APPLIED", "COMMIT")
	a.h.expect("1", all)
}
