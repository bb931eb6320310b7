// Package poll lets one goroutine serve many sockets in turns, where the Go runtime would wake a thread
// for each packet. journal/decisions/polled-loop.md has the measurements.
//
// A [Conn] is a socket that never blocks, a [Set] says which have news, and a [Waiter] sleeps until
// there is some. A [Service] joins the three, and can be lent to a loop that has other work too.
package poll

import (
	"sync"
	"sync/atomic"
	"time"
)

// Work is what a [Service] does. Its methods are called one at a time, and must not wait for a borrower
// while that calls them.
type Work interface {
	// Turn attends to the news of the service's set, and to all that Ring was called for. It reports
	// whether more is known to wait.
	Turn(news []Event) (more bool)
	// Output attends only to what Ring was called for.
	Output()
	// Rest returns how long news may be left to gather after a turn that had some.
	Rest() time.Duration
}

// A Service takes the turns of its Work on a goroutine of its own, unless it is lent.
type Service struct {
	*Set
	work     Work
	waiter   *Waiter
	borrower atomic.Pointer[borrower]
	turned   atomic.Bool // by the borrower, since the goroutine last looked
	closed   atomic.Bool
	ended    chan struct{}

	turning sync.Mutex
}

type borrower struct{ turnSoon, outputSoon func() }

// NewService returns one that waits for Start, and must then be closed.
func NewService(work Work) (_ *Service, err error) {
	s := &Service{work: work, ended: make(chan struct{})}
	if s.Set, err = newSet(); err != nil {
		return nil, err
	}
	if s.waiter, err = NewWaiter(); err != nil {
		s.Set.close()
		return nil, err
	}
	return s, nil
}

// Start has turns follow news, and at most two periods apart in any case: a borrower may be held up.
func (s *Service) Start(period time.Duration) {
	go func() {
		defer close(s.ended)
		for !s.closed.Load() {
			var more bool
			var rest time.Duration
			lent := s.lent()
			if !s.turned.Swap(false) || !lent {
				s.turning.Lock()
				news := s.news()
				if more = s.turn(news); len(news) > 0 {
					rest = s.work.Rest()
				}
				s.turning.Unlock()
			}
			switch now := time.Now(); {
			case more:
			case lent:
				s.waiter.Wait(now.Add(period))
			case rest > 0:
				s.waiter.Wait(now.Add(rest))
			default:
				s.waiter.Wait(now.Add(period), s.Set)
			}
		}
	}()
}

func (s *Service) turn(news []Event) (more bool) { return s.work.Turn(news) || len(news) == MaxNews }

// Ring asks for Output, or a turn. Any goroutine may call it.
func (s *Service) Ring() {
	if b := s.borrower.Load(); b != nil {
		b.outputSoon()
	} else {
		s.waiter.Ring()
	}
}

func (s *Service) turnSoon() {
	if b := s.borrower.Load(); b != nil {
		b.turnSoon()
	} else {
		s.waiter.Ring()
	}
}

// Between runs f between two turns, and asks for the second.
func (s *Service) Between(f func()) {
	s.turning.Lock()
	f()
	s.turning.Unlock()
	s.turnSoon()
}

// Lend leaves the turns to the caller. It must call [Service.Turn] after turnSoon or when the set has
// news, and [Service.Output] after outputSoon.
func (s *Service) Lend(turnSoon, outputSoon func()) {
	s.borrower.Store(&borrower{turnSoon, outputSoon})
	s.waiter.Ring()
	turnSoon()
}

// Reclaim ends a loan.
func (s *Service) Reclaim() {
	if b := s.borrower.Swap(nil); b != nil {
		b.turnSoon() // so that it stops waiting for the set
	}
	s.waiter.Ring()
}

func (s *Service) lent() bool { return s.borrower.Load() != nil && !s.closed.Load() }

// Turn takes one on the borrower's goroutine, and reports whether the loan lasts.
func (s *Service) Turn() bool {
	return s.borrow(func() {
		if s.turned.Store(true); s.turn(s.news()) {
			s.turnSoon()
		}
	})
}

// Output is [Work.Output] on the borrower's goroutine.
func (s *Service) Output() { s.borrow(s.work.Output) }

func (s *Service) borrow(f func()) bool {
	// The service's own goroutine may be in a turn that waits for the borrower.
	if !s.turning.TryLock() {
		s.turnSoon()
		return s.lent()
	}
	defer s.turning.Unlock()
	lent := s.lent()
	if lent {
		f()
	}
	return lent
}

// Close returns once the last turn has ended.
func (s *Service) Close() {
	if s.closed.Swap(true) {
		return
	}
	s.Reclaim()
	<-s.ended
	s.Between(s.Set.close)
	s.waiter.Close()
}
