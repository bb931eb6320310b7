package database

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSQLCannotLeaveItsDatabase(t *testing.T) {
	h := withTable(t, Options{})
	h.keyed("k").expect("ok ok", "CREATE VIRTUAL TABLE docs USING fts5(body)", closeStream)
	outside := filepath.Join(t.TempDir(), "outside.db")
	for _, sql := range []string{
		"ATTACH '" + outside + "' AS o", "ATTACH ':memory:' AS o", "ATTACH '' AS o",
		"ATTACH 'ma' || 'in' AS o", "DETACH main",
		"VACUUM INTO '" + outside + "'", "VACUUM main INTO 'main'", "VACUUM INTO ''",

		"CREATE TEMP TABLE t(a)", "CREATE TABLE temp.t(a)", `CREATE TABLE "TEMP".t AS SELECT 1`,
		"CREATE TEMP VIEW t AS SELECT 1", "CREATE VIEW temp.t AS SELECT 1",
		"CREATE TEMP TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END",
		"CREATE TRIGGER temp.g AFTER INSERT ON main.t BEGIN SELECT 1; END",
		"CREATE VIRTUAL TABLE temp.t USING fts5(a)", "ANALYZE temp",

		"SELECT load_extension('x')", "SELECT FTS3_TOKENIZER('simple')",

		"PRAGMA writable_schema = on", "PRAGMA max_page_count = 999999999", "PRAGMA schema_version = 1",
		"PRAGMA temp_store_directory = '/'", "PRAGMA hard_heap_limit = 1",
		"PRAGMA case_sensitive_like = 1", "PRAGMA reverse_unordered_selects = 1",
		"SELECT * FROM pragma_hard_heap_limit",

		// The first two have the very text of statements that the leader has compiled for itself.
		"INSERT INTO libsql_flotilla_keys (id, hash, at, record) VALUES (?, ?, ?, ?)",
		"DELETE FROM libsql_flotilla_keys WHERE id <= ?", "DELETE FROM libsql_flotilla_keys",
		"UPDATE LIBSQL_FLOTILLA_KEYS SET at = 0",
		"DROP TABLE libsql_flotilla_keys", "ALTER TABLE libsql_flotilla_keys RENAME TO mine",
		"ALTER TABLE t RENAME TO libsql_flotilla_migrations",
		"ALTER TABLE docs RENAME TO '_Flotilla'",
		"ALTER TABLE t RENAME TO \uFEFF_flotilla_x", "CREATE TABLE [_flotilla_x](a)",
		"CREATE VIEW libsql_flotilla_migrations AS SELECT 1", "CREATE INDEX _flotilla_x ON t(a)",
		"CREATE VIRTUAL TABLE _flotilla USING fts5(a)",
		"CREATE UNIQUE INDEX i ON libsql_flotilla_keys(at)",
		"CREATE TRIGGER g BEFORE INSERT ON libsql_flotilla_keys BEGIN SELECT RAISE(IGNORE); END",
		"CREATE TABLE c(a REFERENCES libsql_flotilla_keys(id))",
		"ALTER TABLE t ADD COLUMN b REFERENCES libsql_flotilla_keys(id)",
	} {
		h.expect("SQLITE_AUTH SQLITE_AUTH", sql, sequence(sql))
	}
	for _, sql := range []string{
		"UPDATE sqlite_schema SET sql = ''", "DELETE FROM docs_data", "SELECT * FROM sqlite_stmt",
		"SELECT * FROM sqlite_dbpage", "SELECT readfile('/etc/passwd')",
	} {
		h.expect("SQLITE_ERROR", sql)
	}
	if _, err := os.Stat(outside); err == nil {
		t.Error("a file was made")
	}
	h.expect("0 memory 1", "SELECT count(*) FROM temp.sqlite_schema", "PRAGMA journal_mode", all)
}

func TestSystemAccessIsNotInherited(t *testing.T) {
	h := withTable(t, Options{})
	system := &client{h: h, call: Call{System: true}}
	const write = "INSERT INTO _flotilla_x VALUES (1)"
	system.expect("ok ok", "CREATE TABLE _flotilla_x(a)", write)
	h.expect("SQLITE_AUTH 1", write, "SELECT * FROM _flotilla_x")
	h.expect("ok", "CREATE TRIGGER g AFTER DELETE ON t BEGIN DELETE FROM _flotilla_x; END")
	h.expect("SQLITE_AUTH", "DELETE FROM t")
	system.expect("SQLITE_AUTH", "DELETE FROM t")
}

func TestReadOnlyMeansIt(t *testing.T) {
	h := withTable(t, Options{})
	h.expect("ok ok ok", "CREATE VIRTUAL TABLE old USING fts4(a)",
		"INSERT INTO old VALUES ('x')", "INSERT INTO old VALUES ('y')")
	h.expect("ok", "UPDATE t SET a = 1") // cached, and so no longer authorized
	var before uint64
	h.set(func() { before = h.groups[1].index })
	for _, sql := range []string{
		"UPDATE t SET a = 1", counted + "DELETE FROM t", "INSERT INTO t VALUES (2) RETURNING a",
		"CREATE TABLE u(a)", "DROP TABLE t", "VACUUM", "ANALYZE", "REINDEX",
		"PRAGMA user_version = 1", "PRAGMA incremental_vacuum", "PRAGMA optimize(0xfffe)",
		"SELECT * FROM pragma_optimize(0xfffe)", "SELECT optimize(old) FROM old LIMIT 1",
		"INSERT INTO old(old) VALUES ('rebuild')",
	} {
		reader := &client{h: h, call: Call{ReadOnly: true}}
		reader.read(reader.send(sql, sequence("BEGIN;"+sql), "COMMIT", closeStream))
		h.client().read(h.client().send("BEGIN READONLY", sql, "COMMIT", closeStream))
		h.set(func() {
			if h.groups[1].index != before {
				t.Errorf("%s wrote", sql)
				before = h.groups[1].index
			}
		})
	}
	h.expect("1", all)
}

func TestAGreedyStatementFailsAlone(t *testing.T) {
	h := withTable(t, Options{MaxMemory: 32 << 20, MaxResultSize: 1 << 20})
	for sql, want := range map[string]string{
		counted + "SELECT randomblob(1e7) FROM n ORDER BY 1":     "SQLITE_NOMEM",
		counted + "INSERT INTO t SELECT randomblob(3000) FROM n": "SQLITE_NOMEM",
		"SELECT zeroblob(1000000000)":                            "SQLITE_TOOBIG",
		counted + "SELECT i FROM n":                              "RESPONSE_TOO_LARGE",
		"INSERT INTO t VALUES (2) RETURNING zeroblob(2000000)":   "RESPONSE_TOO_LARGE",
	} {
		h.expect(want, sql)
		h.expect("1 ok", all, "PRAGMA integrity_check")
	}
	h.set(func() { h.settings.MaxSize = 1 << 20 })
	h.expect("SQLITE_FULL 1", "INSERT INTO t VALUES (zeroblob(1000000))", all)
	h.set(func() { h.settings.MaxSize = 0 })
	h.expect("ok", "INSERT INTO t VALUES (zeroblob(1000000))")
}

// Each of these ended the process under SQLite 3.40.
func TestEndlessNestingFailsAlone(t *testing.T) {
	// A schema must load in half of the memory, and these views need more than 64 MiB.
	nestEndlessly(t, 128<<20, "SQLITE_TOOBIG SQLITE_TOOBIG")
	nestEndlessly(t, 256<<20, "ok ok")
}

func nestEndlessly(t *testing.T, memory int64, creation string) {
	h := withTable(t, Options{MaxMemory: memory})
	h.expect("ok ok", "CREATE VIRTUAL TABLE d USING fts5(a)", "INSERT INTO d VALUES ('a')")
	views := []string{"BEGIN; CREATE VIEW v0 AS SELECT 1 AS a"}
	for i := range 100 {
		view := fmt.Sprintf("CREATE VIEW v%d AS WITH c0 AS (SELECT a FROM v%d)", i+1, i)
		for k := range 300 {
			view += fmt.Sprintf(", c%d AS (SELECT a FROM c%d)", k+1, k)
		}
		views = append(views, view+" SELECT a FROM c300")
	}
	h.expect(creation, sequence(strings.Join(views, ";")), "COMMIT")
	for _, sql := range []string{
		"SELECT * FROM v100",
		"SELECT json_set('{}', '$' || replace(hex(zeroblob(1000000)), '00', '.a'), 1)",
		"SELECT * FROM d('a' || replace(hex(zeroblob(300000)), '00', ' NOT b'))",
	} {
		if got := h.client().read(h.client().send(sql)); !strings.HasPrefix(got, "SQLITE_") {
			t.Errorf("%s: %.80s", sql, got)
		}
	}
	h.expect("1", all)
}

func TestALargeSortSpillsToATemporaryFile(t *testing.T) {
	h := newFake(t, Options{MaxMemory: 64 << 20})
	h.expect("20000", counted+"SELECT count(length(b)) FROM (SELECT randomblob(2000) AS b "+
		"FROM (SELECT i FROM n LIMIT 20000) GROUP BY 1)")
}

func TestTheTimeLimit(t *testing.T) {
	h := newFake(t, Options{MaxCallTime: 300 * time.Millisecond})
	h.expect("SQLITE_INTERRUPT", endless)
	h.limitCalls(time.Hour)
	a := h.client()
	a.expect("ok ok", "BEGIN", "CREATE TABLE t(a)")
	h.limitCalls(300 * time.Millisecond)
	a.expect("SQLITE_INTERRUPT SQLITE_ABORT", endless, "COMMIT")
	h.limitCalls(time.Hour)
	a.expect("ok SQLITE_ERROR", "ROLLBACK", all)
}
