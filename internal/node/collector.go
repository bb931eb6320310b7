package node

import (
	"context"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
)

// A node has more Go processors than CPUs, so that a statement or a system call holds nobody up. But Go marks
// on every processor that is idle, and on one CPU those threads take most of it from the calls. With a single
// processor Go takes a quarter, and what is really idle. So such a node starts each collection itself, just
// before Go would, and has one processor meanwhile. See journal/decisions/collector.md.
const (
	collectorPeriod = 100 * time.Millisecond
	// A smaller heap is marked before many calls have queued.
	gentleAbove = 32 << 20
	// runway is more than a busy node allocates while it marks.
	runway = 32 << 20
)

// collectAfter returns how much may be allocated between two collections. Go would begin the next when 70
// to 95% of the room is used, depending on the runway that it expects to need.
func collectAfter(room int64) int64 { return min(room*85/100, max(room*68/100, room-runway)) }

// collectGently starts the collections of a node with one CPU, until ctx ends.
func collectGently(ctx context.Context) {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/sched/pauses/total/gc:seconds"},
	}
	read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	var cpu machine.Meter
	var cycle, atCycle, allocated int64
	var pausesAtCycle uint64
	for period := collectorPeriod; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(period):
		}
		runtimemetrics.Read(samples)
		live, room, lately := read(0), read(1)-read(0), read(2)-allocated
		_, background := cpu.Shares(period) // a long read would keep the only processor from the rounds
		// A collection begins with a pause. If Go has begun one, runtime.GC would add a second, which frees nothing.
		var pauses uint64
		for _, n := range samples[4].Value.Float64Histogram().Counts {
			pauses += n
		}
		if allocated += lately; read(3) != cycle {
			cycle, atCycle, pausesAtCycle = read(3), allocated, pauses
		} else if live > gentleAbove && room > 0 && allocated-atCycle > collectAfter(room) && background == 0 &&
			pauses == pausesAtCycle {
			collectOnOneProcessor()
		}
		idle := lately < idleAllocation*int64(period)/int64(memoryPeriod)
		if period = collectorPeriod; idle {
			period = memoryPeriod
		}
	}
}

// collecting is for a process with several nodes.
var collecting sync.Mutex

func collectOnOneProcessor() {
	collecting.Lock()
	defer collecting.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC()
}
