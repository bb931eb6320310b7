// Package timeshare shares among reads the processor time that a node's short calls leave over.
//
// Each read has a thread, and asks every millisecond or so whether it may go on. As few run at once as
// there are processors, because a thread of low priority still takes one of the Go runtime's.
//
//  1. Short reads go first, but long ones are never starved.
//  2. Among reads of a kind, the tenant that has had least lately goes first.
//  3. A read is refused within a second of its arrival, or not at all.
//  4. Little time goes to reads that are refused. One whose statement has proved long is judged before it runs.
//
// policy.go has the decisions. Putting short calls first is the kernel's job: see [Read.Quick].
package timeshare

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrBusy refuses a read.
var ErrBusy = errors.New("the node has more long reads than it can serve soon")

// reviewEvery is how closely the policy's times are kept.
const reviewEvery = 25 * time.Millisecond

// A Scheduler is safe for concurrent use.
type Scheduler struct {
	born time.Time
	len  atomic.Int64

	mu        sync.Mutex
	policy    policy
	reviewing bool // a review is scheduled
}

// New returns a Scheduler that runs so many quick reads at once, and as many others. It keeps at
// most places reads for longer than a second.
func New(slots, places int) *Scheduler {
	return &Scheduler{
		born:   time.Now(),
		policy: policy{slots: slots, places: places, tenants: map[uint64]*tenant{}},
	}
}

// Len returns how many reads are running or waiting. It takes no lock.
func (s *Scheduler) Len() int { return int(s.len.Load()) }

func (s *Scheduler) locked(f func(now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(time.Since(s.born))
	s.len.Store(int64(len(s.policy.reads)))
	if !s.reviewing && len(s.policy.reads) > 0 {
		s.reviewing = true
		time.AfterFunc(reviewEvery, s.review)
	}
}

func (s *Scheduler) review() {
	s.locked(func(now time.Duration) {
		s.reviewing = false
		s.policy.review(now)
	})
}

// A Read belongs to one goroutine at a time.
type Read struct {
	s     *Scheduler
	read  *read
	woken chan bool // true if it is refused
}

// An Arrival is what is known of a read before it runs.
type Arrival struct {
	Tenant    uint64
	Statement Statement
	// Late says that it has had its wait elsewhere, so it is accepted or refused at once.
	Late bool
	// HoldsLock says that writers wait for it, and Continues that its transaction has had a read accepted.
	HoldsLock, Continues bool
}

// Foresee reports whether a statement is known not to be short, and whether Join would now refuse it.
func (s *Scheduler) Foresee(a Arrival) (known, busy bool) {
	s.locked(func(now time.Duration) {
		v, expected := s.policy.foresee(a, now)
		known, busy = expected > 0, v == refused
	})
	return known, busy
}

// Join waits until a new read may begin. Unless that fails, the caller must Leave.
func (s *Scheduler) Join(a Arrival) (*Read, error) {
	r := &Read{s: s, woken: make(chan bool, 1)}
	s.locked(func(now time.Duration) {
		r.read = s.policy.join(a, now, func() { r.woken <- r.read != nil && r.read.verdict == refused })
	})
	if r.read == nil {
		return nil, ErrBusy
	} else if <-r.woken {
		r.Leave(0)
		return nil, ErrBusy
	}
	return r, nil
}

// Yield reports the processor time used since the last report, and waits until the read may go on.
func (r *Read) Yield(used time.Duration) error {
	r.s.locked(func(now time.Duration) { r.s.policy.yield(r.read, used, now) })
	if <-r.woken {
		return ErrBusy
	}
	return nil
}

// Quick reports whether the read will still be a quick one after using so much more. Once it is not,
// its thread should be of low priority.
func (r *Read) Quick(used time.Duration) bool { return r.read.classAt(r.read.used+used) == quick }

// StandAside lets another read run until the next Yield, while this one waits for something else.
func (r *Read) StandAside() {
	r.s.locked(func(now time.Duration) { r.s.policy.standAside(r.read, now) })
}

// Drop says that the read will leave before its end.
func (r *Read) Drop() { r.read.dropped = true }

// Leave ends the read, and reports whether it had a place.
func (r *Read) Leave(used time.Duration) (hadPlace bool) {
	r.s.locked(func(now time.Duration) {
		r.s.policy.leave(r.read, used, now)
		hadPlace = r.read.verdict == accepted
	})
	return hadPlace
}
