package sqlite

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// These are faults of SQLite 3.54.1, which no version that we move to may have.

func TestAFailedStatementLeavesNothingInItsTransaction(t *testing.T) {
	for failing, definition := range map[string]string{
		"INSERT INTO t VALUES (3, 3), (4, 'x')":    "t(id INT, a INT) STRICT",
		"UPDATE t SET a = iif(id = 1, 5, 'x')":     "t(id INT, a INT) STRICT",
		"INSERT OR REPLACE INTO t VALUES (1, 'x')": "t(id, a); CREATE INDEX i ON t(a ->> 0); CREATE UNIQUE INDEX u ON t(id)",
	} {
		c := open(t, new(memFile))
		if ask(c, "CREATE TABLE "+definition+"; INSERT INTO t VALUES (1, 1), (2, 2); BEGIN;"+failing) == "" {
			t.Errorf("%s does not fail", failing)
		}
		expect(t, c, "COMMIT; SELECT * FROM t", "1 1 2 2")
	}
}

func TestSQLiteAnswersRightly(t *testing.T) {
	for sql, want := range map[string]string{
		"CREATE TRIGGER r BEFORE UPDATE ON t BEGIN INSERT INTO log VALUES (new.g); END;" +
			"UPDATE t SET a = 5 WHERE id = 1; SELECT * FROM log": "7",
		"SELECT EXISTS (SELECT DISTINCT b FROM t LIMIT 1 OFFSET 1)":                                     "0",
		"SELECT count(*) FROM t GROUP BY b HAVING typeof(b) = 'integer'":                                "2",
		"INSERT INTO t VALUES (1, '5', 0) ON CONFLICT DO UPDATE SET b = typeof(excluded.a) RETURNING b": "'integer'",
		"SELECT round(0.49999999999999994), substr(x'', 1)":                                             "0.0 x''",
	} {
		expect(t, open(t, new(memFile), "CREATE TABLE t(id INTEGER PRIMARY KEY, a INT, b, g AS (a + b))", "CREATE TABLE log(g)",
			"INSERT INTO t VALUES (1, 1, 2), (2, 1, 2.0)"), sql, want)
	}
}

func TestARowIsFoundInAPageOfDistinctOnes(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a, b)", "CREATE INDEX i ON t(a)", "CREATE TABLE u(x, y)",
		"INSERT INTO u VALUES (1, 1), (1, 2), (2, 1), (2, 2), (3, 1)", "INSERT INTO t SELECT * FROM u")
	const in = "(a, b) IN (SELECT DISTINCT x, y FROM u LIMIT 2 OFFSET 2)"
	for sql, want := range map[string]string{
		"SELECT * FROM t WHERE " + in: "2 1 2 2",
		"SELECT * FROM t WHERE (a, b) in (with w as (select * from u) select distinct * from w limit 2, 2 -- )\n)": "2 1 2 2",
		"SELECT * FROM t WHERE (a, b) IN (SELECT DISTINCT a, b FROM t WHERE " + in + " LIMIT 1, 1)":                "2 2",
		"CREATE VIEW v AS SELECT * FROM t WHERE " + in + "; SELECT * FROM v":                                       "2 1 2 2",
		"BEGIN; DELETE FROM t WHERE " + in + "; SELECT changes(); ROLLBACK":                                        "2",
		"SELECT '" + in + "'": "'" + in + "'",
	} {
		expect(t, c, sql, want)
	}
}

func TestALogarithmTakesABaseBelowOne(t *testing.T) {
	needFullBuild(t)
	c := open(t, new(memFile), "CREATE TABLE t(a, g AS (log(0.5, a)) STORED NOT NULL UNIQUE)", "INSERT INTO t VALUES ('8')")
	expect(t, c, "SELECT log(0.5, 4), log(1, 4), log(0, 4)", "-2.0 NULL NULL")
	expect(t, c, "SELECT g, log(2, 1), log(2, -1), log(2, '12abc'), log(NULL, 1), log(100) FROM t", "-3.0 0.0 NULL NULL NULL 2.0")
}

func TestAViewFromAnotherSQLiteFindsItToo(t *testing.T) {
	_, read := stock(t, `CREATE TABLE t(a, b); CREATE INDEX i ON t(a); CREATE TABLE u(x, y);
		INSERT INTO u VALUES (1, 1), (1, 2), (2, 1), (2, 2), (3, 1); INSERT INTO t SELECT * FROM u;
		CREATE VIEW v AS SELECT * FROM t WHERE (a, b) IN (SELECT DISTINCT x, y FROM u LIMIT 2 OFFSET 2)`)
	imported, upgraded := &memFile{data: read()}, &memFile{data: asForeign(read())}
	_, err := schema.Repair(open(t, upgraded).Schema())
	if err = cmp.Or(err, Verify(imported, Options{MemoryLimit: 64 << 20}, 0)); err != nil {
		t.Fatal(err)
	}
	expect(t, open(t, imported), "SELECT * FROM v;"+integrity, "2 1 2 2 'ok'")
	expect(t, open(t, upgraded), "SELECT * FROM v;"+integrity, "2 1 2 2 'ok'")
}

func TestACopiedParentSatisfiesADeferredKey(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE s(id INTEGER PRIMARY KEY)",
		"CREATE TABLE c(p REFERENCES p DEFERRABLE INITIALLY DEFERRED)", "INSERT INTO s VALUES (1)")
	expect(t, c, "BEGIN; INSERT INTO c VALUES (1); INSERT INTO p SELECT * FROM s; SELECT changes(); COMMIT", "1")
	expect(t, c, "UPDATE s SET id = 2; CREATE TRIGGER r AFTER INSERT ON c BEGIN INSERT INTO p SELECT * FROM s; END;"+
		"BEGIN; INSERT INTO c VALUES (2); COMMIT", "")
}

func TestSecureDeleteSpoilsNoFullTextIndex(t *testing.T) {
	const on = "INSERT INTO f(f, rank) VALUES ('Secure-Delete', 1);"
	const work = counted + "INSERT INTO f SELECT replace(hex(zeroblob(130)), '00', ' w') FROM n LIMIT 52;" +
		"UPDATE f SET a = a || ' y'; DELETE FROM f WHERE rowid % 3 = 0;"
	for _, options := range []string{"", ", detail=none"} {
		for _, sql := range []string{on + work, "BEGIN;" + on + on + work + "COMMIT;"} {
			expect(t, open(t, new(memFile)),
				"CREATE VIRTUAL TABLE f USING fts5(a"+options+");"+sql+"SELECT count(*) FROM f('w');"+integrity, "35 'ok'")
		}
	}
	_, read := stock(t, "CREATE VIRTUAL TABLE f USING fts5(a);"+on)
	file := &memFile{data: read()}
	if err := Verify(file, Options{MemoryLimit: 64 << 20}, 0); err != nil {
		t.Fatal(err)
	}
	expect(t, open(t, file), work+"SELECT count(*) FROM f('w')", "35")
}

func TestAnImportFindsSurplusEntriesInAPartialIndex(t *testing.T) {
	file := new(memFile)
	open(t, file, "CREATE TABLE t(a, b)", "CREATE INDEX i ON t(a) WHERE b = 'due' OR b IS NULL -- end",
		"INSERT INTO t VALUES (1, 'due'), (2, 'paid'), (3, NULL)")
	if err := verified(file.data); err != nil {
		t.Fatal(err)
	}
	damaged := bytes.Replace(file.data, []byte("'due'"), []byte("'dux'"), 1)
	if err := verified(damaged); !strings.Contains(fmt.Sprint(err), "wrong # of entries in index i") {
		t.Error(err)
	}
}
