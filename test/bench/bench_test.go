// Package bench runs the benchmark and `flotilla dev` as a user does, at a size that any machine
// holds. It checks that they work and that the audit passes, never how fast anything is.
package bench

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/test/harness"
)

func flotilla(t *testing.T, format string, args ...any) error {
	out, err := harness.Command(t, strings.Fields(fmt.Sprintf(format, args...))...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w:\n%s", err, out)
	}
	return nil
}

const (
	databases = 30
	monthEnd  = "bench month-end --databases 30 --busy 6 --scale 0.002 --rate 200 --warm-up 0 "
)

func wantAudited(t *testing.T, prefix string) {
	t.Helper()
	r, err := report.Load(prefix + ".json")
	if err != nil {
		t.Fatal(err)
	}
	if a := r.Audit; !r.Passed() || a.Databases < databases || a.Acknowledged == 0 || a.Reads == 0 {
		t.Fatal(r.Table())
	}
}

func TestSecureRunsOnKeptData(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, phases := range []string{"steady/2s", "steady/1s,bulk@100/1s,export@100/1s"} {
		err := flotilla(t, monthEnd+"--nodes 3 --secure --keep --phases %s "+
			"--dir %[2]s --seeds %[2]s --out %[2]s/report", phases, dir)
		if err != nil {
			t.Fatal(err)
		}
		wantAudited(t, filepath.Join(dir, "report"))
	}
}

func TestARunWithBackupThroughTheGoClient(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := flotilla(t, monthEnd+"--nodes 3 --backup --route client --duration 2s --dir %s --seeds %[1]s --out %[1]s/report", dir); err != nil {
		t.Fatal(err)
	}
	wantAudited(t, filepath.Join(dir, "report"))
	if text, _ := os.ReadFile(filepath.Join(dir, "report.txt")); !strings.Contains(string(text), "backup on") {
		t.Errorf("the report does not say so:\n%s", text)
	}
}

func TestGeneratorsMerge(t *testing.T) {
	t.Parallel()
	var urls []string
	for _, n := range harness.Start(t, harness.Options{Nodes: 3}).Nodes {
		urls = append(urls, n.URL)
	}
	dir := t.TempDir()
	var g errgroup.Group
	for part := range 2 {
		g.Go(func() error {
			return flotilla(t, monthEnd+"--duration 2s --route cell --urls %s --parts 2 --part %d "+
				"--seeds %[3]s --out %[3]s/%[2]d", strings.Join(urls, ","), part, dir)
		})
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	if err := flotilla(t, "bench merge %s/0.json %[1]s/1.json --out %[1]s/all", dir); err != nil {
		t.Fatal(err)
	}
	wantAudited(t, filepath.Join(dir, "all"))
}

func TestDevServesUntilInterrupted(t *testing.T) {
	t.Parallel()
	cmd := harness.Command(t, "dev", "--nodes", "3", "--port", "0")
	stdout, err := cmd.StdoutPipe()
	if err != nil || cmd.Start() != nil {
		t.Fatal("cannot start dev", err)
	}
	var output string
	for lines := bufio.NewScanner(stdout); !strings.Contains(output, "Ctrl-C") && lines.Scan(); {
		output += lines.Text() + "\n"
	}
	urls := regexp.MustCompile(`(?m)^  n\d +(\S+)`).FindAllStringSubmatch(output, -1)
	ready := func() (count int) {
		client := http.Client{Timeout: time.Minute}
		for _, url := range urls {
			if resp, err := client.Get(url[1] + "/healthz"); err == nil {
				resp.Body.Close()
				count++
			}
		}
		return count
	}
	if ready() != 3 {
		t.Fatal("the nodes are not all up:\n", output)
	}
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil || ready() != 0 {
		t.Fatalf("after Ctrl-C: %v, and %d nodes are still up", err, ready())
	}
}
