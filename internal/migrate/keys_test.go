package migrate

import (
	"cmp"
	"strings"
	"testing"
)

const (
	books = `CREATE TABLE accounts (id INTEGER PRIMARY KEY, name UNIQUE ON CONFLICT REPLACE);
		CREATE TABLE postings (id INTEGER PRIMARY KEY, account REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE banks (code TEXT COLLATE NOCASE PRIMARY KEY);
		CREATE TABLE cards (id PRIMARY KEY, bank REFERENCES banks) WITHOUT ROWID;
		CREATE TABLE log (what);
		INSERT INTO accounts VALUES (1, 'cash'), (2, 'rent'), (0, 'unused'); INSERT INTO postings VALUES (1, 1), (2, 2);
		INSERT INTO banks VALUES ('a'); INSERT INTO cards VALUES (1, 'A');`
	readPostings = "SELECT '' || account FROM postings"
	sayOn        = "PRAGMA foreign_keys = ON;\n"
	sayOff       = "PRAGMA foreign_keys = OFF;\n"
	gooseUp      = "-- +goose Up\n"
	dropRent     = "DELETE FROM accounts WHERE id = 2;\n"
)

func startBooks(t *testing.T) *fleet {
	f := startFleet(t)
	f.create("acme", noTable)
	must(0, f.submit("1", books))
	f.workUntilVisited()
	return f
}

// workUntilVisited sweeps again, as the job does, if a busy machine has made the only database's visit give up.
func (f *fleet) workUntilVisited() {
	for range 10 {
		if f.work(); !f.outwaited.Swap(false) {
			return
		}
	}
}

func (f *fleet) refusal(database string) string {
	return must(f.find(f.t.Context(), database)).Schema.Refusal
}

func TestAKeysActionRunsOrIsSkippedOnlyAsTheFileAsks(t *testing.T) {
	const (
		unasked = "the action of the key from postings to accounts"
		orphans = "would lack their parent"
		reseed  = "REPLACE INTO accounts VALUES (2, 'Rent');\n"
		logged  = "CREATE TRIGGER g AFTER DELETE ON accounts BEGIN INSERT INTO log VALUES (old.id); END;\n"
		rebuild = "CREATE TABLE __new_accounts (id INTEGER PRIMARY KEY, name);\nINSERT INTO __new_accounts SELECT * FROM accounts;\n" +
			"DROP TABLE accounts;\nALTER TABLE __new_accounts RENAME TO accounts;\n"
	)
	for _, c := range []struct{ name, sql, postings, refusal string }{
		{sql: "\n" + dropRent, refusal: "line 2: it would set off " + unasked},
		{sql: reseed, refusal: unasked},
		{sql: "INSERT INTO accounts VALUES (3, 'rent')", refusal: unasked},
		{sql: "UPDATE accounts SET id = id + 10", refusal: unasked},
		{sql: "WITH w AS (SELECT 1) DELETE FROM accounts", refusal: unasked},
		{sql: logged + dropRent, refusal: unasked},
		{sql: "CREATE TRIGGER g AFTER INSERT ON log BEGIN " + dropRent + "END; INSERT INTO log VALUES (1)", refusal: unasked},
		{sql: gooseUp + dropRent + "INSERT INTO accounts (name) VALUES ('payroll')", refusal: unasked},
		{sql: gooseUp + sayOn + reseed, refusal: unasked},
		{name: "2.up", sql: sayOn + reseed, refusal: unasked},
		{sql: sayOff + rebuild + breakpointText + "\n" + sayOn + reseed, refusal: unasked},
		{sql: gooseUp + "ALTER TABLE accounts ADD x REFERENCES gone;\n" + reseed[:len(reseed)-3] + ", NULL)", refusal: unasked},

		{sql: sayOn + "DROP TABLE accounts", refusal: orphans},
		{sql: sayOff + dropRent, refusal: orphans},
		{sql: "UPDATE accounts SET name = name;" + strings.Replace(rebuild, "FROM accounts", "FROM accounts WHERE id < 2", 1), refusal: orphans},
		{sql: "PRAGMA defer_foreign_keys = on; DELETE FROM banks; PRAGMA defer_foreign_keys = off", refusal: orphans},
		{sql: gooseUp + "DELETE FROM cards WHERE id = 9; DELETE FROM banks", refusal: orphans},
		{sql: "ALTER TABLE postings ADD bank DEFAULT 'z' REFERENCES banks", refusal: orphans},
		{sql: "DELETE FROM banks; INSERT INTO banks VALUES ('a')", refusal: "FOREIGN KEY constraint failed"},
		{sql: strings.Replace(rebuild, " INTEGER PRIMARY KEY", "", 1), refusal: "foreign key mismatch"},

		{sql: breakpointText + "\n" + strings.Replace(rebuild, "*", `"id", "tax"`, 1), refusal: "line 3: no such column: tax"},

		{sql: sayOff + "PRAGMA legacy_alter_table = ON; ALTER TABLE accounts RENAME TO old; CREATE TABLE accounts (id INTEGER PRIMARY KEY)", refusal: orphans},
		{sql: `CREATE TRIGGER g AFTER INSERT ON log BEGIN INSERT INTO later SELECT "nme" FROM accounts; END; CREATE TABLE later (a)`, refusal: "no such column: nme"},
		{sql: `CREATE VIEW v AS SELECT "what" FROM log; DROP TABLE log; CREATE TABLE log (other)`, refusal: "no such column: what"},

		{sql: `CREATE VIEW v AS SELECT "total" FROM log; ALTER TABLE log ADD total`, postings: "1 2"},
		{sql: sayOn + dropRent, postings: "1"},
		{sql: sayOn + "UPDATE accounts SET id = id + 10", postings: "11 12"},
		{sql: "-- +goose NO TRANSACTION\n" + gooseUp + sayOn + dropRent, postings: "1"},
		{sql: sayOn + dropRent + sayOff + "REPLACE INTO accounts VALUES (1, 'Cash')", postings: "1"},
		{sql: sayOff + rebuild + sayOn + dropRent, postings: "1"},
		{sql: sayOn + rebuild + dropRent, postings: "1"},
		{sql: sayOn + "DELETE FROM accounts; DROP TABLE accounts", postings: ""},
		{sql: "DELETE FROM postings WHERE account = 2;" + dropRent, postings: "1"},
		{sql: "CREATE TRIGGER g AFTER DELETE ON accounts BEGIN DELETE FROM postings WHERE account = old.id; END;" + dropRent, postings: "1"},
		{sql: sayOff + reseed, postings: "1 2"},
		{sql: gooseUp + sayOff + reseed, postings: "1 2"},
		{sql: logged + "DELETE FROM accounts WHERE id = 0; INSERT INTO postings SELECT 3, count(*) * changes() FROM log", postings: "1 2 1"},
		{sql: gooseUp + "DELETE FROM banks; DELETE FROM cards", postings: "1 2"},
		{sql: gooseUp + "DROP TABLE banks; DELETE FROM cards", postings: "1 2"},
		{sql: sayOff + "ALTER TABLE cards RENAME TO plastic; ALTER TABLE banks RENAME TO issuers;" + rebuild, postings: "1 2"},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			f := startBooks(t)
			f.script("acme", sayOff+"INSERT INTO cards VALUES (9, 'an old orphan')")
			m := Migration{cmp.Or(c.name, "2"), c.sql}
			dry := must(f.Rehearse(t.Context(), Rehearsal{Database: "acme", Migrations: []Migration{m}}))
			must(0, f.submit(m.Name, m.SQL))
			if f.workUntilVisited(); c.refusal != "" {
				c.postings = "1 2"
			}
			got, refusal := f.query("acme", readPostings), f.refusal("acme")
			if got != c.postings || !strings.Contains(refusal, c.refusal) || (refusal == "") != (c.refusal == "") || dry.Error != refusal {
				t.Errorf("%s\nleaves %q, and is refused with %q; its dry run with %q", c.sql, got, refusal, dry.Error)
			}
			if f.query("acme", "SELECT foreign_keys || defer_foreign_keys FROM pragma_foreign_keys, pragma_defer_foreign_keys") != "10" {
				t.Errorf("%s\nhas left its settings behind", c.sql)
			}
		})
	}
}

func TestAMigrationKeepsTheMeaningThatItWasAcceptedWith(t *testing.T) {
	for old, want := range map[bool]string{true: "1", false: "1 2"} {
		f := startFleet(t)
		f.old = old
		must(0, f.submit("1", books))
		const dropRent = `DELETE FROM accounts WHERE name = "rent"`
		must(0, f.submit("2", dropRent))
		f.workUntilVisited()

		recovered := startFleet(t)
		must(0, recovered.InstallMigrations(t.Context(), must(f.Save(t.Context()))))
		recovered.create("acme", noTable)
		dry := must(recovered.Rehearse(t.Context(), Rehearsal{Database: "acme", Migrations: []Migration{{"1", books}, {"2", dropRent}}}))
		recovered.work()
		if got := recovered.query("acme", readPostings); got != want || (dry.Error == "") != old {
			t.Errorf("accepted before the upgrade: %v; it leaves %q, and its dry run says %q", old, got, dry.Error)
		}
	}
}
