package scheduler

import (
	"time"

	"golang.org/x/sys/unix"
)

func threadID() int { return unix.Gettid() }

// ThreadTime returns the processor time that a thread has used, or zero if it has ended.
func ThreadTime(thread int) time.Duration {
	const perThread, scheduled = 4, 2 // how the kernel names a thread's clock
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^thread<<3|perThread|scheduled), &t)
	return time.Duration(t.Nano())
}

// setNiceness can fail only if the thread is nicer than that already.
func setNiceness(thread, niceness int) { _ = unix.Setpriority(unix.PRIO_PROCESS, thread, niceness) }
