package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestWhatTheLastReleaseHasImportedIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t, harness.Options{Flags: []string{"--log-limit", "64MiB"}})
	n, file, released := c.Nodes[0], filepath.Join(t.TempDir(), "old.db"), lastReleaseBuild(t)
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
		{"db", "export", "own", file}, {"db", "import", "acme", file},
	} {
		run(t, command(t, n, args...))
	}
	harness.Stop(c.Nodes...)
	startAs("")
	awaitHealthy(t, c)
	awaitSuccess(t, c, "cluster", "upgrade")
	command(t, n, "migrate", writeMigrations(t, map[string]string{"1_cents.sql": "UPDATE entries SET amount = amount * 100"})).Run()
	var broken error
	if had := run(t, command(t, n, "migrate", "--applied", "acme")); had != "" {
		broken = fmt.Errorf("it has got %q", had)
	}
	knownbug.Expect(t, "import-of-the-last-release-gets-every-migration", broken)
}
