package database

import (
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
)

// loweredWork returns the most processor time that a thread of some niceness has had.
func loweredWork(niceness int) (most time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil && 20-priority == niceness {
			most = max(most, scheduler.ThreadTime(id))
		}
	}
	return most
}

func TestAReadIsLoweredInsideOneLongFunction(t *testing.T) {
	h := withTable(t, Options{MaxCallTime: time.Hour, crowded: always(false)})
	for size := 50_000; size < 500_000; size *= 2 {
		a := h.client()
		a.expect("ok 1", "BEGIN READONLY", all)
		reply := a.send("SELECT instr(hex(zeroblob(" + strconv.Itoa(size) + ")), hex(zeroblob(25000)) || '1')")
		for first := time.Duration(0); len(reply) == 0; time.Sleep(time.Millisecond) {
			if work := loweredWork(scheduler.ReaderNiceness); first == 0 {
				first = work
			} else if work > first+10*time.Millisecond {
				a.check(reply, "0")
				return
			}
		}
	}
	t.Error("the function ran at normal priority")
}

func TestAReadLeavesTheLowestPriorityWhenOtherProgramsCrowdTheNode(t *testing.T) {
	if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0); 20-priority >= scheduler.CrowdedNiceness {
		t.Skip("the test itself runs at a low priority")
	}
	var crowded atomic.Bool
	h := withTable(t, Options{MaxCallTime: time.Hour, crowded: crowded.Load})
	h.client().send(counted + "SELECT count(*) FROM n")
	for _, step := range [][2]int{{scheduler.ReaderNiceness, scheduler.CrowdedNiceness}, {scheduler.CrowdedNiceness, scheduler.ReaderNiceness}} {
		for began := time.Now(); loweredWork(step[0]) == 0 || loweredWork(step[1]) > 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the read does not run at niceness %d alone", step[0])
			}
		}
		crowded.Store(true)
	}
}
