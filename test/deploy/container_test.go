// Package deploy runs the containers of deploy/ as plain processes, with their own commands and variables.
// Only host names, listening addresses and the root of paths are replaced.
package deploy

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

const deployDir = "../../deploy/"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

// An engine stands in for Docker or a kubelet.
type engine struct {
	t          *testing.T
	bin        string // the image's programs
	containers []*container
	clientEnv  []string
}

type container struct {
	host, ip, root string
	command        []string
	env            map[string]string
	process        *exec.Cmd
}

func newEngine(t *testing.T) *engine {
	t.Parallel()
	e := &engine{t: t, bin: t.TempDir()}
	script, err := filepath.Abs(deployDir + "node.sh")
	must(t, errors.Join(err, os.Symlink(script, filepath.Join(e.bin, "flotilla-node")),
		os.Symlink(harness.Binary(t), filepath.Join(e.bin, "flotilla"))))
	return e
}

// create gives a container the image's variables, and then its own.
func (e *engine) create(host string, command []string, env map[string]string) *container {
	c := &container{host: host, ip: harness.Loopback(), root: e.t.TempDir(), command: command, env: map[string]string{}}
	line := regexp.MustCompile(`(?m)^ENV (.*)`).FindSubmatch(read(e.t, deployDir+"Dockerfile"))[1]
	for variable := range strings.FieldsSeq(string(line)) {
		name, value, _ := strings.Cut(variable, "=")
		c.env[name] = value
	}
	maps.Copy(c.env, env)
	e.containers = append(e.containers, c)
	return c
}

func (e *engine) mount(c *container, source, path string) {
	path = filepath.Join(c.root, path)
	must(e.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink(source, path)))
}

func (e *engine) start(c *container) {
	cmd := exec.CommandContext(e.t.Context(), filepath.Join(e.bin, c.command[0]), c.command[1:]...)
	cmd.Dir = c.root
	cmd.Env = []string{"PATH=" + e.bin + ":" + os.Getenv("PATH"), "TMPDIR=" + c.root}
	for name, value := range c.env {
		for _, other := range e.containers {
			value = strings.ReplaceAll(value, other.host+":", other.ip+":")
		}
		prefix := map[byte]string{'/': c.root, ':': c.ip}[value[0]]
		cmd.Env = append(cmd.Env, name+"="+prefix+value)
	}
	var log strings.Builder
	cmd.Stderr, cmd.SysProcAttr = &log, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	must(e.t, cmd.Start())
	c.process = cmd
	e.t.Cleanup(func() {
		if _ = cmd.Wait(); e.t.Failed() {
			e.t.Logf("%s:\n%s", c.host, &log)
		}
	})
}

// stop returns the exit code.
func (e *engine) stop(c *container) int {
	must(e.t, c.process.Process.Signal(syscall.SIGTERM))
	return c.wait()
}

func (c *container) wait() int {
	_ = c.process.Wait() // the code says it
	return c.process.ProcessState.ExitCode()
}

func (e *engine) eventually(try func() error) {
	e.t.Helper()
	for deadline := time.Now().Add(harness.Patience); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			must(e.t, err)
			return
		}
	}
}

// flotilla repeats an operator's command until it succeeds.
func (e *engine) flotilla(args ...string) (output string) {
	e.t.Helper()
	e.eventually(func() error {
		cmd := harness.Command(e.t, args...)
		var complaint strings.Builder
		cmd.Env, cmd.Stderr = e.clientEnv, &complaint
		out, err := cmd.Output()
		if output = strings.TrimSpace(string(out)); err != nil {
			return fmt.Errorf("%v: %w: %s%s", args, err, out, &complaint)
		}
		return nil
	})
	return output
}

// found founds the cluster as deploy/README.md says, and stores a row.
func (e *engine) found(url, secret string) {
	e.clientEnv = append(e.clientEnv, "FLOTILLA_URL="+url,
		"FLOTILLA_TOKEN="+e.flotilla("token", "--admin", "--secret-file", secret))
	e.flotilla("cluster", "init")
	e.flotilla("status")
	e.flotilla("db", "create", "acme")
	e.flotilla("sql", "acme", "CREATE TABLE IF NOT EXISTS t AS SELECT 'still here' AS a")
}

// restart stops and starts a container, and then requires a healthy cluster with that row.
func (e *engine) restart(wantCode int, c *container) {
	if code := e.stop(c); code != wantCode {
		e.t.Errorf("%s exited with %d, not %d", c.host, code, wantCode)
	}
	e.start(c)
	e.flotilla("status")
	if rows := e.flotilla("sql", "acme", "SELECT a FROM t"); !strings.Contains(rows, "still here") {
		e.t.Errorf("the table has %s", rows)
	}
}

// newScriptedEngine has sh in the binary's place, so `flotilla serve` runs the script named serve.
func newScriptedEngine(t *testing.T) *engine {
	e := newEngine(t)
	binary := filepath.Join(e.bin, "flotilla")
	must(t, errors.Join(os.Remove(binary), os.Symlink("/bin/sh", binary)))
	return e
}

func TestAContainerStaysDownAfterAFailedSync(t *testing.T) {
	e := newScriptedEngine(t)
	c := e.create("n1", []string{"flotilla-node"}, nil)
	for _, step := range []struct{ node, container int }{{1, 1}, {0, 0}, {74, 74}, {0, 74}} {
		must(t, os.WriteFile(filepath.Join(c.root, "serve"), fmt.Append(nil, "exit ", step.node), 0o600))
		if e.start(c); c.wait() != step.container {
			t.Fatalf("%+v: %v", step, c.process.ProcessState)
		}
	}
}

func TestAContainerDoesNotEndBeforeItHasMarkedAFailedSync(t *testing.T) {
	e := newScriptedEngine(t)
	c := e.create("n1", []string{"flotilla-node"}, map[string]string{"TMPDIR": "/unwritable"})
	must(t, os.WriteFile(filepath.Join(c.root, "serve"), []byte(`(sleep 1; mkdir "$TMPDIR") & exit 74`), 0o600))
	if e.start(c); c.wait() != 74 {
		t.Error(c.process.ProcessState)
	}
}
