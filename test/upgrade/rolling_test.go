package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// nextBuild is today's code with one more cluster version.
func nextBuild(t *testing.T) string {
	source, err := filepath.Abs("../../internal/format/version.go")
	must(t, err)
	text, err := os.ReadFile(source)
	must(t, err)
	dir := t.TempDir()
	changed, overlay, binary := filepath.Join(dir, "version.go"), filepath.Join(dir, "overlay"), filepath.Join(dir, "flotilla")
	must(t, os.WriteFile(changed, []byte(strings.Replace(string(text), "\tnext\n", "\t_\n\tnext\n", 1)), 0o644))
	must(t, os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, source, changed), 0o644))
	build := exec.Command("make", "-C", "../..", "build", "BINARY="+binary)
	build.Env = append(os.Environ(), "GOFLAGS=-buildvcs=false -overlay="+overlay)
	run(t, build)
	return binary
}

// fingerprint describes every file under a directory.
func fingerprint(t *testing.T, dir string) string {
	return run(t, exec.Command("find", dir, "-type", "f", "-printf", "%p %T@ ", "-exec", "cksum", "{}", ";"))
}

// keepWriting writes at every node until the test calls the function, which checks that all is there.
func keepWriting(t *testing.T, c *harness.Cluster) (audit func()) {
	must(t, c.Nodes[0].Create("acme", nil))
	_, err := c.Nodes[0].Exec("acme", "CREATE TABLE t (n)")
	must(t, err)
	var stop atomic.Bool
	var acknowledged, unknown atomic.Int64
	var writers sync.WaitGroup
	t.Cleanup(func() { stop.Store(true); writers.Wait() })
	for _, n := range c.Nodes {
		writers.Go(func() {
			for !stop.Load() {
				if _, err := n.Exec("acme", "INSERT INTO t VALUES (1)"); err == nil {
					acknowledged.Add(1)
				} else if !harness.Refused(err) {
					unknown.Add(1)
				}
			}
		})
	}
	return func() {
		stop.Store(true)
		writers.Wait()
		rows, err := c.Nodes[0].Exec("acme", "SELECT count(*) FROM t")
		must(t, err)
		if extra := rows[0][0][0].(int64) - acknowledged.Load(); extra < 0 || extra > unknown.Load() {
			t.Errorf("%v rows, after %d writes and %d in doubt", rows, acknowledged.Load(), unknown.Load())
		}
	}
}

func TestTheClusterVersionRisesOnlyWhenAllCanFollow(t *testing.T) {
	t.Parallel()
	next := nextBuild(t)
	var today struct {
		Version string
		Reads   struct{ Newest int }
	}
	must(t, json.Unmarshal([]byte(run(t, harness.Command(t, "version", "--json"))), &today))
	old, raised := today.Reads.Newest, today.Reads.Newest+1
	c := harness.Start(t, harness.Options{Secure: true})
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	replace := func(n *harness.Node, binary string) {
		n.Stop()
		n.Binary = binary
		n.Start()
		awaitHealthy(t, c)
	}
	says := func(cmd *exec.Cmd, code int, format string, args ...any) {
		t.Helper()
		out, _ := cmd.CombinedOutput()
		if want := fmt.Sprintf(format, args...); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
			t.Fatalf("%v: want exit %d and %q, got %v:\n%s", cmd.Args[1:3], code, want, cmd.ProcessState, out)
		}
	}
	upgrade := func() *exec.Cmd { return command(t, n1, "cluster", "upgrade", "--json") }
	says(harness.Command(t, "--version"), 0, "%s", today.Version)
	if !strings.Contains(n1.Log(), today.Version) {
		t.Errorf("the log does not name %s", today.Version)
	}
	says(command(t, n1, "node", "list"), 0, "%s", today.Version)
	says(upgrade(), 0, `"cluster_version": %d`, old)

	audit := keepWriting(t, c)
	replace(n1, next)
	replace(n2, next)
	says(upgrade(), 1, "the build at n3")
	replace(n3, next)
	says(command(t, n1, "status"), 0, "flotilla cluster upgrade")
	replace(n2, "") // the way back is open
	replace(n2, next)
	before := n3.Copy()
	n3.Stop()
	says(upgrade(), 4, "start or remove n3")
	n3.Start()
	awaitHealthy(t, c)
	says(command(t, n2, "status"), 0, "Cluster version %d,", old)
	says(upgrade(), 0, `"cluster_version": %d`, raised)

	// At once, every node's directory is closed to the older build.
	n3.Kill()
	refuses := func(n *harness.Node) {
		t.Helper()
		earlier := len(n.Log())
		n.Binary = ""
		n.Start()
		n.ExpectExit()
		if code, log := n.Wait(), n.Log()[earlier:]; code != 65 ||
			!strings.Contains(log, fmt.Sprint("the cluster is at version ", raised)) {
			t.Fatalf("%s exited with %d:\n%s", n, code, log)
		}
		n.Binary = next
	}
	files := fingerprint(t, n3.Dir)
	refuses(n3)
	same(t, "the files", fingerprint(t, n3.Dir), files)

	// So is the cluster, to a node that has not heard and to an empty one.
	latest := n3.Copy()
	n3.Restore(before)
	refuses(n3)
	n3.Wipe()
	refuses(n3)
	n3.Restore(latest)
	n3.Start()
	awaitHealthy(t, c)
	says(harness.Command(t, "serve", "--name", "n4", "--data", t.TempDir(), "--secret-file", c.SecretFile,
		"--http", c.FreeAddress(), "--peer", c.FreeAddress(), "--join", n1.Peer), 65, "is at version %d", raised)
	says(command(t, n1, "status"), 0, "on 3 nodes")
	audit()

	var metrics []byte
	must(t, n3.Admin(http.MethodGet, "/metrics", nil, &metrics))
	for _, want := range []string{fmt.Sprint("flotilla_cluster_version ", raised), "flotilla_build_info{"} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}
