package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/test/harness"
)

// awaitSaved waits until the backup has all that has been written so far.
func awaitSaved(t *testing.T, c *harness.Cluster) {
	t.Helper()
	since := time.Now()
	c.Eventually("all is saved", func() error {
		var status struct {
			State string
			Lag   float64
		}
		passed := time.Since(since).Seconds()
		out, err := command(t, c.Nodes[0], "backup", "status", "--json").Output()
		if json.Unmarshal(out, &status) != nil || status.State != "ok" || status.Lag > passed {
			return fmt.Errorf("%v: %s", err, out)
		}
		return nil
	})
}

func TestReleasedBackupsAreRecovered(t *testing.T) {
	t.Parallel()
	fixtures, _ := filepath.Glob("testdata/*-stopped.tar.gz")
	recovered := 0
	for _, fixture := range fixtures {
		if lost, f := unpack(t, fixture); f.Backup {
			t.Run(filepath.Base(fixture), func(t *testing.T) { f.checkRecovery(t, lost) })
			recovered++
		}
	}
	if recovered == 0 {
		t.Fatal("no fixture has a backup")
	}
}

// checkBackupGoesOn requires a whole backup from what the release and today's build have saved together.
func (f facts) checkBackupGoesOn(t *testing.T, c *harness.Cluster) {
	awaitSaved(t, c)
	run(t, command(t, c.Nodes[0], "backup", "verify"))
	f.checkRecovery(t, c)
}

// checkRecovery recovers a fixture's backup into a new cluster.
func (f facts) checkRecovery(t *testing.T, lost *harness.Cluster) {
	o := options
	o.Nodes = 1
	c := harness.Prepare(t, o)
	secret, err := os.ReadFile(lost.SecretFile)
	must(t, err)
	must(t, os.WriteFile(c.SecretFile, secret, 0o600))
	n := c.Nodes[0]
	n.Token = c.NewToken("--admin")
	n.Start()
	defer n.Kill()
	c.Init()
	run(t, command(t, n, "backup", "recover", "--lost-at", "unknown", "--from", "file://"+filepath.Join(lost.Nodes[0].WorkDir, backupDir)))

	same(t, "the recovered migrations", migrations(t, n), f.Migrations)
	for _, k := range f.Keys {
		if !f.KeysHaveTokens {
			same(t, "the recovered answer to "+k.Key+" in "+k.Database, k.send(t, n), k.Answer)
			continue
		}
		client := n.Client // whose token is the new cluster's
		client.Key = k.Key
		_, err := client.Exec(k.Database, k.SQL)
		same(t, "the recovered refusal of "+k.Key+" in "+k.Database, harness.Code(err), hrana.CodeKeyExpired)
	}
	for name, want := range f.Databases {
		got := inspect(t, n, name)
		got.ID = want.ID
		same(t, "the recovered "+name, got, want)
	}
	for _, k := range f.Tokens {
		if k.Read != "" && k.try(n).Read == "" {
			t.Errorf("the recovery has revived a token of %s (%s)", k.Database, k.Note)
		}
	}
	for _, name := range f.Deleted {
		if _, err := n.Describe(name); harness.Status(err) != http.StatusNotFound {
			t.Errorf("%s was deleted, and after the recovery: %v", name, err)
		}
	}
}
