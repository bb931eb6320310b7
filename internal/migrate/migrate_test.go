package migrate

// These tests cover the decisions. Those in test/cli run migrations on real clusters.

import (
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
)

func TestCheckRefusesWhatCouldEscapeTheTransaction(t *testing.T) {
	for sql, valid := range map[string]bool{
		"ALTER TABLE a ADD b":                                      true,
		"ALTER TABLE a ADD b -- no semicolon":                      true,
		"CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT 1; END;":  true,
		"SAVEPOINT s; DELETE FROM a; ROLLBACK TO s; RELEASE s":     true,
		"INSERT INTO a VALUES ('; COMMIT;'); CREATE TABLE ends(x)": true,

		"INSERT INTO a VALUES ('Caf\xe9')": false,
		"":                                 true,
		"-- nothing yet":                   true,
		"BEGIN; DROP TABLE a; END":         true,
		"DROP TABLE a;/**/commit":          false,
		"DROP TABLE a;\uFEFFCOMMIT":        false,
		"DROP TABLE a; rollback":           false,
		"BEGIN; DROP TABLE a; ROLLBACK":    false,
		"BEGIN; BEGIN; COMMIT; COMMIT":     false,
		"vacuum;":                          true,
		"VACUUM INTO 'x'":                  false,
		"DROP TABLE a; VACUUM":             false,
		"DROP TABLE a; /* open":            false,
		"SELECT 'open":                     false,
		"DROP TABLE a;\x00COMMIT":          false,
	} {
		err := Migration{"m", sql}.Check()
		if valid && err != nil || !valid && !errors.Is(err, cluster.ErrInvalid) {
			t.Errorf("%q: %v", sql, err)
		}
	}
}

func TestCheckRefusesWhatCouldChangeAReservedTable(t *testing.T) {
	for _, sql := range []string{
		"DELETE FROM libsql_flotilla_migrations",
		"DROP TABLE a; DROP TABLE main.[LIBSQL_FLOTILLA_keys]",
		"ALTER TABLE a RENAME TO '_flotilla_x'",
	} {
		if err := (Migration{"m", sql}).Check(); !errors.Is(err, cluster.ErrInvalid) {
			t.Errorf("%q: %v", sql, err)
		}
	}
	const harmless = "-- for libsql_flotilla_migrations\nCREATE TABLE my_flotilla(a)"
	if err := (Migration{"m", harmless}).Check(); err != nil {
		t.Error(err)
	}
}

func TestForeignKeysMeanWhatTheyDoInSQLite(t *testing.T) {
	const chosen = "PRAGMA foreign_keys = ON"
	const off, on, refused = "PRAGMA foreign_keys = OFF", "BEGIN IMMEDIATE", ""
	const stop, start = "PRAGMA foreign_keys=OFF;", "PRAGMA foreign_keys=ON;"
	for sql, want := range map[string]string{
		"DELETE FROM b;" + start + "DROP TABLE a":                               chosen,
		stop + "DROP TABLE a;" + start:                                          off,
		"CREATE TABLE b(n);" + stop + "DROP TABLE a;" + start + "DROP INDEX i;": off,
		stop + "DROP TABLE a;" + start + "ALTER TABLE b ADD c REFERENCES d":     off,
		"SAVEPOINT s; RELEASE s;" + stop + "DROP TABLE a":                       off,
		`pragma main."foreign_keys"('no'); DROP TABLE a`:                        off,

		"PRAGMA foreign_keys = 1; DROP TABLE a":                    chosen,
		stop + "CREATE TABLE b(n);" + start + "UPDATE a SET n = 1": on,
		"DELETE FROM a;" + stop:                                    on,

		stop + "DROP TABLE a;" + start + "DELETE FROM b":                              refused,
		"WITH w AS (SELECT 1) DELETE FROM b;" + stop + "DROP TABLE a":                 refused,
		stop + "DROP TABLE a;" + start + "ALTER TABLE b ADD c DEFAULT 1 REFERENCES d": refused,
		"SAVEPOINT s;" + stop + "DROP TABLE a; RELEASE s":                             refused,
		"PRAGMA foreign_keys = 2; DROP TABLE a":                                       refused,
		"PRAGMA temp.foreign_keys = OFF; DROP TABLE a":                                refused,
		"EXPLAIN PRAGMA foreign_keys = OFF; DROP TABLE a":                             refused,
		"PRAGMA foreign_keys = OFF DROP TABLE a; SELECT 1":                            refused,
	} {
		got := refused
		if s, err := (Migration{"m", sql}).asEarlier(); err == nil {
			steps, _ := transaction(s)
			got = steps[0].SQL
		}
		if got != want {
			t.Errorf("%q begins with %q, want %q", sql, got, want)
		}
	}
}

func TestALegacyRenameHasTheForeignKeysThatItsFileSet(t *testing.T) {
	const stop, start = "PRAGMA foreign_keys=OFF;", "PRAGMA foreign_keys=ON;"
	const rename = `PRAGMA main."Legacy_Alter_Table"=ON; ALTER TABLE main.a RENAME TO old;`
	if s, err := (Migration{"m", stop + rename + start}).asEarlier(); err != nil || s.earlier.foreignKeys != keysOff {
		t.Errorf("foreign keys are not off: %v", err)
	}
	for _, sql := range []string{
		stop + rename + start + "INSERT INTO a SELECT * FROM old; DROP TABLE old",
		rename + stop + "DELETE FROM b",
	} {
		if _, err := (Migration{"m", sql}).asEarlier(); !errors.Is(err, cluster.ErrInvalid) {
			t.Errorf("%q: %v", sql, err)
		}
	}
}

func TestAlterColumnHasForeignKeysOffIfItsFileSaysSo(t *testing.T) {
	const stop, start = "PRAGMA foreign_keys=OFF;", "PRAGMA foreign_keys=ON;"
	const alter = "ALTER TABLE main.a ALTER COLUMN n TO n INTEGER REFERENCES b;"
	// The second is checked at its end, with the rest of its file.
	for _, sql := range []string{stop + alter + start, alter + stop + "DROP TABLE c"} {
		if s, err := (Migration{"m", sql}).asEarlier(); err != nil || s.earlier.foreignKeys != keysOff {
			t.Errorf("%q: foreign keys are not off: %v", sql, err)
		}
	}
	if _, err := (Migration{"m", stop + alter + start + "DELETE FROM b"}).asEarlier(); !errors.Is(err, cluster.ErrInvalid) {
		t.Error(err)
	}
}

func TestARehearsalDoesNotTurnForeignKeysOffForAnAlterColumn(t *testing.T) {
	alter := Migration{"a", "ALTER TABLE a ALTER COLUMN n TO n REFERENCES b"}.read(parseEarlier)
	tidy := Migration{"b", "PRAGMA foreign_keys=OFF; DELETE FROM a"}.read(parseEarlier)
	for _, scripts := range [][]script{{alter, tidy}, {tidy, alter}} {
		if _, covered := transaction(scripts...); covered != 1 {
			t.Errorf("a dry run from %s on has both in one transaction", scripts[0].name)
		}
	}
}

func TestARehearsalStopsWhereForeignKeysWouldDiffer(t *testing.T) {
	on, off, either := script{earlier: earlierBody{foreignKeys: keysOn}}, script{earlier: earlierBody{foreignKeys: keysOff}}, script{}
	if _, covered := transaction(either, off, either, off, on, either); covered != 4 {
		t.Errorf("it covers %d", covered)
	}
}

func TestStatementsAreKeptByteForByte(t *testing.T) {
	want := []string{"INSERT INTO a VALUES ('é\r\n\t');", "CREATE INDEX i ON a (n) -- the end"}
	s, err := Migration{"m", strings.Join(want, "\r\n")}.asEarlier()
	if err != nil || !slices.Equal(s.earlier.statements, want) {
		t.Errorf("%q, %v", s.earlier.statements, err)
	}
	steps := Migration{"m", strings.Join(want, "\r\n")}.read(parse).body.Steps
	if len(steps) != 2 || steps[0].SQL != want[0] || steps[1].SQL != want[1] {
		t.Errorf("%+v", steps)
	}
}

func TestABodyThatJSONWouldAlterIsRefused(t *testing.T) {
	for body, valid := range map[string]bool{
		`{"sql":"\ud83d\uDE00 \\ud800 \ufffd é"}`: true,

		"{\"sql\":\"Caf\xe9\"}":   false,
		`{"sql":"\ud83d"}`:        false,
		`{"sql":"\\\ude00"}`:      false,
		`{"sql":"a","group":"b"}`: false,
		`{"sql":"a"}{"sql":"b"}`:  false,
	} {
		r := httptest.NewRequest("POST", "/", strings.NewReader(body))
		if err := decode(r, new(Submission)); (err == nil) != valid {
			t.Errorf("%s: %v", body, err)
		}
	}
}

func TestFilesRunInTheirOrderOrNotAtAll(t *testing.T) {
	file := func(name string) Migration {
		bare, _ := strings.CutSuffix(name, "*") // a star marks an edited file
		return Migration{bare, name}
	}
	for _, c := range []struct{ cluster, files, want string }{
		{"", "1 2", "1 2"},
		{"1 2", "1 2 10", "10"},
		{"1 2", "3", "3"},
		{"1 2 3", "1 2", ""},
		{"1 2! 3", "1 2* 3", "2 3"}, // an exclamation mark: it has stalled
		{"1 2", "0 1 2", "higher number"},
		{"1 2", "0", "higher number"},
		{"1 3", "1 2 3", "higher number"},
		{"1 2", "1 3", "no file"},
		{"1 2", "1 2* 3", "other SQL"},
		{"2 1", "1 2", "other way round"},
		{"1", "1 9", "withdrawn"},
	} {
		l := Listing{Withdrawn: []string{"9"}}
		for name := range strings.FieldsSeq(c.cluster) {
			name, stalled := strings.CutSuffix(name, "!")
			l.Migrations = append(l.Migrations,
				Status{Name: name, Checksum: file(name).checksum(), Replaceable: stalled})
		}
		var files []Migration
		for name := range strings.FieldsSeq(c.files) {
			files = append(files, file(name))
		}
		plan, err := l.Plan(files)
		var names []string
		for _, s := range plan {
			names = append(names, s.Name)
		}
		if got := strings.Join(names, " "); err == nil && got != c.want ||
			err != nil && (len(c.want) < 5 || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v: %q, %v", c, got, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("PRAGMA foreign_keys=OFF; DROP TABLE a; ROLLBACK TO s")
	f.Fuzz(func(t *testing.T, sql string) {
		file, _ := readUpward(sql)
		for _, rules := range bothRules {
			s := Migration{"m", sql}.read(rules)
			mayBeEmpty := s.vacuums || file.byTool || strings.Contains(sql, prismaEmpty)
			if s.invalid == nil && len(s.earlier.statements)+len(s.body.Steps) == 0 && !mayBeEmpty {
				t.Error("an empty migration was accepted")
			}
		}
	})
}

// threeMigrations has ids with a gap, where migration 2 was replaced.
func threeMigrations(a, b, c stage) history {
	return history{{1, a, script{name: "a"}}, {3, b, script{name: "b"}}, {4, c, script{name: "c"}}}
}

func TestStatuses(t *testing.T) {
	got := threeMigrations(released, paused, onTrial).statuses(map[directory.Class]int{
		{Refused: 1}:              1,
		{Migrated: 1}:             8,
		{Migrated: 1, Held: true}: 2,
		{Migrated: 1, Refused: 2}: 5, // counts for nothing
		{Migrated: 1, Refused: 3}: 2,
		{Migrated: 3}:             3,
	})
	want := []Status{
		{Name: "a", State: StateDone, Done: 20, Failed: 1, Total: 21, refusedBy: 1},
		{Name: "b", State: StatePaused, Done: 3, Failed: 3, Held: 2, Total: 21, refusedBy: 2},
		{Name: "c", State: StatePaused, Failed: 3, Held: 2, Total: 21, WaitsFor: "b"},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestOnlyAMigrationThatChangedNothingIsReplaced(t *testing.T) {
	h := threeMigrations(released, paused, onTrial)
	untouched := h.statuses(map[directory.Class]int{{Migrated: 1, Refused: 3}: 5})
	touched := h.statuses(map[directory.Class]int{{Migrated: 1, Refused: 3}: 4, {Migrated: 3}: 1})
	for _, c := range []struct {
		name, after string
		statuses    []Status
		kept        int
		err         error
	}{
		{"b", "a", untouched, 1, nil},
		{"b2", "", untouched, 1, nil},
		{"d", "c", untouched, 3, nil},
		{"d", "", touched, 3, nil},
		{"a", "", untouched, 0, cluster.ErrExists},
		{"b", "a", touched, 0, cluster.ErrExists},
		{"a2", "a", touched, 0, cluster.ErrRefused},
	} {
		kept, err := h.place(Submission{Migration{Name: c.name}, c.after}, c.statuses)
		if len(kept) != c.kept || !errors.Is(err, c.err) {
			t.Errorf("%s after %q: kept %d, %v", c.name, c.after, len(kept), err)
		}
	}
}
