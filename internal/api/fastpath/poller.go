//go:build linux

package fastpath

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller says which sockets have news. Asking it never blocks, and news wakes nobody, unless
// the notifier is armed:
//
//	sockets --edge--> set --one shot--> notifier --> the runtime's poller --> ring()
//
// So a busy loop collects news when it suits, and an idle one sleeps like any goroutine.
type poller struct {
	set        int
	notifierFD int
	notifier   *os.File
	events     [256]unix.EpollEvent
}

func newPoller(ring func()) (_ *poller, err error) {
	p := new(poller)
	if p.set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.notifierFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		unix.Close(p.set)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	failed := unix.SetNonblock(p.notifierFD, true) // which makes NewFile hand it to the runtime
	p.notifier = os.NewFile(uintptr(p.notifierFD), "notifier")
	raw, err := p.notifier.SyscallConn()
	if err = errors.Join(err, failed, p.control(unix.EPOLL_CTL_ADD)); err != nil {
		p.close()
		return nil, err
	}
	go raw.Read(func(fd uintptr) (done bool) { // until close
		var event [1]unix.EpollEvent
		if poll(int(fd), event[:]) > 0 {
			ring()
		}
		return false
	})
	return p, nil
}

func (p *poller) control(op int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	return unix.EpollCtl(p.notifierFD, op, p.set, &event)
}

// arm asks for one ring as soon as there is news, which may be now.
func (p *poller) arm() {
	if err := p.control(unix.EPOLL_CTL_MOD); err != nil {
		panic(err) // it allocates nothing, so only a wrong descriptor fails
	}
}

func (p *poller) add(fd int) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	return unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, fd, &event)
}

// remove must come before the descriptor is closed: a copy of it would keep it in the set.
func (p *poller) remove(fd int) { unix.EpollCtl(p.set, unix.EPOLL_CTL_DEL, fd, nil) }

// news is valid until the next call.
func (p *poller) news() []unix.EpollEvent { return p.events[:poll(p.set, p.events[:])] }

func (p *poller) close() {
	p.notifier.Close()
	unix.Close(p.set)
}

func poll(set int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		panic(errno) // with no timeout it cannot even be interrupted
	}
	return int(n)
}
