package database

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

const bulkWrite = "INSERT INTO bulk VALUES (randomblob(500000))"

func TestSmallCallsPassBulkWork(t *testing.T) {
	h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
	h.expect("ok", bulkWrite)
	var bulk, small *tenant
	h.await("the bulk work has waited for long", func() bool {
		m, now := h.m, h.m.now()
		if m.tenants[1].state != resting || m.ready.len() > 0 {
			return false
		}
		m.tenants[2].bulky = false // a busy machine may have made it slow
		m.schedule(m.tenants[1], now-2*maxLag)
		bulk, _ = m.admit(&Call{Group: 1}, now)
		small, _ = m.admit(&Call{Group: 2}, now)
		return true
	})
	if bulk != nil || small == nil {
		t.Errorf("more bulk work is admitted: %v; a small call: %v", bulk != nil, small != nil)
	}
}

func TestBulkWorkIsNotStarved(t *testing.T) {
	var q readyQueue
	bulk, small := &tenant{slot: slot{bulky: true}}, &tenant{}
	q.bulk.push(bulk, bulk)
	q.small.push(small, small, small)
	for i, want := range []*tenant{bulk, small, bulk, small, small} {
		if q.pop(promptLag+time.Duration(i)*promptLag/2) != want {
			t.Errorf("turn %d went to the wrong line", i)
		}
	}
}

type tightLeadership struct{ leadership }

func (tightLeadership) Tight() bool { return true }

func TestACrowdOfBulkWritersYieldsBeforeWritesAreRationed(t *testing.T) {
	h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
	for group := range uint64(crowd) {
		h.clientOf(1+group).expect("ok", bulkWrite)
	}
	h.atRest(func(t *tenant) { t.leadership, t.ranAt = tightLeadership{t.leadership}, time.Hour })
	h.expect("not_applied", bulkWrite)
	h.expect("not_applied", bulkWrite)
	h.atRest(func(t *tenant) { t.ranAt = -crowd * bulkPause })
	h.expect("ok", bulkWrite)
}

func TestAReadDoesNotHideBulkWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
		leavesBulky := func(sql string) (bulky bool) {
			h.expect("ok", sql)
			synctest.Wait()
			h.atRest(func(t *tenant) { bulky = t.bulky })
			return bulky
		}
		const read = "SELECT 1 WHERE 0"
		var broken error
		if !leavesBulky(bulkWrite) || !leavesBulky(read) {
			broken = errors.New("it stands with the small calls")
		}
		knownbug.Expect(t, "bulk-writers-escape-their-line", broken)
		if time.Sleep(bulkMemory); leavesBulky(read) {
			t.Error("later reads wait with the bulk work")
		}
		if h.expect("ok", bulkWrite); leavesBulky("INSERT INTO bulk VALUES (1)") {
			t.Error("small writes wait with the bulk work")
		}
	})
}

func TestABulkWriterThatHasWaitedIsNotSparedAsASmallOne(t *testing.T) {
	h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
	for group := range uint64(crowd) {
		h.clientOf(1+group).expect("ok", bulkWrite)
	}
	h.atRest(func(t *tenant) {
		t.leadership = tightLeadership{rationedLeadership{t.leadership, &rationedHost{}}}
		t.ranAt, t.bulkUntil = time.Hour, 0
		h.m.written.bulk.Store(1 << 50)
	})
	var broken error
	if c := h.client(); c.read(c.send(bulkWrite)) != "not_applied" {
		broken = errors.New("it was let through")
	}
	knownbug.Expect(t, "bulk-writers-escape-their-line", broken)
}

func TestOneLargeWriteDoesNotKeepReadsWithTheBulkWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
		staysBulky := func() (bulky bool) {
			for _, sql := range []string{bulkWrite, "SELECT 1 WHERE 0", "SELECT 1 WHERE 0"} {
				h.expect("ok", sql)
				synctest.Wait()
			}
			h.atRest(func(t *tenant) { bulky = t.bulky })
			return bulky
		}
		if staysBulky() {
			t.Error("its reads wait with the bulk work")
		}
	})
}
