package flotilla

import (
	"slices"
	"strings"
	"sync"
)

// A BEGIN that waits for the write lock at a node holds a connection there. Thousands of them, as after a burst or an
// outage, would leave none to the transactions that they wait for. So a client sends only a few to a database at once,
// which keep it busy, and the rest wait here in order.
const maxBegins = 4

// A line is those of one database. The zero value is ready for use.
type line struct {
	once   sync.Once
	places chan struct{}
}

// enter returns what takes a value once the caller has a place. It must then leave.
func (l *line) enter() chan<- struct{} {
	l.once.Do(func() { l.places = make(chan struct{}, maxBegins) })
	return l.places
}

func (l *line) leave() { <-l.places }

// takesLock reports whether the request begins a transaction with the write lock.
func (r *request) takesLock() bool {
	immediate := func(s step) bool { return s.verb == verbBegin && strings.Contains(strings.ToUpper(s.sql), "IMMEDIATE") }
	return r.begins && (!onlyReads(r.steps) || slices.ContainsFunc(r.steps, immediate))
}
