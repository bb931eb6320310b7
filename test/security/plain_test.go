package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestASecureNodeRefusesToTakeTokensInTheClear(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	data := filepath.Join(t.TempDir(), "data")
	out, err := harness.Command(t, "serve", "--name=n2", "--data", data, "--secret-file", c.SecretFile,
		"--http=:0", "--peer", c.FreeAddress(), "--join", c.Nodes[0].Peer).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--plain-http") {
		t.Errorf("%v: %s", err, out)
	}
	if _, err := os.Stat(data); !os.IsNotExist(err) {
		t.Errorf("the data directory was made: %v", err)
	}

	n := c.Nodes[0]
	n.Stop()
	n.Flags = []string{"--plain-http"}
	n.Start()
	n.WaitReady()
}
