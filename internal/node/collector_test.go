package node

import (
	"runtime"
	"sync"
	"testing"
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
