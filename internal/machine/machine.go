// Package machine says how much of a machine the process may use, and has used. In a container
// that is less than the runtime sees. Nothing here bears on correctness, so whatever cannot be
// found out counts as no limit.
package machine

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/memory"
)

var limits = sync.OnceValues(func() (cpus float64, memory int64) {
	return readLimits(os.DirFS("/"), float64(runtime.NumCPU()))
})

// CPUs returns how many processors' time the process may use.
func CPUs() float64 {
	cpus, _ := limits()
	return cpus
}

// ManyCPUs reports whether there are so many that the goroutine of the rounds is what a node runs short of. It then
// pays to leave work to other goroutines: see journal/decisions/many-cpus.md.
func ManyCPUs() bool { return manyCPUs }

var manyCPUs = CPUs() > 2

// Memory returns how many bytes the process may use, page cache included.
func Memory() int64 {
	_, memory := limits()
	return memory
}

// Account is the process's one account of that memory.
var Account = memory.NewAccount(Memory())

// Relayed is what that has lent for large calls and replies between nodes, by their databases' groups.
var Relayed = memory.NewLoans[uint64](Account)

// Descriptors returns how many files the process may have open.
func Descriptors() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return int(min(files.Cur, math.MaxInt32))
}

// CPUTime returns the processor time that the process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var backgroundTime atomic.Int64

// NoteBackground counts processor time that was used by a thread of the lowest priority. Other work
// could have had it, so it is no sign of a shortage.
func NoteBackground(used time.Duration) { backgroundTime.Add(int64(used)) }

// A Meter measures the process's use of its processors. The zero value is ready.
type Meter struct{ used, background time.Duration }

// Shares returns what shares of the processors that it could have had were in use since the last call,
// which was elapsed ago: by all but the background, and by that.
func (m *Meter) Shares(elapsed time.Duration) (foreground, background float64) {
	before := *m
	m.used, m.background = CPUTime(), time.Duration(backgroundTime.Load())
	cpus := available()
	share := func(used time.Duration) float64 { return min(1, float64(used)/float64(elapsed)/cpus) }
	all, background := share(m.used-before.used), share(m.background-before.background)
	return max(0, all-background), background
}

// readLimits takes the tightest limits of the process's control groups and of all above them.
func readLimits(root fs.FS, cpus float64) (float64, int64) {
	// word returns a number in a file, or infinity. Control groups say "max" or -1 for that.
	word := func(name string, i int) float64 {
		text, _ := fs.ReadFile(root, name)
		if words := strings.Fields(string(text)); i < len(words) {
			if n, err := strconv.ParseFloat(words[i], 64); err == nil && n > 0 {
				return n
			}
		}
		return math.Inf(1)
	}
	lowerCPUs := func(quota, period float64) {
		if !math.IsInf(period, 1) {
			cpus = min(cpus, quota/period)
		}
	}
	memory := min(word("proc/meminfo", 1)*1024, 1<<60)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":") // there are none in version 2
		for group = path.Clean("/" + group); ; group = path.Dir(group) {
			dir := path.Join("sys/fs/cgroup", controllers, group) + "/"
			lowerCPUs(word(dir+"cpu.max", 0), word(dir+"cpu.max", 1))
			lowerCPUs(word(dir+"cpu.cfs_quota_us", 0), word(dir+"cpu.cfs_period_us", 0))
			// Above memory.high the kernel does not kill, but stalls the process until it shrinks.
			for _, limit := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
				memory = min(memory, word(dir+limit, 0))
			}
			if group == "/" {
				break
			}
		}
	}
	return cpus, int64(memory)
}
