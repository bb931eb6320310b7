package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/stock"
)

const (
	storesRowID   = "INSERT INTO t VALUES (last_insert_rowid() + 100)"
	storesChanges = "INSERT INTO t VALUES (changes() + 200)"
	readsRowID    = "SELECT last_insert_rowid()"
)

// noArgs is how @libsql/client ends a statement that has none.
const noArgs = `,"args":[],"named_args":[],"want_rows":true`

func executeOf(sql string) string {
	return `{"type":"execute","stmt":{"sql":` + quote(sql) + noArgs + "}}"
}

func batchOf(statements ...string) string {
	var steps []string
	for _, sql := range statements {
		steps = append(steps, `{"stmt":{"sql":`+quote(sql)+noArgs+`}}`)
	}
	return `{"type":"batch","batch":{"steps":[` + strings.Join(steps, ",") + `]}}`
}

func TestACounterThatEndedWithItsStreamIsRefused(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	for _, sql := range []string{
		storesRowID, storesChanges, readsRowID, "SELECT changes()", `SELECT a FROM t WHERE rowid = "Last_Insert_Rowid" ( )`,
		"WITH new AS (SELECT last_insert_rowid() AS id) UPDATE t SET a = (SELECT id FROM new)",
	} {
		h.expect("SQLITE_MISUSE ok", executeOf(sql), closeStream)
		if !strings.HasPrefix(sql, "SELECT") {
			h.expect("SQLITE_MISUSE ok", sequence("SELECT 1;"+sql), closeStream)
		}
		h.client().check(h.submit(Call{Kind: Socket, Body: MarkLast(body("", executeOf(sql)))}), "SQLITE_MISUSE")
		for _, from := range []stock.Client{stock.GoDriver, stock.Native, stock.Serverless} {
			h.client().expectFrom(from, "SQLITE_MISUSE", sql)
		}
		transaction := h.client()
		transaction.expect("ok", batchOf("BEGIN", "SELECT 1"))
		transaction.expect("SQLITE_MISUSE ok", sql, "COMMIT")
	}
	h.expect("ok SQLITE_MISUSE ok", "UPDATE t SET a = 1", storesRowID, closeStream)
	h.expect("ok SQLITE_MISUSE ok", "BEGIN", storesRowID, "COMMIT")
	h.expect("1", all)
}

func TestACounterThatItsStreamHasSetIsUsed(t *testing.T) {
	t.Parallel()
	const ignored = "INSERT OR IGNORE INTO t VALUES (1)"
	h := withTable(t, Options{})
	h.expect("ok ok ok", insertTwo, storesRowID, closeStream)
	h.expect("ok ok", sequence(ignored+"; INSERT INTO t SELECT last_insert_rowid() WHERE changes()"), closeStream)
	h.client().expectFrom(stock.GoDriver, "ok 0,0", "DELETE FROM t WHERE 0", "SELECT changes(), last_insert_rowid()")
	h.expect("4 ok", "INSERT INTO t VALUES (3) RETURNING last_insert_rowid()", closeStream)
	const isNew = "INSERT INTO t (rowid, a) VALUES (4, 3) ON CONFLICT DO UPDATE SET a = a RETURNING rowid = last_insert_rowid()"
	h.expect("0 ok", executeOf(isNew), closeStream)
	h.expect("SQLITE_MISUSE ok", executeOf(storesRowID+" RETURNING last_insert_rowid()"), closeStream)
	h.expect("changes() ok", executeOf("SELECT 'changes()'"), closeStream)
	h.expect("0 ok", readsRowID, closeStream) // from a program that speaks Hrana

	transaction := h.client()
	transaction.expectFrom(stock.GoDriver, "ok", "BEGIN")
	transaction.expectFrom(stock.GoDriver, "ok", ignored)
	transaction.expectFrom(stock.GoDriver, "0 ok ok", readsRowID, storesChanges, "COMMIT")

	held := h.client() // by a program that knows it to be new
	held.expect("0 ok", executeOf(readsRowID), "DELETE FROM t WHERE changes()")
	h.expect("ok", storesRowID)

	h.expect("ok ok", "CREATE TRIGGER g AFTER INSERT ON t WHEN new.a = 4 BEGIN "+storesRowID+"; END", closeStream)
	h.expect("ok ok", "INSERT INTO t VALUES (4)", closeStream)
	h.expect("1,2,3,4,100,102,107,200", all)
}

const indirectCounters = `
	CREATE TABLE entries (id INTEGER PRIMARY KEY, n);
	CREATE TABLE lines (entry DEFAULT (last_insert_rowid()), n DEFAULT (changes()));
	CREATE VIEW latest AS SELECT last_insert_rowid() AS id;
	CREATE VIEW counted AS SELECT changes() AS n;
	CREATE TRIGGER names_row INSTEAD OF INSERT ON latest BEGIN
		DELETE FROM t WHERE 0; INSERT INTO lines VALUES (last_insert_rowid(), 0);
	END;
	CREATE TRIGGER counts_rows INSTEAD OF INSERT ON counted BEGIN
		SELECT 1; INSERT INTO lines VALUES (0, changes());
	END`

func TestACounterIsRefusedThroughAViewATriggerOrADefault(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	h.expect("ok ok", sequence(indirectCounters), closeStream)
	for _, sql := range []string{
		"INSERT INTO lines (n) VALUES (0)", "INSERT INTO lines SELECT id, 0 FROM latest", "INSERT INTO latest VALUES (0)",
		"INSERT INTO lines (entry) VALUES (0)", "INSERT INTO lines SELECT 0, n FROM counted", "INSERT INTO counted VALUES (0)",
		"SELECT * FROM latest", "SELECT * FROM counted", "CREATE TABLE copy AS SELECT * FROM latest",
		"INSERT OR FAIL INTO lines VALUES (0, 0), (0, (SELECT n FROM counted))",
	} {
		h.expect("SQLITE_MISUSE ok", executeOf(sql), closeStream)
		h.client().check(h.submit(Call{Kind: Socket, Body: body("", executeOf(sql))}), "SQLITE_MISUSE") // ahead of its close
		transaction := h.client()
		transaction.expectFrom(stock.GoDriver, "ok", "BEGIN")
		transaction.expectFrom(stock.GoDriver, "SQLITE_MISUSE ok", sql, "COMMIT")
	}
	h.expect("0", "SELECT count(*) FROM lines")

	h.client().expectFrom(stock.GoDriver, "ok", "INSERT INTO lines VALUES (5, 5)")
	h.client().expectFrom(stock.GoDriver, "ok ok", "INSERT INTO entries VALUES (17, 0)", "INSERT INTO lines DEFAULT VALUES")
	h.expect("5,5,17,1", "SELECT * FROM lines")
}

func TestATriggerUsesTheCountersThatItsStatementHasSet(t *testing.T) {
	t.Parallel()
	const post, after = "INSTEAD OF INSERT ON v BEGIN ", "AFTER INSERT ON entries BEGIN "
	const line = "INSERT INTO lines VALUES (last_insert_rowid());"
	const upsert = "update lines SET n = n + 1; INSERT INTO lines SELECT 1 WHERE changes() = 0;"
	for _, c := range []struct{ trigger, sql, want string }{
		{post + "INSERT INTO entries VALUES (new.id);" + line, "INSERT INTO v VALUES (17), (18)", "17,18 0"},
		{after + line, "INSERT INTO entries VALUES (17)", "17 17"},
		{after + line, "INSERT INTO entries VALUES (0)", "0 0"},
		{after + upsert, "INSERT INTO entries VALUES (17), (18)", "2 18"},
		{post + "/* none */ INSERT INTO entries SELECT 1 WHERE 0;" + line, "INSERT INTO v VALUES (17)", "0 0"},
		{"BEFORE INSERT ON entries WHEN new.id < 0 BEGIN " + line, "INSERT INTO entries VALUES (17)", " 17"},
	} {
		h := newFake(t, Options{})
		h.expect("ok ok", sequence("CREATE TABLE entries (id INTEGER PRIMARY KEY); CREATE TABLE lines (n);"+
			"CREATE VIEW v AS SELECT * FROM entries; CREATE TRIGGER g "+c.trigger+" END"), closeStream)
		h.client().expectFrom(stock.GoDriver, "ok "+c.want, c.sql, "SELECT ifnull(group_concat(n), '') FROM lines", readsRowID)
	}
}

func TestATriggerDoesNotTakeTheCountersOfTheOneBeforeForSet(t *testing.T) {
	t.Parallel()
	const writes = "INSERT INTO entries VALUES (17);"
	for _, c := range []struct{ first, second, want string }{
		{writes, "INSERT INTO lines VALUES (last_insert_rowid());", "SQLITE_MISUSE "},
		{writes + "SELECT 1;", "SELECT 1; INSERT INTO lines VALUES (last_insert_rowid());", "SQLITE_MISUSE "},
		{writes, "INSERT INTO lines VALUES (changes());", "SQLITE_MISUSE "},
		{writes, "INSERT INTO entries VALUES (18); INSERT INTO lines VALUES (last_insert_rowid());", "ok 18"},
		{writes, "INSERT INTO entries SELECT 1 WHERE 0; INSERT INTO lines VALUES (last_insert_rowid() + changes());", "ok 0"},
	} {
		h := newFake(t, Options{})
		h.expect("ok ok", sequence("CREATE TABLE entries (id INTEGER PRIMARY KEY); CREATE TABLE lines (n);"+
			"CREATE VIEW v AS SELECT * FROM entries; CREATE TRIGGER nested BEFORE INSERT ON entries BEGIN SELECT 1; END;"+
			"CREATE TRIGGER second INSTEAD OF INSERT ON v BEGIN "+c.second+" END;"+ // the later runs first
			"CREATE TRIGGER first INSTEAD OF INSERT ON v BEGIN "+c.first+" END"), closeStream)
		h.client().expectFrom(stock.GoDriver, c.want, "INSERT INTO v VALUES (0)", "SELECT ifnull(group_concat(n), '') FROM lines")
	}
}

func TestTotalChangesIsRefusedAloneOnANewStream(t *testing.T) {
	t.Parallel()
	const total = "SELECT total_changes()"
	h := withTable(t, Options{})
	for _, sql := range []string{total, "INSERT INTO t VALUES (total_changes() + 100)"} {
		h.expect("SQLITE_MISUSE ok", executeOf(sql), closeStream)
		for _, from := range []stock.Client{stock.GoDriver, stock.Native, stock.Serverless} {
			h.client().expectFrom(from, "SQLITE_MISUSE", sql)
		}
	}
	h.expect("0 ok", total, closeStream) // from a program that speaks Hrana
	h.client().expectFrom(stock.GoDriver, "0 ok 1", total, insertTwo, total)
	transaction := h.client()
	transaction.expectFrom(stock.GoDriver, "ok", "BEGIN")
	transaction.expectFrom(stock.GoDriver, "0", total)
	transaction.expectFrom(stock.GoDriver, "ok 1 ok", "INSERT INTO t VALUES (3)", total, "COMMIT")
}
