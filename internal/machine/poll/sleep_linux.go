package poll

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// See disk/wait_linux.go for these two.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// ppoll gives its Go processor up at once. The goroutines that its caller has just made ready would
// otherwise wait for the runtime's monitor. If it is interrupted, it has returned early.
//
//go:nosplit
//go:norace
func ppoll(fds *unix.PollFd, count int, timeout *unix.Timespec) {
	entersyscallblock()
	syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), uintptr(count), uintptr(unsafe.Pointer(timeout)), 0, 0, 0)
	exitsyscall()
}
