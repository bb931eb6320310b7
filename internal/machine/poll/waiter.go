package poll

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// What a Waiter is doing.
const (
	awake = iota
	asleep
	rung
)

// A Waiter puts one goroutine to sleep, on its own thread. The runtime's timers cannot keep the waits
// between rounds: they round up to a millisecond, and a small node has the kernel add up to two more
// (journal/decisions/timer-slack.md).
type Waiter struct {
	state atomic.Int32
	timer timer
	fds   []unix.PollFd

	mu   sync.Mutex // keeps a late Ring from a descriptor that has passed to another file
	bell [2]int     // read and written; -1 once closed
}

// NewWaiter returns one that must be closed.
func NewWaiter() (_ *Waiter, err error) {
	w := new(Waiter)
	if w.bell, err = newPipe(); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	if w.timer, err = newTimer(); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Ring ends the present Wait, or else the next. Any goroutine may call it.
func (w *Waiter) Ring() {
	if w.state.Load() == rung || w.state.Swap(rung) != asleep {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = write(w.bell[1], []byte{0}) // if the pipe is full, it has rung
}

// A Source can have news: a [Set], or an [FD].
type Source interface {
	appendTo([]unix.PollFd) []unix.PollFd
}

// An FD has news while it is readable.
type FD int

func (fd FD) appendTo(fds []unix.PollFd) []unix.PollFd { return append(fds, readable(int(fd))) }

// Wait returns at due or on a ring, or reports that a source has news. It may return early.
func (w *Waiter) Wait(due time.Time, sources ...Source) (news bool) {
	defer w.state.Store(awake)
	if !w.state.CompareAndSwap(awake, asleep) {
		return false
	}
	w.fds = append(w.fds[:0], readable(w.bell[0]), readable(-1))
	for _, s := range sources {
		w.fds = s.appendTo(w.fds)
	}
	w.timer.sleep(w.fds, &w.fds[1], max(time.Until(due), 1))
	if w.fds[0].Revents != 0 {
		var rings [16]byte
		_, _ = read(w.bell[0], rings[:])
	}
	for _, fd := range w.fds[2:] {
		news = news || fd.Revents != 0
	}
	return news
}

func readable(fd int) unix.PollFd { return unix.PollFd{Fd: int32(fd), Events: unix.POLLIN} }

// Close must not be called during a Wait.
func (w *Waiter) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.close()
	unix.Close(w.bell[0])
	unix.Close(w.bell[1])
	w.bell = [2]int{-1, -1}
}
