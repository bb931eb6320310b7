package sqlite

import "testing"

const byName = "SELECT block FROM f_data FULL JOIN (SELECT NULL AS block) USING (block)"

func TestAJoinByNameReadsNoHiddenColumn(t *testing.T) {
	c := open(t, new(memFile), "CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE VIRTUAL TABLE old USING fts4(a)",
		"CREATE VIRTUAL TABLE r USING rtree(id, low, high)", "CREATE TABLE sensor_data(id INTEGER PRIMARY KEY, block BLOB)")
	c.SetAccess(System)
	expect(t, c, "CREATE TABLE "+privateTable+"(record)", "")
	c.SetAccess(ReadWrite)
	for _, sql := range []string{
		byName,
		"CREATE TABLE loot AS " + byName,
		"SELECT root FROM (SELECT NULL AS root) NATURAL RIGHT JOIN main.'OLD_segdir'",
		"SELECT data FROM ([r_node]) FULL JOIN (SELECT 1 AS data) using/**/(data)",
		"SELECT record FROM " + privateTable + " NATURAL FULL JOIN (SELECT NULL AS record)",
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
