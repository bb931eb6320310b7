package database

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// In these tests a read that does not overtake waits for ever.
var overtaking = Options{
	Node: "n1", readPatience: 1,
	MaxCallTime: time.Hour, TransactionTimeout: time.Hour, IdleTimeout: time.Hour,
}

// Its first statement has reached the head, and will never be committed.
var endlessWrite = []string{insertTwo, "BEGIN IMMEDIATE", endless}

// awaitStatement waits until the call that was sent last is running, and all others have had their turn.
func (h *fakeHost) awaitStatement() {
	h.tb.Helper()
	h.await("the statement runs", func() bool {
		t := h.m.tenants[1]
		if !t.loan.TryLock() {
			return false
		}
		defer t.loan.Unlock()
		return t.loan.open && len(t.slot.Inbox())+t.queue.Len() == 0
	})
}

// soon is expect with an end.
func (c *client) soon(want string, requests ...string) {
	c.h.tb.Helper()
	reply := c.send(requests...)
	c.h.await(fmt.Sprint(requests, " is answered"), func() bool { return len(reply) > 0 })
	c.check(reply, want)
}

func TestAReadDoesNotWaitForAnotherStreamsStatement(t *testing.T) {
	h := withTable(t, overtaking)
	begun, reading, deferred := h.client(), h.client(), h.client()
	begun.expect("ok", "BEGIN READONLY")
	reading.expect("ok 1", "BEGIN READONLY", all)
	deferred.expect("ok 50000", "BEGIN", counted+"SELECT count(*) FROM (SELECT i FROM n LIMIT 50000)")
	h.expect("ok", "INSERT INTO t VALUES (3)")
	h.client().send(endlessWrite...)
	h.awaitStatement()

	h.client().soon("1,3", all)
	h.keyed("k").soon("1,3 ok", all, closeStream)
	begun.soon("1,3", all)
	begun.soon("1,3 ok", all, "COMMIT")
	reading.soon("1", all)
	deferred.soon("1", all)
	fresh := h.client()
	fresh.soon("ok", "BEGIN READONLY")
	fresh.soon("1,3 ok", all, closeStream)

	h.set(func() { h.settings.NotBefore = 10 })
	(&client{h: h, call: Call{Epoch: 9}}).soon("unauthorized", all)
}

func TestReadsThatShareATurnWithALongStatementDoNotWaitForIt(t *testing.T) {
	h := withTable(t, overtaking)
	a, b := h.client(), h.client()
	h.freeze()
	before := a.send(all)
	h.client().send(endlessWrite...)
	after := b.send(all)
	h.set(func() { h.frozen = false })
	h.await("both are answered", func() bool { return len(before)+len(after) == 2 })
	a.check(before, "1")
	b.check(after, "1")
}

func TestAReadOvertakesNoAcknowledgedWriteAndNeedsAMajority(t *testing.T) {
	h := withTable(t, overtaking)
	h.set(func() { h.paused = true })
	a, b := h.client(), h.client()
	write := a.send("INSERT INTO t VALUES (3)")
	h.awaitCommits(1)
	h.client().send(endlessWrite...)
	h.awaitStatement()
	read := b.send(all)
	h.awaitCommits(2)
	h.set(func() { h.paused = false })
	a.check(write, "ok")
	b.check(read, "1,3")

	h.set(func() { h.paused = true })
	read = b.send(all)
	h.awaitCommits(1)
	h.depose(multiraft.ErrNotApplied, false)
	b.check(read, "not_leader")
	b.soon("not_leader", all)
}

func TestWhatMustWaitForALongStatementDoesNotOvertakeIt(t *testing.T) {
	h := withTable(t, overtaking)
	h.keyed("k").expect("ok ok", "INSERT INTO t VALUES (3)", closeStream)
	h.client().send(endlessWrite...)
	h.awaitStatement()
	waiting := map[string]<-chan Reply{
		"a revocation's read": (&client{h: h, call: Call{System: true}}).send("SELECT 1"),
		"a key that is taken": h.keyed("k").send(all, closeStream),
		"a hidden write":      h.client().send(sequence("SELECT 1; DELETE FROM t")),
		"a transaction":       h.client().send("BEGIN", all),
	}
	h.await("all are in line", func() bool {
		n := 0
		for _, j := range h.m.tenants[1].slot.Inbox() {
			if j.needsWriter {
				n++
			}
		}
		return n == 2
	})
	h.client().soon("1,3", all)
	for name, reply := range waiting {
		if len(reply) > 0 {
			t.Errorf("%s was answered: %+v", name, <-reply)
		}
	}
}

func TestAKeyedReadThatFailsDoesNotWait(t *testing.T) {
	const failing = "SELECT a FROM missing"
	h := withTable(t, overtaking)
	writer, k := h.client(), h.keyed("k")
	writer.expect("ok ok", "BEGIN IMMEDIATE", "CREATE TABLE missing AS SELECT 7 a")
	k.soon("not_applied", failing, closeStream)
	writer.expect("ok", "COMMIT")
	k.soon("7 ok", failing, closeStream)

	h.client().send(endlessWrite...)
	h.awaitStatement()
	k.soon("not_applied", "SELECT a FROM neither", closeStream)
}

func TestReadsThatOvertakeAreLinearizable(t *testing.T) {
	h := withTable(t, overtaking)
	var known, sent atomic.Int64 // the least and the most that a read may show
	known.Store(1)
	sent.Store(1)
	var done atomic.Bool
	var readers sync.WaitGroup
	for i := range 3 {
		readers.Go(func() {
			for c := h.client(); !done.Load(); {
				least := known.Load()
				if i == 0 {
					c.read(c.send("BEGIN READONLY"))
				}
				got := c.read(c.send(all))
				n, _ := strconv.ParseInt(got, 10, 64)
				if got != "not_applied" && (n < least || n > sent.Load()) {
					t.Errorf("a read showed %s after %d", got, least)
					return
				}
				for n > least && !known.CompareAndSwap(least, n) {
					least = known.Load()
				}
				<-c.send(closeStream)
				c.baton = ""
			}
		})
	}
	const slow = counted + "SELECT count(*) FROM (SELECT i FROM n LIMIT 20000)"
	for n := int64(2); n < 30; n++ {
		sent.Store(n)
		h.expect("ok ok 20000 ok ok", "BEGIN IMMEDIATE", "UPDATE t SET a = 0", slow,
			fmt.Sprint("UPDATE t SET a = ", n), "COMMIT")
		known.Store(n)
	}
	done.Store(true)
	readers.Wait()
}

// A client that has timed out repeats its call, so that both wait for the same statement.
func TestRepeatsThatOvertakeTogetherBeginOneTransaction(t *testing.T) {
	h := newFake(t, overtaking)
	pins := &latePins{engine: h, ready: make(chan struct{})}
	h.putBehind(pins)
	h.expect("ok ok", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
	c := h.client()
	c.expect("ok", "BEGIN READONLY")
	h.client().send(endlessWrite...)
	h.awaitStatement()
	first, repeat := c.send(all), c.send(all)
	h.await("both are about to begin", func() bool { return pins.waiting.Load() == 2 })
	close(pins.ready)
	h.await("one is answered, and the other is too or is back in line", func() bool {
		return len(first)+len(repeat)+len(h.m.tenants[1].slot.Inbox()) == 2
	})
	if len(first) == 0 {
		first = repeat
	}
	c.check(first, "1")
	c.soon("1 ok", all, closeStream)
	if open := h.m.readers.Load(); open != 0 {
		t.Errorf("%d readers stay open, and nothing will close them", open)
	}
}

// latePins gives no snapshot until it is ready.
type latePins struct {
	engine
	waiting atomic.Int64
	ready   chan struct{}
}

func (p *latePins) PinAt(group uint64, at multiraft.Commit, done func(*pages.Snapshot, error)) {
	p.waiting.Add(1)
	<-p.ready
	p.engine.PinAt(group, at, done)
}

func TestAReadThatOvertakesAtADeposedLeaderKeepsItsNewToken(t *testing.T) {
	h := withTable(t, overtaking)
	h.client().send(endlessWrite...)
	h.awaitStatement()
	reply := (&client{h: h, call: Call{Epoch: 10}}).send(all)
	h.client().soon("1", all) // which overtakes no sooner than that one could
	h.client().soon("1", all)
	if len(reply) > 0 {
		t.Errorf("no majority has confirmed the answer %+v", <-reply)
	}
}
