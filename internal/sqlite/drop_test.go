package sqlite

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
)

// inSessions runs each part of a script, up to a |, as a new session, until one fails.
func inSessions(c *Conn, script string) (result string) {
	for part := range strings.SplitSeq(script, "|") {
		c.Leave()
		c.Enter(Session{})
		if result = ask(c, part); result != "" {
			break
		}
	}
	return result
}

func family(t *testing.T, action string) *Conn {
	c := open(t, new(memFile))
	expect(t, c, `CREATE TABLE other(id INTEGER PRIMARY KEY, x); INSERT INTO other VALUES (1, 1);
		CREATE TABLE earlier(id, name);
		CREATE TABLE p(id INTEGER PRIMARY KEY, name); INSERT INTO p VALUES (1, 'a');
		CREATE TABLE c(id INTEGER PRIMARY KEY, p DEFAULT NULL REFERENCES p ON DELETE `+action+`);
		INSERT INTO c VALUES (1, 1); CREATE TRIGGER g DELETE ON p BEGIN DELETE FROM c; END`, "")
	return c
}

func TestNoRebuildReachesTheChildren(t *testing.T) {
	const (
		on, off = "PRAGMA foreign_keys = ON;", "PRAGMA foreign_keys = OFF;"
		copies  = "CREATE TABLE x(id INTEGER PRIMARY KEY, name, n); INSERT INTO x SELECT *, 0 FROM p;"
		differs = "CREATE TABLE x(k INTEGER PRIMARY KEY, title); INSERT INTO x VALUES (1, 'b'), (2, 'c');"
		swaps   = "DROP TABLE p; ALTER TABLE x RENAME TO p;"
		refused = result.CodeConstraint
	)
	named := strings.NewReplacer(" x", " __new_p").Replace
	for _, action := range []string{"CASCADE", "SET NULL", "SET DEFAULT"} {
		for script, want := range map[string]string{
			off + on + "BEGIN;" + differs + swaps:                           refused,
			differs + off + on + swaps:                                      refused,
			on + differs + swaps:                                            refused,
			on + "BEGIN;" + off + differs + swaps:                           refused,
			on + "BEGIN; PRAGMA defer_foreign_keys = ON;" + differs + swaps: refused,
			copies + on + swaps:                                             refused,
			on + copies + "|" + on + swaps:                                  refused,
			off + "|" + copies + "|" + swaps:                                refused,
			on + "CREATE TABLE x AS SELECT * FROM p; DROP TABLE p":          refused,

			on + "ALTER TABLE p RENAME TO old; CREATE TABLE p(id); DROP TABLE old": refused,

			on + copies + "INSERT INTO x VALUES (2, 'b', 0) |" + on + swaps: refused,

			differs + on + swaps:                                                  refused,
			differs + "|" + on + "BEGIN;" + swaps:                                 refused,
			differs + off + on + on + swaps:                                       refused,
			"CREATE TABLE x(id, name);" + on + swaps:                              refused,
			"CREATE TABLE x AS SELECT CAST(id AS TEXT) AS k FROM p;" + on + swaps: refused,

			// The copy gains a key to the table whose name it will have.
			"CREATE TABLE x(k PRIMARY KEY, up REFERENCES p); INSERT INTO x(k) VALUES (1);" + on + swaps: refused,
			"CREATE TABLE x(id, name, up REFERENCES p); INSERT INTO x VALUES (1, 'a', 1);" + on + swaps: refused,
			"ALTER TABLE p ADD up REFERENCES p; CREATE TABLE x(k PRIMARY KEY, boss REFERENCES p);" +
				"INSERT INTO x VALUES (1, 1);" + on + swaps: refused,

			"ALTER TABLE p RENAME TO old; CREATE TABLE p AS SELECT id AS k FROM old |" + on +
				"DROP TABLE old": refused,
			"DELETE FROM earlier; INSERT INTO earlier SELECT * FROM p |" + on + "DROP TABLE p": refused,

			off + "BEGIN;" + differs + swaps + "COMMIT":               "",
			named(differs + "|" + on + swaps):                         "",
			strings.ReplaceAll(copies+swaps, " x", " _alembic_tmp_p"): "",
			named(off + on + differs + swaps):                         "",
		} {
			c := family(t, action)
			if got := inSessions(c, script); got != want {
				t.Errorf("%s: %s: got %q, want %q", action, script, got, want)
			}
			expect(t, c, "SELECT p FROM c", "1")
		}
	}
}

func TestGORMsRebuildKeepsTheChildren(t *testing.T) {
	const (
		creates = "CREATE TABLE p__temp(id INTEGER PRIMARY KEY, name CHECK (name != ''));"
		copies  = creates + "INSERT INTO p__temp SELECT * FROM p;"
		swaps   = "DROP TABLE p; ALTER TABLE p__temp RENAME TO p;"
	)
	for _, action := range []string{"CASCADE", "SET NULL", "NO ACTION"} {
		for script, want := range map[string]string{
			"BEGIN;" + copies + swaps + "COMMIT":  "",
			"BEGIN;" + creates + swaps + "COMMIT": result.CodeConstraint,
			copies + swaps:                        result.CodeConstraint,

			// These would leave the child without its parent.
			"CREATE TABLE p__temp AS SELECT * FROM p; BEGIN; DROP TABLE p":                                        result.CodeConstraint,
			"BEGIN; CREATE TABLE p__temp(id INT PRIMARY KEY, name); INSERT INTO p__temp VALUES (6, 'a');" + swaps: result.CodeConstraint,
		} {
			c := family(t, action)
			c.SetAccess(ReadWrite)
			if got := inSessions(c, script); got != want {
				t.Errorf("%s: %s: got %q, want %q", action, script, got, want)
			}
			expect(t, c, "SELECT p FROM c", "1")
		}
	}
}

func TestOnlyAnEarlierMigrationsDropCascades(t *testing.T) {
	const on = "PRAGMA foreign_keys = ON;"
	for _, script := range []string{
		on + "DROP TABLE p",
		on + "CREATE INDEX i ON other(x); BEGIN; DROP TABLE p; COMMIT",
		"CREATE TABLE y(a);" + on + "DROP TABLE p",
		"CREATE TABLE y(a); INSERT INTO y VALUES (2), ('b');" + on + "DROP TABLE p",
		"CREATE TABLE y(a REFERENCES c ON DELETE CASCADE); INSERT INTO y VALUES (1);" + on + "DROP TABLE p",
		"CREATE TABLE y(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO y DEFAULT VALUES;" +
			"DELETE FROM y; ANALYZE;" + on + "DROP TABLE p",
	} {
		c := family(t, "CASCADE")
		if got := inSessions(c, script); got != result.CodeConstraint {
			t.Errorf("a client's %s: %q", script, got)
		}
		expect(t, c, "SELECT count(*) FROM c", "1")
		expect(t, c, "DELETE FROM p; DROP TABLE p; SELECT count(*) FROM c", "0")

		c = family(t, "CASCADE")
		c.SetAccess(System)
		if got := inSessions(c, script); got != "" {
			t.Errorf("%s: %s", script, got)
		}
		expect(t, c, "SELECT count(*) FROM c", "0")
	}
}

func TestAToolThatDropsUnknownTablesPassesOverReservedOnes(t *testing.T) {
	c := open(t, new(memFile))
	c.SetAccess(System)
	expect(t, c, "CREATE TABLE libsql_flotilla_x(a); INSERT INTO libsql_flotilla_x VALUES (1)", "")
	c.SetAccess(ReadWrite)
	expect(t, c, "drop table if exists `libsql_flotilla_x`; SELECT 2; "+
		`DROP TABLE IF EXISTS main."LIBSQL_FLOTILLA_X"`, "2")
	expect(t, c, "DROP TABLE libsql_flotilla_x", "SQLITE_AUTH")
	expect(t, c, "SELECT * FROM libsql_flotilla_x", "1")
}
