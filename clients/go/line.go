package flotilla

import (
	"context"
	"slices"
	"strings"
	"sync"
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

	mu                 sync.Mutex
	moved, movingSince time.Time // when a call was last served, and the first since a standstill
}

// enter reports whether the call has got a place in time. It must then leave.
func (l *line) enter(ctx context.Context, timeout <-chan time.Time, noteHeldUp func()) bool {
	l.once.Do(func() { l.places = make(chan struct{}, maxBegins) })
	select {
	case l.places <- struct{}{}:
		return true
	default:
		noteHeldUp()
	}
	select {
	case l.places <- struct{}{}:
		return true
	case <-timeout:
	case <-ctx.Done():
	}
	return false
}

func (l *line) leave(served bool) {
	if served {
		l.mu.Lock()
		if time.Since(l.moved) > awayAfter {
			l.movingSince = time.Now()
		}
		l.moved = time.Now()
		l.mu.Unlock()
	}
	<-l.places
}

// overloadIn returns how much of a wait that ends now was for overload. A line that stands still waits for a long
// transaction, or for a leader.
func (l *line) overloadIn(wait time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.moved) > awayAfter {
		return 0
	}
	return min(wait, time.Since(l.movingSince))
}

// takesLock reports whether the request begins a transaction with the write lock.
func (r *request) takesLock() bool {
	immediate := func(s step) bool { return s.verb == verbBegin && strings.Contains(strings.ToUpper(s.sql), "IMMEDIATE") }
	return r.begins && (!onlyReads(r.steps) || slices.ContainsFunc(r.steps, immediate))
}
