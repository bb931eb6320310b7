package independent

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var founders = 5

// A node is a machine: a name, a disk, and one command line that never changes.
type node struct {
	name, url, peer string
	number          int
	disk            string // a mount point when the run has images
	args            []string
	process         atomic.Pointer[process]
}

type process struct {
	*exec.Cmd
	doomed atomic.Bool // its exit is expected
	exited chan struct{}
}

func (n *node) data() string { return filepath.Join(n.disk, "data") }

func (n *node) slowFile() string { return n.disk + ".slow" }

func (p *process) exits(within time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(within):
		return false
	}
}

type cluster struct {
	t             *testing.T
	binary, dir   string
	subnet        string
	images        bool
	secret, admin string
	tls           *tls.Config // nil if the client port has none
	net           *network
	rec           *record

	unplugged, dropped int // disks that lost power, and those that then lacked an unsynced file

	mu      sync.Mutex
	members []*node
	all     []*node // the removed ones too
}

// claimSubnet returns the start of addresses that no other cluster has, not even one of another process.
func claimSubnet(t *testing.T) string {
	for {
		subnet := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(250))
		claim, err := net.Listen("tcp", subnet+"254:21069")
		if err == nil {
			t.Cleanup(func() { claim.Close() })
			return subnet
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}

func startCluster(t *testing.T, binary, dir string, images bool, rec *record) *cluster {
	c := &cluster{t: t, binary: binary, dir: dir, images: images, rec: rec,
		subnet: claimSubnet(t), secret: filepath.Join(dir, "secret")}
	c.net = newNetwork(c.pids)
	t.Cleanup(c.destroy)
	c.run(binary, "secret", c.secret)
	c.admin = c.token("--admin")
	if *clientTLS {
		c.tls = c.certify()
	}
	var list []string
	for i := 1; i <= founders; i++ {
		list = append(list, fmt.Sprintf("n%d=%s%d:21071", i, c.subnet, i))
	}
	for range founders {
		c.add("--init", strings.Join(list, ","))
	}
	c.start(c.nodes()...)
	c.awaitPage("/healthz", c.nodes()...)
	if out, err := c.cli(c.anyNode(), "cluster", "init").CombinedOutput(); err != nil {
		t.Fatalf("VIOLATION cluster init: %v: %s", err, out)
	}
	c.settle()
	return c
}

// add makes a machine, and does not start it.
func (c *cluster) add(how ...string) *node {
	i := len(c.all) + 1
	host := fmt.Sprint(c.subnet, i)
	n := &node{name: fmt.Sprint("n", i), url: "http://" + host + ":21080", peer: host + ":21071"}
	n.number = i
	n.disk = filepath.Join(c.dir, "disks", n.name)
	n.args = append([]string{c.binary, "serve", "--name", n.name, "--data", n.data(),
		"--http", host + ":21080", "--peer", host + ":21070", "--advertise-peer", n.peer,
		"--secret-file", c.secret, "--slow-while", n.slowFile()}, how...)
	n.args = append(n.args, "--key-lifetime", keyLifetime.String())
	if c.tls != nil {
		n.url = "https://" + host + ":21080"
		n.args = append(n.args, "--tls-cert", c.certFile(), "--tls-key", c.keyFile())
	}
	n.args = append(n.args, strings.Fields(*serveFlags)...)
	if cpus := strings.Split(*nodeCPUs, ","); *nodeCPUs != "" {
		n.args = append([]string{"taskset", "-c", cpus[min(i, len(cpus))-1]}, n.args...)
	}
	c.must(os.MkdirAll(n.disk, 0o755))
	c.must(c.net.relay(n.name, n.peer, host+":21070"))
	c.mu.Lock()
	c.members, c.all = append(c.members, n), append(c.all, n)
	c.mu.Unlock()
	if c.images {
		c.run("truncate", "-s", *diskSize, n.disk+".img")
		c.run("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", n.disk+".img")
		c.mount(n)
	}
	return n
}

func (c *cluster) join() *node {
	var peers []string
	for _, n := range c.nodes() {
		peers = append(peers, n.peer)
	}
	n := c.add("--join", strings.Join(peers, ","))
	c.start(n)
	return n
}

func (c *cluster) forget(n *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = slices.DeleteFunc(c.members, func(m *node) bool { return m == n })
}

func (c *cluster) nodes() []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.members)
}

func (c *cluster) anyNode() *node {
	nodes := c.nodes()
	return nodes[rand.IntN(len(nodes))]
}

func (c *cluster) pids() map[string]int {
	pids := map[string]int{}
	for _, n := range c.nodes() {
		if p := n.process.Load(); p != nil {
			pids[n.name] = p.Process.Pid
		}
	}
	return pids
}

func (c *cluster) start(nodes ...*node) {
	c.rec.event("start", nodes)
	for _, n := range nodes {
		path := filepath.Join(c.dir, n.name+".log")
		log, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		c.must(err)
		p := &process{Cmd: exec.Command(n.args[0], n.args[1:]...), exited: make(chan struct{})}
		p.Stdout, p.Stderr = log, log
		p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		c.must(p.Start())
		log.Close()
		n.process.Store(p)
		go func() {
			defer close(p.exited)
			if err := p.Wait(); !p.doomed.Load() {
				c.t.Errorf("VIOLATION %s exited by itself (%v): see %s", n.name, err, path)
			}
		}()
	}
}

func (c *cluster) signal(sig syscall.Signal, nodes ...*node) {
	c.rec.event(unix.SignalName(sig), nodes)
	for _, n := range nodes {
		if p := n.process.Load(); p != nil {
			if sig == syscall.SIGKILL || sig == syscall.SIGTERM {
				p.doomed.Store(true)
			}
			p.Process.Signal(sig)
		}
	}
}

func (c *cluster) kill(nodes ...*node) {
	c.signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		if p := n.process.Load(); p != nil {
			<-p.exited
		}
	}
}

func (c *cluster) terminate(nodes ...*node) {
	c.signal(syscall.SIGTERM, nodes...)
	for _, n := range nodes {
		c.expectExit(n, 0, "SIGTERM")
	}
}

func (c *cluster) expectExit(n *node, code int, cause string) {
	p := n.process.Load()
	if !p.exits(*patience) {
		c.signal(syscall.SIGQUIT, n) // leaves its stacks in its log
		p.exits(5 * time.Second)
		c.t.Fatalf("VIOLATION %s still runs %v after %s", n.name, *patience, cause)
	}
	if got := p.ProcessState.ExitCode(); got != code {
		c.t.Errorf("VIOLATION %s exited %d after %s, not %d", n.name, got, cause, code)
	}
}

func (c *cluster) mount(n *node) { c.run("mount", "-o", "loop,discard", n.disk+".img", n.disk) }

// unplug shuts a file system down at once, so that whatever was not synced is lost.
func (c *cluster) unplug(n *node) {
	const shutdown, noLogFlush = 0x8004587d, 2
	c.rec.event("unplug", []*node{n})
	f, err := os.Open(n.disk)
	c.must(err)
	defer f.Close()
	c.must(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush))
}

func (c *cluster) replug(n *node) {
	c.await(n.name+"'s disk to unmount", func() bool { return unix.Unmount(n.disk, 0) == nil })
	// A mount namespace made meanwhile has a copy of the mount, and mounting the image again would
	// return that dead file system. Removing the mount point ends all such copies.
	c.must(os.Remove(n.disk))
	c.must(os.Mkdir(n.disk, 0o755))
	c.mount(n)
}

func (c *cluster) powerOff(nodes ...*node) {
	c.signal(syscall.SIGKILL, nodes...)
	const canary = "never synced"
	for _, n := range nodes {
		c.must(os.WriteFile(filepath.Join(n.disk, "canary"), []byte(canary), 0o644))
		c.unplug(n)
	}
	c.kill(nodes...)
	for _, n := range nodes {
		c.replug(n)
		c.unplugged++
		if left, _ := os.ReadFile(filepath.Join(n.disk, "canary")); string(left) != canary {
			c.dropped++
		}
		c.must(os.RemoveAll(filepath.Join(n.disk, "canary")))
	}
}

// changeDisk does something to a stopped node's data, and makes the change durable.
func (c *cluster) changeDisk(n *node, what string, change func()) {
	c.rec.event(what, []*node{n})
	change()
	c.run("sync", "-f", n.disk)
}

func (c *cluster) wipe(n *node) {
	c.changeDisk(n, "wipe", func() { c.must(os.RemoveAll(n.data())) })
}

// backUp copies a running node's data as a snapshot of its volume would.
func (c *cluster) backUp(n *node) {
	c.signal(syscall.SIGSTOP, n)
	time.Sleep(100 * time.Millisecond) // for writes that are in the kernel
	c.run("cp", "-a", n.data(), n.disk+".copy")
	c.signal(syscall.SIGCONT, n)
}

func (c *cluster) restore(n *node) {
	c.changeDisk(n, "restore", func() {
		c.must(os.RemoveAll(n.data()))
		c.run("mv", n.disk+".copy", n.data())
	})
}

func (c *cluster) awaitPage(path string, nodes ...*node) {
	transport := &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}
	client := http.Client{Transport: transport, Timeout: 2 * time.Second}
	for _, n := range nodes {
		c.await(n.name+path, func() bool {
			resp, err := client.Get(n.url + path)
			if err != nil {
				return false
			}
			resp.Body.Close()
			return resp.StatusCode == http.StatusOK
		})
	}
}

// settle waits for what docs/guides/operate.md tells an operator to wait for, and no longer.
func (c *cluster) settle() {
	c.awaitPage("/readyz", c.nodes()...)
	c.await("flotilla status to exit 0", func() bool {
		out, err := c.cli(c.anyNode(), "status").CombinedOutput()
		os.WriteFile(filepath.Join(c.dir, "status.txt"), out, 0o644)
		return err == nil
	})
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	if !eventually(done) {
		c.t.Fatalf("VIOLATION waited %v for %s", *patience, what)
	}
}

func eventually(done func() bool) bool {
	for end := time.Now().Add(*patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func (c *cluster) cli(at *node, args ...string) *exec.Cmd {
	if c.tls != nil {
		args = append(args, "--ca-file", c.certFile())
	}
	cmd := exec.Command(c.binary, append(args, "--url", at.url, "--token", c.admin)...)
	cmd.Env = append(cmd.Environ(), "FLOTILLA_SECRET_FILE="+c.secret)
	return cmd
}

func (c *cluster) confirm(nodes ...*node) {
	c.rec.event("confirm", nodes)
	for _, n := range nodes {
		if out, err := c.cli(n, "node", "confirm", n.name).CombinedOutput(); err != nil {
			c.t.Fatalf("VIOLATION confirming %s: %v: %s", n.name, err, out)
		}
	}
}

// trustDisks gives that flag to the nodes of the clusters that a test starts.
func trustDisks(t *testing.T) {
	was := *serveFlags
	t.Cleanup(func() { *serveFlags = was })
	*serveFlags += " --trust-disks"
}

func trustsDisks() bool { return strings.Contains(*serveFlags, "--trust-disks") }

// confirmCellIfAsked is for nodes that may have started together without a disk. Unless they trust their own,
// it does as status says until they are ready. A copy refuses that, and must be found out by its peers.
func (c *cluster) confirmCellIfAsked(started ...*node) {
	if trustsDisks() {
		return
	}
	c.await("the nodes to go on", func() bool {
		out, err := c.cli(started[0], "status").CombinedOutput()
		if strings.Contains(string(out), "flotilla node confirm --all") {
			c.rec.event("confirm", started)
			_ = c.cli(started[0], "node", "confirm", "--all").Run()
		}
		return err == nil
	})
}

func (c *cluster) token(args ...string) string {
	return c.run(c.binary, append([]string{"token", "--secret-file", c.secret}, args...)...)
}

func (c *cluster) run(name string, args ...string) string {
	c.t.Helper()
	var stderr strings.Builder
	cmd := exec.Command(name, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("%s %v: %v\n%s", name, args, err, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) destroy() {
	c.kill(c.all...)
	c.net.close()
	if c.images {
		for _, n := range c.all {
			unix.Unmount(n.disk, unix.MNT_DETACH)
		}
	}
}
