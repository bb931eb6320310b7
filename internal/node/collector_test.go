package node

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/test/knownbug"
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
		earliest := min(max(room-runway, room*70/100), room*95/100)
		if at := collectAfter(room); at > earliest || at < room*2/3 {
			t.Errorf("after %d of %d bytes", at, room)
		}
	}
}

// These are the shares of an overloaded node of 3 GiB, all of whose databases are busy.
func TestGarbageGetsTheMemoryThatIsFree(t *testing.T) {
	live, pending, inSQLite := machine.Memory()/10, machine.Memory()/4, machine.Memory()/20
	free, room := machine.Account.Ceiling()-live-pending-inSQLite, ceilingFor(live, pending, inSQLite)-live
	var broken error
	if room < free/2 {
		broken = fmt.Errorf("of %d MiB that are free, garbage and the runtime get %d", free>>20, room>>20)
	}
	knownbug.Expect(t, "wide-overload-ends-in-collecting-garbage", broken)
}
