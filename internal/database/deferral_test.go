package database

import "testing"

func TestADeferralOutlastsAnotherStreamsRollback(t *testing.T) {
	for _, change := range []string{"CREATE TABLE z(a)", "ALTER TABLE n ADD z", "CREATE VIEW z AS SELECT 1"} {
		for _, end := range []string{"COMMIT", "ROLLBACK"} {
			h := newFake(t, Options{})
			h.expect("ok ok ok", "CREATE TABLE n(id INTEGER PRIMARY KEY, p REFERENCES n ON DELETE RESTRICT)",
				"INSERT INTO n VALUES (1, NULL), (2, 1)", closeStream)
			c := h.client()
			c.expect("ok", "PRAGMA defer_foreign_keys = ON")
			h.expect("ok ok ok ok", "BEGIN", change, end, closeStream)
			c.expect("ok", "DELETE FROM n")
		}
	}
}
