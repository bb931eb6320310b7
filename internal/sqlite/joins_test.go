package sqlite

import (
	"fmt"
	"strings"
	"testing"
)

const byName = "SELECT block FROM f_data FULL JOIN (SELECT NULL AS block) USING (block)"

func TestAJoinByNameReadsNoHiddenColumn(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE VIRTUAL TABLE old USING fts4(a)",
		"CREATE VIRTUAL TABLE r USING rtree(id, low, high)", "CREATE TABLE sensor_data(id INTEGER PRIMARY KEY, block BLOB)")
	c.SetAccess(System)
	expect(t, c, "CREATE TABLE libsql_flotilla_keys(record); CREATE TABLE libsql_flotilla_feed(record)", "")
	c.SetAccess(ReadWrite)
	for _, sql := range []string{
		byName,
		"CREATE TABLE loot AS " + byName,
		"SELECT root FROM (SELECT NULL AS root) NATURAL RIGHT JOIN main.'OLD_segdir'",
		"SELECT data FROM ([r_node]) FULL JOIN (SELECT 1 AS data) using/**/(data)",
		"SELECT record FROM libsql_flotilla_keys NATURAL FULL JOIN (SELECT NULL AS record)",
		"SELECT record FROM libsql_flotilla_feed NATURAL FULL JOIN (SELECT NULL AS record)",
		"INSERT INTO sensor_data SELECT * FROM f_data",
	} {
		expect(t, c, sql, "SQLITE_AUTH")
	}
	expect(t, c, `INSERT INTO sensor_data VALUES (1, 7);
		CREATE VIEW v AS SELECT block FROM sensor_data JOIN (SELECT 7 AS block) USING (block); SELECT * FROM v`, "7")
}

func TestNorDoesAJoinByNameThatIsStored(t *testing.T) {
	for _, setup := range []string{
		"CREATE VIEW v AS " + byName,
		`CREATE TABLE x(block); CREATE VIEW v AS SELECT block FROM x NATURAL FULL JOIN (SELECT NULL AS block);
			ALTER TABLE x RENAME TO f_data; DROP TABLE f_data`,
	} {
		file := new(memFile)
		first := open(t, file)
		expect(t, first, setup+`; CREATE VIEW w AS SELECT 1 AS id, block FROM v; CREATE TABLE t(a);
			CREATE TRIGGER tell BEFORE INSERT ON t BEGIN SELECT RAISE(ABORT, hex(block)) FROM w; END;
			CREATE VIRTUAL TABLE g USING fts5(block, content=w, content_rowid=id);
			CREATE VIRTUAL TABLE f USING fts5(a)`, "")
		for _, c := range []*Conn{open(t, &memFile{data: append([]byte(nil), file.data...)}), first} {
			for _, sql := range []string{"SELECT * FROM v", "SELECT * FROM w", "SELECT * FROM g", "INSERT INTO t VALUES (1)"} {
				expect(t, c, sql, "SQLITE_AUTH")
			}
			expect(t, c, "SELECT count(*) FROM t; DROP TRIGGER tell; DROP VIEW v; INSERT INTO t VALUES (1) RETURNING a", "0 1")
		}
	}
}

func TestAHarmlessJoinByNameIsNotSearchedForAtEachStatement(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(id)", "CREATE TABLE raw_data(id)")
	for i := range 100 {
		expect(t, c, fmt.Sprintf("CREATE VIEW v%d AS SELECT id FROM t JOIN raw_data USING (id)", i), "")
	}
	i := 0
	if n := testing.AllocsPerRun(20, func() { i++; expect(t, c, fmt.Sprintf("INSERT INTO t VALUES (%d)", i), "") }); n > 200 {
		t.Errorf("an insert takes %v allocations", n)
	}
}

func TestARollbackBringsBackWhatIsBarred(t *testing.T) {
	for _, change := range []string{"DROP VIEW v", "DROP TABLE f"} {
		c := open(t, new(memFile), "CREATE VIEW v AS "+byName, "SELECT 1", "CREATE VIRTUAL TABLE f USING fts5(a)")
		expect(t, c, "BEGIN; "+change+"; SELECT 2; ROLLBACK", "2")
		expect(t, c, "SELECT * FROM v", "SQLITE_AUTH")
	}
}

func TestOnlyATableCountsInAJoinByName(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE TABLE t(block)", "INSERT INTO t VALUES ('f_data')")
	expect(t, c, `SELECT block AS f_data FROM t JOIN t u USING (block)
		WHERE block = 'f_data' AND block IN ('f_data', 'f_idx') ORDER BY 1, f_data`, "'f_data'")
	for _, from := range []string{"t, f_data", "(SELECT 1 WHERE 1), 'f_data'", "((f_data))", "t JOIN t u ON (1), main.f_data", "(t, f_data)"} {
		expect(t, c, "SELECT 1 FROM "+from+" NATURAL JOIN (SELECT 1 AS id)", "SQLITE_AUTH")
	}
}

func TestACommonTableExpressionMayHaveAHiddenTablesName(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE TABLE t(block)")
	const with = "WITH f_data AS (SELECT 7 AS block) "
	expect(t, c, with+byName+" WHERE block", "7")
	expect(t, c, `WITH "F_data" AS (SELECT 7 AS block) INSERT INTO t `+byName+" WHERE f_data.block; SELECT * FROM t", "7")
	for _, sql := range []string{
		with + "SELECT block FROM main.f_data NATURAL FULL JOIN (SELECT NULL AS block)",
		"SELECT (" + with + "SELECT 1) UNION " + byName, "WITH a AS (" + with + "SELECT 1) " + byName,
		with + "SELECT 1 UNION SELECT 2 ORDER BY 1 COLLATE NOCASE LIMIT (" + byName + ")",
		with + "SELECT * FROM f_data NATURAL FULL JOIN f_idx",
		with + "INSERT INTO t SELECT 1 RETURNING (" + strings.Replace(byName, "f_data", "main.'f_data'", 1) + ")",
		"CREATE VIEW x AS SELECT (" + with + "SELECT 1) UNION " + byName + "; SELECT * FROM x",
		"CREATE TABLE u AS SELECT (" + with + "SELECT 1) UNION " + byName,
		"SELECT 1 WINDOW a AS (), f_data AS () UNION " + byName,
		"CREATE TRIGGER g AFTER INSERT ON t BEGIN " + with + "SELECT 1; " + byName + "; END; INSERT INTO t VALUES (1)",
		"CREATE VIEW w AS " + byName + "; " + with + "SELECT * FROM w",
	} {
		expect(t, c, sql, "SQLITE_AUTH")
	}
}
