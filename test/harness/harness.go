// Package harness runs real clusters for tests: one `flotilla serve` process a node, on loopback,
// driven only through the public interface. It can also do to them what the world does: kill,
// pause, cut, wipe, roll back, fill and unplug.
//
// Methods without an error result fail the test, and belong to the test's own goroutine. A node
// that exits unasked, panics or reports a data race fails the test too. It needs Linux.
package harness

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/machine/porttest"
)

// Patience bounds every wait. It is there to end a hung test, not to measure anything.
const Patience = 2 * time.Minute

// Options describe a cluster. The zero value is three insecure nodes.
type Options struct {
	Nodes  int
	Secure bool     // with a secret: TLS between nodes, and tokens for clients
	Flags  []string // added to each node's command line
	// Proxy routes all traffic between nodes through the test, which Cut and Isolate need.
	Proxy bool
	// DiskSize, if not zero, gives each node an ext4 image of its own, which PowerLoss and
	// FillDisk need. It takes root: see NeedRoot.
	DiskSize int64
	// XFS formats them with that instead, which needs 300 MiB or more. The test is skipped on a
	// machine that cannot make and mount one.
	XFS bool
	// OneCPU confines each node to a CPU. Only so small a node serves its sockets in its rounds.
	OneCPU bool
}

// A Cluster is a set of nodes that ends with the test.
type Cluster struct {
	Nodes []*Node
	// SecretFile and Token, an administrator's, are empty unless the cluster is secure.
	SecretFile, Token string

	t       testing.TB
	options Options
	dir     string
	ip      string // a loopback address of its own, so that nobody takes a dead node's port
	network *network
}

// Start founds a cluster and waits until every node is ready.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	c := Prepare(t, o)
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Init()
	return c
}

// Prepare makes the founders' machines and command lines, and starts none of them.
func Prepare(t testing.TB, o Options) *Cluster {
	t.Helper()
	if o.DiskSize > 0 {
		NeedRoot(t)
	}
	if o.XFS {
		needXFS(t)
	}
	if o.Nodes == 0 {
		o.Nodes = 3
	}
	c := &Cluster{t: t, options: o, dir: t.TempDir()}
	c.ip, c.network = Loopback(), newNetwork()
	t.Cleanup(c.close)
	if o.Secure {
		c.SecretFile = filepath.Join(c.dir, "secret")
		secret := fmt.Appendf(nil, "%032x%032x", rand.Uint64(), rand.Uint64())
		c.must(os.WriteFile(c.SecretFile, secret, 0o600))
		c.Token = c.NewToken("--admin")
	}
	var founders []string
	for range o.Nodes {
		n := c.addNode()
		founders = append(founders, n.Name+"="+n.Peer)
	}
	for _, n := range c.Nodes {
		n.args = append(n.args, "--init", strings.Join(founders, ","))
	}
	return c
}

// Init founds a cluster on founders that are all starting blank, and waits until they are ready.
func (c *Cluster) Init() {
	c.t.Helper()
	c.Eventually("the cluster is founded", c.Nodes[0].Init)
	c.WaitReady()
}

// Join adds a node with --join and any further flags, and waits until it is ready.
func (c *Cluster) Join(flags ...string) *Node {
	c.t.Helper()
	var members []string
	for _, n := range c.Nodes {
		members = append(members, n.Peer)
	}
	n := c.addNode()
	n.args = append(append(n.args, "--join", strings.Join(members, ",")), flags...)
	n.Start()
	n.WaitReady()
	return n
}

// Node returns the node with a name.
func (c *Cluster) Node(name string) *Node {
	c.t.Helper()
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	c.t.Fatalf("there is no node %q", name)
	return nil
}

// WaitReady waits until every running node is ready.
func (c *Cluster) WaitReady() {
	c.t.Helper()
	for _, n := range c.Nodes {
		if n.Running() {
			n.WaitReady()
		}
	}
}

// NewToken runs `flotilla token` with the cluster's secret and these flags.
func (c *Cluster) NewToken(flags ...string) string {
	c.t.Helper()
	args := append([]string{"token", "--secret-file", c.SecretFile}, flags...)
	token, err := Command(c.t, args...).Output()
	c.must(err)
	return strings.TrimSpace(string(token))
}

// Eventually repeats try until it succeeds, and fails the test after Patience or if a node dies.
func (c *Cluster) Eventually(what string, try func() error) {
	c.t.Helper()
	deadline := time.Now().Add(Patience)
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) || c.Crashed() {
			c.t.Fatalf("gave up waiting until %s: %v", what, err)
		}
		time.Sleep(pause)
	}
}

// Crashed reports whether some node has exited unasked.
func (c *Cluster) Crashed() bool {
	for _, n := range c.Nodes {
		if p := n.process.Load(); p != nil && p.exited() && !p.expected.Load() {
			return true
		}
	}
	return false
}

// Loopback returns an IP address at which no other test listens.
func Loopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
}

// FreeAddress returns a HOST:PORT that no node of the cluster has, or has had.
func (c *Cluster) FreeAddress() string { return porttest.Reserve(c.t, c.ip) }

func (c *Cluster) close() {
	for _, n := range c.Nodes {
		n.checkLog()
	}
	for _, n := range c.Nodes {
		if c.t.Failed() {
			n.postMortem()
		}
		n.Kill()
	}
	c.BreakLinks()
	for _, n := range c.Nodes {
		if n.mounted {
			n.unmount()
		}
	}
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) run(program string, args ...string) {
	c.t.Helper()
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		c.t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, out)
	}
}

// Command returns a command that runs the binary, and that dies with the test.
func Command(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.Command(Binary(t), args...)
	cmd.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "FLOTILLA_") {
			cmd.Env = append(cmd.Env, variable)
		}
	}
	return cmd
}

// Binary returns the path of the flotilla binary, which it builds on first use.
// FLOTILLA_TEST_BINARY names another, such as one built with -race.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("FLOTILLA_TEST_BINARY"); path != "" {
		return path, nil
	}
	module, err := exec.Command("go", "list", "-m", "-f", "{{.GoMod}}", "github.com/flotilla-db/flotilla").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(string(module))
	dir := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Test packages run at once. The first builds, and the others find the binary up to date.
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	cmd := exec.Command("make", "build", "BINARY="+filepath.Join(dir, "flotilla"))
	cmd.Dir, cmd.Env = root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -buildvcs=false")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build flotilla: %w\n%s", err, out)
	}
	return filepath.Join(dir, "flotilla"), nil
})

// NeedRoot skips the test, loudly, unless it runs as root. With CI=true it fails instead.
func NeedRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() == 0 {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatal("this test needs root, and is never skipped in CI")
	}
	// `go test` hides the output of a package that passes, so tell the terminal too.
	warning := fmt.Sprintf("*** %s was SKIPPED: it needs root ***\n", t.Name())
	if terminal, err := os.OpenFile("/dev/tty", os.O_WRONLY, 0); err == nil {
		fmt.Fprint(terminal, warning)
		terminal.Close()
	}
	t.Skip(warning)
}
