package database

import (
	"errors"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestADeferralOutlastsAnotherStreamsRollback(t *testing.T) {
	deleteAfter := func(end string) error {
		h := newFake(t, Options{})
		h.expect("ok ok ok", "CREATE TABLE n(id INTEGER PRIMARY KEY, p REFERENCES n ON DELETE RESTRICT)",
			"INSERT INTO n VALUES (1, NULL), (2, 1)", closeStream)
		c := h.client()
		c.expect("ok", "PRAGMA defer_foreign_keys = ON")
		h.expect("ok ok ok ok", "BEGIN", "CREATE TABLE z(a)", end, closeStream)
		got := c.read(c.send("DELETE FROM n"))
		if strings.HasPrefix(got, "SQLITE_CONSTRAINT") {
			return errors.New("the DELETE got " + got)
		} else if got != "ok" {
			t.Fatal(got)
		}
		return nil
	}
	if err := deleteAfter("COMMIT"); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "another-streams-rollback-ends-a-deferral", deleteAfter("ROLLBACK"))
}
