package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Each part of a script, up to a |, has a stream of its own, and a leader of its own if it follows a !.
func TestARefillThatTakesForeignKeysToBeOffKeepsTheChildren(t *testing.T) {
	const (
		on, off      = "PRAGMA foreign_keys = ON;", "PRAGMA foreign_keys = OFF;"
		empty, fill  = "DELETE FROM p;", "INSERT INTO p VALUES (1, 'b');"
		copies       = "CREATE TABLE x AS SELECT * FROM p;"
		refused      = "SQLITE_CONSTRAINT 1"
		kept, letsGo = "ok 1", "ok 0"
	)
	for _, action := range []string{"CASCADE", "SET NULL"} {
		for _, c := range [][2]string{
			{"BEGIN;" + off + empty + fill + on + "COMMIT", refused},
			{"SAVEPOINT s; pragma foreign_keys(0); delete from main.[P] as q;" + fill + "RELEASE s", refused},
			{"BEGIN;" + off + "DELETE FROM p WHERE 1=1 RETURNING id; COMMIT", refused},
			{"BEGIN;" + off + "COMMIT;" + empty, refused},
			{"BEGIN;" + off + empty + fill + "DELETE FROM c WHERE p NOT IN (SELECT id FROM p); END", refused},
			{"BEGIN;" + off + copies + "DELETE FROM p WHERE id IN (SELECT id FROM x);" + fill + "END", refused},
			{"BEGIN;" + off + copies + "INSERT OR REPLACE INTO p SELECT * FROM x; END", refused},
			{off + "|" + empty, refused},
			{off + "|" + copies + "|!" + empty, refused},
			{off + "|BEGIN;" + empty + fill + "COMMIT", refused},
			{off + "|" + on + "|" + off + "|!" + empty, refused},
			{off + copies + "|" + empty, refused},
			{off + "SELECT 1|" + empty, refused},
			{"BEGIN;" + off + "|" + empty, refused},
			{off + "BEGIN|" + empty, refused},
			{off + "|BEGIN;" + empty + fill + "CREATE TABLE y AS SELECT * FROM c; DELETE FROM c; INSERT INTO c SELECT * FROM y; END", refused},
			{off + "|DROP TABLE p|" + empty, refused},
			{off + "|BEGIN; DELETE FROM p WHERE id = 1; COMMIT", refused},
			{off + "SELECT 1; PRAGMA legacy_alter_table = ON|!" + empty, refused},

			{off + "BEGIN;" + off + empty + fill + "COMMIT;" + on, kept},
			{"BEGIN;" + off + "SAVEPOINT s;" + empty + "ROLLBACK TO s; COMMIT", kept},
			{"BEGIN;" + off + empty + "ROLLBACK; BEGIN; DELETE FROM c WHERE p; COMMIT", letsGo},
			{"BEGIN;" + off + empty + fill + "DELETE FROM c; COMMIT", letsGo}, // as fixtures are loaded
			{"BEGIN;" + off + on + empty + "COMMIT", letsGo},
			{copies + empty + fill, letsGo},
			{off + "|DELETE FROM c|" + empty, letsGo},
			{off + "|" + on + empty, letsGo},
			{off + "|" + on + "|!" + empty, letsGo},
			{off + "|" + off + "UPDATE p SET name = 1;" + on + "|" + empty, letsGo},
			{"BEGIN;" + off + "DELETE FROM p WHERE id = 1; COMMIT", letsGo}, // as in SQLite
		} {
			h := newFamily(t, action)
			var got string
			parts := strings.Split(c[0], "|")
			for i, part := range parts {
				part, moves := strings.CutPrefix(part, "!")
				if moves {
					h.depose(multiraft.ErrNotApplied, false)
				}
				s := h.client()
				got, _, _ = strings.Cut(s.read(s.send(sequence(part), closeStream)), " ")
				if i == 0 && len(parts) > 1 && got != "SQLITE_MISUSE" {
					t.Errorf("%s: %s: its first call got %q", action, c[0], got)
				}
			}
			s := h.client()
			if got += " " + s.read(s.send("SELECT count(p) FROM c")); got != c[1] {
				t.Errorf("%s: %s: got %q, want %q", action, c[0], got, c[1])
			}
		}
	}
}

func newFamily(t *testing.T, action string) *fakeHost {
	return familyOn(newFake(t, Options{}), action)
}

func familyOn(h *fakeHost, action string) *fakeHost {
	h.expect("ok", sequence(`CREATE TABLE p(id INTEGER PRIMARY KEY, name); INSERT INTO p VALUES (1, 'a');
		CREATE TABLE c(p REFERENCES p ON DELETE `+action+`); INSERT INTO c VALUES (1)`))
	return h
}

func TestAnIgnoredPragmaIsRememberedFromCallToCall(t *testing.T) {
	h := newFamily(t, "CASCADE")
	s := h.client()
	for _, sql := range []string{"BEGIN", "PRAGMA foreign_keys = OFF", "DELETE FROM p"} {
		s.expect("ok", sql)
	}
	s.expect("SQLITE_CONSTRAINT ok", "COMMIT", "ROLLBACK")
	h.expect("1 ok 0", "SELECT count(*) FROM c", "DELETE FROM p", "SELECT count(*) FROM c")
}

func TestAStrayPragmaCountsWhileAnotherStreamWrites(t *testing.T) {
	h := newFamily(t, "CASCADE")
	writer := h.client()
	writer.expect("ok", "BEGIN IMMEDIATE")
	h.expect("SQLITE_MISUSE ok", "PRAGMA foreign_keys = OFF", closeStream)
	writer.expect("ok", "COMMIT")
	h.expect("SQLITE_CONSTRAINT", "DELETE FROM p")
	h.expect("ok", "UPDATE p SET name = 'b'")
	h.depose(multiraft.ErrNotApplied, false)
	h.expect("SQLITE_CONSTRAINT", "DELETE FROM p")
	h.expect("1", "SELECT count(*) FROM libsql_flotilla_keys WHERE hash")
}
