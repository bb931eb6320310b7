package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A collection takes a busy node's one CPU for some 60 ms, and shows in p99. So the heap may grow
// well beyond what is live while that is affordable, and only a little when it is not.
const (
	maxRoom              = 640 << 20 // and with the arena and SQLite it stays within two fifths of the node's memory
	minGrowth, maxGrowth = 15, 150   // percent
	// A node that has just got busy would collect several times a second. So a small heap may grow
	// by busyRoom, if that is no more than busyGrowth percent.
	busyRoom, busyGrowth = 128 << 20, 400
	// leastRoom is for garbage when there is none to spare.
	leastRoom = 64 << 20

	// A busy CPU fills a slab of the arena in about 100 ms.
	slabsAheadPerCPU = 2

	memoryPeriod = time.Second
	// Nobody is refused for long by a measurement that is older than this.
	measureAfter = 3 * time.Second
	// A node is idle while it allocates less than idleAllocation in a period, and uses less than idleCPU of one. A busy
	// one may leave as little garbage.
	idleAllocation, idleCPU = 4 << 20, memoryPeriod / 4
	// An idle node gives memory back after idleAfter, and again after four and sixteen times as
	// long, since its databases close only gradually.
	idleAfter, idleUntil = 4 * time.Second, 2 * time.Minute
)

// isIdle takes the bytes that a node has allocated in some time, and the processor time that it has used.
func isIdle(allocated int64, worked, elapsed time.Duration) bool {
	periods := elapsed.Seconds() / memoryPeriod.Seconds()
	return float64(allocated) <= idleAllocation*periods && float64(worked) <= float64(idleCPU)*periods
}

// neededRoom is the garbage that a busy node gets even beyond its usual size, as far as the account's ceiling allows.
// Marking costs as much however little it frees, so with less an overloaded node would do little else.
func neededRoom(live int64) int64 { return min(live*maxGrowth/100, maxRoom) }

// growthFor returns by what percentage the heap may grow before the next collection. The arena and
// SQLite are outside it. They take room from it, and also show how hard the node works.
func growthFor(live, outside int64, idle bool) int {
	used := live + outside
	affordable := machine.Memory()/5*2 - used
	room := min(affordable, used*maxGrowth/100, maxRoom)
	if !idle {
		room = max(room, neededRoom(live), min(busyRoom, affordable, used*busyGrowth/100))
	}
	return int(max(room, used*minGrowth/100) * 100 / live)
}

// ceilingFor returns the size at which the heap is collected whatever its percentage. Its garbage gets
// what the arena and SQLite leave of the account's ceiling, and if that is nothing, just enough to go on.
// Go counts its own overhead against that size too.
func ceilingFor(live, overhead, outside int64) int64 {
	wanted := max(machine.Memory()/12*5, outside+overhead+live+max(neededRoom(live), busyRoom))
	return max(min(wanted, machine.Account.Ceiling())-outside, overhead+live+live/16+leastRoom)
}

// runtimeOverhead returns the memory that Go holds besides objects and stacks, and cannot give back.
func runtimeOverhead() int64 {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	runtimemetrics.Read(samples)
	overhead := samples[0].Value.Uint64()
	for _, s := range samples[1:] {
		overhead -= s.Value.Uint64()
	}
	return int64(overhead)
}

// afterCollections signals the end of each collection, until ctx ends.
func afterCollections(ctx context.Context, collected chan<- struct{}) {
	runtime.AddCleanup(new(*int), func(struct{}) {
		select {
		case collected <- struct{}{}:
		default:
		}
		if ctx.Err() == nil {
			afterCollections(ctx, collected)
		}
	}, struct{}{})
}

// governMemory measures for the node's account until ctx ends. It also paces the garbage collector,
// unless the operator has chosen to.
func governMemory(ctx context.Context) {
	paces := os.Getenv("GOGC") == ""
	limits := paces && os.Getenv("GOMEMLIMIT") == ""
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	ticker, collected := time.NewTicker(memoryPeriod), make(chan struct{}, 1)
	defer ticker.Stop()
	afterCollections(ctx, collected)
	var heap collector
	if paces && machine.CPUs() <= 1 {
		go heap.collectGently(ctx)
	}
	var allocated, cycles uint64
	var ceiling, measuredSQLite int64
	arena := machine.Account.Arena()
	if machine.ManyCPUs() {
		arena.MapAhead(slabsAheadPerCPU * int(machine.CPUs()))
	}
	var idle, measured, worked time.Duration
	growth, releaseAt := 0, idleAfter
	for ticked := true; ; {
		runtimemetrics.Read(samples)
		live, stacks := int64(max(samples[0].Value.Uint64(), 1<<20)), int64(samples[2].Value.Uint64())
		arena.TrimTo(memory.BudgetOf(machine.Memory()).Spare)
		inSQLite, inArena := sqlite.MemoryInUse(), max(arena.InUse()-machine.Account.Kept(), 0)
		// What is live is known only of the last collection, and the other entries move on.
		if cycle := samples[3].Value.Uint64(); cycle != cycles {
			cycles, measured, measuredSQLite = cycle, 0, inSQLite
			machine.Account.Measured(live + stacks + inSQLite + inArena)
		} else if inSQLite > measuredSQLite+leastRoom { // which brings no collection nearer
			measuredSQLite = inSQLite
			machine.Account.MeasuredInPart(live + stacks + inSQLite + inArena)
		}
		next := ceilingFor(live+stacks, runtimeOverhead(), inArena+inSQLite)
		if machine.Account.SetHeap(next, inArena+inSQLite); next != ceiling && limits {
			ceiling = next
			heap.setLimit(ceiling)
		}
		if ticked {
			if next := growthFor(live, inArena+inSQLite, idle > 0); next != growth && paces {
				growth = next
				heap.setGrowth(growth)
			}
			now := machine.CPUTime()
			if idle += memoryPeriod; !isIdle(int64(samples[1].Value.Uint64()-allocated), now-worked, memoryPeriod) {
				idle, releaseAt = 0, idleAfter
			}
			allocated, worked, measured = samples[1].Value.Uint64(), now, measured+memoryPeriod
			if idle >= releaseAt && releaseAt < idleUntil && paces {
				releaseAt *= 4
				debug.FreeOSMemory()
				sqlite.ReleaseMemory()
				arena.Trim()
			} else if measured >= measureAfter && machine.Account.Doubted() {
				runtime.GC()
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			ticked = true
		case <-collected:
			ticked = false
		case <-machine.Account.Crowded():
			machine.Account.Uncrowd()
			ticked = false
		case <-sqlite.Grown:
			ticked = false
		}
	}
}
