package database

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/overload"
)

const (
	bulkWrite  = "INSERT INTO bulk VALUES (randomblob(500000))"
	smallWrite = "INSERT INTO bulk VALUES (1)"
	countBulk  = "SELECT count(*) FROM bulk"
)

// lowOnSpaceLeadership has no room for large writes, and counts those that have run.
type lowOnSpaceLeadership struct {
	leadership
	charges *int
}

func (l lowOnSpaceLeadership) Charge(int) error {
	*l.charges++
	return multiraft.ErrOverloaded
}

func TestAWriteIsJudgedByItsOwnSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, charges := withSmallAccount(t, Options{IdleTimeout: time.Hour}), 0
		h.atRest(func(t *tenant) { t.leadership = lowOnSpaceLeadership{t.leadership, &charges} })
		for _, before := range []string{"SELECT 1 WHERE 0", smallWrite, smallWrite} {
			h.expect("ok", before)
			h.expect("not_applied", bulkWrite)
			h.expect("ok", "SELECT 1 WHERE 0")
			h.expect("not_applied", bulkWrite)
			h.clientOf(2).expect("ok", smallWrite)
			time.Sleep(time.Second)
		}
		if h.expect("2", countBulk); charges != 3 {
			t.Errorf("%d large writes ran, although every other came while the last was a debt", charges)
		}
	})
}

func TestALargeTransactionIsChargedWhenItCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
		h.atRest(func(t *tenant) { t.leadership = lowOnSpaceLeadership{t.leadership, new(int)} })
		c := h.client()
		c.expect("ok ok", "BEGIN", bulkWrite)
		c.expect("not_applied", "COMMIT")
		h.expect("0", countBulk)
	})
}

func TestOnlyWritesThatFollowBulkWorkStandInItsLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
		const read = "SELECT 1 WHERE 0"
		for i, step := range []struct {
			after time.Duration
			sql   string
			bulk  bool
		}{
			{bulkMemory, bulkWrite, false}, {0, read, false}, {0, read, false}, {0, bulkWrite, true},
			{0, smallWrite, true}, {0, smallWrite, false}, {0, bulkWrite, false}, {bulkMemory, smallWrite, false},
		} {
			time.Sleep(step.after + time.Millisecond)
			var before int
			h.atRest(func(*tenant) { before = h.m.scheduler.Stats().BulkTurns })
			h.expect("ok", step.sql)
			h.atRest(func(*tenant) {
				if bulk := h.m.scheduler.Stats().BulkTurns > before; bulk != step.bulk {
					t.Errorf("call %d stood with the bulk work: %v", i, bulk)
				}
			})
		}
	})
}

// A database is known to do bulk work only once it has. Until then it stands in the line of the small calls.
func TestSmallCallsPassBulkWork(t *testing.T) {
	for _, known := range []bool{true, false} {
		h := withSmallAccount(t, Options{IdleTimeout: time.Hour})
		h.freeze()
		h.atRest(func(t *tenant) { t.slot.Bulk = known })
		bulk := h.client().send(bulkWrite)
		h.await("the bulk work has waited for long", func() bool {
			m, now := h.m, h.m.now()
			m.options.patient = false
			m.schedule(m.tenants[1], now)
			more, _ := m.admit(&Call{Group: 1}, now+2*overload.MaxLag)
			if small, _ := m.admit(&Call{Group: 2}, now+2*overload.MaxLag); more != nil || small == nil {
				t.Errorf("more bulk work is admitted: %v; a small call: %v", more != nil, small != nil)
			}
			return true
		})
		h.set(func() { h.frozen = false })
		<-bulk
	}
}

func TestALargeBodyStandsInTheLineOfBulkWorkBeforeItIsDecoded(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("1", all+strings.Repeat(" ", bulkBytes))
	h.expect("1", all)
	h.atRest(func(*tenant) {
		if turns := h.m.scheduler.Stats().BulkTurns; turns != 1 {
			t.Errorf("%d turns were taken from that line", turns)
		}
	})
}
