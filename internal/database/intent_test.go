package database

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const (
	storeBegin  = `{"type":"store_sql","sql_id":1,"sql":"BEGIN"}`
	storedBegin = `{"type":"execute","stmt":{"sql_id":1}}`
)

func TestIntentFollowsTransactions(t *testing.T) {
	const guarded = `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN"}},{"stmt":{"sql":"SELECT 1"}},` +
		`{"condition":{"type":"not","cond":{"type":"ok","step":1}},"stmt":{"sql":"ROLLBACK"}}]}}`
	for _, c := range []struct {
		open     bool
		requests []string
	}{
		{true, []string{"/* c */ begin"}},
		{true, []string{storeBegin, storedBegin}},
		{true, []string{guarded}},
		{true, []string{sequence("SELECT ';COMMIT'; BEGIN; CREATE TRIGGER x INSERT ON t BEGIN SELECT 1; END")}},
		{true, []string{"SAVEPOINT a", "SAVEPOINT b", "RELEASE b", "ROLLBACK TO a"}},
		{true, []string{"SAVEPOINT a", "SAVEPOINT a", "RELEASE a"}},
		{true, []string{"BEGIN", "SAVEPOINT a", "RELEASE a"}},
		{false, []string{"SAVEPOINT a", "SAVEPOINT b", `RELEASE SAVEPOINT "A"`}},
		{false, []string{sequence("BEGIN; SELECT 1; END; -- BEGIN")}},
		{false, []string{"SAVEPOINT a", "SAVEPOINT b", "SAVEPOINT a", "RELEASE b", "RELEASE a"}},
		{false, []string{"SAVEPOINT a", "SAVEPOINT b", "SAVEPOINT a", "ROLLBACK TO b", "RELEASE a"}},
		{false, []string{"EXPLAIN BEGIN", storeBegin}},
	} {
		call := Call{Body: body("", c.requests...)}
		if open := call.Intent().Opens; open != c.open {
			t.Errorf("%q: open is %v", c.requests, open)
		}
	}
}

// refuseFrom fails a call as a whole, as the node that accepts it would.
func (c *client) refuseFrom(from stock.Client, requests ...string) {
	response, err := hrana.ParseResponse(
		Failure(Call{Body: from.Sign(body(c.baton, requests...))}, hrana.CodeNotApplied, "no leader"))
	if c.baton = response.Baton; err != nil {
		c.h.tb.Fatal(err)
	}
}

func TestTheCallBehindARefusedBeginIsRefused(t *testing.T) {
	for _, begin := range [][]string{{"BEGIN"}, {"SAVEPOINT a"}, {storeBegin, storedBegin}, {sequence("SELECT 1; BEGIN")}} {
		for _, used := range []bool{false, true} {
			h := withTable(t, Options{})
			c := h.client()
			if used {
				c.expect("1", all)
			}
			c.refuseFrom(stock.AnyClient, begin...)
			marked := c.baton
			c.expect("NOT_APPLIED", insertTwo)
			c.expect("ok", getAutocommit)
			c.expect("NOT_APPLIED NOT_APPLIED NOT_APPLIED", "SAVEPOINT b", insertTwo, "RELEASE b")
			c.expect("NOT_APPLIED ok 1", insertTwo, "ROLLBACK", all)

			c.baton = marked
			c.expect("ok ok ok 1", "BEGIN", insertTwo, "ROLLBACK", all)
			c.refuseFrom(stock.Native, begin...)
			c.expect("1", all)
		}
	}
}

func TestTheCallBehindABeginOnAnOutdatedSnapshotIsRefused(t *testing.T) {
	c := withTable(t, Options{}).client()
	c.expect("ok 1", "BEGIN TRANSACTION READONLY", all)
	c.expect("ok NOT_APPLIED", "COMMIT", "BEGIN")
	c.expect("NOT_APPLIED ok", insertTwo, "ROLLBACK")
}

func TestACallThatOnlyBeginsAndClosesIsRefused(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("SQLITE_MISUSE ok", "BEGIN IMMEDIATE", closeStream)
	h.expect("SQLITE_MISUSE ok", sequence("SAVEPOINT a; -- and no more"), closeStream)
	h.expect("ok SQLITE_MISUSE ok", storeBegin, storedBegin, closeStream)
	h.expect("ok ok", sequence("BEGIN; SELECT 1; COMMIT"), closeStream)
	c := h.client()
	c.expect("ok", "BEGIN")
	c.expect("ok ok", "SAVEPOINT a", closeStream)
}

func TestABusyTransactionEndsAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 300 * time.Millisecond
		h := withTable(t, Options{MaxTransactionTime: limit})
		c, began := h.client(), time.Now()
		c.expect("ok ok", "BEGIN", insertTwo)
		for ; c.read(c.send("UPDATE t SET a = a")) == "ok"; time.Sleep(time.Millisecond) {
			if time.Since(began) > 2*limit {
				t.Fatal("it is still open")
			}
		}
		if lasted := time.Since(began); lasted < limit {
			t.Errorf("it ended after %v", lasted)
		}
		c.expect("NOT_APPLIED", "COMMIT")
		h.expect("1", all)
	})
}

func TestAHangUpEndsOnlyTheStepThatItNames(t *testing.T) {
	h := withTable(t, Options{})
	c := h.client()
	hangUp := func(baton string) { <-h.submit(Call{Body: stock.HungUp.Sign(body(baton, closeStream))}) }
	c.expect("ok", "BEGIN")
	old := c.baton
	c.expect("ok", insertTwo)
	hangUp(old)
	c.expect("1,2", all)
	hangUp(c.baton)
	c.expect("NOT_APPLIED", "COMMIT")
	h.expect("1", all)
}

func TestAResponseThatIsTooLargeNamesItsLimit(t *testing.T) {
	h := withTable(t, Options{MaxResultSize: 4 << 10})
	for _, sql := range []string{"SELECT zeroblob(4000)", counted + "INSERT INTO t SELECT -i FROM n LIMIT 500 RETURNING a"} {
		if got := string((<-h.client().send(sql)).Body); !strings.Contains(got, "limit of 4096 bytes. Ask for") {
			t.Errorf("%s: got %s", sql, got)
		}
	}
	h.expect("1", all)
}
