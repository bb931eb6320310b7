package scheduler

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyAThreadThatWorksIsLowered(t *testing.T) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		thread := LockThread()
		defer thread.Release()
		niceness := func() int {
			priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread.id)
			return 20 - priority
		}
		before := niceness()
		thread.LowerIfBusy(ReaderNiceness)
		if time.Sleep(10 * graceTime); niceness() != before {
			t.Error("a thread was lowered for waiting")
		}
		for niceness() != ReaderNiceness {
		}
	}()
	<-done
}

func TestATakeOverIsLoweredOnlyAfterItsGrace(t *testing.T) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		thread := LockThread()
		defer thread.Release()
		lowered := func() bool {
			priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread.id)
			return 20-priority == ReaderNiceness
		}
		thread.takingOver.Store(true)
		already, began := lowered(), ThreadTime(thread.id)
		for thread.LowerIfBusy(ReaderNiceness); !lowered(); {
		}
		if worked := ThreadTime(thread.id) - began; worked < takeOverGrace && !already {
			t.Errorf("it was lowered after %v of work", worked)
		}
	}()
	<-done
}
