package database

import (
	"context"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

var forwarder = Origin{Node: "x", Attempt: 7}

func (h *fakeHost) forwarded(key string) *client {
	return &client{h: h, call: Call{Key: key, Origin: forwarder}}
}

func TestACancellationIsNotFinalIfItsLeaderIsLostFirst(t *testing.T) {
	for key, answer := range map[string]string{"k": "unknown", "": "not_leader"} {
		h := withTable(t, Options{})
		c := h.forwarded(key)
		reply := c.send(runaway, closeStream)
		a := h.awaitActivity(runaway, false)
		h.set(func() { h.paused = true })
		cancellation := h.cancel(a)
		h.awaitCommits(1)
		impatient, stop := context.WithCancel(t.Context())
		if stop(); cancellation.IsFinal(impatient, forwarder) {
			t.Errorf("with key %q, it was final before a majority had it", key)
		}
		h.depose(multiraft.ErrUnknown, false)
		if c.check(reply, answer); cancellation.IsFinal(t.Context(), forwarder) {
			t.Errorf("with key %q, it was final although a repeat would run", key)
		}
	}
}

func TestACancellationIsFinalOnceRecordedOrOfTheLastAttempt(t *testing.T) {
	for _, test := range []struct {
		key   string
		last  Origin
		final bool
	}{{"k", Origin{}, true}, {"", forwarder, true}, {"", Origin{}, false}} {
		h := withTable(t, Options{})
		h.forwarded(test.key).send(runaway, closeStream)
		if h.cancel(h.awaitActivity(runaway, false)).IsFinal(t.Context(), test.last) != test.final {
			t.Errorf("%+v does not hold", test)
		}
	}
}

func TestACancellationIsNotFinalIfAnotherAttemptHasTakenTheKey(t *testing.T) {
	h := withTable(t, Options{})
	h.forwarded("k").send(endless, closeStream)
	a := h.awaitActivity(endless, false)
	h.keyed("k").expect("ok ok", "INSERT INTO t VALUES (2)", closeStream)
	if a = h.awaitActivity(a.SQL, false); h.cancel(a).IsFinal(t.Context(), forwarder) {
		t.Error("it was final, although a write under its key has committed")
	}
}

func TestOnlyACallThatCouldOutliveItsTransactionNeedsItsSender(t *testing.T) {
	for final, requests := range map[bool][]string{true: {runaway}, false: {runaway, "ROLLBACK", "INSERT INTO t VALUES (2)"}} {
		h := withTable(t, Options{})
		c := h.forwarded("")
		c.expect("ok", "BEGIN IMMEDIATE")
		c.send(requests...)
		if h.cancel(h.awaitActivity(runaway, false)).IsFinal(t.Context(), Origin{}) != final {
			t.Errorf("for %q, final is not %v", requests, final)
		}
	}
}

func TestACallWhoseTransactionEndsOnItsWayIsNotApplied(t *testing.T) {
	j := new(job)
	x := &executor{m: withTable(t, Options{}).m, call: &j.Call}
	x.txn = &transaction{origin: origin{fate: new(fate)}}
	x.txn.fate.decide(endedByOperator)
	x.show(&tenant{m: x.m}, j)
	if err := x.hide(nil); err != stream.ErrLost {
		t.Errorf("it ends with %v", err)
	}
}

// If the answer to its first call is lost, that call's sender begins the transaction anew.
func TestAnIdleTransactionNeedsItsSenderUntilItsSecondCall(t *testing.T) {
	for _, test := range []struct {
		calls int
		last  Origin
		final bool
	}{{1, Origin{}, false}, {1, forwarder, true}, {2, Origin{}, true}} {
		h := withTable(t, Options{})
		c := h.forwarded("")
		last := insertTwo
		if c.expect("ok ok", "BEGIN IMMEDIATE", last); test.calls == 2 {
			last = insertThree
			c.expect("ok", last)
		}
		if h.cancel(h.awaitActivity(last, true)).IsFinal(t.Context(), test.last) != test.final {
			t.Errorf("%+v does not hold", test)
		}
	}
}

func TestACallAndItsTransactionKeepOneID(t *testing.T) {
	j := new(job)
	x := &executor{m: withTable(t, Options{}).m, call: &j.Call}
	of := &tenant{m: x.m}
	x.show(of, j)
	x.watch.id = 7 // as a list gives it
	x.hide(nil)
	x.show(of, j)
	open := &transaction{step: stream.Step{Txn: 9}}
	x.hide(open)
	if open.listedAs() != 7 {
		t.Errorf("after its second run, it has left %d open", open.listedAs())
	}
}

func TestACancellationIsNotFinalIfAnotherCallHasCommittedItsTransaction(t *testing.T) {
	for _, test := range []struct {
		name, begin, key, earlier string
		late                      []string
		final                     bool
	}{
		{"a read", "BEGIN IMMEDIATE", "", "COMMIT", []string{"COMMIT", endless}, false},
		{"a write", "BEGIN IMMEDIATE", "", "COMMIT", []string{"COMMIT", runaway, closeStream}, false},
		{"a key", "BEGIN IMMEDIATE", "k", "COMMIT", []string{"COMMIT", endless}, false},
		{"a savepoint", "SAVEPOINT s", "", "RELEASE s", []string{"RELEASE s", "COMMIT", endless}, false},
		{"a rollback that comes too late", "BEGIN IMMEDIATE", "", "COMMIT", []string{"ROLLBACK", endless}, false},
		{"the first commit", "BEGIN IMMEDIATE", "", "", []string{"COMMIT", endless}, true},
		{"a rollback twice", "BEGIN IMMEDIATE", "", "ROLLBACK", []string{"ROLLBACK", endless}, true},
		{"the next transaction", "BEGIN IMMEDIATE", "", "COMMIT", []string{"BEGIN IMMEDIATE", runaway}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := withTable(t, Options{})
			c := h.forwarded(test.key)
			c.expect("ok", test.begin)
			c.call.Key = ""
			c.expect("ok", insertTwo)
			if other := *c; test.earlier != "" {
				other.expect("ok", test.earlier)
			}
			c.send(test.late...)
			long := endless
			if slices.Contains(test.late, runaway) {
				long = runaway
			}
			if final := h.cancel(h.awaitActivity(long, false)).IsFinal(t.Context(), forwarder); final != test.final {
				t.Errorf("final is %v", final)
			}
		})
	}
}
