package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestMigrationsPauseFailAndRecover(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	o, dir := operator{t, c.Nodes[0]}, t.TempDir()
	createFirms(t, o.node, 12)
	migrate := func(flags string) []string { return line("migrate "+flags, dir) }

	// A mistake reaches no database, and the corrected file takes its place.
	write(t, dir, "1_memo.sql", "CREATE TABLE half (n); ALTER TABLE tt ADD memo")
	write(t, dir, "2_count.sql", "UPDATE t SET memo = coalesce(memo, 0) + 1")
	o.want(3, migrate(""), "1_memo paused 0 5 12", "no such table: tt", "changed nothing")
	write(t, dir, "1_memo.sql", "CREATE TABLE half (n); ALTER TABLE t ADD memo")
	o.want(0, migrate("--dry-run"), "12 databases would change")

	// Later failures stop nobody else, leave no half behind, and hold back later migrations.
	o.want(0, line("sql firm010", "ALTER TABLE t ADD memo"))
	o.want(0, line("sql firm011", "ALTER TABLE t ADD memo"))
	o.want(3, migrate("--dry-run"), "10 databases would change, 2 would fail")
	o.want(3, migrate(""), "1_memo done 10 2 12", "2_count done 10 2 12",
		"firm010 1_memo SQLITE_ERROR", "duplicate column name: memo")
	o.want(1, line("sql firm010", "SELECT * FROM half"), "no such table")

	o.want(0, line("sql firm010", "ALTER TABLE t DROP memo"))
	o.want(3, line("migrate --retry"), "2_count done 11 1 12")
	o.want(0, line("migrate --skip firm011"), "2_count done 12 0 12")
	o.want(0, migrate(""))
	wantEverywhere(o, "SELECT memo FROM t", 12, "1")

	write(t, dir, "2_count.sql", "UPDATE t SET memo = 5")
	o.want(1, migrate(""), "other SQL")
	write(t, dir, "2_count.sql", "UPDATE t SET memo = coalesce(memo, 0) + 1")

	// One odd canary pauses the job until the operator says to go on.
	o.want(0, line("sql firm002", "CREATE TABLE three (n)"))
	write(t, dir, "3_three.sql", "CREATE TABLE three (n)")
	o.want(3, migrate(""), "3_three paused 4 1 12")
	o.want(3, migrate("--resume"), "3_three done 11 1 12")
	o.want(0, line("db delete firm002 --yes"))
	o.want(0, line("migrate"), "3_three done 11 0 11")
	o.want(3, line("db create empty"), "exists, but has failed migration 1_memo")
}

// wantEverywhere requires that a query gives one row with one value on each of count databases.
func wantEverywhere(o operator, query string, count int, value string) {
	o.t.Helper()
	rows := o.want(0, line("sql --all --format csv", query))
	if strings.Count(rows, "\n") != 1+count || strings.Count(rows, ","+value+"\n") != count {
		o.t.Fatalf("%s: want %s on %d databases:\n%s", query, value, count, rows)
	}
}

func TestRebuildingATableDoesNotCascade(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	o, dir := operator{t, c.Nodes[0]}, t.TempDir()
	o.want(0, line("db create a"))
	o.want(0, line("sql a", `CREATE TABLE parent (id INTEGER PRIMARY KEY);
		CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)`))
	const rebuild = `PRAGMA foreign_keys=OFF; CREATE TABLE new (id INTEGER PRIMARY KEY, name); %s;
		DROP TABLE parent; ALTER TABLE new RENAME TO parent; PRAGMA foreign_keys=ON;`

	write(t, dir, "1.sql", fmt.Sprintf(rebuild, "SELECT 'forgot to copy'"))
	o.want(3, line("migrate", dir), "violate foreign keys")
	write(t, dir, "1.sql", fmt.Sprintf(rebuild, "INSERT INTO new SELECT id, 'x' FROM parent"))
	o.want(0, line("migrate", dir))
	wantEverywhere(o, "SELECT name FROM child JOIN parent USING (id)", 1, "x")
	o.want(1, line("sql a", "INSERT INTO child VALUES (2)"), "FOREIGN KEY")

	// A dry run never commits, but must see what a commit would refuse, at the end of each file.
	const orphan = "PRAGMA defer_foreign_keys = ON; INSERT INTO child VALUES (2);"
	const adopt = "INSERT INTO parent VALUES (2, 'y');"
	write(t, dir, "2.sql", orphan)
	write(t, dir, "3.sql", adopt)
	o.want(3, line("migrate --dry-run", dir), "violate foreign keys", "1 would fail")
	write(t, dir, "2.sql", orphan+adopt)
	write(t, dir, "3.sql", "SELECT 1")
	o.want(0, line("migrate --dry-run", dir), "1 database would change")
}

func TestLateDatabasesAreMigratedOnArrival(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	o, dir := operator{t, c.Nodes[0]}, t.TempDir()
	file := filepath.Join(t.TempDir(), "a.db")
	write(t, dir, "1.sql", "CREATE TABLE runs (n); INSERT INTO runs VALUES (1)")
	o.want(0, line("migrate", dir), "1 done 0 0 0")
	o.want(0, line("db create a"))
	o.want(0, line("db export a", file))
	write(t, dir, "2.sql", "UPDATE runs SET n = n + 10")
	o.want(0, line("migrate", dir))

	o.node = c.Nodes[2]
	o.want(0, line("db import halfway", file))
	o.want(0, line("db delete a --yes"))
	o.want(0, line("db create a"))
	wantEverywhere(o, "SELECT n FROM runs", 2, "11")
}

// Every node is killed in turn, so the coordinator is among them, and then all at once.
func TestAMigrationRunsExactlyOnceThroughDeaths(t *testing.T) {
	const firms, late = 240, 6
	c := harness.Start(t, harness.Options{})
	createFirms(t, c.Nodes[0], firms)
	// The SQL is not idempotent, and slow enough for deaths to fall inside it.
	submit := func(n *harness.Node, round int) error {
		return n.Admin(http.MethodPost, "/v1/migrations", map[string]string{
			"name": fmt.Sprint("m", round),
			"sql": `CREATE TABLE IF NOT EXISTS runs (n); INSERT INTO runs
				WITH s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 10000)
				SELECT max(i) FROM s`,
		}, nil)
	}
	await := func(n *harness.Node, round, done int) {
		c.Eventually(fmt.Sprintf("m%d has reached %d databases", round, done), func() error {
			var s struct{ Done, Failed int }
			err := n.Admin(http.MethodGet, fmt.Sprint("/v1/migrations/m", round), nil, &s)
			if err == nil && (s.Done < done || s.Failed > 0) {
				return fmt.Errorf("%+v", s)
			}
			return err
		})
	}
	victims := [][]*harness.Node{c.Nodes[:1], c.Nodes[1:2], c.Nodes[2:], c.Nodes}
	total := firms
	for round, dying := range victims {
		survivor := c.Nodes[(round+1)%3]
		c.Eventually("the migration is accepted", func() error { return submit(survivor, round) })
		for range late { // with names that the sweep has passed
			must(t, survivor.Create(fmt.Sprint("a", total), nil))
			total++
		}
		await(survivor, round, 5)
		harness.Kill(dying...)
		if len(dying) == 1 {
			await(survivor, round, total)
		}
		for _, n := range dying {
			n.Start()
		}
		c.WaitReady()
		await(survivor, round, total)
	}
	wantEverywhere(operator{t, c.Nodes[0]}, "SELECT count(*) FROM runs", total, "4")
}
