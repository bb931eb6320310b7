package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// AllowedCPUs returns the CPUs that this process may use.
func AllowedCPUs() (cpus CPUs) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

func cpuSet(cpus []int) *unix.CPUSet {
	set := new(unix.CPUSet)
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return set
}

// Pin confines every thread of a process to these CPUs.
func Pin(pid int, cpus []int) error {
	want := cpuSet(cpus)
	// A thread inherits its CPUs, so repeat until a pass finds none that started meanwhile.
	for pinned := map[int]bool{}; ; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		before := len(pinned)
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(tid, want); err != nil && err != unix.ESRCH {
				return fmt.Errorf("pinning to CPUs %v: %w", CPUs(cpus), err)
			}
			pinned[tid] = true
		}
		if err != nil || len(pinned) == before {
			return err
		}
	}
}

// StartOn starts a command that sees only these CPUs from its first instruction, so that it
// sizes itself as on a machine that small. No CPUs means no confinement.
func StartOn(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) == 0 {
		return cmd.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own := cpuSet(AllowedCPUs())
	if err := unix.SchedSetaffinity(0, cpuSet(cpus)); err != nil {
		return fmt.Errorf("pinning to CPUs %v: %w", CPUs(cpus), err)
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, own))
}

func (n *Node) spawn(cmd *exec.Cmd) error {
	// Its own process group keeps Ctrl-C for us, who stop the nodes in good order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Gid: n.gid(), NoSetGroups: true}
	}
	return StartOn(cmd, n.cpus)
}

// gid tells the node's sockets from its peers', which have the same address.
func (n *Node) gid() uint32 { return uint32(n.peerPort) }

func (n *Node) limitMemory(bytes int64) error {
	size := fmt.Sprint(bytes)
	return n.control("memory", setting{"memory.limit_in_bytes", size}, setting{"memory.max", size})
}

// Throttle lets the node's disk take so many writes a second, until lift is called.
func (n *Node) Throttle(iops int) (lift func() error, err error) {
	device, err := diskOf(n.Dir())
	if err != nil {
		return nil, err
	}
	set := func(v1, v2 any) error {
		return n.control("blkio",
			setting{"blkio.throttle.write_iops_device", fmt.Sprintf("%s %v", device, v1)},
			setting{"io.max", fmt.Sprintf("%s wiops=%v", device, v2)})
	}
	return func() error { return set(0, "max") }, set(iops, iops)
}

// InMemory reports whether a directory is on tmpfs.
func InMemory(dir string) bool {
	var st unix.Statfs_t
	return unix.Statfs(dir, &st) == nil && st.Type == unix.TMPFS_MAGIC
}

// diskOf returns "major:minor" of the whole disk that holds path.
func diskOf(path string) (string, error) {
	var st unix.Stat_t
	if err := unix.Stat(path, &st); err != nil {
		return "", err
	}
	dir := fmt.Sprintf("/sys/dev/block/%d:%d/", unix.Major(st.Dev), unix.Minor(st.Dev))
	if _, err := os.Stat(dir + "partition"); err == nil {
		dir += "../"
	}
	device, err := os.ReadFile(dir + "dev")
	if err != nil {
		return "", fmt.Errorf("%s is not on a block device", path)
	}
	return strings.TrimSpace(string(device)), nil
}

type setting struct{ file, value string }

// control moves the node into a control group of its own and applies the setting for the
// machine's cgroup version. The group lies beneath ours, so our own limits still bind it.
func (n *Node) control(controller string, v1, v2 setting) error {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return err
	}
	parent, s := "", v2
	for line := range strings.Lines(string(own)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if fields[1] == controller {
			parent, s = filepath.Join(controller, fields[2]), v1
		} else if fields[1] == "" && parent == "" {
			parent = fields[2]
		}
	}
	dir := filepath.Join("/sys/fs/cgroup", parent, fmt.Sprintf("flotilla-%d", n.peerPort))
	if !slices.Contains(n.cgroups, dir) {
		n.cgroups = append(n.cgroups, dir)
	}
	err = errors.Join(os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, s.file), []byte(s.value), 0),
		os.WriteFile(filepath.Join(dir, "cgroup.procs"), fmt.Append(nil, n.Pid()), 0))
	if err != nil {
		return fmt.Errorf("this needs the right to make %s control groups: %w", controller, err)
	}
	return nil
}

// Cut drops, until heal is called, every packet that n sends to the peer port of one of the
// others, or they send to its. Clients still reach them all. It needs root and nftables.
func (n *Node) Cut(others ...*Node) (heal func() error, err error) {
	table := fmt.Sprintf("table ip flotilla_%d", n.peerPort)
	script := table + " {\nchain cut {\ntype filter hook output priority 0\n"
	for _, other := range others {
		const rule = "ip daddr 127.0.0.1 tcp dport %d meta skgid %d drop\n"
		script += fmt.Sprintf(rule+rule, other.peerPort, n.gid(), n.peerPort, other.gid())
	}
	return func() error { return nft("delete " + table) }, nft(script + "}\n}")
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cutting links needs root and nftables: %w: %s", err, out)
	}
	return nil
}
