package database

import (
	"testing"
	"time"
)

// shortOfCPU has a frozen node's calls wait for a burst that is an hour off.
func shortOfCPU(h *fakeHost, interval time.Duration) {
	h.freeze()
	h.await("it is set", func() bool {
		g := &h.m.coalescer
		g.interval, g.burstAt, g.measuredAt = interval, h.m.now()+time.Hour, 2*time.Hour
		for _, t := range h.m.tenants {
			if t.overlapUntil = time.Hour; t.state != resting {
				return false
			}
		}
		return true
	})
}

func TestCallsCoalesceUntilABurstOrUntilATurnIsFull(t *testing.T) {
	h := withTable(t, Options{IdleTimeout: time.Hour})
	waitingAfter := func(calls int, change func()) (waiting int) {
		for range calls {
			h.client().send(all)
		}
		h.await("it can be seen", func() bool {
			change()
			h.m.endCoalescing(h.m.now())
			tenant := h.m.tenants[1]
			if waiting = len(tenant.gathered); (waiting == 0) != (tenant.state == ready) {
				t.Errorf("%d calls wait in state %d", waiting, tenant.state)
			}
			return true
		})
		return waiting
	}
	for _, waited := range []bool{false, true} {
		if shortOfCPU(h, maxCoalesce); waitingAfter(fullTurn-1, func() {}) != fullTurn-1 {
			t.Fatal("the calls did not coalesce")
		}
		if waited && waitingAfter(0, func() { h.m.coalescer.burstAt = -time.Hour }) > 0 ||
			!waited && waitingAfter(1, func() {}) > 0 {
			t.Fatal("the calls go on coalescing")
		}
		h.set(func() { h.frozen = false })
		h.await("they are answered", func() bool { return h.m.tenants[1].unused() })
	}
}

func TestAReadGoesAheadOfTheWritesThatWaitForABurst(t *testing.T) {
	h := withTable(t, Options{IdleTimeout: time.Hour})
	shortOfCPU(h, minCoalesce)
	writer := h.client()
	write := writer.send(insertTwo)
	h.set(func() { h.frozen = false })
	for range 10 {
		h.expect("1", "\n\t"+all)
	}
	h.m.Close()
	writer.check(write, "not_leader")
}

func TestACallThatDoesNotWaitGoesAheadOfMostOfABurst(t *testing.T) {
	const groups = 20
	h := newFake(t, Options{IdleTimeout: time.Hour, Workers: 1})
	order := make(chan uint64, groups)
	submit := func(group uint64, sql string) {
		h.m.Submit(Call{Group: group, Body: body("", sql)}, func(Reply) { order <- group })
	}
	for group := range uint64(groups) {
		submit(group+1, "CREATE TABLE t(a)")
		<-order
	}
	shortOfCPU(h, minCoalesce)
	for group := range uint64(groups - 1) {
		submit(group+1, "INSERT INTO t VALUES (1)")
	}
	h.await("a burst has begun", func() bool {
		h.m.beginBurst(h.m.now() + time.Hour)
		return h.m.feed(turnsPerWorker, h.m.now())
	})
	submit(groups, "SELECT 1")
	h.set(func() { h.frozen = false })
	for place := range groups {
		if <-order == groups && place > groups/2 {
			t.Errorf("the read came after %d writes", place)
		}
	}
}
