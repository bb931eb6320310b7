package database

import "testing"

// Streams share a connection and its statements. The answers that these tests expect are those of
// stock SQLite, with a connection for each stream and every statement compiled afresh.

func TestChangesInATriggerCountsItsOwnStatements(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	a.expect("ok", sequence(`
		CREATE TABLE tally(a, n);
		CREATE TABLE words(a);
		CREATE TRIGGER g AFTER INSERT ON words BEGIN
			UPDATE tally SET n = n + 1 WHERE a = new.a;
			INSERT INTO tally SELECT new.a, 1 WHERE changes() = 0;
		END`))
	a.expect("ok ok ok x,2", "INSERT INTO t VALUES (2)",
		"INSERT INTO words VALUES ('x')", "INSERT INTO words VALUES ('x')", "SELECT * FROM tally")
}

func TestChangesAfterATriggerIsNotAnotherStreams(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	a.expect("ok ok", sequence(`
		CREATE TABLE log(a);
		CREATE TABLE seen(n);
		CREATE TRIGGER g AFTER INSERT ON seen BEGIN INSERT INTO log VALUES (changes()); END`),
		"INSERT INTO t VALUES (2), (3)")
	h.expect("ok", "UPDATE t SET a = a")
	a.expect("ok 2,2 2,2 6", "INSERT INTO seen SELECT changes() FROM t LIMIT 2",
		"SELECT n FROM seen", "SELECT a FROM log", "SELECT total_changes()")
}

// SQLite checks a statement against the schema only if it reads or writes the file.
func TestCachedStatementsFollowTheSchema(t *testing.T) {
	h := withTable(t, Options{})
	const plan = "EXPLAIN QUERY PLAN SELECT b FROM u WHERE b = 1"
	h.expect("ok", sequence("CREATE TABLE u(b); CREATE INDEX i ON u(b)"))
	indexed := h.client().read(h.client().send(plan))
	h.expect("ok", "DROP INDEX i")
	if h.client().read(h.client().send(plan)) == indexed {
		t.Error("the plan uses an index that was dropped")
	}
	h.expect("ok SQLITE_ERROR", "DROP TABLE u", plan)

	const read, drop = "SELECT * FROM v", "DROP VIEW IF EXISTS v"
	h.expect("ok 1", "CREATE VIEW v AS SELECT 1", read)
	h.expect("ok ok ok ok 1", "BEGIN", drop, drop, "ROLLBACK", read)
	h.expect("ok ok 2", drop, "CREATE VIEW v AS SELECT 2", read)

	const each = "SELECT count(*) FROM json_each"
	h.expect("0 ok 1", each, "CREATE TABLE json_each AS SELECT 1", each)
}

// SQLite sets these flags while it compiles the PRAGMA.
func TestASettingThatDoesNotRunHasNoEffect(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("ok", "CREATE TABLE child(a REFERENCES t(a))")
	const orphan = "INSERT INTO child VALUES (7)"
	for _, setting := range []string{"foreign_keys = OFF", "defer_foreign_keys = ON"} {
		setting = "PRAGMA " + setting
		for request, want := range map[string]string{
			setting + "; SELECT 1":                             "SQL_MANY_STATEMENTS",
			`{"type":"describe","sql":` + quote(setting) + "}": "ok",
			`{"type":"execute","stmt":{"sql":` + quote(setting) +
				`,"args":[{"type":"null"}]}}`: "ARGS_INVALID",
		} {
			h.expect(want+" 1 0", request, "PRAGMA foreign_keys", "PRAGMA defer_foreign_keys")
		}
	}
	a := h.client()
	a.read(a.send("PRAGMA foreign_keys = OFF", orphan, "EXPLAIN PRAGMA foreign_keys = ON"))
	h.expect("SQLITE_CONSTRAINT", orphan)
}

func TestNothingCanBeLeftInTheTemporaryDatabase(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("SQLITE_AUTH SQLITE_AUTH",
		"PRAGMA temp.user_version = 7", `PRAGMA "TEMP".application_id = 7`)
	h.expect("0 0 ok",
		"PRAGMA temp.user_version", "PRAGMA temp.application_id", "PRAGMA temp.table_info(t)")
}
