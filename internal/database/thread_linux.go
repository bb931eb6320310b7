package database

import "syscall"

func threadID() int { return syscall.Gettid() }

// setNiceness can fail only if the thread is nicer than that already.
func setNiceness(thread, niceness int) {
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, niceness)
}
