package upgrade

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// An operator takes snapshots before `cluster upgrade`, and starts them later.
func TestACopyFromBeforeTheUpgradeLeavesTheArchiveAlone(t *testing.T) {
	t.Parallel()
	c, _ := unpack(t, "testdata/8c37632c-stopped.tar.gz")
	n := c.Nodes[0]
	startAll(t, c)
	awaitSaved(t, c)
	harness.Stop(c.Nodes...)
	var copies []string
	for _, n := range c.Nodes {
		copies = append(copies, n.Copy())
	}
	startAll(t, c)
	run(t, command(t, n, "cluster", "upgrade"))
	c.Eventually("it beats", func() error {
		if beats, _ := filepath.Glob(filepath.Join(n.WorkDir, backupDir, "*", "beat")); beats == nil {
			return errors.New("the archive has no beat")
		}
		return nil
	})
	harness.Stop(c.Nodes...)

	for i, n := range c.Nodes {
		n.Restore(copies[i])
		n.Start()
	}
	c.Eventually("the copy has seen the beat", func() error {
		if out, _ := command(t, n, "backup", "status").CombinedOutput(); !strings.Contains(string(out), "has been alive in it") {
			return errors.New(string(out))
		}
		return nil
	})
}
