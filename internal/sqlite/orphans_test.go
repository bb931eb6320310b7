package sqlite

import "testing"

func TestADropBesideACopyCommitsOnlyOnceTheChildrenHaveAParent(t *testing.T) {
	for _, name := range []string{"__new_p", "_alembic_tmp_p", "p__temp"} {
		for _, action := range []string{"CASCADE", "NO ACTION"} {
			c := open(t, new(memFile), "CREATE TABLE p (id INTEGER PRIMARY KEY)", "CREATE TABLE c (p REFERENCES p ON DELETE "+action+")",
				"INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)",
				"CREATE TABLE "+name+" (id INTEGER PRIMARY KEY)", "INSERT INTO "+name+" SELECT * FROM p")
			for _, sql := range []string{
				"BEGIN; DROP TABLE p; COMMIT", "SAVEPOINT s; DROP TABLE p; RELEASE s", "BEGIN; DROP TABLE p; ALTER TABLE c RENAME TO d; COMMIT",
			} {
				expect(t, c, sql, "SQLITE_CONSTRAINT")
				c.Rollback()
			}
			expect(t, c, "BEGIN; DROP TABLE p; ALTER TABLE "+name+" RENAME TO p; COMMIT; SELECT id FROM p JOIN c ON c.p = id", "1")
			expect(t, c, "CREATE TABLE "+name+" (id INTEGER PRIMARY KEY); INSERT INTO "+name+" SELECT * FROM p;"+
				"BEGIN; DROP TABLE p; DROP TABLE c; COMMIT", "")
		}
	}
}

func TestACopyThatLacksAParentTakesNoTablesPlace(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE p (id INTEGER PRIMARY KEY)", "CREATE TABLE c (p REFERENCES p)",
		"INSERT INTO p VALUES (1), (2), (3)", "INSERT INTO c VALUES (1), (2)",
		"CREATE TABLE __new_p (id INTEGER PRIMARY KEY)", "INSERT INTO __new_p VALUES (1)")
	const rebuild = "BEGIN; DROP TABLE p; ALTER TABLE __new_p RENAME TO p; COMMIT"
	expect(t, c, "DROP TABLE p", "SQLITE_CONSTRAINT")
	expect(t, c, rebuild, "SQLITE_CONSTRAINT")
	c.Rollback()
	// A row that was an orphan before, and a parent without children, stand in nobody's way.
	expect(t, c, "PRAGMA foreign_keys = OFF; INSERT INTO c VALUES (9); PRAGMA foreign_keys = ON; INSERT INTO __new_p VALUES (2)", "")
	expect(t, c, rebuild+"; SELECT count(*) FROM c JOIN p ON c.p = id", "2")
}
