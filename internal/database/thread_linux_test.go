package database

import (
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyAThreadThatWorksIsLowered(t *testing.T) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		thread := lockThread()
		defer thread.release()
		niceness := func() int {
			priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread.id)
			return 20 - priority
		}
		before := niceness()
		thread.lowerIfBusy(readerNiceness)
		if time.Sleep(10 * graceTime); niceness() != before {
			t.Error("a thread was lowered for waiting")
		}
		for niceness() != readerNiceness {
		}
	}()
	<-done
}

// loweredWork returns the most processor time that a thread of some niceness has had.
func loweredWork(niceness int) (most time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil && 20-priority == niceness {
			most = max(most, threadTime(id))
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
			if work := loweredWork(readerNiceness); first == 0 {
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
	if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0); 20-priority >= crowdedNiceness {
		t.Skip("the test itself runs at a low priority")
	}
	var crowded atomic.Bool
	h := withTable(t, Options{MaxCallTime: time.Hour, crowded: crowded.Load})
	h.client().send(counted + "SELECT count(*) FROM n")
	for _, step := range [][2]int{{readerNiceness, crowdedNiceness}, {crowdedNiceness, readerNiceness}} {
		for began := time.Now(); loweredWork(step[0]) == 0 || loweredWork(step[1]) > 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the read does not run at niceness %d alone", step[0])
			}
		}
		crowded.Store(true)
	}
}
