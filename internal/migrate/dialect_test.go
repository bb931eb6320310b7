package migrate

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// asSaved returns a file as other editors and checkouts would have it.
func asSaved(sql string) []string {
	crlf := strings.ReplaceAll(sql, "\n", "\r\n")
	return []string{sql, crlf, byteOrderMark + sql, byteOrderMark + crlf}
}

func TestOnlyTheUpwardHalfRuns(t *testing.T) {
	const up, down = "SELECT 'up';\n", "SELECT 'down';\n"
	for sql, want := range map[string]string{
		"-- +goose Up\n" + up + "-- +goose Down\n" + down:                         "up",
		"-- a note\n\n--+goose UP \n" + up + "--\t+goose   down\t\n" + down:       "up",
		"---- +GOOSE Up\n" + up + "  --+gooseDown --\n" + down:                    "up",
		"-- +migrate Down\n" + down + "-- +migrate Up notransaction\n" + up:       "up",
		"-- migrate:up transaction:false\n" + up + "--migrate:down\n" + down:      "up",
		"-- migrate:up\nSELECT 'up' -- no end\n-- Migrate:Down x:y\n" + down:      "up",
		strings.Repeat("-- migrate:up\n"+up+"-- migrate:down\n"+down, 2):          "up up",
		"-- +goose Up\n-- +goose Down\nBEGIN; VACUUM; SELECT 'never closed\n":     "",
		"SELECT 'up'--> statement-breakpoint\n" + up:                              "up up",
		"-- + migrate the rows\n-- and down we go\n" + up + "-- Down\n-- " + down: "up",
		prismaEmpty: "",

		"SELECT 'a';--> statement-breakpoint SELECT 'b'; --> statement-breakpoint " + up: "a b up",
		"-- migrate:up\n" + up + "-- migrate:down;\n" + down:                             "is not -- migrate:down",
		"-- migrate:up\n" + up + "-- migrate down\n" + down:                              "is not -- migrate:down",
		"-- migrate:up\n-- migrate the rows\n" + up:                                      "up",

		"-- +goose Up\n-- +goose StatementBegin\nSELECT 'up'\n-- +goose StatementEnd\n" + up: "up up",
		"-- +goose NO TRANSACTION\n-- +goose Up\nBEGIN;\n" + up + "COMMIT;\n":                "up",
		"-- +goose Up\n-- +goose ENVSUB ON\n" + up + "-- +goose ENVSUB OFF\nSELECT '$';\n":   "up $",

		"-- +goose Up\n-- +goose ENVSUB ON\nSELECT '${A}';\n":            "line 3: goose would put",
		"-- +goose Up\n" + up + "-- +goose Dwon\n" + down:                "line 3: \"-- +goose Dwon\" is no",
		up + "-- +goose Down\n" + down:                                   "line 2: SQL stands ahead",
		"-- migrate:up\rSELECT 'up';\r":                                  "end in CR alone",
		"-- migrate:down\n" + down:                                       "no mark for the other",
		"-- +goose Up\nBEGIN;\n" + up + "COMMIT;\n":                      "cannot hold BEGIN",
		"-- migrate:up transaction:false\nBEGIN;\n" + up:                 "does not commit",
		"-- migrate:up transaction:false\nSELECT 1; VACUUM;\n":           "cannot hold VACUUM",
		"-- Up\n" + up + "-- Down\n" + down:                              "line 3 looks like",
		up + "-- //@UNDO\n" + down:                                       "line 2 looks like",
		up + "---- create above / drop below ----\n" + down:              "line 2 looks like",
		"-- +goose Up\nSELECT 'a\n-- +goose Down\n';\n" + down + "-- \n": "line 3: its tool would take",
	} {
		for _, sql := range asSaved(sql) {
			s := Migration{"m", sql}.read(parseNew)
			err := s.check()
			var ran []string
			for _, step := range s.body.Steps {
				ran = append(ran, strings.Trim(strings.Fields(step.SQL + " -")[1], "';"))
			}
			if err != nil && (len(want) < 6 || !strings.Contains(err.Error(), want)) ||
				err == nil && strings.Join(ran, " ") != want {
				t.Errorf("%q: ran %q, %v; want %q", sql, ran, err, want)
			}
		}
	}
}

func (f *fleet) query(database, sql string) string {
	results := must(f.Exec(f.t.Context(), must(f.find(f.t.Context(), database)), hrana.SQL(sql)))
	var values []string
	for _, row := range results[0].Rows {
		values = append(values, row[0].Text())
	}
	return strings.Join(values, " ")
}

func (f *fleet) script(database, sql string) {
	var steps []hrana.Statement
	for _, statement := range must(split(sql)) {
		steps = append(steps, hrana.SQL(statement))
	}
	must(f.Exec(f.t.Context(), must(f.find(f.t.Context(), database)), steps...))
}

func TestNoMigrationThatRebuildsReachesTheChildren(t *testing.T) {
	for _, old := range []bool{true, false} {
		t.Run(fmt.Sprint("earlier rules: ", old), func(t *testing.T) { t.Parallel(); testRebuilds(t, old) })
	}
}

func testRebuilds(t *testing.T, old bool) {
	const on, off = "PRAGMA foreign_keys=ON;\n", "PRAGMA foreign_keys=OFF;\n"
	rebuild := func(table, as string) string {
		return fmt.Sprintf("CREATE TABLE %[2]s (k INTEGER PRIMARY KEY CHECK (k > 0));\n"+
			"INSERT INTO %[2]s SELECT * FROM %[1]s;\nDROP TABLE main.[%[1]s];\n"+
			"ALTER TABLE %[2]s RENAME TO %[1]s;\n", table, as)
	}
	a, b := rebuild("a", "__new_a"), rebuild("b", "tmp")
	const aside = "ALTER TABLE b RENAME TO old;\nCREATE TABLE b (k INTEGER PRIMARY KEY);\n" +
		"INSERT INTO b SELECT * FROM old;\nDROP TABLE old;\n"
	const defers = "PRAGMA defer_foreign_keys=ON;\n"
	const empties, refills = "CREATE TABLE x AS SELECT * FROM b; DELETE FROM [b];", "INSERT INTO b SELECT * FROM x;"
	for sql, applied := range map[string]bool{
		off + a + on + b:            true,
		on + b:                      true,
		b:                           true,
		defers + b:                  true,
		defers + off + a + b + on:   true,
		"-- +goose Up\n" + b:        true,
		"-- migrate:up\n" + on + b:  true,
		on + b + "DELETE FROM none": false,

		strings.ReplaceAll(off+a+on+b+"UPDATE a SET k = k;\n", "\n", "--> statement-breakpoint\n"): true,

		"CREATE TABLE x AS SELECT * FROM b; DROP TABLE b; CREATE TABLE b (k INTEGER PRIMARY KEY);" +
			"INSERT INTO b SELECT * FROM x": true,
		"-- +goose Up\nPRAGMA legacy_alter_table = ON;\n" + aside: true,

		empties: false, // a later file may fill it
		"CREATE TABLE x (id); INSERT INTO x SELECT id FROM main.b; DELETE FROM b": false,
		empties + refills:                       false,
		on + empties + refills + "DROP TABLE x": false,
		empties + "DROP TABLE b; CREATE TABLE b (k INTEGER PRIMARY KEY);" + refills: false,
		off + empties + refills:              true,
		"-- +goose Up\n" + empties + refills: true,
		"CREATE TABLE y AS SELECT * FROM child; DELETE FROM child;" + empties + refills +
			"INSERT INTO child SELECT * FROM y": true,
		"DELETE FROM none; INSERT INTO none SELECT * FROM a; UPDATE none SET n = 2": true,
		drizzleCustom + "r code below! --\nREPLACE INTO b SELECT * FROM b;":         true,

		"CREATE TABLE x AS SELECT * FROM b; DROP TABLE b; CREATE TABLE b (k INTEGER PRIMARY KEY);" +
			refills + "DROP TABLE x": true,

		on + aside:                    false,
		"-- +goose Up\n" + aside:      false,
		"-- +goose Up\nDELETE FROM b": false,
		strings.Replace(b, "FROM b", "FROM b WHERE 0", 1): false,
	} {
		t.Run("", func(t *testing.T) { // so that each node gives back the room of its log before the next starts
			f := startFleet(t)
			if f.old = old; !old && (sql == on+b+"DELETE FROM none" || sql == "-- +goose Up\n"+empties+refills ||
				strings.HasPrefix(sql, drizzleCustom)) {
				applied = !applied // it may now have both settings, and must now ask to skip an action
			}
			f.create("acme", "CREATE TABLE none (n)")
			f.script("acme", `CREATE TABLE a (id INTEGER PRIMARY KEY); CREATE TABLE b (id INTEGER PRIMARY KEY);
			CREATE TABLE child (a REFERENCES a ON DELETE CASCADE, b REFERENCES b ON DELETE SET NULL);
			INSERT INTO a VALUES (1); INSERT INTO b VALUES (2); INSERT INTO child VALUES (1, 2)`)
			must(0, f.submit("1", sql))
			if s := f.work(); (s.Done == 1) != applied {
				t.Errorf("%q: %+v", sql, s)
			}
			if got := f.query("acme", "SELECT a || b FROM child"); got != "12" {
				t.Errorf("%q leaves %q", sql, got)
			}
		})
	}
}

func TestAToolsFileIsNotRefusedForOrphansThatWereThere(t *testing.T) {
	f := startFleet(t)
	f.create("acme", "CREATE TABLE child (p REFERENCES parent)")
	f.script("acme", `CREATE TABLE parent (id INTEGER PRIMARY KEY);
		PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (7)`)
	must(0, f.submit("1", "-- +goose Up\nINSERT INTO child VALUES (1);\nINSERT INTO parent VALUES (1);"))
	if s := f.work(); s.Done != 1 {
		t.Errorf("%+v", s)
	}
	if at := f.query("acme", "SELECT applied_at FROM libsql_flotilla_migrations"); len(at) != len("2027-01-09 12:00:00.000") {
		t.Errorf("it was applied at %q", at)
	}
}

func TestAFileIsTheSameHoweverItWasSaved(t *testing.T) {
	saved := asSaved("-- +goose Up\nCREATE TABLE u (n);\n-- +goose Down\nDROP TABLE u;\n")
	for _, first := range saved {
		f := startFleet(t)
		f.create("acme", table)
		must(0, f.submit("1", first))
		f.work()
		for _, sql := range saved {
			files := []Migration{{"1", sql}}
			plan, err := f.listing().Plan(files)
			outcome := must(f.Rehearse(t.Context(), Rehearsal{Database: "acme", Migrations: files}))
			if len(plan) > 0 || err != nil || f.submit("1", sql) != nil || outcome.Error != "" {
				t.Errorf("%q after %q: %v, %v, %+v", sql, first, plan, err, outcome)
			}
		}
	}
}

func TestAnAppliedFileThatIsNowRefusedStopsNoLaterOne(t *testing.T) {
	old, next := Migration{"1", "SELECT 1;\n-- Down\nSELECT 2"}, Migration{"2", insert}
	if _, err := (Listing{}).Plan([]Migration{old, next}); err == nil {
		t.Error("it was accepted anew")
	}
	l := Listing{Migrations: []Status{{Name: "1", Checksum: old.checksum()}}}
	if plan, err := l.Plan([]Migration{old, next}); len(plan) != 1 {
		t.Error(plan, err)
	}
}

func TestDirectoriesOfOtherTools(t *testing.T) {
	listing := func(tags ...string) string {
		for i, tag := range tags {
			tags[i] = `{"tag":"` + tag + `"}`
		}
		return `meta/_journal.json={"entries":[` + strings.Join(tags, ",") + `]}`
	}
	journal := listing("0001_b", "0000_a")
	for files, want := range map[string]string{
		"0_init/migration.sql 20270108_b/migration.sql migration_lock.toml": "0_init 20270108_b",
		"2_b.up.sql 2_b.down.sql 10_c.up.sql 10_c.down.sql":                 "2_b.up 10_c.up",
		"1.do.a.sql 1.undo.a.sql 2.b.sql 2.b.rollback.sql":                  "1.do.a 2.b",
		"V1__a.sql V1.10__c.sql V1_2__b.sql U1__a.sql V2.sql":               "V1__a V1_2__b V1.10__c V2",
		"1_scale_down.sql 1_scale_down_test.go embed.go":                    "1_scale_down",

		"V1__a.sql U2__b.sql V3__c.sql": "U2__b.sql undoes a migration that is not there",
		"V1__a.sql U2.sql":              "call it V2.sql",
		"V1__a.sql U2__b.rs":            "U2__b.rs undoes",
		"V1_2__a.sql U01.2__b.sql U1_2__a.sql.conf U3__notes.md": "V1_2__a",
		"1_a.sql seed.sql.txt":                       "seed.sql.txt would be left out",
		"1_a.sql v2__b.ddl":                          "v2__b.ddl would be left out",
		"1_a.sql query.sql.go user.sql.ts":           "1_a",
		"1_a.sql .1_a.sql.swp":                       "1_a",
		"1_a.sql=· 2_b.sql=--·later":                 "1_a 2_b",
		"1_a.sql 2_b.sql=·":                          "2_b is empty",
		"1_a.sql 2_b.DOWN.sql":                       "undoes a migration",
		"V1__a.sql R__views.sql":                     "after each change",
		"1_a.sql 2_b.go":                             "is a program",
		"20270108_knex.js":                           "is a program",
		"1_a.sql 2_b/up.sql":                         "left out",
		"init/migration.sql 1_a/migration.sql":       "needs a number",
		"2_b/migration.sql 10_c/migration.sql":       "10_c before 2_b",
		"2_b.sql=--migrate:up 10_c.sql=--migrate:up": "10_c before 2_b",
		"0000_a.sql 0001_b.sql " + journal:           "0001_b before 0000_a",
		"0001_a.sql 0001_b.sql":                      "same number",

		"1_a/migration.sql 1_a/down.sql 1_a/seed.ts .git/x.sql docs/a.md": "1_a",
		"1_a.sql 1_a.sql~ 1_a.md README.txt":                              "1_a",
		"1_a.sql=--+goose·Up old/2_b.sql":                                 "1_a",
		"V1__a.sql V1__a.sql.conf=executeInTransaction=false":             "V1__a",
		"0000_a.sql schema.ts " + listing("0000_a", "0009_withdrawn"):     "0000_a",

		"0000_a.sql 0001_b.sql " + listing("0000_a"):                           "does not list 0001_b",
		"0000_a.sql " + listing():                                              "does not list 0000_a",
		"0001_b.sql " + listing("0000_a", "0001_b"):                            "lists 0000_a, which is not",
		"0000_a.sql meta/0000_snapshot.json":                                   "_journal.json is missing",
		"0000_a.sql=PRAGMA·foreign_keys=ON;DELETE·FROM·a " + listing("0000_a"): "Drizzle would ignore",
		"V1__a.sql release/two/V2__b.sql":                                      "V2__b.sql would be left out",
		"V1__a.sql release/V2__b.sh":                                           "V2__b.sh would be left out",
		"V1__a.sql V2__b.sh":                                                   "V2__b.sh would be left out",
		"V1__a.sql V2.py":                                                      "V2.py would be left out",
		"V1__a.sql afterMigrate.sh":                                            "would be left out",
		"1_a.sql 2_b.ts":                                                       "2_b.ts would be left out",
		"1_a.sql 2_b.sql.txt":                                                  "would be left out",
		"1_a/migration.sql 1_a/more.sql":                                       "more.sql would be left out",
		"V1__a.sql V1__a.sql.conf=shouldExecute=false":                         "does not follow",
		"V1__a.sql=SELECT·'${currency}'":                                       "line 1: Flyway would fill in ${currency}",
		"V1__a.sql 2027_reset.sql":                                             "no tool would run both",
		"1_a.up.sql 2_b.sql":                                                   "no tool would run both",
		"1_a/migration.sql 2_b.sql":                                            "no tool would run both",
	} {
		dir := t.TempDir()
		for file := range strings.FieldsSeq(files) {
			name, text, _ := strings.Cut(file, "=")
			must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
			must(0, os.WriteFile(filepath.Join(dir, name), []byte(cmp.Or(strings.ReplaceAll(text, "·", " "), "SELECT 1")), 0o600))
		}
		read, err := ReadDir(dir)
		if err == nil {
			_, err = read.Plan(Listing{Withdrawn: []string{"0009_withdrawn"}})
		}
		if noted := strings.Contains(read.Note, "2_b.sql"); noted != strings.Contains(files, "old/") {
			t.Errorf("%s has the note %q", files, read.Note)
		}
		var names []string
		for _, m := range read.Files {
			names = append(names, m.Name)
		}
		if err == nil && strings.Join(names, " ") != want ||
			err != nil && !strings.Contains(strings.ReplaceAll(err.Error(), dir, ""), want) {
			t.Errorf("%s: %q, %v", files, names, err)
		}
	}
}

func TestWatchingADeleteLeavesNoTrace(t *testing.T) {
	f := startFleet(t)
	f.old = true
	f.create("acme", "CREATE TABLE t AS VALUES (1), (2), (3)")
	must(0, f.submit("1", "CREATE TABLE x AS SELECT * FROM t; DELETE FROM t; INSERT INTO t VALUES (changes())"))
	f.work()
	const both = "SELECT column1 || ' ' || length(applied_at) FROM t, libsql_flotilla_migrations"
	if got := f.query("acme", both); got != "3 19" {
		t.Errorf("got %q", got)
	}
}

func TestAnUnknownMarkOfAnUndoHalfIsRefused(t *testing.T) {
	for _, top := range []string{"-- Up", "-- +goose Up", "-- migrate:up"} {
		for comment, refused := range map[string]bool{
			"-- Down:": true, "-- ==== DOWN ====": true, "-- +micrate Down": true, "-- down.sql --": true,
			"-- migrate down": true, "-- Rollback": true, "/* Down */": true, "-- goose Down": true, "-- Down": true,
			"-- @migrateDown": true, "--;; downgrade": true, "-- Revert: drops the table that was made before": true,
			"-- SQL in this section is executed when the migration is rolled back.": true,

			"-- amounts are rounded down to the nearest cent": false, "-- markdown and downloads": false,
			"-- DropTable": false,
		} {
			for _, sql := range asSaved(top + "\nCREATE TABLE t (\n-- round down\nn);\n" + comment + "\nDROP TABLE u") {
				if err := (Migration{"m", sql}).Check(); (err != nil) != refused || refused && !strings.Contains(err.Error(), "line 5") {
					t.Errorf("%q: %v", sql, err)
				}
			}
		}
	}
}

func TestAMarkInsideAStringIsText(t *testing.T) {
	f := startFleet(t)
	f.create("acme", "SELECT 1")
	for i, mark := range []string{"-- +goose StatementBegin", "-- +migrate StatementEnd", "one; --> statement-breakpoint", "-- +goose Down"} {
		text := "first\n" + mark + "\nlast"
		m := Migration{fmt.Sprint("t", i), fmt.Sprintf("CREATE TABLE t%d AS SELECT '%s';\n", i, text)}
		must(0, f.submit(m.Name, m.SQL))
		if f.work(); f.query("acme", "SELECT * FROM "+m.Name) != text {
			t.Errorf("%q was changed", text)
		}
		if err := f.submit("marked", "-- +goose Up\n"+m.SQL); err == nil || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%q in a file of goose's: %v", text, err)
		}
	}
}

func TestARenamedFileDoesNotRunAgain(t *testing.T) {
	old, renamed := Migration{"1", insert}, Migration{"20270101", insert}
	l := Listing{Migrations: []Status{{Name: old.Name, Checksum: old.checksum(), Done: 1}}}
	if plan, err := l.Plan([]Migration{renamed}); err == nil {
		t.Error(plan)
	}
	if plan, err := l.Plan([]Migration{old, renamed}); len(plan) != 1 {
		t.Error(err)
	}
}

func TestAFileThatOnlyDropsWhatItMayHaveFoundIsRefused(t *testing.T) {
	const create = "CREATE TABLE IF NOT EXISTS t (n); CREATE INDEX IF NOT EXISTS i ON t (n);\n"
	if err := (Migration{"m", create + "-- Rückwärts\nDROP INDEX i; DROP TABLE t"}).Check(); err == nil {
		t.Error("it was accepted")
	}
	must(0, Migration{"m", create + "INSERT INTO u SELECT * FROM t; DROP TABLE t"}.Check())
}
