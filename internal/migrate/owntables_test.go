package migrate

import (
	"context"
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestWithoutAStatedPastNoFileChangesRowsUntilOneProvesToBeNew(t *testing.T) {
	const found, cents = "CREATE TABLE IF NOT EXISTS T (n)", "UPDATE t SET n = n * 100"
	const swap = "; DROP TABLE t; ALTER TABLE u RENAME TO t"
	const rebuild = "CREATE TABLE u AS SELECT n FROM t" + swap
	for what, c := range map[string]struct {
		files     []string
		leftAlone bool
	}{
		"it may have had a change of rows":              {files: []string{found, cents}, leftAlone: true},
		"it may have had a rebuild":                     {files: []string{found, "CREATE TABLE u AS SELECT n + 1 AS n FROM t" + swap}, leftAlone: true},
		"the first file would empty it":                 {files: []string{"DROP TABLE IF EXISTS t; " + table}, leftAlone: true},
		"the first file only builds on them":            {files: []string{cents}},
		"the first file is written to be repeated":      {files: []string{"INSERT OR IGNORE INTO t VALUES (7)"}, leftAlone: true},
		"the first file only rebuilds, with changes":    {files: []string{"CREATE TABLE u AS SELECT n * 100 AS n FROM t" + swap}, leftAlone: true},
		"the files change no row":                       {files: []string{found, "CREATE INDEX IF NOT EXISTS i ON t (n)"}},
		"the first file rebuilds them":                  {files: []string{found + "; " + rebuild}},
		"a second run would fail first":                 {files: []string{found, "ALTER TABLE t ADD m", cents}},
		"a later file proves itself":                    {files: []string{found, "ALTER TABLE t ADD m; " + cents + "; ALTER TABLE t DROP n"}},
		"the proof is taken away again":                 {files: []string{found, "ALTER TABLE t ADD m", cents + "; ALTER TABLE t DROP m"}, leftAlone: true},
		"the first file drops what it finds":            {files: []string{"DROP TABLE IF EXISTS t"}},
		"a change follows a rebuild that adds a column": {files: []string{"CREATE TABLE u (n, m); INSERT INTO u (n) SELECT n FROM t" + swap, cents}},
		"the first has only grown since":                {files: []string{found + "; CREATE TABLE IF NOT EXISTS u (n)", cents}, leftAlone: true},
		"a later file adds a table for good":            {files: []string{found, "CREATE TABLE u (n)", cents}},
		"the files build on its tables":                 {files: []string{"CREATE TABLE IF NOT EXISTS log (n)", cents}},
		"a change follows the first's rebuild":          {files: []string{found + "; " + rebuild, cents}, leftAlone: true},

		"the first file adds rows again":           {files: []string{found + "; INSERT INTO t VALUES (7)"}, leftAlone: true},
		"its OR IGNORE ignores nothing":            {files: []string{found + "; INSERT OR IGNORE INTO t VALUES (7)"}, leftAlone: true},
		"it would bring a deleted row back":        {files: []string{found + "; INSERT INTO t SELECT 8 WHERE NOT EXISTS (SELECT 1 FROM t WHERE n = 8)"}, leftAlone: true},
		"it has grown since, and adds a row":       {files: []string{found + "; CREATE TABLE IF NOT EXISTS u (n); INSERT INTO t VALUES (7) ON CONFLICT DO NOTHING"}, leftAlone: true},
		"it changes rows through a trigger":        {files: []string{found + "; CREATE TABLE u (n); CREATE TRIGGER g AFTER INSERT ON u BEGIN " + cents + "; END; INSERT INTO u VALUES (1)"}, leftAlone: true},
		"the first file fills a table of its own":  {files: []string{found + "; CREATE TABLE u (n); INSERT INTO u SELECT n FROM t"}},
		"the first file fills a column of its own": {files: []string{found + "; ALTER TABLE t ADD m; UPDATE t SET m = n * 100"}},
		"the first file's rows are all there": {files: []string{found + "; CREATE UNIQUE INDEX IF NOT EXISTS i ON t (n);" +
			"INSERT OR IGNORE INTO t VALUES (7); INSERT INTO t VALUES (7) ON CONFLICT DO NOTHING;" +
			"INSERT INTO t SELECT 7 WHERE NOT EXISTS (SELECT 1 FROM t)"}},

		"the first's rebuild computes values":  {files: []string{found + "; CREATE TABLE u AS SELECT n * 100 AS n FROM t" + swap}, leftAlone: true},
		"the first's rebuild resets a column":  {files: []string{found + "; CREATE TABLE u (id, n); INSERT INTO u (id) SELECT rowid FROM t" + swap}, leftAlone: true},
		"the first's rebuild moves a column":   {files: []string{found + "; CREATE TABLE u (m, n); INSERT INTO u (m, n) SELECT n, 0 FROM t" + swap}, leftAlone: true},
		"the first's rebuild shifts a column":  {files: []string{found + "; CREATE TABLE u (n, m); INSERT INTO u SELECT 0, n FROM t" + swap}, leftAlone: true},
		"the first's rebuild leaves rows out":  {files: []string{found + "; CREATE TABLE u (n); INSERT INTO u SELECT * FROM t LIMIT 1" + swap}, leftAlone: true},
		"the first's rebuild changes its copy": {files: []string{found + "; CREATE TABLE u AS SELECT * FROM t; UPDATE u SET n = -n" + swap}, leftAlone: true},
		"the first file replaces a column": {files: []string{found + "; ALTER TABLE t ADD m; UPDATE t SET m = n * 100;" +
			"ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n"}, leftAlone: true},
		"the first file splits a column":     {files: []string{found + "; ALTER TABLE t ADD m; UPDATE t SET m = n * 100; ALTER TABLE t DROP n"}, leftAlone: true},
		"the first's rebuild adds a column":  {files: []string{found + `; CREATE TABLE u (n, m); INSERT INTO u ("n", m) SELECT "n", max(n, 0) FROM main.t` + swap}},
		"the first's rebuild copies all":     {files: []string{found + "; CREATE TABLE u (n NOT NULL); INSERT INTO u SELECT * FROM t" + swap}},
		"the first's rebuild sorts the rows": {files: []string{found + "; CREATE TABLE u AS SELECT * FROM t ORDER BY n DESC" + swap}},

		"it has had none of what is replaced": {files: []string{followsMark + " 2_cents\n" + found}, leftAlone: true},
		"the first file replaces nothing":     {files: []string{followsMark + " none\n" + found}},
	} {
		for _, singly := range []bool{false, true}[:min(len(c.files), 2)] {
			t.Run(fmt.Sprint(what, ", singly: ", singly), func(t *testing.T) {
				t.Parallel()
				f, ctx := startFleet(t), t.Context()
				f.createUnstated("acme", "CREATE TABLE t AS SELECT 7 AS n UNION SELECT 9")
				var files []Migration
				for i, sql := range c.files {
					files = append(files, Migration{fmt.Sprint(i), sql})
				}
				dry := must(f.Rehearse(ctx, Rehearsal{Database: "acme", Migrations: files, CheckOnly: true}))
				for _, file := range files {
					if must(0, f.submit(file.Name, file.SQL)); singly {
						f.work()
					}
				}
				s := f.work()
				if dry.MadeByItsApplication() != c.leftAlone || f.refusal("acme") != dry.Error || (s.Done == 0) != c.leftAlone {
					t.Fatalf("it says %q, and its dry run %q: %+v", f.refusal("acme"), dry.Error, s)
				}
				if c.leftAlone && f.query("acme", "SELECT group_concat(n) FROM t") != "7,9" {
					t.Error("its rows have changed")
				}
				must(f.Adopt(ctx, Adoption{Database: "acme", Applied: []Mark{}}))
				must(0, f.retry(ctx, must(f.store.read(ctx)).history))
				if s := f.work(); s.Done != 1 {
					t.Errorf("after its adoption it says %q", f.refusal("acme"))
				}
			})
		}
	}
}

// centsAfter returns what 700 becomes in a database whose application has run all the files already.
func centsAfter(t *testing.T, singly bool, files ...string) (string, *fleet) {
	f := startFleet(t)
	f.createUnstated("acme", "CREATE TABLE t AS SELECT 700 AS n")
	for i, sql := range append([]string{"CREATE TABLE IF NOT EXISTS t (n)"}, files...) {
		if must(0, f.submit(fmt.Sprint(i), sql)); singly {
			f.workUntilVisited()
		}
	}
	f.workUntilVisited()
	return f.query("acme", "SELECT CAST(n AS TEXT) FROM t"), f
}

func TestAFileThatComesLaterIsNotRunAfterItsApplicationHas(t *testing.T) {
	n, f := centsAfter(t, true, "UPDATE t SET n = n * 100")
	if n != "700" {
		t.Fatalf("700 has become %s", n)
	}
	ctx := t.Context()
	must(f.Adopt(ctx, Adoption{Database: "acme", Applied: f.listing().Marks(nil)}))
	must(0, f.retry(ctx, must(f.store.read(ctx)).history))
	must(0, f.submit("2", "UPDATE t SET n = n + 1"))
	f.workUntilVisited()
	if n := f.query("acme", "SELECT CAST(n AS TEXT) FROM t"); n != "701" {
		t.Errorf("once its past is stated, 700 becomes %s: %s", n, f.refusal("acme"))
	}
}

func TestWhatAnApplicationAddsIsNoProof(t *testing.T) {
	_, f := centsAfter(t, true)
	f.script("acme", "CREATE TABLE own (n); ALTER TABLE t ADD m")
	must(0, f.submit("1", "UPDATE t SET n = n * 100"))
	if f.workUntilVisited(); f.query("acme", "SELECT CAST(n AS TEXT) FROM t") != "700" {
		t.Error("the file has run")
	}
}

func TestAColumnThatALaterFileTakesAwayIsNoProof(t *testing.T) {
	files := []string{"ALTER TABLE t ADD m; UPDATE t SET n = n * 100", "ALTER TABLE t DROP m"}
	if n, _ := centsAfter(t, false, files...); n != "700" {
		t.Errorf("given together, 700 has become %s", n)
	}
	var broken error
	if n, _ := centsAfter(t, true, files...); n != "700" {
		broken = fmt.Errorf("700 has become %s", n)
	}
	knownbug.Expect(t, "later-file-repeats-what-an-application-ran", broken)
}

func TestWhileANodeCannotCompareRowsNoFirstFileMayChangeAny(t *testing.T) {
	for sql, leftAlone := range map[string]bool{"UPDATE t SET n = n": true, "CREATE INDEX i ON t (n)": false} {
		f := startFleet(t)
		f.third = true
		f.createUnstated("acme", table)
		must(0, f.submit("1", "CREATE TABLE IF NOT EXISTS t (n);"+sql))
		if f.work(); (Outcome{Error: f.refusal("acme")}).MadeByItsApplication() != leftAlone {
			t.Errorf("%s: it says %q", sql, f.refusal("acme"))
		}
	}
}

// An outrun fleet has another visit run once, after one has found no ledger and before it lists the tables.
type outrun struct {
	*fleet
	by func()
}

func (o *outrun) Exec(ctx context.Context, db directory.Entry, stmts ...hrana.Statement) ([]hrana.Result, error) {
	if by := o.by; by != nil && stmts[0].SQL == listTables {
		o.by = nil
		by()
	}
	return o.fleet.Exec(ctx, db, stmts...)
}

func TestTheTablesOfAnotherVisitAreNotTakenForAnApplications(t *testing.T) {
	f, ctx := startFleet(t), t.Context()
	f.createUnstated("acme", "CREATE TABLE other (n)")
	must(0, f.submit("1", "CREATE TABLE IF NOT EXISTS t (n); "+insert))
	db, h := must(f.Entry(ctx, "acme")), must(f.store.read(ctx)).history
	late := &outrun{f, func() { must(f.visit(ctx, db, h)) }}
	if schema := must(New(late, quiet).visit(ctx, db, h)); late.by != nil || schema != (directory.Schema{Migrated: h[0].id}) {
		t.Errorf("it stands at %+v", schema)
	}
	if n := f.query("acme", "SELECT CAST(count(*) AS TEXT) FROM t"); n != "1" {
		t.Errorf("it has run %s times", n)
	}
}
