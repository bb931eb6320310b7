package migrate

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestNoMigrationRunsTwiceOrLateOnADatabaseFromElsewhere(t *testing.T) {
	const other = "INSERT INTO t VALUES (2)"
	first, next := Migration{"1", "CREATE TABLE IF NOT EXISTS t (n)"}, Migration{"5", insert}
	second := Migration{"2", "SELECT 2"}
	for what, c := range map[string]struct {
		had       []Migration // in order
		withdrawn bool        // the last of them is
		refusal   string
	}{
		"it has an earlier one":           {had: []Migration{first, {"4", other}}},
		"it has a later one":              {had: []Migration{first, {"10", other}}, refusal: "the later 10"},
		"it has another of that number":   {had: []Migration{first, {"5_other", other}}, refusal: "the later 5_other"},
		"the history has gone past it":    {had: []Migration{first, {"10", other}, second}},
		"the later one was withdrawn":     {had: []Migration{first, {"10", other}}, withdrawn: true},
		"the history was started afresh":  {had: []Migration{{"10", other}, first}},
		"the file was renumbered":         {had: []Migration{first, {"05", insert}}, refusal: "the same SQL as 05"},
		"the withdrawn one was the same":  {had: []Migration{first, {"4", insert}}, withdrawn: true, refusal: "the same SQL as 4"},
		"an old history had the same SQL": {had: []Migration{{"4", insert}, first}, refusal: "the same SQL as 4"},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			f, ctx := startFleet(t), t.Context()
			must(0, f.submit(first.Name, first.SQL))
			if last := c.had[len(c.had)-1]; last == second {
				must(0, f.submit(last.Name, last.SQL))
			} else if c.withdrawn {
				must(0, f.submit(last.Name, last.SQL))
				must(0, f.Withdraw(ctx, last.Name))
			}
			past := []hrana.Statement{hrana.SQL(takeLock), hrana.SQL(first.SQL), hrana.SQL(createLedger)}
			for i, m := range c.had {
				past = append(past, hrana.SQL("INSERT INTO libsql_flotilla_migrations VALUES (?, ?, ?)",
					m.Name, m.checksum(), []string{"before 2020-01-01 00:00:00", "2020-01-02 00:00:00.000", "2020-01-03 00:00:00"}[i]))
			}
			past = append(past, hrana.SQL("COMMIT"))
			f.create("acme", noTable)
			db := must(f.find(ctx, "acme"))
			must(f.exec(ctx, db, past...))
			expect := func(how, refusal string) {
				t.Helper()
				if !strings.Contains(refusal, c.refusal) || (refusal == "") != (c.refusal == "") {
					t.Errorf("%s says %q", how, refusal)
				}
			}
			expect("a dry run", must(f.Rehearse(ctx, Rehearsal{Database: "acme", Migrations: []Migration{first, next}})).Error)

			must(0, f.submit(next.Name, next.SQL))
			f.work()
			expect("the job", must(f.find(ctx, "acme")).Schema.Refusal)

			file, now := must(disk.NewTemp(t.TempDir())), must(f.store.read(ctx))
			defer file.Close()
			must(0, database.EditImport(file, func(conn *sqlite.Conn) error { return run(conn, past) }))
			_, why, err := applyAll(ctx, file, io.Discard, func() (history, *catalog, error) { return now.history, now, nil }, "")
			refused, _ := must(why, err).(refusal)
			expect("an arrival", string(refused))
		})
	}
}

func TestAFolderMayRunTheSameSQLTwice(t *testing.T) {
	f := startFleet(t)
	f.create("acme", table)
	must(0, f.submit("1", insert))
	must(0, f.submit("2", insert))
	if s := f.work(); s.Done != 1 {
		t.Errorf("%+v", s)
	}
}

func TestARenumberedFileCountsInItsNewPlace(t *testing.T) {
	first, fee, cents := Migration{"2", table}, Migration{"3", noTable}, Migration{"4", insert}
	c := new(catalog).with([]Migration{first, fee, cents})
	for what, x := range map[string]struct {
		since   []string // the first
		alsoHad string
		refused bool
	}{
		"it came after the first":       {since: []string{"2_cents"}, refused: true},
		"the first was renumbered too":  {alsoHad: first.checksum(), refused: true},
		"the first began a new history": {},
	} {
		ledger := map[string]string{first.Name: first.checksum(), "1": x.alsoHad, "2_cents": cents.checksum()}
		if err := c.checkDue(c.history[1].script, ledger, func(string) ([]string, error) { return x.since, nil }); (err != nil) != x.refused {
			t.Errorf("%s: the file before it gets %v", what, err)
		}
	}
}

func TestAFileThatWasRenamedAndEditedDoesNotRunAgain(t *testing.T) {
	first, was, now := Migration{"1", table}, Migration{"2_cents", insert}, Migration{"3_cents", insert + " -- in cents"}
	c := new(catalog).with([]Migration{first, now})
	var runs error
	if c.checkDue(c.history[1].script, map[string]string{first.Name: first.checksum(), was.Name: was.checksum()}, nil) == nil {
		runs = errors.New("it is due")
	}
	knownbug.Expect(t, "renamed-and-edited-file-runs-again", runs)
}

func TestARenumberedFileCountsThoughTheFirstIsNew(t *testing.T) {
	first, fee, cents := Migration{"1_init", table + " -- reworded"}, Migration{"2_fee", noTable}, Migration{"3_cents", insert}
	c := new(catalog).with([]Migration{first, fee, cents})
	ledger := map[string]string{"1_tables": Migration{"1_tables", table}.checksum(), "2_cents": cents.checksum(), first.Name: first.checksum()}
	var late error
	if c.checkDue(c.history[1].script, ledger, func(string) ([]string, error) { return []string{first.Name}, nil }) == nil {
		late = errors.New("the file before it is due")
	}
	knownbug.Expect(t, "new-first-file-lets-an-earlier-one-run-late", late)
}
