package main

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// loosenTimers lets the kernel fire a small node's timers a little late. Go's monitor thread naps
// for 20 µs at a time while the process is busy, and with no CPU to spare each waking interrupts
// the real work (journal/timer-slack.md).
//
// A thread inherits its slack, and only root can change another's. The monitor is older than
// main, so the process starts itself again. If anything fails, it goes on as it is.
func loosenTimers() {
	const kernelDefault, slack = 50 * time.Microsecond, 250 * time.Microsecond
	current := func() time.Duration {
		ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return time.Duration(ns)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self, err := os.Executable()
	if err != nil || runtime.NumCPU() > 2 || current() != kernelDefault {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	if current() == slack { // or else it would start again for ever
		_ = unix.Exec(self, os.Args, os.Environ())
	}
}
