package database

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestATakeOverIsLoweredOnlyAfterItsGrace(t *testing.T) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		thread := lockThread()
		defer thread.release()
		lowered := func() bool {
			priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread.id)
			return 20-priority == readerNiceness
		}
		thread.takingOver.Store(true)
		already, began := lowered(), threadTime(thread.id)
		for thread.lowerIfBusy(readerNiceness); !lowered(); {
		}
		if worked := threadTime(thread.id) - began; worked < takeOverGrace && !already {
			t.Errorf("it was lowered after %v of work", worked)
		}
	}()
	<-done
}
