//go:build linux

package fastpath

import (
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// An acceptQueue holds the connections that have been accepted, and not yet read from. Each has a slot, which
// bounds it.
//
// In a long queue that is served in order, everybody waits until they have given up, and so does each health
// check. So the newest and the oldest leave by turns: the one is served in time, and the other cannot starve.
type acceptQueue struct {
	mu      sync.Mutex
	arrived sync.Cond
	waiting []net.Conn
	newest  bool // left last
	closed  bool
}

func (l *acceptQueue) add(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, conn)
	l.arrived.Signal()
}

func (l *acceptQueue) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.arrived.Signal()
}

// await reports whether there is a connection to take, once there is or will be none.
func (l *acceptQueue) await() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) == 0 && !l.closed {
		l.arrived.Wait()
	}
	return len(l.waiting) > 0
}

func (l *acceptQueue) take() (conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.newest = !l.newest; l.newest {
		last := len(l.waiting) - 1
		conn, l.waiting[last], l.waiting = l.waiting[last], nil, l.waiting[:last]
	} else {
		conn, l.waiting[0], l.waiting = l.waiting[0], nil, l.waiting[1:]
	}
	return conn
}

// hungUp reports whether a client has closed its half, whatever it sent before.
func hungUp(conn net.Conn) (ended bool) {
	_ = poll.Control(conn, func(fd int) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		ended = n > 0
	})
	return ended
}
