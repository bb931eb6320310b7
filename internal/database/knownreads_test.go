package database

import (
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/database/scheduler/timeshare"
)

// The database has no such table, so a call that was tried would fail.
func TestASurplusReportIsRefusedUntried(t *testing.T) {
	h := withTable(t, Options{})
	const report = "SELECT count(*) FROM missing"
	done, arrival := make(chan struct{}), (&Call{Group: 1, Body: body("", report)}).asRead()
	defer close(done)
	h.occupy(arrival, done)
	if reply := <-h.client().send(report); reply.Status != NotApplied || reply.Pause() == 0 {
		t.Errorf("got %v: %s%s", reply.Status, reply.Message, reply.Body)
	}
	h.expect("ok", "INSERT INTO t VALUES (2)")
	h.expect("1,2", all)
}

// occupy has a statement prove long, and then take all the places that its database can have.
func (h *fakeHost) occupy(a timeshare.Arrival, until <-chan struct{}) {
	read := scheduler.Read{Arrival: a, OnLong: func() {}, Charge: func(time.Duration) {}}
	first, _ := h.m.scheduler.AdmitRead(read)
	_ = first.Run(func() error {
		for began := scheduler.CurrentThreadTime(); scheduler.CurrentThreadTime()-began < 100*time.Millisecond; {
		}
		return nil
	})
	for begun := make(chan bool); ; {
		go func() {
			p, err := h.m.scheduler.AdmitRead(read)
			if err != nil {
				begun <- false
				return
			}
			_ = p.Run(func() error { return p.Wait(func() error { begun <- true; <-until; return nil }) })
		}()
		if !<-begun {
			return
		}
	}
}

func TestAStatementsShapeLeavesOutItsValues(t *testing.T) {
	call := func(baton, sql string, argument int) timeshare.Statement {
		return guessStatement(body(baton, fmt.Sprintf(`{"type":"execute","stmt":{"sql" : %s,"args":[{"type":"text","value":"x%c"}]}}`, quote(sql), 'a'+argument)))
	}
	const sql = `SELECT "a" FROM t WHERE b = 12 AND c = 'it''s'`
	first := call("", sql, 0)
	if again := call("baton", sql, 0); again != first {
		t.Error("a repeat on another stream is not the same")
	}
	for _, other := range []timeshare.Statement{call("", sql, 1), call("", `SELECT "a" FROM t WHERE b = 345 AND c = 'x'`, 0)} {
		if other.Shape != first.Shape || other.Exact == first.Exact {
			t.Errorf("with other values it is %v, and was %v", other, first)
		}
	}
	if call("", sql+" LIMIT 1", 0).Shape == first.Shape {
		t.Error("other SQL has the same shape")
	}
	if guessStatement(body("baton", "BEGIN", `{"type":"execute","stmt":{"sql_id":1}}`)).Shape != 0 {
		t.Error("SQL that the baton holds is taken for known")
	}
}
