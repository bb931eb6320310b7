//go:build !linux

package poll

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Set, where there is no epoll, asks after all its sockets each time, and only for reading.
type Set struct {
	mu  sync.Mutex
	fds []unix.PollFd
}

func newSet() (*Set, error) { return new(Set), nil }

// Add takes a detached Conn.
func (s *Set) Add(c *Conn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fds = append(s.fds, readable(c.fd))
	return nil
}

// Remove must come before the descriptor is closed.
func (s *Set) Remove(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fds = slices.DeleteFunc(s.fds, func(p unix.PollFd) bool { return int(p.Fd) == c.fd })
}

func (s *Set) news() (news []Event) {
	fds := s.appendTo(nil)
	_, _ = unix.Poll(fds, 0)
	for _, p := range fds {
		if p.Revents != 0 {
			news = append(news, Event{FD: int(p.Fd), readable: true})
		}
	}
	return news
}

func (s *Set) appendTo(fds []unix.PollFd) []unix.PollFd {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append(fds, s.fds...)
}

func (s *Set) close() {}

func newPipe() (ends [2]int, err error) {
	err = unix.Pipe(ends[:])
	for i := 0; i < len(ends) && err == nil; i++ {
		unix.CloseOnExec(ends[i])
		err = unix.SetNonblock(ends[i], true)
	}
	return ends, err
}

// A timer rounds up to milliseconds.
type timer struct{}

func newTimer() (timer, error) { return timer{}, nil }

func (timer) sleep(fds []unix.PollFd, _ *unix.PollFd, wait time.Duration) {
	_, _ = unix.Poll(fds, int(wait.Milliseconds())+1)
}

func (timer) close() {}

var read, write, receive, send = unix.Read, unix.Write, unix.Read, unix.Write
