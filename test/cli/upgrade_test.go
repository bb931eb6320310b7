package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The old cluster is of this build too, but its database has had a file that only earlier ones took.
func TestAnUpgradeGetsPastAMigrationThatIsNowRefused(t *testing.T) {
	t.Parallel() // it mostly waits
	const (
		refused = "DROP TABLE q;\n-- Rollback\nDROP TABLE z;"
		schema  = "SELECT group_concat(rtrim(sql, char(10))) FROM (SELECT sql FROM sqlite_schema ORDER BY name)"
	)
	old := openBooks(t, harness.Start(t, harness.Options{}))
	old.migrate(0, "002_more", `ALTER TABLE entries ADD n; CREATE UNIQUE INDEX i ON entries(n);
		CREATE TABLE ids(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE VIRTUAL TABLE s USING fts5(a);
		CREATE TRIGGER g AFTER DELETE ON entries BEGIN SELECT 1; END; CREATE VIEW v AS SELECT 1`)
	old.want(0, line("db create acme"))
	file := filepath.Join(old.dir, "acme.db")
	old.want(0, line("db export acme", file))
	stock(t, file, fmt.Sprintf("INSERT INTO libsql_flotilla_migrations VALUES ('003_drops', '%x', '')",
		sha256.Sum256([]byte(refused))))
	write(t, old.migrations, "003_drops.sql", refused)
	old.want(0, line("db delete acme --yes"))
	old.want(0, line("db import acme", file))

	steps := procedure(t, "../CHANGELOG.md", "From a build with other formats")
	if out, ok := follow(t, old.dir, old.node.URL, steps[0]); !ok {
		t.Fatal(out)
	}
	harness.Kill(old.node)
	b := books{operator{t, harness.Start(t, harness.Options{}).Nodes[0]}, old.dir, old.migrations}
	if out, ok := follow(t, b.dir, b.node.URL, steps[1]); ok || !strings.Contains(out, "003_drops") {
		t.Fatalf("success is %v:\n%s", ok, out)
	}
	b.migrate(3, "003_drops", "DROP TABLE q; DROP TABLE z;", "other SQL") // the obvious thing to try
	for range 2 {
		for _, step := range procedure(t, "reference/migrations.md", "Starting afresh") {
			if out, ok := follow(t, b.dir, b.node.URL, step); !ok {
				t.Fatal(out)
			}
		}
	}
	if out, ok := follow(t, b.dir, b.node.URL, steps[2]); !ok || strings.Contains(out, "Warning") {
		t.Fatal(out)
	}
	b.want(0, line("db create fresh"))
	b.wantMemos(map[string]string{"acme": "old"})
	for _, name := range []string{"acme", "fresh"} {
		exported := filepath.Join(t.TempDir(), "a.db")
		b.want(0, line("db export", name, exported))
		if got, want := stock(t, exported, schema), stock(t, file, schema); got != want {
			t.Errorf("%s has %s, want %s", name, got, want)
		}
	}
}

func TestStartingAfreshFollowsTheLastFile(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"9_a", "10_b"}, {"V1__a", "V2__b"}, {"V1__a", "V1_2__b", "V1.10__c"}} {
		dir := t.TempDir()
		if err := os.Mkdir(filepath.Join(dir, "carried"), 0o700); err != nil {
			t.Fatal(err)
		}
		file := filepath.Join(dir, "carried/acme.db")
		stock(t, file, "CREATE TABLE libsql_flotilla_migrations (name PRIMARY KEY, checksum, applied_at) WITHOUT ROWID")
		for _, name := range names { // as --applied-through records them
			stock(t, file, "INSERT INTO libsql_flotilla_migrations VALUES ('"+name+"', '', 'before 2027-01-31 12:00:00')")
		}
		out, _ := follow(t, dir, "", procedure(t, "reference/migrations.md", "Starting afresh")[0])
		written, err := os.ReadFile(filepath.Join(dir, "afresh/100_schema.sql"))
		if want := "-- flotilla:follows " + names[len(names)-1] + "\n"; string(written) != want {
			t.Errorf("of %q it writes %q: %v %s", names, written, err, out)
		}
	}
}
