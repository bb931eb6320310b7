package machine

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A process seldom gets all of its processors. The hypervisor takes some, and so do the kernel's own
// threads and other programs. One that judged by its own use alone would see spare time on a processor
// that is never idle.
const (
	availableEvery = time.Second
	// leastAvailable is a floor, since the scheduler would give the process more if it asked.
	leastAvailable = 0.7
	// crowdedFor is how long it is remembered that the process could not have that much.
	crowdedFor = time.Minute
	// tick is the unit of /proc/stat, which is the same on all Linux machines.
	tick = 10 * time.Millisecond
)

var availability struct {
	sync.Mutex
	at         time.Time
	used, idle time.Duration
	cpus       float64
	crowdedAt  atomic.Pointer[time.Time]
}

// Crowded reports whether other programs have lately taken much of the process's processors, as far as a
// [Meter] has seen. It takes no lock.
func Crowded() bool {
	at := availability.crowdedAt.Load()
	return at != nil && time.Since(*at) < crowdedFor
}

// available returns how much of [CPUs] the process could lately have had: what it used, and what was idle.
func available() float64 {
	a := &availability
	a.Lock()
	defer a.Unlock()
	elapsed := time.Since(a.at)
	if elapsed < availableEvery {
		return a.cpus
	}
	used := CPUTime()
	stat, _ := os.ReadFile("/proc/stat")
	idle, known := idleTime(string(stat), allowedCPUs())
	if a.cpus = CPUs(); known && !a.at.IsZero() {
		could := float64(used-a.used+idle-a.idle) / float64(elapsed)
		if least := a.cpus * leastAvailable; could < least {
			could = least
			a.crowdedAt.Store(new(time.Now()))
		}
		a.cpus = min(a.cpus, could)
	}
	a.at, a.used, a.idle = time.Now(), used, idle
	return a.cpus
}

// idleTime adds up how long some processors have been idle or waiting for the disk, by /proc/stat.
func idleTime(stat string, cpus []int) (idle time.Duration, known bool) {
	found := 0
	for line := range strings.Lines(stat) {
		rest, ok := strings.CutPrefix(line, "cpu")
		if !ok {
			break
		}
		fields := strings.Fields(rest)
		if len(fields) < 6 || rest[0] == ' ' { // the first line is the sum
			continue
		}
		if cpu, err := strconv.Atoi(fields[0]); err == nil && slices.Contains(cpus, cpu) {
			found++
			for _, field := range fields[4:6] {
				ticks, _ := strconv.ParseInt(field, 10, 64)
				idle += time.Duration(ticks) * tick
			}
		}
	}
	return idle, found > 0 && found == len(cpus)
}
