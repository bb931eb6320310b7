package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestOnlyABeginThatWasConfirmedAsItWaitedGoesAheadOfTheLastCommit(t *testing.T) {
	for _, c := range []struct {
		call             []string
		confirmed, ahead bool
	}{
		{[]string{"BEGIN IMMEDIATE"}, true, true},
		{[]string{"BEGIN"}, true, true},
		{[]string{"BEGIN IMMEDIATE"}, false, false},
		{[]string{"BEGIN IMMEDIATE", all}, true, false},
		{[]string{sequence("BEGIN IMMEDIATE; " + all)}, true, false},
		{[]string{"BEGIN IMMEDIATE", `{"type":"describe","sql":"SELECT * FROM t"}`}, true, false},
	} {
		h := withTable(t, Options{TransactionTimeout: time.Hour})
		first, second := h.client(), h.client()
		first.expect("ok ok", "BEGIN IMMEDIATE", insertTwo)
		begun := second.send(c.call...)
		h.await("it waits", func() bool {
			t := h.m.tenants[1]
			return t.slot.Resting() && t.waiting.len() == 1
		})
		if c.confirmed {
			first.expect("1,2", all)
		}
		h.set(func() { h.paused = true })
		first.send("COMMIT")
		h.await("it has the lock", func() bool {
			t := h.m.tenants[1]
			return t.slot.Resting() && t.waiting.len() == 0
		})
		if ahead := len(begun) > 0; ahead != c.ahead {
			t.Fatalf("%+v: it went ahead: %t", c, ahead)
		}
		if h.depose(multiraft.ErrNotApplied, false); c.ahead {
			second.check(begun, "ok")
			h.set(func() { h.paused = false })
			second.expect("NOT_APPLIED", all)
		}
	}
}
