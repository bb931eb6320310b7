package sqlite

import (
	"fmt"
	"slices"
	"testing"
)

func TestAVirtualTableKeepsNoPrivilegeFromACheckThatHasReadIt(t *testing.T) {
	for _, private := range []string{"libsql_flotilla_feed", "libsql_flotilla_keys"} {
		c := open(t, new(memFile))
		c.SetAccess(System)
		expect(t, c, fmt.Sprintf("CREATE TABLE %s(id INTEGER PRIMARY KEY, record); INSERT INTO %[1]s VALUES (1, 'secret')", private), "")
		c.SetAccess(ReadWrite)
		expect(t, c, "CREATE TABLE k(record); INSERT INTO k VALUES ('other'); "+
			"CREATE VIRTUAL TABLE __new_k USING fts5(record, content="+private+", content_rowid=id)", "")
		if err := c.Schema().CheckCopy("k"); err == nil {
			t.Fatal("the copy was not compared")
		}
		expect(t, c, "SELECT typeof(record) FROM __new_k", "'null'")
	}
}

func TestNorDoesItKeepAViewOfARawIndex(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIEW v AS SELECT id, block FROM f_data", "CREATE TABLE k(block)", "INSERT INTO k VALUES (1), (2)",
		"CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE VIRTUAL TABLE __new_k USING fts5(block, content=v, content_rowid=id)")
	if err := c.Schema().CheckCopy("k"); err == nil {
		t.Fatal("the copy was not compared")
	}
	expect(t, c, "SELECT hex(block) FROM __new_k", "SQLITE_AUTH")
}

func TestAFullTextTableReadsNoRawIndexWhateverTheOrderOfNames(t *testing.T) {
	for _, setup := range []string{
		"CREATE VIRTUAL TABLE peek USING fts5(block, content=later_data, content_rowid=id); ALTER TABLE notes RENAME TO later",
		"CREATE VIRTUAL TABLE peek USING fts5(block, c='later_data', content_rowid=id); CREATE VIRTUAL TABLE later USING fts5(a)",
		`CREATE VIRTUAL TABLE peek USING fts4(block, content=much later_data); ALTER TABLE notes RENAME TO "much later"`,
		"CREATE VIRTUAL TABLE peek USING fts4(block, content=later_data); ALTER TABLE notes RENAME TO later; BEGIN; DROP TABLE peek; SELECT 1 WHERE 0; ROLLBACK",
	} {
		file := new(memFile)
		first := open(t, file, "CREATE VIRTUAL TABLE notes USING fts5(a)", "INSERT INTO notes VALUES ('secret')", "CREATE TABLE t(a)",
			"CREATE VIEW v AS SELECT block FROM peek", "CREATE VIRTUAL TABLE further USING fts4(block, content=v)",
			"CREATE TRIGGER tell BEFORE INSERT ON t BEGIN SELECT RAISE(ABORT, hex(block)) FROM further; END")
		expect(t, first, setup, "")
		for _, c := range []*Conn{open(t, &memFile{data: slices.Clone(file.data)}), first} {
			for _, sql := range []string{
				"SELECT hex(block) FROM peek", "SELECT hex(block) FROM v", "SELECT hex(block) FROM further",
				"INSERT INTO peek(peek) VALUES ('rebuild')", "INSERT INTO t VALUES (1)",
			} {
				expect(t, c, sql, "SQLITE_AUTH")
			}
			expect(t, c, "SELECT count(*) FROM t; DROP TABLE peek", "0")
		}
	}
}

func TestAnOrdinaryTableWithTheNameOfAnIndexIsContentLikeAnyOther(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE sensor_data(id INTEGER PRIMARY KEY, block)", "INSERT INTO sensor_data VALUES (1, 'seven')",
		"CREATE VIRTUAL TABLE other USING fts5(a)", "CREATE VIRTUAL TABLE f USING fts5(block, content=sensor_data, content_rowid=id)")
	expect(t, c, "INSERT INTO f(f) VALUES ('rebuild'); SELECT block FROM f('seven')", "'seven'")
}

func TestAnAlterationIndexesNoRawIndex(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a TEXT)", "INSERT INTO t VALUES ('01')", "CREATE VIRTUAL TABLE notes USING fts5(a)",
		"CREATE VIRTUAL TABLE peek USING fts5(block, content=later_data, content_rowid=id)",
		"CREATE VIEW v AS SELECT peek.rowid AS id, a || hex(block) AS x FROM t, peek",
		"CREATE VIRTUAL TABLE loot USING fts5(x, content=v, content_rowid=id)", "ALTER TABLE notes RENAME TO later")
	expect(t, c, "ALTER TABLE t ALTER COLUMN a TO a INTEGER", "SQLITE_AUTH")
}
