package independent

import "testing"

// TestDeferredAheadOfBegin sets a PRAGMA in one call, for the transaction that the next begins.
// SQLite keeps it until that transaction ends.
func TestDeferredAheadOfBegin(t *testing.T) {
	const db = "acme"
	cl := quietCluster(t, db)
	cl.expect(t, db, "CREATE TABLE parent (id INTEGER PRIMARY KEY)", "[]")
	cl.expect(t, db, "CREATE TABLE child (parent REFERENCES parent)", "[]")
	run := batonStream(t, cl, db)
	for _, sql := range []string{"PRAGMA defer_foreign_keys = ON", "BEGIN",
		"INSERT INTO child VALUES (1)", "INSERT INTO parent VALUES (1)", "COMMIT"} {
		if code := run(sql); code != "" {
			t.Fatalf("VIOLATION %s gets %s", sql, code)
		}
	}
}

// TestPreparedWhileDeferred has one stream run an INSERT under deferred foreign keys. When that
// text later breaks a key in another's transaction, its row must not stay.
func TestPreparedWhileDeferred(t *testing.T) {
	const db, orphan = "acme", "INSERT INTO child VALUES (1)"
	cl := quietCluster(t, db)
	cl.expect(t, db, "CREATE TABLE parent (id INTEGER PRIMARY KEY)", "[]")
	cl.expect(t, db, "CREATE TABLE child (parent REFERENCES parent)", "[]")
	var c *call
	for _, first := range []string{"PRAGMA defer_foreign_keys = ON", "SELECT 1"} {
		c = &call{DB: db}
		cl.pipeline(c, cl.cluster.admin, "", "", execute("BEGIN"), execute(first), execute(orphan),
			execute("COMMIT"), closeStream)
		t.Log(c.Received)
	}
	cl.expect(t, db, "SELECT count(*) FROM child", "[[{0}]]")
}
