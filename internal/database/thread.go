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

	// The grace keeps short work that was merely unlucky, and waited for the disk or the
	// processor, from being starved as well.
	writerGraceTime = 20 * time.Millisecond
	readerGraceTime = 10 * time.Millisecond
)

// A thread is an operating system thread that one goroutine has to itself.
type thread struct {
	id int

	mu       sync.Mutex
	lowered  bool
	released bool
}

func lockThread() *thread {
	runtime.LockOSThread()
	return &thread{id: threadID()}
}

// lowerAfter lowers the thread's priority, unless it has been released by then.
func (t *thread) lowerAfter(d time.Duration, niceness int) {
	time.AfterFunc(d, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.released {
			t.lowered = true
			setNiceness(t.id, niceness)
		}
	})
}

// release is the last thing that the goroutine does. Only a privileged process can raise a
// priority again, so a lowered thread stays locked, and the runtime ends it with the goroutine.
func (t *thread) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.released = true; !t.lowered {
		runtime.UnlockOSThread()
	}
}
