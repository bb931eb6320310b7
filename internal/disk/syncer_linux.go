//go:build amd64 || arm64

package disk

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Syncer writes and syncs one [Piece] at a time, on a thread that the Go scheduler never deals with. A
// goroutine would have it wake two or three other threads for each. io_uring saves no more, is forbidden
// in most containers, and can write after its process has died: see journal/decisions/polled-loop.md.
//
// One goroutine may use it.
type Syncer struct {
	start, ended int // eventfds
	gone         chan struct{}

	piece Piece       // keeps its file and data alive
	done  func(error) // nil while idle

	// Between a signal on start and one on ended, these are the thread's. A size of zero ends it.
	fd, data, size, offset uintptr
	written                uintptr
	failure                syscall.Errno // of the sync
	stat                   unix.Stat_t
	syncFrom, syncUntil    unix.Timespec
	count                  uint64 // read from and written to the eventfds
}

// NewSyncer returns one that must be closed.
func NewSyncer() (_ *Syncer, err error) {
	s := &Syncer{gone: make(chan struct{})}
	if s.start, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if s.ended, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		unix.Close(s.start)
		return nil, os.NewSyscallError("eventfd", err)
	}
	go func() {
		defer close(s.gone)
		runtime.LockOSThread() // for good, so that no other goroutine gets the thread
		askForShortSlices()
		s.run()
	}()
	return s, nil
}

// askForShortSlices lets this thread have the CPU as soon as it wakes. It needs a few microseconds each time, and would
// otherwise wait for the round that is running, at both ends of a write. That takes no privilege, and works from Linux 6.12.
func askForShortSlices() {
	const slice = 100 * time.Microsecond // the shortest that there is
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(0, attr, 0) // failing costs only time
	}
}

// run is one long system call to the runtime. So no stack may grow in it, and no pointer be stored.
//
//go:nosplit
//go:norace
func (s *Syncer) run() {
	count, stat := uintptr(unsafe.Pointer(&s.count)), uintptr(unsafe.Pointer(&s.stat))
	entersyscallblock()
	for {
		if _, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(s.start), count, 8, 0, 0, 0); errno != 0 {
			continue // interrupted
		}
		if s.size == 0 {
			break
		}
		s.written, _, _ = syscall.RawSyscall6(unix.SYS_PWRITE64, s.fd, s.data, s.size, s.offset, 0, 0)
		if s.written == s.size {
			syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&s.syncFrom)), 0, 0, 0, 0)
			_, _, s.failure = syscall.RawSyscall6(unix.SYS_FDATASYNC, s.fd, 0, 0, 0, 0, 0)
			syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&s.syncUntil)), 0, 0, 0, 0)
			syscall.RawSyscall6(unix.SYS_FSTAT, s.fd, stat, 0, 0, 0, 0)
		}
		syscall.RawSyscall6(unix.SYS_WRITE, uintptr(s.ended), count, 8, 0, 0, 0)
	}
	exitsyscall()
}

// Start reports whether it has begun to write p. [Syncer.Finish] then calls done, with nil, an [ErrSync]
// or [ErrUnwritten]. The file must stay open until then.
func (s *Syncer) Start(p Piece, done func(error)) bool {
	if s.Busy() || len(p.Data) == 0 {
		return false
	}
	fd, ok := Lend(p.File, len(p.Data))
	if !ok {
		return false
	}
	s.piece, s.done, s.failure, s.stat.Nlink = p, done, 0, 0
	s.fd, s.data, s.size, s.offset = fd, uintptr(unsafe.Pointer(&p.Data[0])), uintptr(len(p.Data)), uintptr(p.Offset)
	signal(unix.SYS_WRITE, s.start)
	return true
}

// signal reads or writes an eventfd, which also orders the two threads' memory. Neither can block.
func signal(call uintptr, fd int) bool {
	count := uint64(1)
	_, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&count)), 8)
	return errno == 0
}

// Busy reports whether a write has yet to be finished.
func (s *Syncer) Busy() bool { return s.done != nil }

// FD returns a descriptor that is readable while a write has ended and is not finished.
func (s *Syncer) FD() int { return s.ended }

// Finish reports a write that has ended, if there is one.
func (s *Syncer) Finish() {
	if !s.Busy() || !signal(unix.SYS_READ, s.ended) {
		return
	}
	done := s.done
	s.piece, s.done = Piece{}, nil
	switch {
	case s.failure != 0 && s.failure != unix.EINTR:
		done(syncError(os.NewSyscallError("fdatasync", s.failure)))
	case s.written != s.size || s.failure != 0 || s.stat.Nlink == 0: // see osFile.Sync
		done(ErrUnwritten)
	default:
		done(nil)
	}
}

// SyncTook returns how long the sync of the last piece took, without its write. It is for done to call.
func (s *Syncer) SyncTook() time.Duration {
	return time.Duration(s.syncUntil.Nano() - s.syncFrom.Nano())
}

// Close waits for the write that is under way, and finishes it.
func (s *Syncer) Close() {
	for ; s.Busy(); s.Finish() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.ended), Events: unix.POLLIN}}, -1)
	}
	s.size = 0
	signal(unix.SYS_WRITE, s.start)
	<-s.gone
	unix.Close(s.start)
	unix.Close(s.ended)
}
