package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A Node is one `flotilla serve` command line, and the process that runs it if there is one.
type Node struct {
	Name string
	URL  string

	ports
	cluster    *Cluster
	zone       string // empty: none
	membership string // --init or --join
	cpus       []int  // nil if it is not pinned
	process    *process
	machine    *Machine
}

type process struct {
	cmd    *exec.Cmd
	doomed atomic.Bool   // it was asked to end, so its exit is no crash
	exited chan struct{} // closed once err is set
	err    error
}

func (n *Node) peer() string { return loopback(n.peerPort) }

// Dir returns the node's data directory.
func (n *Node) Dir() string {
	if n.machine.disk != nil {
		return filepath.Join(n.machine.Dir(), dataOnOwnDisk)
	}
	return n.machine.Dir()
}

// dataOnOwnDisk is not the disk's root, so that it can be deleted.
const dataOnOwnDisk = "data"

// file returns the path of a file about the node, which outlives its data and its disk.
func (n *Node) file(extension string) string { return n.cluster.path(n.Name + extension) }

// gid tells the node's sockets from its peers', which have the same address.
func (n *Node) gid() uint32 { return uint32(n.peerPort) }

// Log returns the path of the file that takes the node's output.
func (n *Node) Log() string { return n.file(".log") }

// Pid returns the id of the node's latest process.
func (n *Node) Pid() int { return n.process.cmd.Process.Pid }

func (n *Node) String() string {
	s := fmt.Sprintf("%s  %s  pid %d", n.Name, n.URL, n.Pid())
	if n.cpus != nil {
		s += fmt.Sprintf("  cpu %s", CPUs(n.cpus))
	}
	return s
}

func (n *Node) command() *exec.Cmd {
	c := n.cluster
	args := []string{c.o.Binary, "serve", "--name", n.Name, "--data", n.Dir(),
		"--http", loopback(n.httpPort), "--peer", n.peer(), n.membership}
	if c.o.Secure {
		args = append(args, "--secret-file", c.SecretFile(),
			"--tls-cert", c.path(certFile), "--tls-key", c.path(keyFile))
	} else {
		args = append(args, "--insecure")
	}
	if n.zone != "" {
		args = append(args, "--zone", n.zone)
	}
	if c.o.Delayable {
		args = append(args, "--slow-while", n.slowMarker())
	}
	if limit := c.o.OpenFiles; limit != 0 { // from the start, since the node sizes itself by it
		args = append([]string{"sh", "-c", `ulimit -n $0 && exec "$@"`, fmt.Sprint(limit)}, args...)
	}
	return exec.Command(args[0], append(args[1:], c.o.Args...)...)
}

// Start starts the node, always with the same command line.
func (n *Node) Start() error {
	c := n.cluster
	log, err := os.OpenFile(n.Log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{cmd: n.command(), exited: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	if os.Geteuid() == 0 {
		p.cmd.SysProcAttr = &syscall.SysProcAttr{
			Credential: &syscall.Credential{Gid: n.gid(), NoSetGroups: true},
		}
	}
	if err := n.machine.Start(p.cmd, n.cpus); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.process = p
	go func() {
		if p.err = p.cmd.Wait(); p.err == nil && !p.doomed.Load() {
			p.err = fmt.Errorf("%s has stopped, with exit code 0", n.Name)
		} else if p.err != nil {
			p.err = fmt.Errorf("%s ended (%v); %s says:\n%s",
				n.Name, p.cmd.ProcessState, n.Log(), n.lastWords())
		}
		if !p.doomed.Load() && c.o.OnCrash != nil {
			c.o.OnCrash(p.err)
		}
		close(p.exited)
	}()
	return nil
}

// lastWords returns the start of a panic in the node's log, or else its last lines.
func (n *Node) lastWords() string {
	const most = 20
	text, _ := os.ReadFile(n.Log())
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	from := max(0, len(lines)-most)
	for i, line := range lines {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
			from = i
		}
	}
	return strings.Join(lines[from:min(from+most, len(lines))], "\n")
}

// AwaitReady waits until the node says that it can serve requests.
func (n *Node) AwaitReady(ctx context.Context) error { return n.await(ctx, "/readyz") }

// await waits until the node answers a page with 200.
func (n *Node) await(ctx context.Context, page string) error {
	client := http.Client{
		Timeout:   time.Second,
		Transport: &http.Transport{TLSClientConfig: n.cluster.TLS, DisableKeepAlives: true},
	}
	for deadline := time.After(2 * time.Minute); ; {
		if resp, err := client.Get(n.URL + page); err == nil {
			resp.Body.Close()
			if resp.StatusCode == http.StatusOK && n.listens() {
				return nil
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.process.exited:
			return n.process.err
		case <-deadline:
			return fmt.Errorf("%s is not ready; %s says:\n%s", n.Name, n.Log(), n.lastWords())
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// listens reports whether it is this node that has its HTTP port, which another process may have
// taken since it was found free. A node opens its peer port only after that one.
func (n *Node) listens() bool {
	conn, err := net.DialTimeout("tcp", n.peer(), time.Second)
	return err == nil && conn.Close() == nil && n.running()
}

func (n *Node) running() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// Stop sends SIGTERM, and fails unless the node exits cleanly within a minute.
func (n *Node) Stop() error { return n.stop(syscall.SIGTERM, time.Minute) }

// StopSlowly is Stop for a node that may have gigabytes to write to a slow disk.
func (n *Node) StopSlowly() error { return n.stop(syscall.SIGTERM, 10*time.Minute) }

// StopForRestart sends SIGUSR1, and fails unless the node soon exits as it then should.
func (n *Node) StopForRestart() error {
	const filesNotPlain = 75
	err := n.stop(syscall.SIGUSR1, time.Minute)
	if err != nil && n.process.cmd.ProcessState.ExitCode() == filesNotPlain {
		return nil
	}
	return err
}

func (n *Node) stop(signal syscall.Signal, limit time.Duration) error {
	if !n.running() {
		return nil
	}
	n.process.doomed.Store(true)
	err := n.process.cmd.Process.Signal(signal)
	select {
	case <-n.process.exited:
		return n.process.err
	case <-time.After(limit):
		return errors.Join(fmt.Errorf("%s ignored the signal to stop", n.Name), err, n.Kill())
	}
}

// Kill sends SIGKILL and waits for the process to be gone.
func (n *Node) Kill() error {
	if !n.running() {
		return nil
	}
	n.process.doomed.Store(true)
	err := n.process.cmd.Process.Kill()
	<-n.process.exited
	return err
}

// LosePower ends a running node that has a disk of its own, and drops all that had not reached
// the disk. Kill alone would leave that in the page cache. Boot brings it back.
func (n *Node) LosePower() error {
	n.process.doomed.Store(true)
	// The signal comes first, so that the node cannot act on an error from its disk. It does not
	// end a sync that is under way, which the loss of power then tears.
	err := errors.Join(n.process.cmd.Process.Kill(), n.machine.disk.PowerOff())
	<-n.process.exited
	return err
}

// Forget empties the page cache of a node that has lost its power, which Boot would do otherwise.
func (n *Node) Forget() error { return n.machine.disk.Forget() }

// Boot starts a node that lost its power, with an empty page cache.
func (n *Node) Boot() error {
	if err := n.machine.disk.PowerOn(); err != nil {
		return fmt.Errorf("booting %s: %w", n.Name, err)
	}
	return n.Start()
}

// Pause freezes the process, with its sockets open, until resume is called.
func (n *Node) Pause() (resume func() error, err error) {
	p := n.process.cmd.Process
	return func() error { return p.Signal(syscall.SIGCONT) }, p.Signal(syscall.SIGSTOP)
}

// Starve has four busy processes compete for each of a pinned node's CPUs, until lift is called.
func (n *Node) Starve() (lift func() error, err error) {
	const rivalsEach = 4
	if n.cpus == nil {
		return nil, fmt.Errorf("%s has no CPU of its own", n.Name)
	}
	var rivals []*exec.Cmd
	lift = func() (err error) {
		for _, rival := range rivals {
			err = errors.Join(err, rival.Process.Kill())
			_ = rival.Wait() // it reports the signal
		}
		return err
	}
	for range rivalsEach * len(n.cpus) {
		rival := exec.Command("sh", "-c", "while :; do :; done")
		if err := spawn(rival, n.cpus); err != nil {
			return nil, errors.Join(err, lift())
		}
		rivals = append(rivals, rival)
	}
	return lift, nil
}

// DelaySyncs makes each of the node's syncs take 200 ms, until lift is called.
func (n *Node) DelaySyncs() (lift func() error, err error) {
	marker := n.slowMarker()
	return func() error { return os.Remove(marker) }, os.WriteFile(marker, nil, 0o644)
}

func (n *Node) slowMarker() string { return n.file(".slow") }

// Wipe deletes the data of a node that is not running.
func (n *Node) Wipe() error { return os.RemoveAll(n.Dir()) }
