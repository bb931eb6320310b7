package sqlite

import "testing"

func TestOnlyAStatementWhoseTriggersCountPaysForTheSessionsCount(t *testing.T) {
	c := open(t, new(memFile), "CREATE TABLE t(a)", "CREATE TABLE other(a)", "CREATE TABLE log(n)",
		"CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log VALUES (changes()); END", "INSERT INTO t VALUES (1)")
	c.Leave()
	c.Enter(Session{Changes: 20_000_000})
	c.StartClock(0)
	if run(t, c, "INSERT INTO other VALUES (1)"); c.c.ticks > 100 {
		t.Errorf("one row took %d hundred instructions", c.c.ticks)
	}
	run(t, c, "DELETE FROM other WHERE 0")
	c.Leave()
	c.Enter(Session{Changes: 20_000_000})
	if run(t, c, "DROP TABLE other"); c.c.ticks > 100 {
		t.Errorf("a drop took %d hundred instructions", c.c.ticks)
	}
	expect(t, c, "SELECT changes()", "20000000")
	// The cached statement must not forget the trigger that a rollback brings back.
	run(t, c, "BEGIN", "DROP TRIGGER g", "INSERT INTO t VALUES (2)", "ROLLBACK")
	c.Leave()
	c.Enter(Session{Changes: 7})
	run(t, c, "INSERT INTO t VALUES (2)")
	expect(t, c, "SELECT max(n) FROM log", "7")
}

// At a savepoint, FTS4 writes its index by an INSERT of its own, after which stock SQLite answers zero.
func TestAFullTextTableLeavesTheLastRowID(t *testing.T) {
	for _, sql := range []string{
		"ALTER TABLE t ADD b DEFAULT 0; SELECT last_insert_rowid()",
		"SAVEPOINT s; SELECT last_insert_rowid()",
		"UPDATE t SET a = abs(a); SELECT last_insert_rowid()",
		"INSERT INTO t VALUES (last_insert_rowid()), (-1); SELECT max(a) FROM t",
	} {
		c := open(t, new(memFile), "CREATE TABLE t(a UNIQUE)", "CREATE VIRTUAL TABLE docs USING fts4(a)")
		expect(t, c, "BEGIN; INSERT INTO docs VALUES ('a'); INSERT INTO t(rowid) VALUES (7);"+sql, "7")
	}
}
