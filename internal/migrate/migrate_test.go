package migrate

// These tests cover the decisions. Those in test/cli run migrations on real clusters.

import (
	"errors"
	"slices"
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

		"":                          false,
		"-- nothing yet":            false,
		"BEGIN; DROP TABLE a; END":  false,
		"DROP TABLE a;/**/commit":   false,
		"DROP TABLE a;\uFEFFCOMMIT": false,
		"DROP TABLE a; rollback":    false,
		"DROP TABLE a; VACUUM":      false,
		"DROP TABLE a; /* open":     false,
		"SELECT 'open":              false,
		"DROP TABLE a;\x00COMMIT":   false,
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

func TestForeignKeysAreTurnedOffAheadOfTheTransaction(t *testing.T) {
	for sql, off := range map[string]bool{
		"PRAGMA foreign_keys=OFF; DROP TABLE a; PRAGMA foreign_keys=ON;": true,
		"pragma main.foreign_keys('no'); DROP TABLE a":                   true,
		"PRAGMA foreign_keys = 1; DROP TABLE a":                          false,
	} {
		s, err := Migration{"m", sql}.parse()
		if err != nil {
			t.Fatal(err)
		}
		if first := transaction(s)[0].SQL; (first == "PRAGMA foreign_keys = OFF") != off {
			t.Errorf("%q begins with %q", sql, first)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("PRAGMA foreign_keys=OFF; DROP TABLE a; ROLLBACK TO s")
	f.Fuzz(func(t *testing.T, sql string) {
		if s, err := (Migration{"m", sql}).parse(); err == nil && len(s.statements) == 0 {
			t.Error("an empty migration was accepted")
		}
	})
}

// threeMigrations has ids with a gap, where migration 2 was replaced.
func threeMigrations(a, b, c stage) history {
	return history{{1, a, script{name: "a"}}, {3, b, script{name: "b"}}, {4, c, script{name: "c"}}}
}

func TestStatuses(t *testing.T) {
	got := threeMigrations(released, paused, onTrial).statuses(map[directory.Schema]int{
		{Refused: 1}:              1,
		{Migrated: 1}:             10,
		{Migrated: 1, Refused: 2}: 5, // counts for nothing
		{Migrated: 1, Refused: 3}: 2,
		{Migrated: 3}:             3,
	})
	want := []Status{
		{Name: "a", State: StateDone, Done: 20, Failed: 1, Total: 21, refusedBy: 1},
		{Name: "b", State: StatePaused, Done: 3, Failed: 3, Total: 21, refusedBy: 2},
		{Name: "c", State: StatePaused, Failed: 3, Total: 21, WaitsFor: "b"},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestOnlyAMigrationThatChangedNothingIsReplaced(t *testing.T) {
	h := threeMigrations(released, paused, onTrial)
	untouched := h.statuses(map[directory.Schema]int{{Migrated: 1, Refused: 3}: 5})
	touched := h.statuses(map[directory.Schema]int{{Migrated: 1, Refused: 3}: 4, {Migrated: 3}: 1})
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
