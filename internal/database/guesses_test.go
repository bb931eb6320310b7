package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// expectFrom is expect for a stock client's call.
func (c *client) expectFrom(from stock.Client, want string, requests ...string) {
	c.h.tb.Helper()
	c.check(c.h.submit(Call{Kind: PipelineV3, Body: from.Sign(body(c.baton, requests...))}), want)
}

func TestNoWriteIsAcknowledgedThatTheEndOfItsStreamRollsBack(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("SQLITE_MISUSE ok", sequence(insertTwo+"; BEGIN; DELETE FROM t"), closeStream)
	h.expect("ok 1 SQLITE_MISUSE SQLITE_ABORT ok", "BEGIN", all, insertTwo, insertTwo, closeStream)
	h.client().check(h.submit(Call{Kind: Socket, Body: MarkLast(body("", sequence("BEGIN;"+insertTwo)))}), "SQLITE_MISUSE")
	h.expect("SQLITE_CONSTRAINT ok", sequence("BEGIN; INSERT INTO t VALUES (1); COMMIT"), closeStream)
	h.expect("ok ok ok ok 1,2 ok", "BEGIN", insertTwo, "COMMIT", "BEGIN", all, closeStream)
}

func TestAPragmaThatWouldEndUnusedIsRefused(t *testing.T) {
	const off = "PRAGMA foreign_keys = OFF"
	h := newFamily(t, "CASCADE")
	for _, sql := range []string{off, `/**/ pragma main."Foreign_Keys"('no')`, "PRAGMA query_only = 1", "PRAGMA legacy_alter_table(true)"} {
		h.expect("SQLITE_MISUSE ok", sql, closeStream)
		h.client().expectFrom(stock.GoDriver, "SQLITE_MISUSE", sql)
		h.client().expectFrom(stock.Serverless, "SQLITE_MISUSE", sequence(sql))
		h.expect("ok 1 ok", sql, "SELECT 1", closeStream)
		h.expect("ok", sql)
	}
	h.expect("SQLITE_MISUSE ok", sequence("PRAGMA recursive_triggers = ON; CREATE TABLE u (a)"), closeStream)
	h.expect("SQLITE_MISUSE ok", sequence("PRAGMA legacy_alter_table = ON; CREATE TABLE u (a)"), closeStream)
	h.expect("ok ok ok", "PRAGMA foreign_keys = ON", "PRAGMA query_only = OFF", closeStream)
	h.client().expectFrom(stock.Serverless, "ok 0", sequence(off+"; BEGIN"), "PRAGMA foreign_keys")
	newFake(t, Options{}).expect("SQLITE_MISUSE ok", off, closeStream) // its keys may be yet to come
}

func TestARebuildInSeveralCallsLosesNoWrite(t *testing.T) {
	for between, want := range map[string]string{
		"SELECT 1": "ok", "INSERT INTO u VALUES (2, 2)": "SQLITE_CONSTRAINT",
		"UPDATE u SET a = 5": "SQLITE_CONSTRAINT", "DELETE FROM u": "SQLITE_CONSTRAINT",
	} {
		h := newFake(t, Options{})
		h.expect("ok", sequence(`CREATE TABLE u (a, b TEXT); INSERT INTO u VALUES (1, '007');
			CREATE TABLE __new_u (a NOT NULL, b INTEGER); INSERT INTO __new_u SELECT * FROM u;`+between))
		if h.expect(want, "DROP TABLE u"); want != "ok" {
			h.expect("ok", sequence("BEGIN; DROP TABLE u; COMMIT"))
		}
	}
}

func TestNothingJoinsTheTransactionOfAScriptThatFailed(t *testing.T) {
	const fails = "INSERT INTO t VALUES (1)"
	h := withTable(t, Options{})
	c := h.client()
	c.expect("SQLITE_CONSTRAINT", sequence("BEGIN;"+fails+"; COMMIT"))
	c.expect("SQLITE_ABORT", insertTwo)
	c.expect("ok 1", sequence("BEGIN; COMMIT"), all)

	c.expect("ok SQLITE_CONSTRAINT", "BEGIN", sequence(fails+"; COMMIT"))
	c.expect("SQLITE_ABORT ok 1", insertTwo, "ROLLBACK", all)

	// The first statement of a transaction() shares a batch with its BEGIN.
	batch := `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN"}},{"stmt":{"sql":"` + fails + `"}}]}}`
	c.expect("ok 1 ok", batch, all, "COMMIT")

	c.expectFrom(stock.GoDriver, "ok", "BEGIN")
	c.expectFrom(stock.GoDriver, "ok", strings.Replace(batch, "BEGIN", insertTwo, 1))
	c.expectFrom(stock.GoDriver, "SQLITE_ABORT", "COMMIT")
	h.expect("1", all)
}

func TestAScriptThatFailsSaysIfItHasCommittedAnything(t *testing.T) {
	h := withTable(t, Options{})
	for script, want := range map[string]bool{"BEGIN; INSERT INTO t VALUES (3)": false, "SELECT 1": false, insertTwo: true} {
		got := string((<-h.client().send(sequence(script + "; INSERT INTO t VALUES (1)"))).Body)
		if strings.Contains(got, `have committed","not_undone":true`) != want {
			t.Errorf("%s got %s", script, got)
		}
	}
}

func TestACallThatStartedOverIsNeverSaidToBeLost(t *testing.T) {
	c := withTable(t, Options{}).begin()
	<-c.send(sequence("ROLLBACK; BEGIN; " + insertTwo + "; COMMIT"))
	c.again().expect("OUTCOME_UNKNOWN", "COMMIT")
	c.expect("OUTCOME_UNKNOWN OUTCOME_UNKNOWN 1,2", "ROLLBACK", "ROLLBACK", all)
}

func TestARefillThatIgnoresTheRefusalOfItsPragmaKeepsTheChildren(t *testing.T) {
	for _, from := range []stock.Client{stock.GoDriver, stock.Native, stock.Serverless} {
		h := newFamily(t, "CASCADE")
		same, other := h.client(), h.client()
		same.expectFrom(from, "SQLITE_MISUSE", "PRAGMA foreign_keys = OFF")
		for _, c := range []*client{same, other, other} {
			c.expectFrom(from, "SQLITE_CONSTRAINT", "DELETE FROM p")
		}
		h.expect("1 ok ok 0", "SELECT count(*) FROM c", "PRAGMA foreign_keys = ON", "DELETE FROM p", "SELECT count(*) FROM c")
	}
}

func TestNoWriteJoinsAScriptWithoutItsCommit(t *testing.T) {
	h := withTable(t, Options{})
	c := h.client()
	for _, script := range []string{"BEGIN; DELETE FROM t", "SAVEPOINT s; SELECT 1", "BEGIN; COMMIT; BEGIN; DELETE FROM t"} {
		c.expectFrom(stock.Serverless, "SQLITE_MISUSE", sequence(script))
		c.expectFrom(stock.Serverless, "SQLITE_ABORT", insertTwo) // which may be meant for that transaction
		c.expectFrom(stock.Serverless, "ok 1", "ROLLBACK", all)
	}
	for _, script := range []string{"BEGIN;", "SAVEPOINT s;" + insertTwo, "COMMIT"} {
		c.expectFrom(stock.Serverless, "ok", sequence(script))
	}
	h.expect("1,2", all)
}

func TestNothingCommitsBehindABeginThatWasNeverStored(t *testing.T) {
	c := withTable(t, Options{}).client()
	refused := Failure(Call{Body: body("", `{"type":"store_sql","sql_id":1,"sql":"BEGIN"}`)}, hrana.CodeNotApplied, "")
	c.baton = string(hrana.BatonOf(refused, false))
	c.expect("SQL_NOT_FOUND NOT_APPLIED", `{"type":"execute","stmt":{"sql_id":1}}`, insertTwo)
}

func TestOnlyAnInsertGivesTheNativeClientARowid(t *testing.T) {
	withTable(t, Options{}).client().expectFrom(stock.Native, "ok SQLITE_MISUSE",
		"UPDATE t SET a = 5", "INSERT INTO t VALUES (last_insert_rowid())")
}
