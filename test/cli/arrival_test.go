package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestNoClientSeesADatabaseAheadOfItsMigrations(t *testing.T) {
	t.Parallel()
	n, dir := harness.Start(t, harness.Options{}).Nodes[0], t.TempDir()
	o, file := operator{t, n}, filepath.Join(t.TempDir(), "old.db")
	stock(t, file, `CREATE TABLE entries (amount, scan);
		INSERT INTO entries SELECT 1, randomblob(3900) FROM generate_series(1, 6000)`) // more than stays in memory
	write(t, dir, "1_entries.sql", "CREATE TABLE entries (amount, scan)")
	o.want(0, line("db create old"))
	o.want(0, line("migrate", dir))
	o.want(0, line("migrate --hold old"))
	write(t, dir, "2_slow.sql", "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1e6) SELECT max(i) FROM n")
	write(t, dir, "3_cents.sql", "UPDATE entries SET amount = amount * 100")
	write(t, dir, "4_tidy.sql", "VACUUM")
	o.want(3, line("migrate", dir))
	for name, command := range map[string][]string{
		"created":  line("db create created"),
		"imported": line("db import --applied-through 1 imported", file),
		"forked":   line("db fork old forked --migrate"),
	} {
		first := make(chan string, 1)
		go func() {
			for t.Context().Err() == nil {
				rows, err := n.Exec(name, "SELECT count(*) FROM libsql_flotilla_migrations")
				if err == nil {
					first <- fmt.Sprint(rows[0][0][0])
					return
				}
			}
		}()
		o.want(0, command)
		if had := <-first; had != "4" {
			t.Errorf("%s was served with %s of 4 migrations", name, had)
		}
	}
	o.want(0, line("sql imported", "SELECT sum(amount) FROM entries"), "600000")
}

func TestADatabaseThatWasImportedFirstIsLeftAlone(t *testing.T) {
	t.Parallel()
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	file := filepath.Join(t.TempDir(), "old.db")
	stock(t, file, "CREATE TABLE entries AS SELECT 1234 AS amount")
	o.want(0, line("db import acme", file))
	write(t, dir, "1_entries.sql", "CREATE TABLE IF NOT EXISTS entries (amount)")
	write(t, dir, "2_cents.sql", "UPDATE entries SET amount = amount * 100")
	o.want(3, line("migrate", dir), "left alone")
	o.want(3, line("migrate --retry"), "left alone")
	o.want(0, line("migrate --applied-through 2", dir))
	o.want(0, line("sql acme", "SELECT amount || ' cents' FROM entries"), "1234 cents")

	gap := filepath.Join(t.TempDir(), "gap.db")
	o.want(0, line("db export acme", gap))
	stock(t, gap, "DELETE FROM libsql_flotilla_migrations WHERE name = '1_entries'")
	o.want(3, line("db import gap", gap), "the later 2_cents")
}

func TestAnImportIsStillLeftAloneAfterAnExport(t *testing.T) {
	t.Parallel()
	o, dir := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir()
	file, exported := filepath.Join(t.TempDir(), "old.db"), filepath.Join(t.TempDir(), "all")
	stock(t, file, "CREATE TABLE entries AS SELECT 1234 AS amount")
	o.want(0, line("db import acme", file))
	o.want(0, line("db export --all", exported))
	o.want(0, line("db import copy", filepath.Join(exported, "acme.db")))
	o.want(0, line("db fork acme fork"))
	write(t, dir, "1_cents.sql", "UPDATE entries SET amount = amount * 100")
	o.want(3, line("migrate", dir), "left alone")
	for _, name := range []string{"copy", "fork"} {
		if had := o.want(0, line("migrate --applied", name)); had != "" {
			t.Errorf("the %s has got %q", name, had)
		}
	}
}

func TestWhatAnImportedSchemaKeeps(t *testing.T) {
	t.Parallel()
	n, file := harness.Start(t, harness.Options{}).Nodes[0], filepath.Join(t.TempDir(), "old.db")
	o := operator{t, n}
	stock(t, file, "CREATE TABLE t (doc CHECK (json_array(doc) ->> '$[0].cents' NOT NULL)); CREATE TABLE u AS SELECT 1 AS caf\xe9")
	o.want(0, line("db import acme", file))
	o.want(1, line("sql acme", `INSERT INTO t VALUES (json('{"cents":5}'))`), "CHECK constraint failed")
	o.want(0, line("sql acme", "SELECT 'rows:' || count(*) FROM t"), "rows:0")
	o.want(1, line("sql acme", "SELECT * FROM u"), `"caf\xe9"`, "WITH t (a, b)")
	o.want(0, line("sql acme", "WITH t (a) AS (SELECT * FROM u) SELECT 'has:' || +a FROM t"), "has:1")
}

func TestAFleetThatWasLeftAloneStillGetsItsTrial(t *testing.T) {
	t.Parallel()
	o, dir, firms := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir(), t.TempDir()
	for _, name := range strings.Fields("a b c d e f g h") {
		stock(t, filepath.Join(firms, name+".db"), "CREATE TABLE t (v)")
	}
	stock(t, filepath.Join(firms, "b.db"), "CREATE TABLE memo (v)")
	o.want(0, line("db import", firms))
	write(t, dir, "1_t.sql", "CREATE TABLE t (v)")
	write(t, dir, "2_memo.sql", "CREATE TABLE memo (v)")
	o.want(3, line("migrate", dir), "left alone")
	for i := range 6 { // which say nothing of the imports
		o.want(0, line(fmt.Sprint("db create new", i)))
	}
	for _, step := range []struct{ flags, gets, spared string }{{"--only a", "a", "c"}, {"", "f", "g"}, {"", "f", "g"}, {"--resume", "h", "b"}} {
		o.want(3, line("migrate --applied-through 1 "+step.flags, dir))
		o.want(0, line("migrate --applied", step.gets), "2_memo")
		if had := o.want(0, line("migrate --applied", step.spared)); strings.Contains(had, "2_memo") {
			t.Fatalf("with %q, it has reached %s", step.flags, step.spared)
		}
	}
}

func TestAMistakeAboutADatabasesPastRunsNoMigrationTwice(t *testing.T) {
	t.Parallel()
	o, dir, file := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir(), filepath.Join(t.TempDir(), "old.db")
	stock(t, file, "CREATE TABLE t AS SELECT 1234 AS amount, '' AS memo")
	o.want(0, line("db import acme", file))
	o.want(0, line("db import acme", file), "already holds")
	write(t, dir, "1_t.sql", "CREATE TABLE t (amount)")
	write(t, dir, "2_memo.sql", "ALTER TABLE t ADD memo")
	write(t, dir, "3_cents.sql", "UPDATE t SET amount = amount * 100")
	o.want(3, line("migrate", dir), "left alone")
	o.want(1, line("migrate --skip acme", dir), "--applied-through")
	o.want(3, line("migrate --applied-through 1", dir), "duplicate column")
	o.want(3, line("migrate --applied-through 3", dir), "--amend acme")
	o.want(3, line("migrate --applied-through 3 --skip acme", dir), "--amend acme")
	o.want(0, line("migrate --applied-through 3 --amend acme", dir))
	o.want(0, line("migrate --applied-through 1", dir))
	o.want(0, line("sql acme", "SELECT amount || ' cents' FROM t"), "1234 cents")

	// A recovery, too, leaves a pause without the refusal that caused it.
	write(t, dir, "4_more.sql", "ALTER TABLE typo ADD more")
	o.want(3, line("migrate", dir))
	o.want(0, line("db delete acme --yes"))
	write(t, dir, "4_more.sql", "ALTER TABLE t ADD more")
	o.want(0, line("migrate", dir))
}

func TestASalvageKeepsTheDoubtAboutAnImportsPast(t *testing.T) {
	t.Parallel()
	c, dir, migrations := harness.Start(t, harness.Options{}), t.TempDir(), t.TempDir()
	old, file, salvaged := operator{t, c.Nodes[0]}, filepath.Join(dir, "old.db"), filepath.Join(dir, "salvaged")
	stock(t, file, "CREATE TABLE t (amount)")
	old.want(0, line("db import acme", file))
	c.Eventually("all replicas have it", func() error { return old.node.Verify("acme") })
	harness.Stop(c.Nodes...)
	old.want(0, line("salvage", old.node.Dir, salvaged))
	o := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	o.want(0, line("db import", salvaged))
	write(t, migrations, "1_cents.sql", "UPDATE t SET amount = amount * 100")
	o.want(3, line("migrate", migrations), "left alone")
}

func TestAnImportWithItsPastCanBeRepeated(t *testing.T) {
	t.Parallel()
	o, dir, file := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, t.TempDir(), filepath.Join(t.TempDir(), "old.db")
	stock(t, file, `CREATE TABLE t AS SELECT 1.5 AS amount; CREATE TABLE k (a PRIMARY KEY) WITHOUT ROWID; INSERT INTO k VALUES (x'ff');
		CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('memo')`)
	write(t, dir, "1_t.sql", "CREATE TABLE t (amount)")
	o.want(0, line("migrate", dir))
	o.want(0, line("db import --applied-through 1 acme", file))
	o.want(0, line("db import --applied-through 1 acme", file), "already holds")
	o.want(1, line("db import --applied-through none acme", file), "differs")
	stock(t, file, "PRAGMA user_version = 7")
	o.want(1, line("db import --applied-through 1 acme", file), "differs")
	stock(t, file, "PRAGMA user_version = 0")
	o.want(0, line("sql acme", "UPDATE t SET amount = 2.5"))
	o.want(1, line("db import --applied-through 1 acme", file), "differs")
}
