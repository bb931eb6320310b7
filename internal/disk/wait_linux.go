//go:build amd64 || arm64

package disk

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread in a system call keeps its Go processor until the runtime's monitor has seen it there
// twice. A small node has two processors, so a sync of the log and one read that misses the
// cache could leave its CPU idle for that long, and its monitor is made to look seldom (journal/decisions/timer-slack.md).
//
// The runtime has a way to give the processor up at once. It is not exported, but the runtime
// promises to keep it (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// waitFor makes a system call that is known to wait for the disk. No stack may grow meanwhile.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func waitFor(trap, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
	return result, errno
}

func errorOf(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

func fdatasync(fd int) error {
	_, errno := waitFor(unix.SYS_FDATASYNC, uintptr(fd), 0, 0, 0)
	return errorOf(errno)
}

func syncFileRange(fd int, off, length int64, flags int) error {
	_, errno := waitFor(unix.SYS_SYNC_FILE_RANGE,
		uintptr(fd), uintptr(off), uintptr(length), uintptr(flags))
	return errorOf(errno)
}

func fsync(fd int) error {
	_, errno := waitFor(unix.SYS_FSYNC, uintptr(fd), 0, 0, 0)
	return errorOf(errno)
}

func fallocate(fd int, mode uint32, off, length int64) error {
	_, errno := waitFor(unix.SYS_FALLOCATE, uintptr(fd), uintptr(mode), uintptr(off), uintptr(length))
	return errorOf(errno)
}

func fadvise(fd int, off, length int64, advice int) error {
	_, errno := waitFor(unix.SYS_FADVISE64, uintptr(fd), uintptr(off), uintptr(length), uintptr(advice))
	return errorOf(errno)
}

// cwd stands for the working directory, where a call wants a descriptor.
var cwd = unix.AT_FDCWD

func open(path string, flags int, perm uint32) (int, error) {
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return -1, err
	}
	fd, errno := waitFor(unix.SYS_OPENAT,
		uintptr(cwd), uintptr(unsafe.Pointer(name)), uintptr(flags), uintptr(perm))
	return int(fd), errorOf(errno)
}

func rename(from, to string) error {
	old, err := unix.BytePtrFromString(from)
	if err != nil {
		return err
	}
	name, err := unix.BytePtrFromString(to)
	if err != nil {
		return err
	}
	_, errno := waitFor(unix.SYS_RENAMEAT,
		uintptr(cwd), uintptr(unsafe.Pointer(old)), uintptr(cwd), uintptr(unsafe.Pointer(name)))
	return errorOf(errno)
}

func pread(fd int, p []byte, off int64) (int, error) {
	n, errno := waitFor(unix.SYS_PREAD64,
		uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(off))
	return int(n), errorOf(errno)
}

func pwriteDirect(fd int, p []byte, off int64) (int, error) {
	n, errno := waitFor(unix.SYS_PWRITE64,
		uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(off))
	return int(n), errorOf(errno)
}
