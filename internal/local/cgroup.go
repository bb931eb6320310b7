package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// A cgroup is a Linux control group beneath this process's own, whose limits so still bind it.
type cgroup struct {
	dir     string
	version int
}

func newCgroup(controller, name string) (*cgroup, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, fmt.Errorf("this needs Linux's control groups: %w", err)
	}
	parent, version := "", 2
	for line := range strings.Lines(string(own)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if fields[1] == controller {
			parent, version = filepath.Join(controller, fields[2]), 1
		} else if fields[1] == "" && parent == "" {
			parent = fields[2]
		}
	}
	g := &cgroup{filepath.Join("/sys/fs/cgroup", parent, name), version}
	removeAbandoned(filepath.Dir(g.dir))
	if err := os.MkdirAll(g.dir, 0o755); err != nil {
		return nil, fmt.Errorf("this needs the right to make %s cgroups: %w", controller, err)
	}
	return g, nil
}

// cgroupName is given the id of the process that makes the group, and a serial number.
const cgroupName = "flotilla-%d-%d"

// removeAbandoned removes the groups that a killed run left. The kernel refuses any that is in use.
func removeAbandoned(parent string) {
	groups, _ := os.ReadDir(parent)
	for _, group := range groups {
		var pid, serial int
		_, err := fmt.Sscanf(group.Name(), cgroupName, &pid, &serial)
		if err == nil && syscall.Kill(pid, 0) == syscall.ESRCH {
			_ = os.Remove(filepath.Join(parent, group.Name()))
		}
	}
}

type setting struct {
	file  string
	value any
}

// set applies the setting for the group's version.
func (g *cgroup) set(v1, v2 setting) error {
	s := v1
	if g.version == 2 {
		s = v2
	}
	f, err := os.OpenFile(filepath.Join(g.dir, s.file), os.O_WRONLY, 0)
	if err != nil {
		return fmt.Errorf("this machine's control groups do not offer %s: %w", s.file, err)
	}
	defer f.Close()
	_, err = fmt.Fprint(f, s.value)
	return err
}

func (g *cgroup) add(pid int) error {
	s := setting{"cgroup.procs", pid}
	return g.set(s, s)
}

func (g *cgroup) limitMemory(bytes int64) error {
	err := g.set(setting{"memory.swappiness", 0}, setting{"memory.swap.max", 0})
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // as in a kernel without swap
		return err
	}
	return g.set(setting{"memory.limit_in_bytes", bytes}, setting{"memory.max", bytes})
}

// reclaim evicts all that the kernel can of the group's pages, inodes and directory entries.
func (g *cgroup) reclaim() error {
	err := g.set(setting{"memory.force_empty", 0}, setting{"memory.reclaim", "1T"})
	if errors.Is(err, syscall.EAGAIN) { // there was less than that
		return nil
	}
	return err
}

// memoryUse returns the bytes that the group's processes have mapped, and those of its files that
// are not yet on the disk.
func (g *cgroup) memoryUse() (resident, dirty int64) {
	stat, _ := os.ReadFile(filepath.Join(g.dir, "memory.stat")) // it may just have been removed
	for line := range strings.Lines(string(stat)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		bytes, _ := strconv.ParseInt(value, 10, 64)
		switch name { // the names of version 1, and then those of version 2
		case "rss", "mapped_file", "anon", "file_mapped":
			resident += bytes
		case "dirty", "writeback", "file_dirty", "file_writeback":
			dirty += bytes
		}
	}
	return resident, dirty
}

func (g *cgroup) remove() {
	if g != nil {
		_ = os.Remove(g.dir) // an empty group that stays behind does no harm
	}
}
