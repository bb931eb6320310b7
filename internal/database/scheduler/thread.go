package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Long work runs at a low priority, so that the kernel preempts it for short work. A long write
// holds up its database and keeps a tenth of a busy processor; a long read holds up nobody.
const (
	WriterNiceness = 10
	ReaderNiceness = 19
	// The whole node waits for such a thread when it holds a lock, or when the collector stops the world.
	// That is brief if only the node's own threads go before it. Other programs would go on starving it, so
	// beside them no thread is lowered by more than CrowdedNiceness, which leaves it a third of a share.
	CrowdedNiceness = 5

	// graceTime is processor time. Short work that merely had to wait, for the disk or for the
	// processor, must not be starved as well.
	graceTime = 5 * time.Millisecond
	// takeOverGrace is the same for a new leader's first turns: see takeOverTime.
	takeOverGrace = 100 * time.Millisecond
	// To fetch a page takes processor time too, most of all in a virtual machine, and that is the node's work. So a turn gets
	// fetchGrace more for each of its first gracedFetches waits for the disk.
	fetchGrace, gracedFetches = 500 * time.Microsecond, 48
)

// niceness returns the one to use in place of the usual.
func niceness(usual int, crowded func() bool) int {
	if crowded() {
		return CrowdedNiceness
	}
	return usual
}

// thisThread is an id for the thread that uses it.
const thisThread = 0

// A Thread is an operating system thread that one goroutine has to itself.
type Thread struct {
	takingOver atomic.Bool
	fetches    atomic.Int64 // in this turn
	id         int
	// Its goroutine last found at readAt that it had worked so long.
	worked, readAt time.Duration

	mu            sync.Mutex
	niceness      int // zero until it is lowered
	cancellations int // each voids the checks that were started before it
}

// CurrentThreadTime returns the processor time that the caller's thread has used. It costs a system call.
func CurrentThreadTime() time.Duration { return ThreadTime(thisThread) }

// LockThread gives the calling goroutine its thread, until Release.
func LockThread() *Thread {
	runtime.LockOSThread()
	return &Thread{id: threadID()}
}

// Time returns the processor time that the thread has used. Any goroutine may ask.
func (t *Thread) Time() time.Duration { return ThreadTime(t.id) }

// TimeWithin returns the processor time of the caller's thread, as of up to slack ago, since to read it
// costs a system call. t is nil if the caller does not keep one.
func (t *Thread) TimeWithin(slack, now time.Duration) time.Duration {
	if t == nil {
		return ThreadTime(thisThread)
	}
	if t.readAt == 0 || now-t.readAt > slack {
		t.worked, t.readAt = ThreadTime(thisThread), now
	}
	return t.worked
}

// EstimateTime is TimeWithin, and takes the thread to have worked throughout since it was read.
func (t *Thread) EstimateTime(slack, now time.Duration) time.Duration {
	worked := t.TimeWithin(slack, now)
	return worked + now - t.readAt
}

// grace returns for how much processor time the present turn counts as short work, if usually that is so much.
func (t *Thread) grace(usual time.Duration) time.Duration {
	if t.takingOver.Load() {
		return takeOverGrace
	}
	return usual + fetchGrace*time.Duration(min(t.fetches.Load(), gracedFetches))
}

// LowerIfBusy lowers the thread's priority once it has worked for graceTime from now on.
func (t *Thread) LowerIfBusy(niceness int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	start, cancellations := ThreadTime(t.id), t.cancellations
	var check func()
	check = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case t.cancellations != cancellations:
		case ThreadTime(t.id)-start < t.grace(graceTime):
			time.AfterFunc(graceTime, check)
		default:
			t.niceness = max(t.niceness, niceness)
			setNiceness(t.id, niceness)
		}
	}
	time.AfterFunc(graceTime, check)
}

// lower lowers the thread's priority now.
func (t *Thread) lower(niceness int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.niceness = max(t.niceness, niceness)
	setNiceness(t.id, niceness)
}

// lowerThan reports whether the thread has been given more than some niceness.
func (t *Thread) lowerThan(niceness int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.niceness > niceness
}

// cancelLowering calls LowerIfBusy off, and reports whether that was in time.
func (t *Thread) cancelLowering() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cancellations++
	return t.niceness == 0
}

// Release is the last thing that the goroutine does. Only a privileged process can raise a
// priority again, so a lowered thread stays locked, and the runtime ends it with the goroutine.
func (t *Thread) Release() {
	if t.cancelLowering() {
		runtime.UnlockOSThread()
	}
}
