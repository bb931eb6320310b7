package flotilla

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A BEGIN that waits for the write lock at a node holds a connection there. Thousands of them, as after a burst or an
// outage, would leave none to the transactions that they wait for. So a client sends only a few to a database at once,
// which keep it busy, and the rest wait here in order.
const maxBegins = 4

// A line is those of one database. The zero value is ready for use.
type line struct {
	once   sync.Once
	places chan struct{}

	waiting atomic.Int64

	mu                 sync.Mutex
	moved, movingSince time.Time     // when a call was last served, and the first since a standstill
	each               time.Duration // for how long the last few have had their places
}

// awaitPlace returns neither if the time is up. A call that has got a place must leave it.
func (c *call) awaitPlace(ctx context.Context, timeout <-chan time.Time) (hasPlace bool, _ *Error) {
	const why = "too many transactions wait for the write lock"
	l, entered := &c.lockers, time.Now()
	l.once.Do(func() { l.places = make(chan struct{}, maxBegins) })
	select {
	case l.places <- struct{}{}:
		return true, nil
	default:
	}
	c.noteHeldUp()
	ahead := l.waiting.Add(1)
	defer l.waiting.Add(-1)
	if each, _ := l.movement(); c.givesUpAfter(2 * each * time.Duration(ahead) / maxBegins) { // so that few give up later
		return false, errOverBudget(why)
	}
	select {
	case l.places <- struct{}{}:
	case <-timeout:
		return false, nil
	case <-ctx.Done():
		return false, nil
	}
	if _, moving := l.movement(); c.givesUpAfter(min(time.Since(entered), moving)) {
		<-l.places
		return false, errOverBudget(why)
	}
	return true, nil
}

// leave takes when the call got its place.
func (l *line) leave(placed time.Time, served bool) {
	if served {
		l.mu.Lock()
		now := time.Now()
		if now.Sub(l.moved) > awayAfter {
			l.movingSince, l.each = now, 0
		}
		l.moved, l.each = now, (3*l.each+min(now.Sub(placed), now.Sub(l.movingSince)))/4
		l.mu.Unlock()
	}
	<-l.places
}

// movement returns how long a call keeps its place, and for how long the line has moved. Both are zero for one that
// stands still: that waits for a long transaction, or for a leader, which is no overload.
func (l *line) movement() (each, moving time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.moved) > awayAfter {
		return 0, 0
	}
	return l.each, time.Since(l.movingSince)
}

// takesLock reports whether the request begins a transaction with the write lock.
func (r *request) takesLock() bool {
	immediate := func(s step) bool { return s.verb == verbBegin && strings.Contains(strings.ToUpper(s.sql), "IMMEDIATE") }
	return r.begins && (!onlyReads(r.steps) || slices.ContainsFunc(r.steps, immediate))
}
