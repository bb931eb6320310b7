package database

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const endlessTable = "CREATE TABLE total AS " + endless

func countingWrite(steps int) string {
	return fmt.Sprintf("CREATE TABLE total AS %s SELECT count(*) FROM (SELECT i FROM n LIMIT %d)", counted, steps)
}

func TestOfManyLongWritesAllButOneAreRefusedForTheirWait(t *testing.T) {
	const writes = 8
	h := newFake(t, Options{MaxCallTime: time.Hour, longWrites: 1, writePatience: 100 * time.Millisecond})
	replies := map[uint64]<-chan Reply{}
	for group := uint64(1); group <= writes; group++ {
		replies[group] = h.clientOf(group).send("CREATE TABLE first(a)", endlessTable)
	}
	for len(replies) > 1 {
		var answered uint64
		h.await("another write is refused", func() bool {
			for group, reply := range replies {
				if len(reply) > 0 {
					answered = group
				}
			}
			return answered != 0
		})
		h.clientOf(answered).check(replies[answered], "not_applied")
		h.clientOf(answered).expect("0", "SELECT count(*) FROM sqlite_schema")
		delete(replies, answered)
	}
	h.m.Cancel(h.awaitActivity(endlessTable, false).ID)
	for _, reply := range replies {
		h.client().check(reply, "SQLITE_INTERRUPT SQLITE_INTERRUPT")
	}
}

func TestOfManyLongWritesTheOldestHasItsTimeAndIsCalledTooLong(t *testing.T) {
	h := newFake(t, Options{MaxCallTime: 500 * time.Millisecond, longWrites: 1, writePatience: 100 * time.Millisecond})
	var replies []<-chan Reply
	for group := range uint64(8) {
		replies = append(replies, h.clientOf(1+group).send("CREATE TABLE first(a)", endlessTable))
	}
	var answers []string
	for _, reply := range replies {
		answers = append(answers, h.client().read(reply))
	}
	h.limitCalls(time.Hour)
	// On a machine that stalls, the time can be up in the first statement.
	tables := map[string]string{"ok SQLITE_INTERRUPT": "1", "SQLITE_INTERRUPT SQLITE_INTERRUPT": "0", "not_applied": "0"}
	tooLong := 0
	for i, got := range answers {
		if tables[got] == "" {
			t.Fatalf("got %s", got)
		} else if got != "not_applied" {
			tooLong++
		}
		h.clientOf(uint64(1+i)).expect(tables[got], "SELECT count(*) FROM sqlite_schema")
	}
	if tooLong == 0 {
		t.Error("all were refused")
	}
}

func TestAWaitForATurnIsOffTheClock(t *testing.T) {
	const limit, writes = 200 * time.Millisecond, 5
	h := newFake(t, Options{MaxCallTime: limit, longWrites: 1, writePatience: time.Hour})
	var replies []<-chan Reply
	began := time.Now()
	for group := range uint64(writes) {
		replies = append(replies, h.clientOf(1+group).send(endlessTable))
	}
	for _, reply := range replies {
		h.client().check(reply, "SQLITE_INTERRUPT")
	}
	if took := time.Since(began); took < writes*limit/2 {
		t.Errorf("all had had their time after %v", took)
	}
}

func TestEndlessWritesKeepNoBriefOneOutAndCanBeCancelledWhileTheyWait(t *testing.T) {
	h := newFake(t, Options{MaxCallTime: time.Hour, longWrites: 1, writePatience: time.Hour})
	var replies []<-chan Reply
	for group := range uint64(6) {
		replies = append(replies, h.clientOf(2+group).send(endlessTable))
	}
	for len(h.m.Activities(0)) < len(replies) {
		time.Sleep(time.Millisecond)
	}
	h.expect("ok", countingWrite(300_000))
	for _, a := range h.m.Activities(0) {
		h.m.Cancel(a.ID)
	}
	for _, reply := range replies {
		h.client().check(reply, "SQLITE_INTERRUPT")
	}
}

func TestAWriteWithoutAKeyThatSpentItsTimeWaitingIsNotApplied(t *testing.T) {
	fs := &sluggishFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour})
	h.expect("ok", "CREATE TABLE u AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 300")
	h.limitCalls(1500 * time.Millisecond)
	fs.delay.Store(int64(250 * time.Millisecond))
	h.expect("not_applied", "CREATE TABLE total AS SELECT sum(i) FROM u")
	fs.delay.Store(0)
}

func TestALongWriteDoesNotHoldBackTheEarlierOnesOfItsTurn(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: 5 * time.Second})
	for range 3 { // on a busy machine the two may not share a turn
		h.set(func() { h.frozen = true })
		small := h.client().send("UPDATE t SET a = a + 1")
		long := h.client().send("UPDATE t SET a = a + 100", endlessTable)
		h.set(func() { h.frozen = false })
		h.await("the small write is answered", func() bool { return len(small) > 0 })
		h.client().check(small, "ok")
		for len(long) == 0 {
			for _, a := range h.m.Activities(0) {
				h.m.Cancel(a.ID)
			}
			time.Sleep(time.Millisecond)
		}
		h.client().check(long, "SQLITE_INTERRUPT SQLITE_INTERRUPT")
		h.expect("ok", "UPDATE t SET a = a + 1") // so that the next is not taken for bulk work
	}
	h.expect("7", all)
}
