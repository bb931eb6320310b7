package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/test/harness"
)

func awaitOutdated(t *testing.T, c *harness.Cluster, n *harness.Node) {
	t.Helper()
	c.Eventually(n.Name+" says what it waits for", func() error {
		if err := n.Admin(http.MethodGet, "/readyz", nil, nil); !strings.Contains(fmt.Sprint(err), "until all of its nodes run this build") {
			return fmt.Errorf("it says: %v", err)
		}
		return nil
	})
}

func TestAClusterOfVersion2WaitsForItsLastNodeWhichMayBeEmpty(t *testing.T) {
	t.Parallel()
	c, f := unpack(t, "testdata/e1b777e9-stopped.tar.gz")
	last := c.Nodes[len(c.Nodes)-1]
	for _, n := range c.Others(last) {
		n.Start()
	}
	for _, n := range c.Others(last) {
		awaitOutdated(t, c, n)
	}
	for name := range f.Databases {
		if _, err := c.Nodes[0].Exec(name, "DELETE FROM entries"); !harness.Refused(err) {
			t.Errorf("a write to %s: %v", name, err)
		}
	}
	last.Wipe()
	last.Start()
	// The others have restarted together, on unpacked copies, and miss what that disk knew of theirs.
	run(t, command(t, c.Nodes[0], "node", "confirm", "--all", "--accept-data-loss", "--secret-file", c.SecretFile))
	awaitHealthy(t, c)
	same(t, "the version", clusterVersion(t, last), format.OldestServed)
	f.SetAside = nil // some were on that disk
	f.check(t, c)
}

// An operator who has not read the upgrade steps replaces the nodes one by one. That may cost only time.
func TestVersion2LosesNothingIfItsNodesAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	released := buildOf(t, "e1b777e9")
	c := harness.Prepare(t, harness.Options{Secure: true, Flags: []string{"--log-limit", "64MiB"}})
	for _, n := range c.Nodes {
		n.Binary = released
		n.Start()
	}
	c.Init()
	start := command(t, c.Nodes[0], "backup", "start", "file://"+t.TempDir())
	start.Path = released
	run(t, start)
	load := startLoad(t, c)
	load.awaitProgress()
	for i, n := range c.Nodes {
		n.Kill()
		n.Binary = ""
		if n.Start(); i < len(c.Nodes)-1 {
			awaitOutdated(t, c, n)
		}
	}
	awaitHealthy(t, c)
	same(t, "the version", clusterVersion(t, c.Nodes[0]), format.OldestServed)
	load.awaitProgress()
	load.audit()
}
