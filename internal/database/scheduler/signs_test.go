package scheduler

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/overload"
)

func (q *diskQueue) refuses(cost diskCost, now time.Duration, queued int) bool {
	d := overload.Database{Open: true, Calls: int64(queued), Queued: queued, DiskWait: time.Duration(cost)}
	return overload.Admit(overload.Node{ShortOfDisk: q.behind(now)}, d, overload.Call{}) != overload.Take
}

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
	if q.refuses(cold, now+100*time.Millisecond+diskMemory, 1000) {
		t.Error("the grace does not come back, counted from the end of that turn")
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
	if wait := q.maxWait(diskCost(overload.DiskDelay), 0, time.Minute); wait+overload.DiskDelay >= time.Second {
		t.Errorf("it may queue for %v, and then for a call of %v", wait, overload.DiskDelay)
	}
}

// offer has some calls arrive in each 10 ms, of which some are refused, and reports whether the disk still counts as short.
func (n *node) offer(from, until time.Duration, calls, refused int) bool {
	var signs overload.Node
	for now := from; now < until; now += 10 * time.Millisecond {
		for i := range calls {
			verdict := overload.Take
			if n.Signs(&signs, new(overload.Database), nil, now); signs.ShortOfDisk && i < refused {
				verdict = overload.RefuseForNode
			}
			n.NoteVerdict(verdict, now)
		}
	}
	return signs.ShortOfDisk
}

// Some database is always cold. If each refusal of one renewed the shortage, that would never end.
func TestAShortageLastsOnlyWhileManyAreRefused(t *testing.T) {
	n := newNode(idleHost{})
	n.disk.behindUntil = time.Second
	if !n.offer(0, time.Minute, 100, 10) {
		t.Fatal("it has ended while a tenth of the calls were refused")
	}
	now := time.Minute + 2*diskMemory
	if n.offer(time.Minute, now, 100, 1) {
		t.Fatal("a few refusals keep it up")
	}
	if n.disk.noteTurn(new(diskCost), now, turnReport{1, 1, 2 * relapseGrace, time.Millisecond}); !n.disk.behind(now) {
		t.Error("a relapse gets the grace of a cold start")
	}
}

func TestANodeSettlesForLongerTheMoreDatabasesItHasTakenOver(t *testing.T) {
	for databases, want := range map[int]time.Duration{0: burstTime, 1: leastWarmUp, 20: 3 * time.Second, 400: warmUpTime} {
		var l lateness
		for range databases {
			l.noteLeadership(0)
		}
		if l.overloaded(want-time.Millisecond) || !l.overloaded(want+time.Millisecond) {
			t.Errorf("with %d it is not late for just %v before it is overloaded", databases, want)
		}
	}
}

func TestDatabasesThatKeepOpeningAreNoEndlessStart(t *testing.T) {
	var l lateness
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		l.caughtUp = now
		l.noteLeadership(now)
	}
	if l.settling(time.Minute) {
		t.Error("the node is still settling")
	}
}

func TestAdmissionIsToldOfAStartAndThenOfAShortage(t *testing.T) {
	n := newNode(idleHost{})
	for range 400 {
		n.lateness.noteLeadership(0)
	}
	for now, want := range map[time.Duration]overload.Node{warmUpTime / 2: {Settling: true}, 2 * warmUpTime: {ShortOfCPU: true}} {
		var got overload.Node
		if n.Signs(&got, new(overload.Database), nil, now); got != want {
			t.Errorf("after %v: %+v", now, got)
		}
	}
}
