package harness

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A Node is one command line, which can be run again and again. Its Client talks to it.
type Node struct {
	// Flags are added to its command line at the next start.
	Flags []string
	// Binary, unless empty, is another build to start it with.
	Binary string
	// WorkDir, unless empty, is the directory that it runs in.
	WorkDir string
	// Stderr, if set, takes its log from the next start on, and Log then lacks that.
	Stderr *os.File
	// Launch, if set, starts its process, as on a machine of its own.
	Launch func(*exec.Cmd) error

	Client
	Name string
	HTTP string // HOST:PORT
	Peer string // HOST:PORT, as its peers dial it
	Dir  string // the data directory

	cluster *Cluster
	listen  string // the peer port itself, behind any proxy
	args    []string
	process atomic.Pointer[process]
	paused  atomic.Bool
	mounted bool
}

type process struct {
	cmd      *exec.Cmd
	done     chan struct{}
	expected atomic.Bool // the test has asked for its end
}

func (p *process) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (c *Cluster) addNode() *Node {
	n := &Node{cluster: c, Name: fmt.Sprintf("n%d", len(c.Nodes)+1)}
	n.HTTP, n.listen, n.Dir = c.FreeAddress(), c.FreeAddress(), filepath.Join(n.home(), "data")
	n.Peer, n.Client = n.listen, Client{URL: "http://" + n.HTTP, Token: c.Token, secretFile: &c.SecretFile}
	n.args = []string{
		"serve", "--name", n.Name, "--data", n.Dir, "--http", n.HTTP, "--peer", n.listen,
	}
	if c.options.Proxy {
		n.Peer = c.FreeAddress()
		n.args = append(n.args, "--advertise-peer", n.Peer)
	}
	if c.options.Secure {
		n.args = append(n.args, "--secret-file", c.SecretFile)
	} else {
		n.args = append(n.args, "--insecure")
	}
	n.args = append(n.args, c.options.Flags...)
	c.Nodes = append(c.Nodes, n)
	c.network.add(n)
	c.must(os.Mkdir(n.home(), 0o755))
	if c.options.DiskSize > 0 {
		n.format(c.options.DiskSize)
	}
	return n
}

// home holds the data directory. It is where the node's disk is mounted, if it has one.
func (n *Node) home() string { return filepath.Join(n.cluster.dir, n.Name) }

func (n *Node) String() string { return n.Name }

// Start runs the node's command line, the same each time. It does not wait for readiness.
func (n *Node) Start() {
	c := n.cluster
	c.t.Helper()
	if n.Running() {
		c.t.Fatalf("%s is running already", n)
	}
	log, err := os.OpenFile(n.home()+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	c.must(err)
	defer log.Close()
	fmt.Fprintf(log, "---- started at %s\n", time.Now().Format(time.StampMilli))
	p := &process{cmd: Command(c.t, append(n.args, n.Flags...)...), done: make(chan struct{})}
	p.cmd.Path, p.cmd.Dir = cmp.Or(n.Binary, p.cmd.Path), n.WorkDir
	if c.options.OneCPU {
		c.must(confine(p.cmd))
	}
	p.cmd.Stdout, p.cmd.Stderr = log, cmp.Or(n.Stderr, log)
	closeProxy := func() {}
	if c.options.Proxy {
		closeProxy, err = c.network.serve(n)
		c.must(err)
	}
	if n.Launch != nil {
		c.must(n.Launch(p.cmd))
	} else {
		c.must(p.cmd.Start())
	}
	n.paused.Store(false)
	n.process.Store(p)
	go func() {
		defer close(p.done)
		err := p.cmd.Wait()
		if closeProxy(); !p.expected.Load() {
			c.t.Errorf("%s exited unasked: %v", n, err)
		}
	}()
}

// Running reports whether the node's process exists, paused or not. Any goroutine may ask.
func (n *Node) Running() bool {
	p := n.process.Load()
	return p != nil && !p.exited()
}

// Paused reports whether the node is between Pause and Resume. Any goroutine may ask.
func (n *Node) Paused() bool { return n.paused.Load() }

// PID returns the id of the node's latest process.
func (n *Node) PID() int { return n.process.Load().cmd.Process.Pid }

// WaitReady waits until /readyz says so.
func (n *Node) WaitReady() {
	n.cluster.t.Helper()
	n.cluster.Eventually(n.Name+" is ready", func() error {
		return n.Admin(http.MethodGet, "/readyz", nil, nil)
	})
}

// ExpectExit says that the node is about to end, so that this does not fail the test.
func (n *Node) ExpectExit() { n.process.Load().expected.Store(true) }

// Wait waits for the node to end and returns its exit code, which is -1 after a signal.
func (n *Node) Wait() int {
	n.cluster.t.Helper()
	p := n.process.Load()
	select {
	case <-p.done:
	case <-time.After(Patience):
		n.cluster.t.Fatalf("%s did not exit", n)
	}
	return p.cmd.ProcessState.ExitCode()
}

// Kill ends the node with SIGKILL, if it runs.
func (n *Node) Kill() { Kill(n) }

// Stop ends the node with SIGTERM, and requires that it exits 0.
func (n *Node) Stop() { Stop(n) }

// Terminate ends a node that may be out of touch with its peers with SIGTERM. It returns the exit code,
// which must be 0 or 75.
func (n *Node) Terminate() int {
	n.cluster.t.Helper()
	n.ExpectExit()
	n.signal(syscall.SIGTERM)
	code := n.Wait()
	if code != 0 && code != 75 {
		n.cluster.t.Fatalf("%s exited with %d after SIGTERM", n, code)
	}
	return code
}

// Kill sends SIGKILL to some nodes at once, and waits for them.
func Kill(nodes ...*Node) { end(nodes, syscall.SIGKILL) }

// Stop sends SIGTERM to some nodes at once, and requires that they exit 0.
func Stop(nodes ...*Node) { end(nodes, syscall.SIGTERM) }

// StopCluster runs `flotilla cluster stop` at a node, and returns what that prints and its exit code.
func (c *Cluster) StopCluster(via *Node) (out string, code int) {
	for _, n := range c.Nodes {
		n.ExpectExit()
	}
	cmd := via.Command(c.t, "cluster", "stop")
	printed, _ := cmd.CombinedOutput()
	return string(printed), cmd.ProcessState.ExitCode()
}

func end(nodes []*Node, signal syscall.Signal) {
	var ending []*Node
	for _, n := range nodes {
		if n.Running() {
			n.ExpectExit()
			n.signal(signal)
			ending = append(ending, n)
		}
	}
	for _, n := range ending {
		if code := n.Wait(); code != 0 && signal == syscall.SIGTERM {
			n.cluster.t.Fatalf("%s exited with %d after SIGTERM", n, code)
		}
	}
}

// Pause freezes the node with SIGSTOP, and returns once all its threads stand still.
func (n *Node) Pause() {
	n.cluster.t.Helper()
	n.paused.Store(true)
	n.signal(syscall.SIGSTOP)
	n.cluster.Eventually(n.Name+" has stopped", func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID()))
		for _, path := range threads {
			stat, err := os.ReadFile(path)
			if err == nil && !strings.Contains(string(stat), ") T ") {
				return fmt.Errorf("a thread still runs: %s", stat)
			}
		}
		return err
	})
}

// Resume undoes Pause.
func (n *Node) Resume() {
	n.signal(syscall.SIGCONT)
	n.paused.Store(false)
}

// signal ignores the one possible error, a process that has ended: Start's watcher reports that.
func (n *Node) signal(s syscall.Signal) { _ = n.process.Load().cmd.Process.Signal(s) }

// Log returns all that the node has printed, over all its runs.
func (n *Node) Log() string {
	log, _ := os.ReadFile(n.home() + ".log")
	return string(log)
}

var alarming = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,50}`)

func (n *Node) checkLog() {
	if found := alarming.FindString(n.Log()); found != "" {
		n.cluster.t.Errorf("%s printed:\n%s", n, found)
	}
}

// postMortem shows the end of the node's log. If FLOTILLA_TEST_KEEP names a directory, it also
// saves there the whole log, with the stacks of all goroutines, and the data directory.
func (n *Node) postMortem() {
	t := n.cluster.t
	lines := strings.Split(n.Log(), "\n")
	t.Logf("the log of %s ends:\n%s", n, strings.Join(lines[max(0, len(lines)-15):], "\n"))
	keep := os.Getenv("FLOTILLA_TEST_KEEP")
	if keep == "" {
		return
	}
	n.Resume()
	end([]*Node{n}, syscall.SIGQUIT)
	keep = filepath.Join(keep, t.Name())
	err := os.MkdirAll(keep, 0o755)
	if err == nil {
		err = exec.Command("cp", "-a", "--sparse=always", n.home(), n.home()+".log", keep).Run()
	}
	if err != nil {
		t.Logf("keeping the files of %s: %v", n, err)
	}
}

// Relocate gives a node that is not running new addresses. It does not work behind the proxy.
func (n *Node) Relocate() {
	n.HTTP, n.listen = n.cluster.FreeAddress(), n.cluster.FreeAddress()
	n.Peer, n.URL = n.listen, "http://"+n.HTTP
	n.args = append(n.args, "--http", n.HTTP, "--peer", n.listen) // the last of a flag counts
}
