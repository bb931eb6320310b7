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
