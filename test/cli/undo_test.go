package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// books is a cluster whose databases each have a table of entries, and a directory to work in.
type books struct {
	operator
	dir, migrations string
}

func openBooks(t *testing.T, c *harness.Cluster) books {
	dir := t.TempDir()
	b := books{operator{t, c.Nodes[0]}, dir, filepath.Join(dir, "migrations")}
	must(t, os.Mkdir(b.migrations, 0o700))
	b.migrate(0, "001_tables", "CREATE TABLE entries (memo); INSERT INTO entries VALUES ('old')")
	return b
}

// migrate writes a file and runs the command.
func (b books) migrate(code int, name, sql string, texts ...string) {
	b.t.Helper()
	write(b.t, b.migrations, name+".sql", sql)
	b.want(code, line("migrate", b.migrations), texts...)
}

func (b books) memos(database string) string {
	rows, err := b.node.Exec(database, "SELECT group_concat(memo) FROM entries")
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(rows[0][0][0])
}

func (b books) wantMemos(want map[string]string) {
	b.t.Helper()
	for database, memos := range want {
		if got := b.memos(database); got != memos {
			b.t.Fatalf("%s holds %q, want %q", database, got, memos)
		}
	}
}

const badMigration = "UPDATE entries SET memo = 'spoilt'"

// Each request of each step has its answer lost in turn. A withdrawal is for good, so the rounds differ in
// the migration's number.
func TestAnUndoMayLoseAnyAnswer(t *testing.T) {
	t.Parallel()          // it mostly waits
	bucket := t.TempDir() // which must outlast the cluster
	c := harness.Start(t, harness.Options{Secure: true})
	b := openBooks(t, c)
	proxy := newLossyProxy(t, b.node)
	b.want(0, line("db create acme"))
	b.want(0, line("backup start", "file://"+bucket))
	for round, lost := 1, true; lost; round++ {
		c.Eventually("all is saved", func() error {
			return harness.Command(t, "backup", "status", "--url", b.node.URL, "--token", c.Token).Run()
		})
		bad := fmt.Sprintf("%03d_drafts", round+1)
		run := func(step string) (string, bool) {
			return follow(t, b.dir, proxy.URL, "export FLOTILLA_TOKEN="+c.Token+"\n"+strings.ReplaceAll(step, "002_drafts", bad))
		}
		b.migrate(0, bad, badMigration)
		steps := procedure(t, "guides/migrate.md", "Undoing a bad migration")
		lost = false
		for i, step := range steps {
			proxy.loseAnswer(round)
			out, ok := run(step)
			lost = lost || proxy.countdown.Load() <= 0
			if proxy.loseAnswer(0); !ok {
				out, ok = run(step)
			}
			if !ok {
				t.Fatalf("with answer %d lost, step %d cannot be repeated:\n%s", round, i+1, out)
			}
		}
		b.want(0, line("sql acme", "INSERT INTO entries VALUES ('new')"))
		if out, ok := run(steps[len(steps)-1]); !ok { // a late repeat takes nothing away
			t.Fatal(out)
		}
		b.wantMemos(map[string]string{"acme": "old,new"})
		b.want(0, line("sql acme", "DELETE FROM entries WHERE memo = 'new'"))
	}
}

func TestHoldingADatabaseAsDocumented(t *testing.T) {
	t.Parallel() // it mostly waits
	b := openBooks(t, harness.Start(t, harness.Options{}))
	b.want(0, line("db create acme"))
	b.want(0, line("db export --all", filepath.Join(b.dir, "backup/2027-01-31")))
	b.migrate(0, "002_drafts", badMigration)
	step := procedure(t, "reference/migrations.md", "Keeping migrations from one database")[0]
	proxy := newLossyProxy(t, b.node)
	for _, nth := range []int{1, 2, 3, 4, 0} {
		proxy.loseAnswer(nth)
		if out, ok := follow(t, b.dir, proxy.URL, step); !ok && nth == 0 {
			t.Fatal(out)
		}
	}
	b.migrate(3, "003_later", "INSERT INTO entries VALUES ('later')",
		"003_later done 1 0 2", "Held: acme-before", "a hold keeps migrations from 1 database")
	b.wantMemos(map[string]string{"acme": "spoilt,later", "acme-before": "old"})
	if got := b.want(0, line("migrate --applied acme-before")); got != "001_tables\n" {
		t.Errorf("it has had %q", got)
	}
	backup := t.TempDir()
	b.want(0, line("db export --all", backup))
	b.want(0, line("migrate --release acme-before"), "003_later done 2 0 2")
	b.wantMemos(map[string]string{"acme-before": "spoilt,later"})

	// The hold comes back with the database, but not upon one that exists.
	file := filepath.Join(backup, "acme-before.db")
	b.want(0, line("db import --skip-existing acme-before", file))
	b.want(0, line("migrate"))
	b.want(0, line("db delete acme-before --yes"))
	b.want(0, line("db import", backup), "acme-before is held")
	b.wantMemos(map[string]string{"acme-before": "old"})
}

// All the databases are in one page of the job, which so has to stop in the middle of it.
func TestAWithdrawalStopsTheJob(t *testing.T) {
	const firms = 200
	c := harness.Start(t, harness.Options{})
	o, dir := operator{t, c.Nodes[0]}, t.TempDir()
	createFirms(t, o.node, firms)
	write(t, dir, "1_slow.sql", `UPDATE t SET n = -(WITH s(i) AS
		(SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 1000000) SELECT max(i) FROM s)`)
	write(t, dir, "2_after.sql", "CREATE TABLE after (n)")
	o.want(0, line("migrate --detach", dir), "not finished")
	c.Eventually("the job is past its trial", func() error {
		if applied := o.want(0, line("migrate --applied", firm(10))); applied == "" {
			return fmt.Errorf("%s has had nothing", firm(10))
		}
		return nil
	})
	must(t, c.Nodes[1].Admin(http.MethodDelete, "/v1/migrations/1_slow", nil, nil))
	changed := func() (n int) {
		for i := range firms {
			var reply struct{ Applied []string }
			path := "/v1/databases/" + firm(firms-1-i) + "/migrations" // against the job's order
			must(t, o.node.Admin(http.MethodGet, path, nil, &reply))
			if len(reply.Applied) > 0 && reply.Applied[0] == "1_slow" {
				n++
			}
		}
		return n
	}
	atFirst := changed()
	must(t, os.Remove(filepath.Join(dir, "1_slow.sql")))
	o.want(0, line("migrate", dir), fmt.Sprintf("2_after done %d 0", firms))
	// The job has at most 16 databases in hand, and those may finish.
	if atLast := changed(); atLast > atFirst+16 {
		t.Errorf("%d databases had it after the withdrawal, and %d in the end", atFirst, atLast)
	}
	o.want(1, line("migrate --withdraw 3_none"), "not found")
}

func TestMigrateDoesWhatTheFilesSayOrSaysWhyNot(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 5})
	b := openBooks(t, c)
	b.want(0, line("db create acme"))
	refuse := func(name, sql, why string) {
		t.Helper()
		write(t, b.migrations, name, sql)
		b.want(1, line("migrate", b.migrations), why)
		must(t, os.Remove(filepath.Join(b.migrations, name)))
		if got := b.want(0, line("migrate --applied acme")); got != "001_tables\n" {
			t.Fatalf("%s was refused, but the database has had %q", name, got)
		}
	}
	write(t, b.migrations, "002_books.sql", "CREATE TABLE accounts (code PRIMARY KEY, name);\r\n"+
		"CREATE TABLE lines (code REFERENCES accounts ON UPDATE CASCADE, amount);\r\n"+
		"INSERT INTO accounts VALUES (1, 'Café\t\u2028😀\r\n'), (2, 'Bank');\r\n"+
		"INSERT INTO lines VALUES (1, 10), (2, 9000); CREATE INDEX i ON lines (amount)")
	refuse("000_first.sql", "CREATE TABLE zero (a)", "higher number")
	refuse("003_latin.sql", "SELECT 1;\nSELECT 'Caf\xe9'", "line 2 is not UTF-8")
	refuse("003_loud.SQL", "SELECT 1", "would be left out")
	refuse("003_halves.sql", "CREATE TABLE x (a);\n-- Rollback\nDROP TABLE x", "line 2 looks like")

	b.migrate(0, "003_swap", `PRAGMA foreign_keys = OFF; CREATE TABLE other (a);
		PRAGMA foreign_keys = ON;
		UPDATE accounts SET code = -code; UPDATE accounts SET code = 3 + code;`)
	ours, theirs := filepath.Join(b.dir, "ours.db"), filepath.Join(b.dir, "theirs.db")
	b.want(0, line("db export acme", ours))
	for _, name := range []string{"001_tables", "002_books", "003_swap"} {
		sql, err := os.ReadFile(filepath.Join(b.migrations, name+".sql"))
		must(t, err)
		stock(t, theirs, "PRAGMA foreign_keys = ON;"+string(sql))
	}
	const content = `SELECT hex(name), amount FROM lines JOIN accounts USING (code) ORDER BY 2;
		SELECT hex(sql) FROM sqlite_schema WHERE name NOT LIKE '%flotilla%' ORDER BY name`
	if got, want := stock(t, ours, content), stock(t, theirs, content); got != want {
		t.Errorf("got\n%s\nbut stock SQLite has\n%s", got, want)
	}

	write(t, b.migrations, "004_on.sql", "DELETE FROM lines")
	write(t, b.migrations, "005_off.sql", "PRAGMA foreign_keys = OFF; DROP TABLE accounts")
	b.want(0, line("migrate --dry-run", b.migrations), "1 database would change")

	// A database without a majority keeps the job from ending, but not the command.
	d, err := b.node.Describe("acme")
	must(t, err)
	down := []*harness.Node{c.Node(d.Replicas[0].Node), c.Node(d.Replicas[1].Node)}
	harness.Stop(down...)
	b.node = c.Others(down...)[0]
	c.Eventually("the directory answers", func() error {
		return b.node.Admin(http.MethodGet, "/v1/migrations", nil, nil)
	})
	b.want(3, line("migrate --stall-timeout 1s", b.migrations),
		"004_on has yet to reach 1 database")
	b.want(3, line("migrate"), "004_on running 0 0 1")
}
