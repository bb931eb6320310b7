package scheduler

import (
	"testing"
	"time"
)

func TestAColdStartIsWaitedOutAndASlowDiskIsNot(t *testing.T) {
	var q diskQueue
	var cold, warm diskCost
	now := time.Minute
	for range 20 {
		q.noteTurn(&cold, now, turnReport{1, 4, diskGrace / 2, 100 * time.Millisecond})
		q.noteTurn(&warm, now, turnReport{10, 0, 2 * diskGrace, time.Second}) // behind a long statement
	}
	if q.refuses(cold, now, 1000) || q.maxWait(cold, now, time.Minute) != time.Minute {
		t.Fatal("calls are refused within the grace")
	}
	q.noteTurn(&cold, now, turnReport{1, 4, diskGrace + 1, 100 * time.Millisecond})
	if !q.refuses(cold, now, 4) || q.maxWait(cold, now, time.Minute) > diskGrace {
		t.Error("a database that waits for the disk goes on queueing")
	}
	if q.refuses(diskCost(time.Hour), now, 0) || q.refuses(warm, now, 1000) {
		t.Error("a first call is refused, or those of a database that is in memory")
	}
	if q.refuses(cold, now+diskMemory, 1000) {
		t.Error("the grace does not come back")
	}
}

func TestManySlowReadsEndTheGraceAndAFewDoNot(t *testing.T) {
	var q diskQueue
	var cost diskCost
	for turn := range 200 {
		if q.noteTurn(&cost, 0, turnReport{calls: 1, misses: 1, took: time.Second}); turn < 20 && q.behind(0) {
			t.Fatalf("%d slow reads were enough", turn)
		}
	}
	if !q.behind(0) {
		t.Error("two hundred were not")
	}
}

// A call's wait is looked at only between two others, and the one before it may wait for the disk too.
func TestACallThatASlowDiskHoldsUpIsRefusedWithinASecond(t *testing.T) {
	q := diskQueue{behindUntil: diskMemory}
	if wait := q.maxWait(diskCost(diskDelay), 0, time.Minute); wait+diskDelay >= time.Second {
		t.Errorf("it may queue for %v, and then for a call of %v", wait, diskDelay)
	}
}
