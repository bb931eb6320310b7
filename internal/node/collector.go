package node

import (
	"context"
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"
)

// A node has more Go processors than CPUs, so that a statement or a system call holds nobody up. But Go marks
// on every processor that is idle, and on one CPU those threads take half of it from the calls. With a single
// processor Go takes a quarter, and what is really idle. See journal/off-heap.md.
const (
	collectorPeriod = 100 * time.Millisecond
	// A smaller heap is marked before many calls have queued.
	gentleAbove = 48 << 20
	// gentleAt is the percentage of its room at which the heap is collected, which is mostly before Go would.
	gentleAt = 80
)

// collectGently starts the collections of a node with one CPU, until ctx ends.
func collectGently(ctx context.Context) {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	ticker := time.NewTicker(collectorPeriod)
	defer ticker.Stop()
	var cycles, allocatedThen uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		runtimemetrics.Read(samples)
		live, goal, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		if cycle := samples[3].Value.Uint64(); cycle != cycles {
			cycles, allocatedThen = cycle, allocated
		} else if live > gentleAbove && goal > live && allocated-allocatedThen > (goal-live)*gentleAt/100 {
			processors := runtime.GOMAXPROCS(1)
			runtime.GC()
			runtime.GOMAXPROCS(processors)
		}
	}
}
