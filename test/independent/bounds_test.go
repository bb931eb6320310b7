package independent

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"
)

const memoryBound = 1_500_000_000 // bytes resident, whatever has failed

// A peak is the most that was seen of something, and where and when.
type peak struct {
	bytes int64
	where string
}

func (p *peak) note(bytes int64, n *node) {
	if bytes > p.bytes {
		*p = peak{bytes, n.name + " at " + time.Now().Format(time.TimeOnly)}
	}
}

// bounds are what the nodes used at most, as the kernel counts it and not as they report it.
type bounds struct {
	log, memory peak
	logLimit    int64
}

// watchBounds samples every node until the function that it returns is called.
func (cl *client) watchBounds() (stop func() bounds) {
	c := cl.cluster
	b := bounds{logLimit: int64(cl.metric(c.anyNode(), "flotilla_log_limit_bytes"))}
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for tick := time.Tick(250 * time.Millisecond); ; {
			select {
			case <-quit:
				return
			case <-tick:
			}
			for _, n := range c.nodes() {
				b.log.note(directorySize(filepath.Join(n.data(), "log")), n)
				if p := n.process.Load(); p != nil {
					b.memory.note(mostResident(p.Process.Pid), n)
				}
			}
		}
	}()
	stop = sync.OnceValue(func() bounds { close(quit); <-done; return b })
	c.t.Cleanup(func() { stop() })
	return stop
}

func (b bounds) String() string {
	return fmt.Sprintf("log/ had at most %d MiB of %d (%s); a node had at most %d MB resident (%s)",
		b.log.bytes>>20, b.logLimit>>20, b.log.where, b.memory.bytes/1e6, b.memory.where)
}

func (b bounds) check() (violations []string) {
	if b.log.bytes == 0 || b.log.bytes > b.logLimit {
		violations = append(violations, "log: "+b.String())
	}
	if b.memory.bytes == 0 || b.memory.bytes > memoryBound {
		violations = append(violations, "memory: "+b.String())
	}
	return violations
}

// directorySize never overstates: it counts the files that were there both before and after one
// moment, each at the smaller of its two sizes.
func directorySize(dir string) (total int64) {
	sizes := func() map[string]int64 {
		sizes := map[string]int64{}
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				sizes[entry.Name()] = info.Size()
			}
		}
		return sizes
	}
	before, after := sizes(), sizes()
	for name, size := range before {
		total += min(size, after[name])
	}
	return total
}

var highWaterMark = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

func mostResident(pid int) (bytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if match := highWaterMark.FindSubmatch(status); match != nil {
		bytes, _ = strconv.ParseInt(string(match[1]), 10, 64)
	}
	return bytes << 10
}

// metric reads one of a node's own figures.
func (cl *client) metric(n *node, name string) (value float64) {
	line := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`)
	cl.cluster.await(n.name+" to report "+name, func() bool {
		match := line.FindSubmatch(cl.at(n).send(&call{}, "GET", "/metrics",
			cl.cluster.admin, "", nil))
		if match != nil {
			value, _ = strconv.ParseFloat(string(match[1]), 64)
		}
		return match != nil
	})
	return value
}
