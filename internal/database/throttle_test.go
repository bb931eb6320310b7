package database

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A throttledHost's disk is behind, so it takes no write. It counts the load that it is told of.
type throttledHost struct {
	*fakeHost
	load atomic.Int64
}

type throttledLeadership struct {
	leadership
	h *throttledHost
}

func (h *throttledHost) Lead(group uint64, lost func(), done func(leadership, error)) {
	h.fakeHost.Lead(group, lost, func(l leadership, err error) { done(throttledLeadership{l, h}, err) })
}

func (l throttledLeadership) Throttle() error { return multiraft.ErrOverloaded }
func (l throttledLeadership) Count(calls int) { l.h.load.Add(int64(calls)) }

// The balancer gives databases to the node with the least load.
func TestANodeThatThrottlesWritesDoesNotLookIdle(t *testing.T) {
	h := &throttledHost{fakeHost: newFake(t, Options{})}
	h.putBehind(h)
	h.expect("ok", "CREATE TABLE t(a)") // which is not throttled
	before := h.load.Load()
	for range 20 {
		h.expect(NotApplied.String(), "INSERT INTO t VALUES (1)")
	}
	if load := h.load.Load() - before; load != 20 || h.m.Overloads() != 20 {
		t.Errorf("of 20 refused writes, %d count as load and %d as overload", load, h.m.Overloads())
	}
}

func TestALargeWriteThatIsNotAdmittedIsUndone(t *testing.T) {
	h := withTable(t, Options{TransactionTimeout: time.Hour})
	h.set(func() { h.maxDelta = 64 << 10 })
	const large = "INSERT INTO t VALUES (randomblob(100000))"
	h.expect("not_applied", "DELETE FROM t", large)
	h.keyed("k").expect("not_applied", large, closeStream)
	c := h.client()
	c.expect("ok ok", "BEGIN", large)
	c.expect("not_applied", "COMMIT")
	c.expect("NOT_APPLIED", "COMMIT")
	h.expect("ok 1,2", insertTwo, all)
	h.set(func() { h.maxDelta = 0 })
	h.keyed("k").expect("ok ok", large, closeStream)
	h.expect("3", "SELECT count(*) FROM t")
}

func TestSmallWritesAreNotThrottledForWhatBulkWorkHasDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
		const small = "INSERT INTO bulk VALUES (1)"
		bulky := h.clientOf(2)
		bulky.expect("ok", megabytes(3))
		synctest.Wait()
		for _, t := range h.m.tenants {
			t.leadership = throttledLeadership{t.leadership, &throttledHost{}}
		}
		h.expect("ok", small)
		bulky.expect("ok", small)
		bulky.expect("not_applied", megabytes(1))

		// Once they are much of the load themselves, they are.
		taken := 0
		for c := h.client(); taken < 1000 && c.read(c.send(small)) == "ok"; {
			taken++
		}
		if taken == 0 || taken == 1000 {
			t.Errorf("%d more small writes were taken", taken)
		}
	})
}
