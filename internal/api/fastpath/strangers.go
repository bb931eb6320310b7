//go:build linux

package fastpath

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A connection is a stranger until it has shown a good token, and again after a request without one.
// Strangers share one budget, in which each counts for the most that it could hold. When that is
// used up, or the node's connections are, newcomers wait in line and the oldest stranger is closed. So
// strangers can delay a client, but neither lock it out nor take the node's memory.
const (
	defaultStrangerBudget = 256 << 20

	plainCost = maxRequest + 4<<10
	tlsCost   = 144 << 10 // maxOpaque and a record, each in a buffer that doubles
	httpCost  = 144 << 10 // a head, or a WebSocket and its hello, with buffers and goroutines

	// strangerGrace is how long a stranger is always safe.
	strangerGrace = time.Second
	// crowdGrace is how long it is safe unless there is a flood. Clients that connect by the thousand,
	// as after a failover, are slow themselves, and must not close each other.
	crowdGrace = 5 * time.Second
	// A flood begins once a quarter of the budget has been evicted, and ends after floodLasts without
	// an eviction.
	floodLasts = 10 * time.Second
	// maxQueued is how many connections may wait for net/http before no more are admitted. They would
	// otherwise use their grace up, while newcomers took the room that they wait for.
	maxQueued = 64
	// strangerPoll is the pause of one who waits for room.
	strangerPoll = 10 * time.Millisecond
)

type strangers struct {
	budget int

	mu    sync.Mutex
	byAge list.List // of *standing, those past their grace first
	total int       // of their costs

	evicted   int // the costs of those evicted since the last calm
	evictedAt time.Time

	// These are for shares.go.
	open     map[*standing]bool       // all connections, strangers or not
	hogs     atomic.Pointer[[]uint64] // the owners that give way,
	hogUntil atomic.Int64             // for how long,
	roomyAt  int                      // and down to how many connections in all; guarded by mu
}

// standing is a connection's place among the strangers, or that it has none.
type standing struct {
	tenure
	all     *strangers
	trusted atomic.Bool
	waiting atomic.Bool // for the node's CPU, which is not its fault

	// These are guarded by all.mu.
	place *list.Element // nil unless it counts
	since time.Time
	cost  int
	evict func() // makes its owner close it; nil once it is closed or evicted
}

func (s *strangers) add(cost int, evict func()) *standing {
	st := &standing{all: s, cost: cost, evict: evict}
	st.change(func() {
		if st.since = time.Now(); s.open == nil {
			s.open = map[*standing]bool{}
		}
		s.open[st] = true
	})
	return st
}

// change runs f on a standing that is taken out of the total meanwhile.
func (st *standing) change(f func()) {
	s := st.all
	s.mu.Lock()
	defer s.mu.Unlock()
	if st.place != nil {
		s.total -= st.cost
	}
	f()
	switch counts := st.evict != nil && !st.trusted.Load(); {
	case !counts:
		st.unlist()
		return
	case st.place != nil:
	case time.Since(st.since) >= strangerGrace:
		st.place, st.since = s.byAge.PushFront(st), time.Time{} // it has had its grace
	default:
		st.place = s.byAge.PushBack(st)
	}
	s.total += st.cost
}

func (st *standing) unlist() {
	if st.place != nil {
		st.all.byAge.Remove(st.place)
		st.place = nil
	}
}

// renew starts its grace again. A loss of trust does not, or a revoked token would have one after
// another.
func (st *standing) renew() { st.change(func() { st.unlist(); st.since = time.Now() }) }

func (st *standing) trust(trusted bool) {
	if st.trusted.Load() != trusted {
		st.change(func() { st.trusted.Store(trusted) })
	}
}

// hand runs move, which gives the connection another descriptor, and returns how to evict it then.
// No eviction meets a descriptor that has passed to another connection.
func (st *standing) hand(move func() (evict func())) {
	st.change(func() {
		if evict := move(); st.evict != nil {
			st.evict = evict
		} else if evict != nil {
			evict() // it was evicted, and its owner had yet to notice
		}
	})
}

// leave must precede the closing of its descriptor.
func (st *standing) leave() { st.change(func() { st.evict = nil; delete(st.all.open, st) }) }

// evictOldest reports whether there was a stranger whose grace is over. s.mu is held.
func (s *strangers) evictOldest(grace time.Duration) bool {
	for e := s.byAge.Front(); e != nil; e = e.Next() {
		switch st := e.Value.(*standing); {
		case time.Since(st.since) < grace:
			return false
		case !st.waiting.Load():
			st.evict()
			st.evict, s.total = nil, s.total-st.cost
			s.evicted, s.evictedAt = s.evicted+st.cost, time.Now()
			st.unlist()
			return true
		}
	}
	return false
}

// grace needs s.mu.
func (s *strangers) grace() time.Duration {
	if time.Since(s.evictedAt) > floodLasts {
		s.evicted = 0
	}
	if s.evicted >= s.budget/4 {
		return strangerGrace
	}
	return crowdGrace
}

// evictOne frees a connection for a newcomer, if it can.
func (s *strangers) evictOne() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evictOldest(strangerGrace)
	s.evictHog()
}

// fit evicts until there is room for a cost, and reports whether it got there.
func (s *strangers) fit(cost int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.total+cost > s.budget {
		if !s.evictOldest(s.grace()) {
			return false
		}
	}
	return true
}

// await reports false if ctx has ended first.
func await(ctx context.Context, done func() bool) bool {
	for !done() {
		select {
		case <-time.After(strangerPoll):
		case <-ctx.Done():
			return false
		}
	}
	return true
}
