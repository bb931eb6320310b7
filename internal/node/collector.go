package node

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// A node has more Go processors than CPUs, so that a statement or a system call holds nobody up. But Go marks
// on every processor that is idle, and on one CPU those threads take most of it from the calls. With a single
// processor Go takes a quarter, and what is really idle. So such a node starts each collection itself, and has
// one processor meanwhile. See journal/decisions/collector.md.
const (
	collectorPeriod = 100 * time.Millisecond
	// A smaller heap is marked before many calls have queued.
	gentleAbove = 32 << 20
	// runway is more than a busy node allocates while it marks.
	runway = 32 << 20
	// earliest is the part of the room for garbage, in percent, before which Go begins no collection.
	earliest = 70
)

// A collector tells Go how large the heap may grow. It is safe for concurrent use.
type collector struct {
	mu     sync.Mutex
	limit  int64 // for all of Go's memory; zero leaves that to the operator
	growth int   // in percent of the live heap; likewise
	// slack is what Go is told beyond those, so that it does not begin before [collector.collectGently] does.
	slack, live int64
}

func (c *collector) setLimit(limit int64) { c.change(func() { c.limit = limit }) }
func (c *collector) setGrowth(growth int) { c.change(func() { c.growth = growth }) }

func (c *collector) change(set func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if set(); c.limit > 0 {
		debug.SetMemoryLimit(c.limit + c.slack)
	}
	if c.growth > 0 {
		debug.SetGCPercent(c.growth + int(100*c.slack/max(c.live, 1)))
	}
}

// slackFor returns the slack for a heap that has used so much of its room for garbage. It has none at first, since
// Go gives free memory back only while it is over the limit that it was told.
func slackFor(used, room int64) int64 {
	if used < room/3 {
		return 0
	}
	return min(room/2, machine.Memory()/16)
}

// likelyLive guesses what the next collection will find. The last may have come before the load did.
func likelyLive(last, used int64) int64 { return max(last, used/3) }

// collectAfter returns how much of the room is used when a collection begins.
func collectAfter(room, slack int64) int64 {
	return min(room-min(runway, room/4), (room+slack)*(earliest-5)/100)
}

// collectGently starts the collections of a node with one CPU, until ctx ends.
func (c *collector) collectGently(ctx context.Context) {
	var cpu machine.Meter
	var last, atCycle heapReading
	var slack int64
	for period := collectorPeriod; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(period):
		}
		now := readHeap()
		if now.cycles != last.cycles {
			atCycle = now
		}
		used, room := now.allocated-atCycle.allocated, now.goal-slack-now.live
		_, background := cpu.Shares(period) // a long read would keep the only processor from the rounds
		gentle := likelyLive(now.live, used) > gentleAbove && room > 0 && background == 0
		// A collection begins with a pause. If Go has begun one, runtime.GC would add a second, which frees nothing.
		begun := now.pauses != atCycle.pauses

		wanted := int64(0)
		if gentle {
			wanted = slackFor(used, room)
		}
		if gentle && !begun && used > collectAfter(room, slack) {
			collectOnOneProcessor()
			wanted = 0
		}
		if wanted != slack {
			slack = wanted
			c.change(func() { c.slack, c.live = slack, now.live })
		}

		idle := isIdle(now.allocated-last.allocated, now.worked-last.worked, period)
		if last, period = now, collectorPeriod; idle {
			period = memoryPeriod
		}
	}
}

// A heapReading has Go's figures at one moment. All but the first two only grow.
type heapReading struct {
	live, goal, allocated, cycles, pauses int64
	worked                                time.Duration // the process's processor time
}

func readHeap() heapReading {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/sched/pauses/total/gc:seconds"},
	}
	runtimemetrics.Read(samples)
	read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	r := heapReading{live: read(0), goal: read(1), allocated: read(2), cycles: read(3), worked: machine.CPUTime()}
	for _, n := range samples[4].Value.Float64Histogram().Counts {
		r.pauses += int64(n)
	}
	return r
}

// collecting is for a process with several nodes.
var collecting sync.Mutex

func collectOnOneProcessor() {
	collecting.Lock()
	defer collecting.Unlock()
	pace.Collecting.Store(true)
	defer pace.Collecting.Store(false)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC()
}
