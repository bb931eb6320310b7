package local

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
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

// spawn starts a command that sees only these CPUs, if any are given, and ends with this process.
func spawn(cmd *exec.Cmd, cpus []int) error {
	// Its own process group keeps Ctrl-C for us, who stop the nodes in good order.
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Pdeathsig = true, syscall.SIGKILL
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

// Throttle lets the node's disk take so many writes a second, until lift is called.
func (n *Node) Throttle(iops int) (lift func() error, err error) {
	device, err := diskOf(n.Dir())
	if err != nil {
		return nil, err
	}
	m := n.machine
	if m.throttled, err = newCgroup("blkio", m.group); err != nil {
		return nil, err
	}
	if err := m.throttled.add(n.Pid()); err != nil {
		return nil, err
	}
	set := func(v1, v2 any) error {
		return m.throttled.set(
			setting{"blkio.throttle.write_iops_device", fmt.Sprintf("%s %v", device, v1)},
			setting{"io.max", fmt.Sprintf("%s wiops=%v", device, v2)})
	}
	return func() error { return set(0, "max") }, set(iops, iops)
}

// Fill has another program take all but so many bytes of the node's own disk, until free is called.
func (n *Node) Fill(leave int64) (free func() error, err error) {
	var st unix.Statfs_t
	if err := unix.Statfs(n.Dir(), &st); err != nil {
		return nil, err
	}
	ballast, err := os.Create(filepath.Join(n.machine.Dir(), "ballast"))
	if err != nil {
		return nil, err
	}
	err = unix.Fallocate(int(ballast.Fd()), 0, 0, max(int64(st.Bavail)*st.Bsize-leave, 1))
	return func() error { return os.Remove(ballast.Name()) }, errors.Join(err, ballast.Close())
}

// inMemory reports whether a directory is on tmpfs.
func inMemory(dir string) bool {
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

// availableMemory returns how many bytes can be taken without swapping.
func availableMemory() (bytes int64, err error) {
	info, err := os.ReadFile("/proc/meminfo")
	if err == nil {
		_, rest, _ := strings.Cut(string(info), "MemAvailable:")
		_, err = fmt.Sscan(rest, &bytes)
	}
	return bytes << 10, err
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
