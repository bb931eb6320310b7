package poll

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Set says which of its sockets have news. That wakes nobody, unless a [Waiter] waits for it.
// Only turns may use it.
type Set struct {
	fd     int
	raw    [MaxNews]unix.EpollEvent
	events [MaxNews]Event
}

func newSet() (*Set, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &Set{fd: fd}, os.NewSyscallError("epoll_create1", err)
}

// Add takes a detached Conn.
func (s *Set) Add(c *Conn) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: events, Fd: int32(c.fd)})
}

// Remove must come before the descriptor is closed: a copy of it would keep it in the set.
func (s *Set) Remove(c *Conn) { unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, c.fd, nil) }

func (s *Set) news() []Event {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd),
		uintptr(unsafe.Pointer(&s.raw)), MaxNews, 0, 0, 0)
	if errno != 0 {
		panic(errno) // with no timeout it cannot even be interrupted
	}
	for i, e := range s.raw[:n] {
		const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
		s.events[i] = Event{int(e.Fd), e.Events&unix.EPOLLIN != 0, e.Events&ended != 0}
	}
	return s.events[:n]
}

func (s *Set) appendTo(fds []unix.PollFd) []unix.PollFd { return append(fds, readable(s.fd)) }

func (s *Set) close() { unix.Close(s.fd) }

func newPipe() (ends [2]int, err error) {
	err = unix.Pipe2(ends[:], unix.O_NONBLOCK|unix.O_CLOEXEC)
	return ends, err
}

// A timer is a timerfd, which has no slack.
type timer int

// A wait of up to preciseWait is for the pace or for the log, and a client feels any excess.
const preciseWait = 5 * time.Millisecond

func newTimer() (timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return timer(fd), os.NewSyscallError("timerfd_create", err)
}

// sleep polls fds, of which the timer may use spare.
func (t timer) sleep(fds []unix.PollFd, spare *unix.PollFd, wait time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}
	timeout := &spec.Value
	if wait <= preciseWait { // setting it clears it, so it need never be read
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
		if errno == 0 {
			*spare, timeout = readable(int(t)), nil
		}
	}
	ppoll(&fds[0], len(fds), timeout)
}

func (t timer) close() { unix.Close(int(t)) }

func read(fd int, p []byte) (int, error)    { return transfer(unix.SYS_READ, fd, p, 0) }
func write(fd int, p []byte) (int, error)   { return transfer(unix.SYS_WRITE, fd, p, 0) }
func receive(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }
func send(fd int, p []byte) (int, error)    { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

// transfer is a raw call because it cannot block. Told of it, the scheduler would give our
// processor away whenever a send takes a few microseconds.
func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
