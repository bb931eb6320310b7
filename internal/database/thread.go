package database

import (
	"runtime"
	"sync"
	"time"
)

// Long work runs at a low priority, so that the kernel preempts it for the lane. A long write
// holds up its database and keeps a tenth of a busy processor; a long read holds up nobody.
const (
	writerNiceness = 10
	readerNiceness = 19

	// graceTime is processor time. Short work that merely had to wait, for the disk or for the
	// processor, must not be starved as well.
	graceTime = 5 * time.Millisecond
)

// A thread is an operating system thread that one goroutine has to itself.
type thread struct {
	id int

	mu        sync.Mutex
	lowered   bool
	reprieves int // each voids the checks that were started before it
}

func lockThread() *thread {
	runtime.LockOSThread()
	return &thread{id: threadID()}
}

// lowerIfBusy lowers the thread's priority once it has worked for graceTime from now on.
func (t *thread) lowerIfBusy(niceness int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	start, reprieves := threadTime(t.id), t.reprieves
	var check func()
	check = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case t.reprieves != reprieves:
		case threadTime(t.id)-start < graceTime:
			time.AfterFunc(graceTime, check)
		default:
			t.lowered = true
			setNiceness(t.id, niceness)
		}
	}
	time.AfterFunc(graceTime, check)
}

// reprieve calls lowerIfBusy off, and reports whether that was in time.
func (t *thread) reprieve() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reprieves++
	return !t.lowered
}

// release is the last thing that the goroutine does. Only a privileged process can raise a
// priority again, so a lowered thread stays locked, and the runtime ends it with the goroutine.
func (t *thread) release() {
	if t.reprieve() {
		runtime.UnlockOSThread()
	}
}
