package database

import (
	"testing"
	"time"
)

func TestAColdStartIsWaitedOutAndASlowDiskIsNot(t *testing.T) {
	var q diskQueue
	var cold, warm diskCost
	now := time.Minute
	for range 20 {
		q.noteTurn(&cold, now, 1, diskGrace/2, 100*time.Millisecond)
		q.noteTurn(&warm, now, 10, 2*diskGrace, 0) // behind a long statement
	}
	if q.refuses(cold, now, 1000) || q.maxWait(cold, now, time.Minute) != time.Minute {
		t.Fatal("calls are refused within the grace")
	}
	q.noteTurn(&cold, now, 1, diskGrace+1, 100*time.Millisecond)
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
