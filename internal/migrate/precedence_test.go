package migrate

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestNoMigrationRunsTwiceOrLateOnADatabaseFromElsewhere(t *testing.T) {
	const other = "INSERT INTO t VALUES (2)"
	first, next := Migration{"1", "CREATE TABLE IF NOT EXISTS t (n)"}, Migration{"5", insert}
	second := Migration{"2", "SELECT 2"}
	for what, c := range map[string]struct {
		had       []Migration // in order
		withdrawn bool        // the last of them is
		retired   []string
		refusal   string
	}{
		"it has an unknown earlier one":   {had: []Migration{first, {"4", other}}, refusal: "does not know: 4"},
		"it has a later one":              {had: []Migration{first, {"10", other}}, refusal: "does not know: 10"},
		"it has another of that number":   {had: []Migration{first, {"5_other", other}}, refusal: "does not know: 5_other"},
		"the history has gone past it":    {had: []Migration{first, {"10", other}, second}, refusal: "does not know: 10"},
		"the later one was withdrawn":     {had: []Migration{first, {"10", other}}, withdrawn: true},
		"the history was started afresh":  {had: []Migration{{"10", other}, first}, refusal: "does not know: 10"},
		"its old history is retired":      {had: []Migration{{"10", other}, {"11", other}, first}, retired: []string{"10", "11"}},
		"only part of that is retired":    {had: []Migration{{"10", other}, {"11", other}, first}, retired: []string{"10"}, refusal: "know: 11."},
		"the file was renamed and edited": {had: []Migration{first, {"4", insert + " -- once"}}, refusal: "does not know: 4"},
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
			if c.retired != nil {
				must(0, f.Retire(ctx, Retirement{c.retired}))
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

func ledgerWith(had ...Migration) map[string]string {
	ledger := map[string]string{}
	for _, m := range had {
		ledger[m.Name] = m.checksum()
	}
	return ledger
}

func TestAFileThatWasRenamedAndEditedDoesNotRunAgain(t *testing.T) {
	first, was, now := Migration{"1", table}, Migration{"2_cents", insert}, Migration{"3_cents", insert + " -- in cents"}
	c := new(catalog).with([]Migration{first, now})
	if c.checkDue(c.history[1].script, ledgerWith(first, was)) == nil {
		t.Error("it is due")
	}
}

// The job may begin before the rest of a folder is submitted.
func TestNoFileRunsAfterARenumberedOneHoweverFewAreSubmitted(t *testing.T) {
	tables, fee, cents := Migration{"1_tables", table}, Migration{"2_fee", noTable}, Migration{"3_cents", insert}
	for _, first := range []Migration{tables, {"1_init", table + " -- reworded"}} {
		for _, files := range [][]Migration{{first, fee}, {first, fee, cents}} {
			c := new(catalog).with(files)
			if c.checkDue(fee.read(parse), ledgerWith(tables, Migration{"2_cents", cents.SQL}, first)) == nil {
				t.Errorf("of %v, the fee is due", files)
			}
		}
	}
}

func TestAFreshStartIsOnlyForDatabasesThatHaveAllThatItReplaces(t *testing.T) {
	one, two := Migration{"20270101_tables", table}, Migration{"20270102_memo", "ALTER TABLE t ADD memo"}
	const schema = "CREATE TABLE IF NOT EXISTS t (n, memo)"
	for what, c := range map[string]struct {
		fresh     Migration
		elsewhere bool // the cluster never had the old files, and retires them last
		behindMay bool
	}{
		"the old files are withdrawn": {fresh: Migration{"100_schema", schema}},
		"they are retired afterwards": {fresh: Migration{"20270103_schema", schema}, elsewhere: true},
		"the file names the last":     {fresh: Migration{"100_schema", followsMark + " 20270102_memo.sql\r\n" + schema}, elsewhere: true},
		"the last one was a mistake":  {fresh: Migration{"100_schema", followsMark + " 20270101_tables\n" + schema}, behindMay: true},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			f, ctx := startFleet(t), t.Context()
			for name, had := range map[string][]Migration{"level": {one, two}, "behind": {one}} {
				f.createUnstated(name, table)
				must(f.Adopt(ctx, Adoption{Database: name, Applied: Listing{}.Marks(had)}))
			}
			f.create("new", noTable)
			if !c.elsewhere {
				must(0, errors.Join(f.submit(one.Name, one.SQL), f.submit(two.Name, two.SQL)))
				must(0, errors.Join(f.Withdraw(ctx, two.Name), f.Withdraw(ctx, one.Name)))
			}
			must(0, f.submit(c.fresh.Name, c.fresh.SQL))
			must(0, f.Retire(ctx, Retirement{[]string{one.Name, two.Name}}))
			f.workUntilVisited()
			for name, refused := range map[string]bool{"level": false, "new": false, "behind": !c.behindMay} {
				dry := must(f.Rehearse(ctx, Rehearsal{Database: name, Migrations: []Migration{c.fresh}}))
				has := len(dry.Pending) == 0
				if says := f.refusal(name); has == refused || strings.Contains(says, two.Name) != refused || dry.Error != says {
					t.Errorf("%s says %q, and its dry run %+v", name, says, dry)
				}
			}
		})
	}
}

func TestOnlyANameThatIsNotInForceIsRetired(t *testing.T) {
	t.Parallel()
	f, ctx := startFleet(t), t.Context()
	must(0, f.submit("2", table))
	if err := f.Retire(ctx, Retirement{[]string{"1", "2"}}); !errors.Is(err, cluster.ErrRefused) || len(f.listing().Withdrawn) > 0 {
		t.Errorf("%v, and the listing is %+v", err, f.listing())
	}
	must(0, f.Retire(ctx, Retirement{[]string{"9", "1", "9"}}))
	recovered := startFleet(t)
	must(0, recovered.InstallMigrations(ctx, must(f.Save(ctx))))
	for _, f := range []*fleet{f, recovered} {
		if got := strings.Join(f.listing().Withdrawn, " "); got != "9 1" || !errors.Is(f.submit("9", insert), cluster.ErrRefused) {
			t.Errorf("the names %q are withdrawn, or one can be submitted", got)
		}
		must(0, f.submit("3", insert))
	}
}
