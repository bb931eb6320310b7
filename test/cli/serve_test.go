package cli

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Until its name is synced, a power loss could take the directory with all that was synced in it.
func TestNewDataDirectoryIsSyncedIntoItsParent(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	// The node cannot lock the directory, and so stops as soon as it has made it.
	trace, _ := exec.Command("strace", "--follow-forks", "--decode-fds=path", "--trace=fsync,flock",
		"--inject=flock:error=ENOLCK",
		harness.Binary(t), "serve", "--name=n1", "--data", filepath.Join(root, "new", "data"),
		"--insecure", "--http=127.0.0.1:0", "--peer=127.0.0.1:0", "--join=127.0.0.1:1").CombinedOutput()
	for _, parent := range []string{root, filepath.Join(root, "new")} {
		if !strings.Contains(string(trace), "<"+parent+">") {
			t.Errorf("%s was not synced:\n%s", parent, trace)
		}
	}
}

func TestDevLeavesAnotherClusterAlone(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			t.Errorf("the other cluster got %s %s", r.Method, r.URL)
		}
	}))
	defer other.Close()
	_, port, _ := net.SplitHostPort(other.Listener.Addr().String())
	dev := harness.Command(t, "dev", "--nodes=1", "--port", port)
	defer time.AfterFunc(harness.Patience, func() { dev.Process.Signal(os.Interrupt) }).Stop()
	if out, err := dev.CombinedOutput(); err == nil || !strings.Contains(string(out), "--port") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAnUnknownFormatHasItsOwnExitCode(t *testing.T) {
	n := harness.Start(t, harness.Options{Nodes: 1}).Nodes[0]
	n.Stop()
	logDir := filepath.Join(n.Dir, "log")
	must(t, errors.Join(os.RemoveAll(logDir), os.Mkdir(logDir, 0o700)))
	write(t, logDir, "of-a-later-build", "entries")
	operator{t, n}.want(65, line("serve --name n1 --insecure --http 127.0.0.1:0 "+
		"--peer 127.0.0.1:0 --join 127.0.0.1:1 --data", n.Dir), "does not know")
}
