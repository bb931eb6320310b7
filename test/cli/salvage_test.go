package cli

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/salvage"
	"github.com/flotilla-db/flotilla/test/harness"
)

// fingerprint covers the names, times and contents of a tree.
func fingerprint(t *testing.T, root string) string {
	hash := sha256.New()
	must(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			content, _ := os.ReadFile(path)
			fmt.Fprintf(hash, "%s %v %s", path, info.ModTime(), content)
		}
		return err
	}))
	return string(hash.Sum(nil))
}

// forget makes a salvage look as if its node had held no replica of some databases.
func forget(t *testing.T, dir string, chosen func(name string) bool) {
	var report salvage.Report
	text, err := os.ReadFile(filepath.Join(dir, salvage.ReportName))
	must(t, errors.Join(err, json.Unmarshal(text, &report)))
	report.Copies = slices.DeleteFunc(report.Copies, func(c salvage.Copy) bool { return chosen(c.Name) })
	text, err = json.Marshal(report)
	must(t, err)
	write(t, dir, salvage.ReportName, string(text))
}

// One salvage is from before some databases were deleted, and the others have no copy under those names.
func TestSalvageBringsNoDeletedDatabaseBack(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{}), t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	o, away := operator{t, c.Nodes[0]}, c.Nodes[2]
	for _, name := range []string{"gone", "reused", "kept"} {
		o.want(0, line("db create", name))
		o.want(0, line("sql", name, "CREATE TABLE t (n)"))
		o.want(0, line("db verify", name))
	}
	harness.Kill(away)
	o.want(0, line("salvage", away.Dir, in("away")), "gone.db", "reused.db")
	away.Start() // a creation needs three nodes
	c.Eventually("it is healthy again", func() error {
		return harness.Command(t, "status", "--url", o.node.URL).Run()
	})
	o.want(0, line("db delete gone --yes"))
	o.want(0, line("db delete reused --yes"))
	o.want(0, line("db create reused"))
	harness.Kill(c.Nodes...)
	for _, n := range c.Nodes[:2] {
		o.want(0, line("salvage", n.Dir, in(n.Name)))
		forget(t, in(n.Name), func(name string) bool { return name[0] != '_' && name != "kept" })
	}

	o.want(3, line("salvage --choose", in("away"), in("n1"), in("n2"), in("newest")),
		"(none of reused)", "had these names: gone, reused")
	if files, _ := filepath.Glob(in("newest/*.db")); !slices.Equal(files, []string{in("newest/kept.db")}) {
		t.Errorf("got %q", files)
	}
	o.want(1, line("db import", in("newest")), "lacks 1 database, such as reused")

	forget(t, in("away"), func(name string) bool { return name[0] == '_' && name != "_root" })
	o.want(3, line("salvage --choose", in("away"), in("blind")), "deleted ones may have come back")
}

func TestAnUnfinishedSalvageIsNotImported(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "acme.db")
	stock(t, file, "CREATE TABLE t (n)")
	must(t, os.Mkdir(filepath.Join(dir, "unfinished-salvage"), 0o700))
	for _, what := range [][]string{{dir}, {dir, "--incomplete"}, {"acme", file}} {
		args := append([]string{"db", "import", "--url", "127.0.0.1:1"}, what...)
		if out, _ := harness.Command(t, args...).CombinedOutput(); !strings.Contains(string(out), "not finished") {
			t.Errorf("%q: %s", what, out)
		}
	}
}

// All nodes are killed under load, and one machine is never seen again.
func TestSalvageAsDocumented(t *testing.T) {
	const firms = 8
	old, dir := harness.Start(t, harness.Options{}), t.TempDir()
	o := operator{t, old.Nodes[0]}
	createFirms(t, o.node, firms)
	o.want(0, line("db create empty"))
	o.want(0, line("sql", firm(0), "CREATE TABLE large AS SELECT randomblob(5000000) AS b"))
	o.want(0, line("migrate --hold", firm(1)))
	o.want(1, line("salvage", o.node.Dir, filepath.Join(dir, "early")), "stop the node first")

	var acknowledged [firms]atomic.Int64
	var writers sync.WaitGroup
	for i := range firms {
		writers.Go(func() {
			for n := int64(1); o.node.Running(); n++ {
				sql := fmt.Sprint("INSERT INTO t VALUES (", -n, ")")
				if _, err := o.node.Exec(firm(i), sql); err == nil {
					acknowledged[i].Store(n)
				}
			}
		})
	}
	old.Eventually("all have been written to", func() error {
		for i := range firms {
			if acknowledged[i].Load() < 20 {
				return fmt.Errorf("%s has not", firm(i))
			}
		}
		return nil
	})
	harness.Kill(old.Nodes...)
	writers.Wait()

	fresh := operator{t, harness.Start(t, harness.Options{}).Nodes[0]}
	steps := procedure(t, "guides/recover.md", "Salvage")
	var script []string
	for _, n := range old.Nodes[1:] {
		here := strings.NewReplacer("/var/lib/flotilla", n.Dir, "n1", n.Name)
		script = append(script, here.Replace(steps[0]))
	}
	survivor := old.Nodes[1].Dir
	before := fingerprint(t, survivor)
	for _, step := range append(script, steps[1:]...) {
		if out, ok := follow(t, dir, fresh.node.URL, step); !ok {
			t.Fatalf("%s%s", step, out)
		}
	}
	for i := range firms {
		sql := fmt.Sprint("SELECT 'has', count(*) FROM t WHERE n = ", -acknowledged[i].Load())
		fresh.want(0, line("sql", firm(i), sql), "has 1")
	}
	fresh.want(0, line("sql", firm(0), "SELECT length(b) FROM large"), "5000000")
	fresh.want(0, line("sql empty", "CREATE TABLE t (n)"))
	migrations := t.TempDir()
	write(t, migrations, "1_bad.sql", "DELETE FROM t")
	fresh.want(3, line("migrate", migrations), "1_bad done 8 0 9", "Held: "+firm(1))

	// One node's output opens in stock SQLite, and imports as it is.
	one := filepath.Join(dir, "salvaged", old.Nodes[1].Name)
	for _, name := range []string{"empty.db", "firm001.db", "system/_root.db"} {
		if got := stock(t, filepath.Join(one, name), "PRAGMA integrity_check"); got != "ok" {
			t.Errorf("%s: %s", name, got)
		}
	}
	fresh.want(0, line("db delete --yes", firm(1)))
	fresh.want(0, line("migrate --release", firm(1)))
	fresh.want(0, line("db import --skip-existing", one), "Imported 1 database", firm(1)+" is held")

	// A database that none of the salvaged nodes had is known only to the directory.
	forget(t, one, func(name string) bool { return name == firm(3) })
	o.want(3, line("salvage --choose", one, filepath.Join(dir, "lacking")),
		"(none of "+firm(3)+")", "the directory lists it")

	o.want(1, line("salvage", survivor, one), "name a new or empty one")
	o.want(2, line("salvage", survivor, filepath.Join(survivor, "out")), "lies inside")
	o.want(1, line("salvage", t.TempDir(), filepath.Join(dir, "none")), "not a node's data directory")
	if fingerprint(t, survivor) != before {
		t.Error("the data directory has changed")
	}
	must(t, os.RemoveAll(filepath.Join(survivor, "log")))
	o.want(3, line("salvage", survivor, filepath.Join(dir, "without")), "no log names this file",
		"cannot say which databases were held")
	found := filepath.Join(dir, "without", "found.db")
	must(t, os.Rename(filepath.Join(one, "empty.db"), found))
	fresh.want(1, line("db import found", found), "nothing was imported", "add --incomplete")
	fresh.want(3, line("db import --incomplete", filepath.Dir(found)), "Imported 1 database", "failed migration 1_bad")
}
