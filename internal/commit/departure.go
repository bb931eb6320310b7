package commit

import "sync/atomic"

// A Departure is a replica that its group has removed, and whose log stays readable until the consumer allows it to go.
type Departure struct {
	Group   uint64
	allowed atomic.Bool
}

// Allow says that the consumer has taken what it needs.
func (d *Departure) Allow() { d.allowed.Store(true) }

// Allowed reports whether it has.
func (d *Departure) Allowed() bool { return d.allowed.Load() }

// Depart tells the consumer of one.
func (b *Buffer) Depart(group uint64) *Departure {
	b.mu.Lock()
	defer b.mu.Unlock()
	d := &Departure{Group: group}
	b.departures = append(b.departures, d)
	ring(b.departing)
	return d
}

// Departing receives after any number of calls to Depart.
func (b *Buffer) Departing() <-chan struct{} { return b.departing }

// TakeDepartures returns those since its last call.
func (b *Buffer) TakeDepartures() (departures []*Departure) {
	b.mu.Lock()
	defer b.mu.Unlock()
	departures, b.departures = b.departures, nil
	return departures
}
