package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestWhatVersion2HasImportedIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t, harness.Options{Flags: []string{"--log-limit", "64MiB"}})
	n, file, released := c.Nodes[0], filepath.Join(t.TempDir(), "old.db"), buildOf(t, "e1b777e9")
	set := filepath.Join(t.TempDir(), "set")
	startAs := func(binary string) {
		for _, n := range c.Nodes {
			n.Binary = binary
			n.Start()
		}
	}
	startAs(released)
	c.Init()
	for _, args := range [][]string{
		{"db", "create", "own"}, {"sql", "own", "CREATE TABLE entries AS SELECT 1234 AS amount"},
		{"db", "export", "own", file}, {"db", "import", "acme", file}, {"db", "export", "--all", set},
	} {
		cmd := command(t, n, args...)
		cmd.Path = released
		run(t, cmd)
	}
	c.Eventually("all replicas have it", func() error { return n.Verify("acme") })
	run(t, command(t, n, "db", "export", "--all", set+"-new"))
	harness.Stop(c.Nodes...)
	salvage := command(t, n)
	salvage.Args = []string{salvage.Path, "salvage", n.Dir, set + "-salvaged"}
	run(t, salvage)
	startAs("")
	awaitHealthy(t, c)
	for _, by := range []string{"", "-new", "-salvaged"} {
		run(t, command(t, n, "db", "import", "again"+by, filepath.Join(set+by, "acme.db")))
	}
	run(t, command(t, n, "db", "create", "later"))
	run(t, command(t, n, "sql", "later", "CREATE TABLE entries (amount)"))
	dir := writeMigrations(t, map[string]string{"1_cents.sql": "UPDATE entries SET amount = amount * 100"})
	command(t, n, "migrate", dir).Run()
	for name, gets := range map[string]bool{"acme": false, "again": false, "again-new": false, "again-salvaged": false, "later": true} {
		if had := run(t, command(t, n, "migrate", "--applied", name)); (had != "") != gets {
			t.Errorf("%s has got %q", name, had)
		}
	}
	run(t, command(t, n, "migrate", dir, "--applied-through", "none"))
	if had := run(t, command(t, n, "migrate", "--applied", "own")); had == "" {
		t.Error("it is still left alone")
	}
}
