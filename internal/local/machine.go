package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/local/volume"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/units"
)

// Machines are the parts of this machine that stand for the nodes' own, all of one Hardware.
// They serve any system's processes.
type Machines struct {
	Hardware
	Dir string // holds each one's directory
	Log string // a pattern, relative to that, of the files whose traffic is counted apart

	mu      sync.Mutex
	all     []*Machine
	limited bool
}

// CheckRoom fails unless so many machines can be made. Their disks take memory only as they fill,
// and running out then would end some process in the middle of a run.
func (h Hardware) CheckRoom(count int) error {
	if !h.OwnDisk() {
		return nil
	}
	if os.Geteuid() != 0 {
		return errors.New("nodes with disks of their own need root, to mount them")
	}
	have, err := availableMemory()
	have = min(have, machine.Memory())
	if need := int64(count) * (h.Memory + h.DiskSize); err == nil && need > have {
		err = fmt.Errorf("%d nodes with %v of memory and a disk of %v, which is kept in memory "+
			"too, need %v, and %v is available; lower --scale or --disk-size", count,
			units.Bytes(h.Memory), units.Bytes(h.DiskSize), units.Bytes(need), units.Bytes(have))
	}
	return err
}

// Add makes one more machine.
func (ms *Machines) Add(name string) (*Machine, error) {
	m := &Machine{name: name, dir: filepath.Join(ms.Dir, name), closed: make(chan struct{})}
	m.group = fmt.Sprintf(cgroupName, os.Getpid(), machinesMade.Add(1))
	err := m.equip(ms.Hardware, ms.Log)
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if err == nil && ms.limited {
		err = m.disk.Limit(ms.Disk)
	}
	if err != nil {
		return nil, errors.Join(err, m.close())
	}
	ms.all = append(ms.all, m)
	return m, nil
}

var machinesMade atomic.Int64

// Remove frees a machine whose processes have ended. What was on its own disk is lost.
func (ms *Machines) Remove(m *Machine) error {
	ms.mu.Lock()
	ms.all = slices.DeleteFunc(ms.all, func(other *Machine) bool { return other == m })
	ms.mu.Unlock()
	return m.close()
}

// Close removes them all.
func (ms *Machines) Close() error {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	all := ms.all
	ms.all = nil
	return each(all, (*Machine).close)
}

// Limit starts the disks' limits, once all that was written at full speed has reached them.
func (ms *Machines) Limit() error {
	return ms.setLimited(true, func(m *Machine) error {
		return errors.Join(m.disk.Sync(), m.disk.Limit(ms.Disk))
	})
}

// Lift ends the disks' limits, for work that is not measured.
func (ms *Machines) Lift() error {
	return ms.setLimited(false, func(m *Machine) error { return m.disk.Limit(volume.Limits{}) })
}

func (ms *Machines) setLimited(limited bool, change func(*Machine) error) error {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if !ms.OwnDisk() || ms.limited == limited {
		return nil
	}
	ms.limited = limited
	return each(ms.all, change)
}

// EmptyCaches empties the page cache of every machine that has a disk of its own, and no other.
func (ms *Machines) EmptyCaches() error {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if !ms.OwnDisk() {
		return nil
	}
	return each(ms.all, func(m *Machine) error {
		return errors.Join(m.disk.Sync(), m.memory.reclaim())
	})
}

// Usage is what a machine with a disk of its own did between two readings.
type Usage struct {
	Seconds float64 `json:"seconds"`
	volume.Counts
	// The highest seen. Dirty pages include those being written.
	Resident int64 `json:"peak_resident_bytes"`
	Dirty    int64 `json:"peak_dirty_bytes"`
}

// Add extends u by the time that other covers.
func (u *Usage) Add(other Usage) {
	u.Seconds, u.Counts = u.Seconds+other.Seconds, u.Plus(1, other.Counts)
	u.Resident, u.Dirty = max(u.Resident, other.Resident), max(u.Dirty, other.Dirty)
}

// Usage returns, by name, what the machines did since the last call. It does not depend on their
// processes or disks answering.
func (ms *Machines) Usage() (map[string]Usage, error) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if !ms.OwnDisk() {
		return nil, nil
	}
	all := map[string]Usage{}
	for _, m := range ms.all {
		counts, err := m.disk.Counts()
		if err != nil {
			return nil, err
		}
		now := time.Now()
		m.sample()
		all[m.name] = Usage{
			Seconds: now.Sub(m.read).Seconds(), Counts: counts.Plus(-1, m.counted),
			Resident: m.resident.Swap(0), Dirty: m.dirty.Swap(0),
		}
		m.read, m.counted = now, counts
	}
	return all, nil
}

// A Machine is the memory and the directory that one node's processes share.
type Machine struct {
	name, dir string
	group     string         // the name of its control groups
	memory    *cgroup        // nil if its memory is neither limited nor measured
	throttled *cgroup        // nil until Throttle
	disk      *volume.Volume // nil if it has none of its own

	read            time.Time // when counted was
	counted         volume.Counts
	resident, dirty atomic.Int64 // the peaks since then
	closed          chan struct{}
}

// Dir returns the machine's directory, which is the root of its disk if it has one.
func (m *Machine) Dir() string { return m.dir }

func (m *Machine) equip(h Hardware, log string) (err error) {
	if h.Memory != 0 || h.OwnDisk() {
		if m.memory, err = newCgroup("memory", m.group); err != nil {
			return err
		}
	}
	if h.Memory != 0 {
		if err := m.memory.limitMemory(h.Memory); err != nil {
			return err
		}
	}
	if !h.OwnDisk() {
		return nil
	}
	// Linux makes writers wait at a fifth of the memory, but would take a fifth of this machine's.
	o := volume.Options{Dir: m.dir, Size: h.DiskSize, Dirty: h.Memory / 5, Log: log}
	if m.disk, err = volume.New(o); err == nil {
		m.read = time.Now()
		go m.watch()
	}
	return err
}

// watch samples the memory, since the kernel keeps no peak of either kind for a group.
func (m *Machine) watch() {
	for tick := time.Tick(20 * time.Millisecond); ; m.sample() {
		select {
		case <-m.closed:
			return
		case <-tick:
		}
	}
}

func (m *Machine) sample() {
	raise := func(peak *atomic.Int64, now int64) {
		for was := peak.Load(); now > was && !peak.CompareAndSwap(was, now); {
			was = peak.Load()
		}
	}
	resident, dirty := m.memory.memoryUse()
	raise(&m.resident, resident)
	raise(&m.dirty, dirty)
}

// Start starts a command on the machine, in a process group of its own. It sees only these CPUs
// and the machine's memory from its first instruction, and sizes itself by them.
func (m *Machine) Start(cmd *exec.Cmd, cpus []int) error {
	if m.memory == nil {
		return spawn(cmd, cpus)
	}
	cmd.Args = append([]string{"sh", "-c", `read _ && exec "$0" "$@"`, cmd.Path}, cmd.Args[1:]...)
	cmd.Path = "/bin/sh"
	gate, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := spawn(cmd, cpus); err != nil {
		return err
	}
	if err := m.memory.add(cmd.Process.Pid); err != nil {
		return errors.Join(err, gate.Close(), cmd.Wait())
	}
	_, err = fmt.Fprintln(gate)
	return errors.Join(err, gate.Close())
}

func (m *Machine) close() (err error) {
	close(m.closed)
	if m.disk != nil {
		err = m.disk.Close()
	}
	m.memory.remove()
	m.throttled.remove()
	return err
}

// each calls do for all items at once.
func each[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		wg.Go(func() { errs[i] = do(item) })
	}
	wg.Wait()
	return errors.Join(errs...)
}
