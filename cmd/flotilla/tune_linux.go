package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tuneProcess asks the kernel for what suits a node (journal/decisions/speed.md). None of it matters to
// correctness, so whatever fails is done without.
func tuneProcess() {
	restartTuned()
	adviseHugeHeap()
}

// restartTuned makes the settings that have to precede the first thread and the first malloc, and
// so starts the process again. It leaves alone what an operator has chosen.
func restartTuned() {
	const (
		marker              = "FLOTILLA_TUNED"
		defaultSlack, slack = 50 * time.Microsecond, 2 * time.Millisecond
	)
	self, err := os.Executable()
	if err != nil || os.Getenv(marker) != "" {
		return
	}
	env := append(os.Environ(), marker+"=1")
	if os.Getenv("GLIBC_TUNABLES") == "" {
		// Huge pages for SQLite's memory too. Only the main arena gets them.
		env = append(env, "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Go's monitor thread naps for 20 µs at a time, and on a small node each waking interrupts the
	// real work (journal/decisions/timer-slack.md).
	current, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if runtime.NumCPU() <= 2 && current == int(defaultSlack) {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	}
	_ = unix.Exec(self, os.Args, env)
}

// adviseHugeHeap has the heap grow into huge pages. A node touches each database's memory only
// now and then, so most accesses would otherwise miss the TLB, which is dear in a virtual machine.
//
// Go has no switch for this. But it keeps the addresses of an allocation that has been freed, and
// the kernel keeps the advice. A builder's memory is not cleared. That of make is, all of it, if
// the heap has used any of its pages before.
func adviseHugeHeap() {
	const reach = 1536 << 20
	var b strings.Builder
	b.Grow(reach)
	b.WriteByte(0) // an empty string need not point into it
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(b.String()), reach), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
