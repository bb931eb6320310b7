package database

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

const runaway = "INSERT INTO t " + endless

// awaitActivity waits until the node's one activity is at a statement.
func (h *fakeHost) awaitActivity(sql string, idle bool) Activity {
	h.tb.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		found := h.m.Activities(50 * time.Millisecond) // a read has left the writer by then
		if len(found) == 1 && found[0].SQL == sql && found[0].Idle == idle {
			return found[0]
		} else if time.Now().After(deadline) {
			h.tb.Fatalf("waited for %q, and found %+v", sql, found)
		}
	}
}

func (h *fakeHost) cancel(a Activity) *Cancellation {
	h.tb.Helper()
	c := h.m.Cancel(a.ID)
	if c == nil {
		h.tb.Fatalf("%+v was not found", a)
	}
	return c
}

func (h *fakeHost) suspend(s membership.Suspension) {
	h.set(func() { h.settings.Suspension = s })
	h.m.EndCalls(1, s)
}

func TestACancelledCallIsUndoneAndNotRunAgain(t *testing.T) {
	h := withTable(t, Options{})
	reader := h.client()
	reply := reader.send(endless)
	h.cancel(h.awaitActivity(endless, false))
	reader.check(reply, "SQLITE_INTERRUPT")

	writer := &client{h: h, call: Call{Key: "k"}}
	requests := []string{"INSERT INTO t VALUES (2)", runaway, closeStream}
	reply = writer.send(requests...)
	a := h.awaitActivity(runaway, false)
	behind := h.client().send("INSERT INTO t VALUES (3)")
	h.cancel(a)
	writer.check(reply, "SQLITE_INTERRUPT SQLITE_INTERRUPT ok")
	writer.expect("SQLITE_INTERRUPT SQLITE_INTERRUPT ok", requests...)
	h.client().check(behind, "ok")
	h.expect("1,3", all)
	if h.m.Cancel(a.ID) != nil || h.m.Cancel(0) != nil {
		t.Error("what has ended was cancelled")
	}
}

func TestACancelledTransactionCannotCommit(t *testing.T) {
	for begin, sql := range map[string]string{
		"BEGIN": "INSERT INTO t VALUES (2)", "BEGIN TRANSACTION READONLY": "SELECT a FROM t WHERE a = 2",
	} {
		h := withTable(t, Options{})
		c := h.client()
		c.expect("ok ok", begin, sql)
		first := h.awaitActivity(sql, true)
		c.expect("7", "SELECT 7")
		a := h.awaitActivity("SELECT 7", true)
		if a.ID != first.ID || a.Age <= first.Age || !a.InTransaction {
			t.Errorf("%+v became %+v", first, a)
		}
		h.cancel(a)
		c.expect("NOT_APPLIED", "COMMIT")
		h.expect("ok 1,3", "INSERT INTO t VALUES (3)", all)
		if left := h.m.Activities(0); len(left) > 0 {
			t.Errorf("%+v is left", left)
		}
	}
}

// The turn that has committed it is still running, and so has not yet told anyone.
func TestATransactionThatHasCommittedIsNotCancelled(t *testing.T) {
	reached, goOn := make(chan bool), make(chan bool)
	h := withTable(t, Options{})
	c := h.client()
	c.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (2)")
	open := h.awaitActivity("INSERT INTO t VALUES (2)", true)
	h.await("it rests", func() bool {
		tenant := h.m.tenants[1]
		if tenant.slot.Resting() {
			tenant.leadership = slowToCommit{tenant.leadership, sync.OnceFunc(func() { close(reached); <-goOn })}
		}
		return tenant.slot.Resting()
	})
	reply := c.send("COMMIT")
	if <-reached; h.m.Cancel(open.ID) != nil {
		t.Error("it was said to be cancelled")
	}
	close(goOn)
	c.check(reply, "ok")
	h.expect("1,2", all)
}

type slowToCommit struct {
	leadership
	wait func()
}

// Count comes just before a turn's commit.
func (s slowToCommit) Count(int) { s.wait() }

func TestASuspensionEndsCallsAndSparesAdministrators(t *testing.T) {
	for suspension, read := range map[membership.Suspension]string{
		membership.Suspended: "not_applied", membership.WritesSuspended: "1,5",
	} {
		h := withTable(t, Options{})
		writer, admin := &client{h: h, call: Call{Key: "k"}}, &client{h: h, call: Call{Token: auth.Identity{Digest: 1}}}
		reply := writer.send("INSERT INTO t VALUES (2)", runaway, closeStream)
		h.awaitActivity(runaway, false)
		h.suspend(suspension)
		writer.check(reply, "not_applied")
		h.expect("not_applied", "INSERT INTO t VALUES (3)")
		h.expect("not_applied", "WITH v AS (SELECT 4) INSERT INTO t SELECT * FROM v")
		admin.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (5)")
		h.suspend(suspension)
		admin.expect("ok", "COMMIT")
		h.expect(read, all)

		h.suspend(membership.NotSuspended)
		writer.expect("ok ok", "INSERT INTO t VALUES (6)", closeStream) // the key is still free
		open := h.client()
		open.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (7)")
		h.awaitActivity("INSERT INTO t VALUES (7)", true)
		h.suspend(suspension)
		h.suspend(membership.NotSuspended)
		open.expect("NOT_APPLIED", "COMMIT")
		h.expect("1,5,6", all)
	}
}

func TestUnderCancellationsAndSuspensionsExactlyTheAcknowledgedWritesStay(t *testing.T) {
	h := withTable(t, Options{})
	var acknowledged atomic.Int64
	var operator, clients sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	operator.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			time.Sleep(200 * time.Microsecond)
			for _, a := range h.m.Activities(0) {
				h.m.Cancel(a.ID)
			}
			if i%8 == 0 {
				h.suspend(membership.Suspension(1 + i/8%2))
				h.suspend(membership.NotSuspended)
			}
		}
	})
	const half = "INSERT INTO t VALUES (NULL)"
	for _, calls := range [][][]string{
		{{"BEGIN"}, {half}, {half}, {"COMMIT"}},
		{{"BEGIN", counted + "SELECT 1 FROM (SELECT i FROM n LIMIT 9000) WHERE i < 0"}, {half}, {half, "COMMIT"}},
		{{half, half, closeStream}},
	} {
		clients.Go(func() {
			for range 300 {
				c := h.client()
				fails := func(call []string) bool { return strings.Trim(c.read(c.send(call...)), "ok ") != "" }
				if !slices.ContainsFunc(calls, fails) {
					acknowledged.Add(2)
				}
			}
		})
	}
	clients.Wait()
	stop()
	operator.Wait()
	t.Log(acknowledged.Load()/2, "of 900 were acknowledged")
	h.expect(fmt.Sprint(acknowledged.Load()), "SELECT count(*) FROM t WHERE a ISNULL")
}

func TestOnlyAWholeSuspensionEndsARead(t *testing.T) {
	h := withTable(t, Options{})
	c := h.client()
	reply := c.send(endless)
	h.awaitActivity(endless, false)
	h.suspend(membership.WritesSuspended)
	h.awaitActivity(endless, false)
	h.suspend(membership.Suspended)
	c.check(reply, "not_applied")
}

func TestUsageCountsEachCallOnceAndOnlyClientsCalls(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("ok ok", "CREATE TABLE log(a)", "CREATE TRIGGER copy AFTER INSERT ON t BEGIN INSERT INTO log VALUES (1); END")
	h.m.TakeUsage()
	keyed := &client{h: h, call: Call{Key: "k"}}
	for range 2 { // the second is a replay
		keyed.expect("ok ok", "INSERT INTO t VALUES (2), (3)", closeStream)
	}
	h.expect("ok", sequence("DELETE FROM log WHERE a = 1; SELECT 1"))
	h.expect("1,2,3 300000", all, counted+"SELECT max(i) FROM (SELECT i FROM n LIMIT 300000)") // runs twice
	(&client{h: h, call: Call{System: true}}).expect("ok", "INSERT INTO t VALUES (4)")
	h.expect("")
	got := h.m.TakeUsage()[1]
	if want := (Usage{Calls: 4, RowsWritten: 6, RowsReturned: 4, CPU: got.CPU}); got != want || got.CPU <= 0 {
		t.Errorf("got %+v, want %+v and some CPU", got, want)
	}
}

func TestResultsSayWhatAStatementTookAndSlowOnesAreReported(t *testing.T) {
	slow := make(chan Activity, 16)
	h := newFake(t, Options{SlowStatement: time.Nanosecond, OnSlow: func(a Activity) { slow <- a }})
	statements := []string{"CREATE TABLE u(a)", "INSERT INTO u VALUES (1), (2), (3)", "SELECT sum(a) FROM u"}
	var response struct {
		Results []struct {
			Response struct{ Result map[string]any }
		}
	}
	if err := json.Unmarshal((<-h.client().send(statements...)).Body, &response); err != nil {
		t.Fatal(err)
	}
	for i, want := range [][2]any{{0.0, 0.0}, {0.0, 3.0}, {3.0, 0.0}} {
		r := response.Results[i].Response.Result
		if _, timed := r["query_duration_ms"].(float64); !timed || [2]any{r["rows_read"], r["rows_written"]} != want {
			t.Errorf("%s: %v", statements[i], r)
		}
		if a := <-slow; a.SQL != statements[i] || a.Group != 1 {
			t.Errorf("%+v was reported for %s", a, statements[i])
		}
	}
}

func TestStatisticsTakeNoRoomUnderAKey(t *testing.T) {
	step := `"},{"cols":[],"rows":[],"affected_row_count":1,"rows_read":0,"rows_written":1,"query_duration_ms":0,"last_insert_rowid":"7`
	if short := keys.Abbreviate(nil, []byte(strings.Repeat(step, 5))); len(short) != 10 {
		t.Errorf("%q", short)
	}
}

func TestADeposedLeaderRefusesNothingForASuspensionThatMayHaveEnded(t *testing.T) {
	for _, suspension := range []membership.Suspension{membership.Suspended, membership.WritesSuspended} {
		h := withTable(t, Options{})
		h.suspend(suspension)
		h.set(func() { h.paused = true })
		reply := h.client().send("INSERT INTO t VALUES (2)")
		h.await("it is answered or waits", func() bool { return len(reply)+len(h.commits) > 0 })
		h.depose(multiraft.ErrNotApplied, false)
		h.client().check(reply, "not_leader")
	}
}

func TestUsageCountsEveryRowThatIsStored(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("ok", "CREATE TABLE u(a UNIQUE)")
	for _, test := range []struct {
		sql, answer string
		rows        int64
	}{
		{"INSERT OR FAIL INTO u VALUES (1), (2), (3), (1)", "SQLITE_CONSTRAINT", 3},
		{sequence("INSERT OR FAIL INTO u VALUES (4), (1)"), "SQLITE_CONSTRAINT", 1},
		{"CREATE TABLE copy AS SELECT * FROM u", "ok", 4},
		{"CREATE TABLE IF NOT EXISTS Copy AS SELECT * FROM u", "ok", 0},
		{"CREATE INDEX by_a ON copy(CAST(a AS TEXT))", "ok", 0},
	} {
		h.m.TakeUsage()
		h.expect(test.answer, test.sql)
		if got := h.m.TakeUsage()[1].RowsWritten; got != test.rows {
			t.Errorf("%s counts %d rows, want %d", test.sql, got, test.rows)
		}
	}
}
