package upgrade

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestReleasedDataOpensInPlace(t *testing.T) {
	t.Parallel()
	fixtures, _ := filepath.Glob("testdata/*.tar.gz")
	if len(fixtures) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			c, f := unpack(t, fixture)
			for _, ending := range []func(...*harness.Node){harness.Kill, harness.Stop} {
				startAll(t, c)
				f.check(t, c)
				ending(c.Nodes...)
			}
			startAll(t, c)
			f.check(t, c)
			f.checkConsumersGoOn(t, c)
			run(t, command(t, c.Nodes[0], "cluster", "upgrade"))
			f.check(t, c)
			f.checkConsumersGoOn(t, c)
			if f.Backup {
				f.checkBackupGoesOn(t, c)
			}
			f.goOn(t, c)
		})
	}
}

func TestReleasedExportsAreImported(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"8c37632c", "0.2.0"} {
		t.Run(release, func(t *testing.T) { importExports(t, "testdata/"+release+"-stopped.tar.gz") })
	}
}

func importExports(t *testing.T, fixture string) {
	old, f := unpack(t, fixture)
	c := harness.Start(t, harness.Options{Nodes: 1, Flags: options.Flags})
	n := c.Nodes[0]
	run(t, command(t, n, "migrate", writeMigrations(t, schema)))
	run(t, command(t, n, "db", "import", filepath.Join(old.Nodes[0].WorkDir, exportDir)))
	for name, want := range f.Databases {
		got := inspect(t, n, name)
		got.ID, got.MaxSize = want.ID, want.MaxSize
		same(t, name, got, want)
	}
}

// unpack returns a fixture's nodes, at new addresses and not started.
func unpack(t *testing.T, fixture string) (*harness.Cluster, facts) {
	dir := t.TempDir()
	run(t, exec.Command("tar", "--extract", "--gzip", "--file", fixture, "--directory", dir))
	text, err := os.ReadFile(filepath.Join(dir, factsFile))
	must(t, err)
	var f facts
	must(t, json.Unmarshal(text, &f))
	for i, k := range f.Tokens {
		if k.Database == f.Suspended { // which had no code of its own before 0.2
			f.Tokens[i].Write = strings.Replace(k.Write, hrana.CodeNotApplied, hrana.CodeSuspended, 1)
		}
	}
	c := harness.Prepare(t, options)
	must(t, os.Rename(filepath.Join(dir, "secret"), c.SecretFile))
	c.Token = f.Admin
	for _, n := range c.Nodes {
		n.Token, n.WorkDir = f.Admin, dir
		must(t, os.Rename(filepath.Join(dir, n.Name), n.Dir))
	}
	return c, f
}

func startAll(t *testing.T, c *harness.Cluster) {
	for _, n := range c.Nodes {
		n.Start()
	}
	awaitHealthy(t, c)
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got\n%+v\nwant\n%+v", what, got, want)
	}
}

// check requires the answers that the release gave.
func (f facts) check(t *testing.T, c *harness.Cluster) {
	n := c.Nodes[0]
	same(t, "the cluster", clusterID(t, n), f.Cluster)
	same(t, "the migrations", migrations(t, n), f.Migrations)
	for i, k := range f.Keys {
		same(t, "the answer to "+k.Key+" in "+k.Database, k.send(t, c.Nodes[i%len(c.Nodes)]), k.Answer)
	}
	for name, got := range f.currentFeeds(t, n) {
		same(t, "the feed of "+name, got, f.Feeds[name])
	}
	for _, n := range c.Nodes {
		for _, k := range f.Tokens {
			same(t, "a token at "+n.Name, k.try(n), k)
		}
		for _, k := range f.Scoped {
			same(t, "a scoped token at "+n.Name, k.try(n), k)
		}
	}
	// Usage is kept for 90 days. After that it only has to be readable.
	day, _ := time.Parse(time.DateOnly, f.Day)
	for name, want := range f.RowsWritten {
		if got := rowsWritten(t, n, name, f.Day); got < want && time.Since(day) < 88*24*time.Hour {
			t.Errorf("%s had written %d rows, and now %d", name, want, got)
		}
	}
	for name, want := range f.Databases {
		same(t, name, inspect(t, n, name), want)
		c.Eventually(name+" has three identical replicas", func() error { return n.Healthy(name) })
	}
	for _, name := range f.Deleted {
		if _, err := n.Describe(name); harness.Status(err) != http.StatusNotFound {
			t.Errorf("%s was deleted, and now: %v", name, err)
		}
	}
	copies := copiesSetAside(t, n)
	for _, want := range f.SetAside {
		if f.lostItsMajority(want.Name) && !slices.Contains(copies, want) {
			t.Errorf("%+v is not among the copies that are set aside, %+v", want, copies)
		}
	}
	if t.Failed() {
		t.FailNow()
	}
}

// lostItsMajority reports whether both lost nodes had the database, so that it was rescued. The copies of
// any other may go, since its own group has replaced them or was deleted.
func (f facts) lostItsMajority(name string) bool {
	return len(slices.DeleteFunc(slices.Clone(f.SetAside), func(c setAside) bool { return c.Name != name })) > 1
}

// goOn changes each kind of thing that the release has stored.
func (f facts) goOn(t *testing.T, c *harness.Cluster) {
	n := c.Nodes[1]
	if f.Suspended != "" {
		run(t, command(t, n, "db", "resume", f.Suspended))
	}
	for _, name := range f.Deleted {
		must(t, n.Create(name, nil))
		same(t, "the migrations of a new database", inspect(t, n, name).Migrations, f.Migrations)
	}
	next := map[string]string{"003_currency.sql": "ALTER TABLE entries ADD currency TEXT;"}
	out, _ := command(t, n, "migrate", writeMigrations(t, schema, next)).CombinedOutput()
	for name := range f.Databases {
		_, err := n.Exec(name, "INSERT INTO entries (amount, currency) VALUES (1, 'EUR')")
		if (err != nil) != (name == f.Held) {
			t.Errorf("%s after a migration, with %s held: %v\n%s", name, f.Held, err, out)
		}
		run(t, command(t, n, "db", "revoke", name))
		fresh := token{Database: name, Token: run(t, command(t, n, "db", "token", name))}
		same(t, "a new token", fresh.try(n), fresh)
	}
	for _, k := range f.Tokens {
		if k.try(n).Read == "" {
			t.Errorf("a token of %s (%s) outlived its revocation or its database", k.Database, k.Note)
		}
	}

	// The copies that are set aside can still be read, and a disk can be replaced.
	holder := c.Node(f.SetAside[0].Node)
	holder.Stop()
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	out, _ = harness.Command(t, "salvage", holder.Dir, salvaged).CombinedOutput()
	if found, _ := filepath.Glob(filepath.Join(salvaged, "set-aside", "*", "*")); len(found) == 0 {
		t.Errorf("no copy was salvaged:\n%s", out)
	}
	holder.Wipe()
	holder.Start()
	awaitHealthy(t, c)
}
