package node

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
)

func TestACollectionOnOneProcessorGivesTheOthersBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var nodes sync.WaitGroup
	for range 4 {
		nodes.Go(collectOnOneProcessor)
	}
	nodes.Wait()
	if runtime.ReadMemStats(&after); after.NumGC < before.NumGC+4 || runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("%d collections have left %d processors", after.NumGC-before.NumGC, runtime.GOMAXPROCS(0))
	}
}

func TestACollectionBeginsBeforeGoWouldBeginIt(t *testing.T) {
	for room := int64(8 << 20); room <= maxRoom; room += 8 << 20 {
		for used, slack := int64(0), int64(0); ; used += room / 100 {
			if used >= (room+slack)*earliest/100 || used > room {
				t.Fatalf("none had begun after %d of %d bytes", used, room)
			}
			if used > collectAfter(room, slack) {
				if used < room*2/3 {
					t.Errorf("one began after %d of %d bytes", used, room)
				}
				break
			}
			slack = slackFor(used, room)
		}
	}
}

// These are the shares of an overloaded node of 3 GiB, all of whose databases are busy.
func TestGarbageGetsTheMemoryThatIsFree(t *testing.T) {
	part := min(machine.Memory(), 3<<30) / 20
	live, overhead := 2*part, part
	outside := machine.Account.Ceiling() - live - overhead - 5*part
	if room := ceilingFor(live, overhead, outside) - live - overhead; room < 5*part/2 || room > 5*part {
		t.Errorf("of %d MiB that are free, the limit leaves garbage %d", 5*part>>20, room>>20)
	}
	if growth := growthFor(live, outside, false); growth < 100 {
		t.Errorf("the heap may grow by %d%%", growth)
	}
}

func TestTheRuntimesOverheadNeverTakesAllRoomFromGarbage(t *testing.T) {
	const live, overhead = 300 << 20, 200 << 20
	if room := ceilingFor(live, overhead, machine.Account.Ceiling()) - live - overhead; room < leastRoom || room > 2*leastRoom {
		t.Errorf("on a full node, garbage gets %d MiB", room>>20)
	}
	if overhead := runtimeOverhead(); overhead <= 0 || overhead > 1<<30 {
		t.Errorf("the overhead is %d bytes", overhead)
	}
}

func TestANodeThatWorksIsNotIdleHoweverLittleItAllocates(t *testing.T) {
	for _, c := range []struct {
		allocated       int64
		worked, elapsed time.Duration
		idle            bool
	}{
		{1 << 20, 20 * time.Millisecond, time.Second, true},
		{1 << 20, 800 * time.Millisecond, time.Second, false},
		{0, 80 * time.Millisecond, 100 * time.Millisecond, false},
		{8 << 20, 20 * time.Millisecond, time.Second, false},
	} {
		if isIdle(c.allocated, c.worked, c.elapsed) != c.idle {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
