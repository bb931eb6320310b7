package cli

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Until its name is synced, a power loss could take the directory with all that was synced in it.
func TestNewDataDirectoryIsSyncedIntoItsParent(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	// For want of its secret, the node stops as soon as it has the directory.
	trace, _ := exec.Command("strace", "--follow-forks", "--decode-fds=path", "--trace=fsync",
		harness.Binary(t), "serve", "--name=n1", "--data", filepath.Join(root, "new", "data"),
		"--secret-file", filepath.Join(root, "missing"),
		"--http=127.0.0.1:0", "--peer=127.0.0.1:0", "--join=127.0.0.1:1").CombinedOutput()
	for _, parent := range []string{root, filepath.Join(root, "new")} {
		if !strings.Contains(string(trace), "<"+parent+">") {
			t.Errorf("%s was not synced:\n%s", parent, trace)
		}
	}
}
