package database

import (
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
