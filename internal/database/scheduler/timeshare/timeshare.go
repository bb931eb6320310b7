// Package timeshare shares among reads the processor time that a node's short calls leave over.
//
// Each read has a thread, and asks every millisecond or so whether it may go on. As few run at once as
// there are processors, because a thread of low priority still takes one of the Go runtime's.
//
//  1. Short reads go first, but long ones are never starved.
//  2. Among reads of a kind, the tenant that has had least lately goes first.
//  3. A read is refused within a second of its arrival, or not at all.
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

// Join waits until a new read of a tenant may begin. Unless that fails, the caller must Leave.
func (s *Scheduler) Join(tenant uint64) (*Read, error) { return s.join(tenant, 0) }

// JoinLate is Join for a read that has had its wait elsewhere. It is accepted or refused at once.
func (s *Scheduler) JoinLate(tenant uint64) (*Read, error) { return s.join(tenant, endWithin) }

func (s *Scheduler) join(tenant uint64, waited time.Duration) (*Read, error) {
	r := &Read{s: s, woken: make(chan bool, 1)}
	s.locked(func(now time.Duration) {
		r.read = s.policy.join(tenant, now, func() { r.woken <- r.read != nil && r.read.verdict == refused })
		if r.read != nil {
			r.read.arrived -= waited
		}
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
func (r *Read) Quick(used time.Duration) bool { return r.read.used+used < quickTime }

// StandAside lets another read run until the next Yield, while this one waits for something else.
func (r *Read) StandAside() {
	r.s.locked(func(now time.Duration) { r.s.policy.standAside(r.read, now) })
}

// Leave ends the read.
func (r *Read) Leave(used time.Duration) {
	r.s.locked(func(now time.Duration) { r.s.policy.leave(r.read, used, now) })
}
