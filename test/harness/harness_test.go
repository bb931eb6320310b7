package harness

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// If the proxy could not tell who dialled, every cut would be a cut of everything.
func TestDiallerIsFound(t *testing.T) {
	c := &Cluster{t: t}
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	c.must(err)
	defer listener.Close()
	out, err := net.Dial("tcp", listener.Addr().String())
	c.must(err)
	defer out.Close()
	in, err := listener.Accept()
	c.must(err)
	defer in.Close()
	self := new(Node)
	self.process.Store(&process{cmd: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}})
	if dialler(in, []*Node{new(Node), self}) != self {
		t.Fatal("the dialler was not found")
	}
}

// If a power loss kept unsynced data, the tests that use it would prove nothing.
func TestPowerLossDropsWhatWasNotSynced(t *testing.T) {
	NeedRoot(t)
	c := &Cluster{t: t, dir: t.TempDir(), ip: "127.0.0.1"}
	c.options.DiskSize, c.network = 64<<20, newNetwork()
	t.Cleanup(c.close)
	n := c.addNode()
	path := filepath.Join(n.home(), "file")
	f, err := os.Create(path)
	c.must(err)
	_, err = f.WriteString("synced")
	c.must(err)
	c.must(f.Sync())
	_, err = f.WriteAt([]byte("cached, and longer"), 0)
	c.must(err)
	c.must(f.Close())
	// Another test may make a mount namespace at any time, which holds a copy of our mount.
	bystander := exec.Command("sleep", "600")
	bystander.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	c.must(bystander.Start())
	defer func() { _, _ = bystander.Process.Kill(), bystander.Wait() }()
	PowerLoss(n)
	if got, err := os.ReadFile(path); string(got) != "synced" {
		t.Fatalf("the file holds %q: %v", got, err)
	}
}
