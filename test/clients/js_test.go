package clients

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestJavaScript(t *testing.T) {
	files, _ := filepath.Glob("js/*.test.js")
	for _, file := range append(files, "../../examples/ledger/ledger.test.js") {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".test.js"), func(t *testing.T) {
			install(t, filepath.Dir(file))
			runScript(t, startClusterWith(t, func(url string) []string {
				if filepath.Base(file) == "serverless.test.js" {
					return []string{"--public-url", url}
				}
				return nil
			}), file)
		})
	}
}

// install builds our own client, and runs `npm ci` unless the packages are newer than their lock file.
func install(t *testing.T, dir string) {
	if output, err := exec.CommandContext(t.Context(), "../../scripts/build-js-client.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	lock, err := os.Stat(filepath.Join(dir, "package-lock.json"))
	if err != nil {
		t.Fatal(err)
	}
	installed, err := os.Stat(filepath.Join(dir, "node_modules", ".package-lock.json"))
	if err == nil && !installed.ModTime().Before(lock.ModTime()) {
		return
	}
	npm := exec.CommandContext(t.Context(), "npm", "ci", "--no-audit", "--no-fund")
	npm.Dir = dir
	if output, err := npm.CombinedOutput(); err != nil {
		t.Fatalf("npm ci: %v\n%s", err, output)
	}
}

// runScript runs a file of node:test cases, and does to the cluster what they ask for.
func runScript(t *testing.T, c cluster, file string) {
	asked := make(chan func()) // the harness belongs to the test's goroutine
	mux := http.NewServeMux()
	offer := func(pattern string, do func(r *http.Request) string) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			answer := make(chan string, 1)
			asked <- func() { answer <- do(r) }
			select {
			case text := <-answer:
				_, _ = io.WriteString(w, text)
			case <-t.Context().Done():
			}
		})
	}
	offer("POST /token/{name}", func(r *http.Request) string {
		return c.token(r.PathValue("name"), r.FormValue("read-only") == "true")
	})
	offer("POST /kill-leader/{name}", func(r *http.Request) string {
		c.killLeader(r.PathValue("name"))
		return ""
	})
	offer("POST /pause-followers/{name}", func(r *http.Request) string {
		c.pauseFollowers(r.PathValue("name"))
		return ""
	})
	offer("POST /resume", func(*http.Request) string {
		c.resumePaused()
		return ""
	})
	offer("POST /leader/{name}", func(r *http.Request) string {
		return c.leader(r.PathValue("name")).HTTP
	})
	var stopping *harness.Node
	offer("POST /begin-stop/{index}", func(r *http.Request) string {
		index, _ := strconv.Atoi(r.PathValue("index"))
		stopping = c.Nodes[index]
		stopping.ExpectExit()
		check(t, syscall.Kill(stopping.PID(), syscall.SIGTERM))
		for ready := true; ready; {
			response, err := http.Head("http://" + stopping.HTTP + "/readyz")
			ready = err == nil && response.StatusCode == http.StatusOK
		}
		return ""
	})
	offer("POST /restart", func(*http.Request) string {
		if stopping != nil {
			stopping.Wait()
			stopping = nil
		}
		c.restartKilled()
		return ""
	})
	control := httptest.NewServer(mux)
	t.Cleanup(control.Close)

	node := exec.CommandContext(t.Context(), "node", "--test", "--test-reporter=spec",
		"--test-timeout=300000", filepath.Base(file))
	node.Dir = filepath.Dir(file)
	var addresses []string
	for _, n := range c.Nodes {
		addresses = append(addresses, n.HTTP)
	}
	node.Env = append(os.Environ(), "NODES="+strings.Join(addresses, ","),
		"FLOTILLA_URL="+c.url, "FLOTILLA_TOKEN="+c.Token, "CONTROL_URL="+control.URL)
	var output []byte
	exited := make(chan error, 1)
	go func() {
		var err error
		output, err = node.CombinedOutput()
		exited <- err
	}()
	for {
		select {
		case do := <-asked:
			do()
		case err := <-exited:
			if t.Logf("%s", output); err != nil {
				t.Fatal(err)
			}
			return
		}
	}
}
