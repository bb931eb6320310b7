package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// fingerprint describes every file under a directory.
func fingerprint(t *testing.T, dir string) string {
	return run(t, exec.Command("find", dir, "-type", "f", "-printf", "%p %T@ ", "-exec", "cksum", "{}", ";"))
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
	c := harness.Start(t, harness.Options{Secure: true, Flags: []string{"--log-limit", "64MiB"}})
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	run(t, command(t, n1, "backup", "start", "file://"+t.TempDir()))
	load := startLoad(t, c)
	replace := func(n *harness.Node, binary string) {
		if n == n1 {
			n.ExpectExit()
			must(t, syscall.Kill(n.PID(), syscall.SIGUSR1))
			same(t, "the exit code of a restart", n.Wait(), 75)
		} else {
			n.Stop()
		}
		load.awaitProgress()
		n.Binary = binary
		n.Start()
		awaitHealthy(t, c)
		load.awaitProgress()
	}
	says := func(cmd *exec.Cmd, code int, format string, args ...any) {
		t.Helper()
		out, _ := cmd.CombinedOutput()
		if want := fmt.Sprintf(format, args...); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
			t.Fatalf("%v: want exit %d and %q, got %v:\n%s", cmd.Args[1:3], code, want, cmd.ProcessState, out)
		}
	}
	// Leaders still move, and a node that has just started calls a database's backup behind until it has read the bucket.
	// Only that may pass, and every status must have the text.
	statusSays := func(n *harness.Node, want string) {
		t.Helper()
		c.Eventually("the status is good", func() error {
			out, err := command(t, n, "status").CombinedOutput()
			unread := regexp.MustCompile(`^AT RISK: \d backups? behind\.\n`).Match(out)
			if !strings.Contains(string(out), want) || err != nil && !unread {
				t.Fatalf("status: want exit 0 and %q, got %v:\n%s", want, err, out)
			}
			return err
		})
	}
	upgrade := func() *exec.Cmd { return command(t, n1, "cluster", "upgrade", "--json") }
	says(harness.Command(t, "--version"), 0, "%s", today.Version)
	if !strings.Contains(n1.Log(), today.Version) {
		t.Errorf("the log does not name %s", today.Version)
	}
	says(command(t, n1, "node", "list"), 0, "%s", today.Version)
	says(upgrade(), 0, `"cluster_version": %d`, old)

	replace(n1, next)
	replace(n2, next)
	says(upgrade(), 1, "the build at n3")
	load.add(n1, "made-by-next")
	load.add(n3, "made-by-today")
	replace(n3, next)
	statusSays(n1, "flotilla cluster upgrade")
	for _, binary := range []string{"", next} { // all the way back, and forward again
		for _, n := range c.Nodes {
			replace(n, binary)
		}
	}
	before := n3.Copy()
	n3.Stop()
	says(upgrade(), 4, "start or remove n3")
	n3.Start()
	awaitHealthy(t, c)
	statusSays(n2, fmt.Sprintf("Cluster version %d,", old))
	for _, n := range c.Nodes {
		same(t, "what is new at "+n.Name+" before the upgrade", newKindsUsed(n), nil)
	}
	says(upgrade(), 0, `"cluster_version": %d`, raised)

	// At once, every node's directory is closed to the older build.
	n3.Kill()
	tooNew := fmt.Sprint("the cluster is at version ", raised)
	refuses := func(n *harness.Node, why string) {
		t.Helper()
		earlier := len(n.Log())
		n.Binary = ""
		n.Start()
		n.ExpectExit()
		if code, log := n.Wait(), n.Log()[earlier:]; code != 65 || !strings.Contains(log, why) {
			t.Fatalf("%s exited with %d:\n%s", n, code, log)
		}
		n.Binary = next
	}
	leavesUntouched := func(n *harness.Node, why string) {
		t.Helper()
		files := fingerprint(t, n.Dir)
		refuses(n, why)
		same(t, "the files", fingerprint(t, n.Dir), files)
	}
	leavesUntouched(n3, tooNew)

	// So is the cluster, to a node that has not heard and to an empty one.
	latest := n3.Copy()
	n3.Restore(before)
	refuses(n3, tooNew)
	n3.Wipe()
	refuses(n3, tooNew)
	n3.Restore(latest)
	n3.Start()
	awaitHealthy(t, c)
	says(harness.Command(t, "serve", "--name", "n4", "--data", t.TempDir(), "--secret-file", c.SecretFile,
		"--http", c.FreeAddress(), "--peer", c.FreeAddress(), "--join", n1.Peer), 65, "is at version %d", raised)
	says(command(t, n1, "status"), 0, "on 3 nodes")
	for _, n := range c.Nodes {
		c.Eventually(n.Name+" uses all that is new", func() error {
			if used := newKindsUsed(n); len(used) < len(newKinds) {
				return fmt.Errorf("only %q", used)
			}
			return nil
		})
	}

	// A file that today's build does not know is not taken for a stranger's. And the log alone keeps
	// that build out, if the record of the version is lost.
	n3.Stop() // so that n2 must log every write
	load.awaitProgress()
	n3.Start()
	awaitHealthy(t, c)
	n2.Kill()
	record, newFile := filepath.Join(n2.Dir, "cluster.json"), filepath.Join(n2.Dir, "of-the-next-build")
	must(t, os.WriteFile(newFile, nil, 0o600))
	leavesUntouched(n2, tooNew)
	must(t, errors.Join(os.Remove(newFile), os.Remove(record)))
	leavesUntouched(n2, "does not know")
	n2.Start()
	awaitHealthy(t, c)
	load.audit()

	var metrics []byte
	must(t, n3.Admin(http.MethodGet, "/metrics", nil, &metrics))
	for _, want := range []string{fmt.Sprint("flotilla_cluster_version ", raised), "flotilla_build_info{"} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}
