package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A node's death is what makes the others log, just when they are needed most.
func TestNodesDoNotDependOnTheReaderOfTheirLog(t *testing.T) {
	for name, spoil := range map[string]func(t *testing.T, r, w *os.File){
		"gone": func(t *testing.T, r, _ *os.File) { must(t, r.Close()) },
		"stalled": func(t *testing.T, _, w *os.File) {
			size, err := unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0)
			must(t, err)
			_, err = w.Write(make([]byte, size))
			must(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			must(t, c.Nodes[0].Create("acme", nil))
			harness.Stop(c.Nodes...)
			for _, n := range c.Nodes {
				r, w, err := os.Pipe()
				must(t, err)
				defer r.Close()
				defer w.Close()
				spoil(t, r, w)
				n.Stderr = w
				n.Start()
			}
			c.WaitReady()
			write := func(via *harness.Node) {
				c.Eventually("a write is taken", func() error {
					_, err := via.Exec("acme", "CREATE TABLE IF NOT EXISTS t (x)", "INSERT INTO t VALUES (1)")
					return err
				})
			}
			for _, n := range c.Nodes {
				write(n)
				must(t, syscall.Kill(n.PID(), syscall.SIGHUP))
			}
			c.Nodes[2].Kill()
			write(c.Nodes[0])
			write(c.Nodes[1])
			if name == "gone" && !dropsLines(t, c.Nodes[0]) {
				t.Error("no line is counted as dropped")
			}
			c.Nodes[2].Start()
			c.WaitReady()
			write(c.Nodes[2])
			harness.Stop(c.Nodes...)
		})
	}
}

func dropsLines(t *testing.T, n *harness.Node) bool {
	reply, err := http.Get(n.URL + "/metrics")
	must(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	must(t, err)
	return regexp.MustCompile(`(?m)^flotilla_log_lines_dropped_total [1-9]`).Match(metrics)
}

func TestTheLogAsJSON(t *testing.T) {
	n := harness.Start(t, harness.Options{Nodes: 1, Flags: []string{"--log-format", "json"}}).Nodes[0]
	n.Stop()
	_, log, _ := strings.Cut(n.Log(), "\n") // the first line is the harness's
	var said []string
	for line := range strings.Lines(log) {
		var record struct{ Msg, Node string }
		if err := json.Unmarshal([]byte(line), &record); err != nil || record.Node != n.Name {
			t.Errorf("%v: %s", err, line)
		}
		said = append(said, record.Msg)
	}
	if !strings.Contains(fmt.Sprint(said), "stopping") {
		t.Errorf("it said %q", said)
	}
}
