package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/offheap"
)

// reach is how much of Go's heap lies in huge pages.
const hugePage, reach = 2 << 20, 1536 << 20

// tuneProcess asks the kernel for what suits a node (journal/decisions/speed.md). None of it matters to
// correctness, so whatever fails is done without.
func tuneProcess() {
	restartTuned()
	go splitHollowPages(adviseHugeHeap())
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
func adviseHugeHeap() (start uintptr) {
	var b strings.Builder
	b.Grow(reach)
	b.WriteByte(0) // an empty string need not point into it
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(b.String()), reach), unix.MADV_HUGEPAGE)
	start = uintptr(unsafe.Pointer(unsafe.StringData(b.String())))
	debug.FreeOSMemory()
	return start
}

// splitHollowPages goes round both heaps for ever, since Go and malloc give memory back in small pieces.
func splitHollowPages(heap uintptr) {
	const step, pause = 128 << 20, time.Second
	for first := programBreak(); ; {
		for _, span := range [][2]uintptr{{heap, heap + reach}, {first, programBreak()}} {
			// Each piece ends where a huge page does, or that one would be split although it is whole.
			for from := span[0] &^ (hugePage - 1); from < span[1]; from += step {
				time.Sleep(pause)
				offheap.SplitHollow(from, min(from+step, span[1]&^(hugePage-1)))
			}
		}
	}
}

// programBreak returns the end of malloc's heap.
func programBreak() uintptr {
	end, _ := unix.RawSyscallNoError(unix.SYS_BRK, 0, 0, 0)
	return end
}
