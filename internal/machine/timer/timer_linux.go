package timer

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelTimer is a timerfd, which has no slack, and which the runtime watches like a socket.
type kernelTimer struct {
	fd   int
	file *os.File
}

func newKernelTimer(fire func()) *kernelTimer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	k := &kernelTimer{fd: fd, file: os.NewFile(uintptr(fd), "timer")}
	raw, err := k.file.SyscallConn()
	if err != nil {
		k.close()
		return nil
	}
	// Setting the timer clears it, so it need never be read.
	go raw.Read(func(uintptr) (done bool) { // until close
		fire()
		return false
	})
	return k
}

// set never blocks, so the runtime need not hear of it, which would wake its monitor.
func (k *kernelTimer) set(wait time.Duration) bool {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME,
		uintptr(k.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return errno == 0
}

func (k *kernelTimer) close() { k.file.Close() }
