package database

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Long work runs at a low priority, so that the kernel preempts it for short work. A long write
// holds up its database and keeps a tenth of a busy processor; a long read holds up nobody.
const (
	writerNiceness = 10
	readerNiceness = 19
	// The whole node waits for such a thread when it holds a lock, or when the collector stops the world.
	// That is brief if only the node's own threads go before it. Other programs would go on starving it, so
	// beside them no thread is lowered by more than crowdedNiceness, which leaves it a third of a share.
	crowdedNiceness = 5

	// graceTime is processor time. Short work that merely had to wait, for the disk or for the
	// processor, must not be starved as well.
	graceTime = 5 * time.Millisecond
	// takeOverGrace is the same for a new leader's first turns: see takeOverTime.
	takeOverGrace = 100 * time.Millisecond
)

// niceness returns the one to use in place of the usual.
func (o *Options) niceness(usual int) int {
	if o.crowded() {
		return crowdedNiceness
	}
	return usual
}

// thisThread is an id for the thread that uses it.
const thisThread = 0

// A thread is an operating system thread that one goroutine has to itself.
type thread struct {
	takingOver atomic.Bool
	id         int
	// Its goroutine last found at readAt that it had worked so long.
	worked, readAt time.Duration

	mu            sync.Mutex
	niceness      int // zero until it is lowered
	cancellations int // each voids the checks that were started before it
}

func lockThread() *thread {
	runtime.LockOSThread()
	return &thread{id: threadID()}
}

// timeWithin returns the processor time of the caller's thread, as of up to slack ago, since to read it
// costs a system call. t is nil if the caller does not keep one.
func (t *thread) timeWithin(slack, now time.Duration) time.Duration {
	if t == nil {
		return threadTime(thisThread)
	}
	if t.readAt == 0 || now-t.readAt > slack {
		t.worked, t.readAt = threadTime(thisThread), now
	}
	return t.worked
}

// lowerIfBusy lowers the thread's priority once it has worked for graceTime from now on.
func (t *thread) lowerIfBusy(niceness int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	start, cancellations := threadTime(t.id), t.cancellations
	var check func()
	check = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case t.cancellations != cancellations:
		case threadTime(t.id)-start < graceTime, t.takingOver.Load() && threadTime(t.id)-start < takeOverGrace:
			time.AfterFunc(graceTime, check)
		default:
			t.niceness = max(t.niceness, niceness)
			setNiceness(t.id, niceness)
		}
	}
	time.AfterFunc(graceTime, check)
}

// lower lowers the thread's priority now.
func (t *thread) lower(niceness int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.niceness = max(t.niceness, niceness)
	setNiceness(t.id, niceness)
}

// lowerThan reports whether the thread has been given more than some niceness.
func (t *thread) lowerThan(niceness int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.niceness > niceness
}

// cancelLowering calls lowerIfBusy off, and reports whether that was in time.
func (t *thread) cancelLowering() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cancellations++
	return t.niceness == 0
}

// release is the last thing that the goroutine does. Only a privileged process can raise a
// priority again, so a lowered thread stays locked, and the runtime ends it with the goroutine.
func (t *thread) release() {
	if t.cancelLowering() {
		runtime.UnlockOSThread()
	}
}
