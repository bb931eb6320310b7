package host

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// A demand is a set of reasons for a round. Each stage of a round takes its own as it begins, so what
// one stage leaves for a later one causes no further round.
type demand = uint32

const (
	forInbox demand = 1 << iota
	forSQL
	forFlush
	forSockets
	// urgent makes the other reasons so.
	urgent
	// deaf is no reason, but says that none could bring the round forward.
	deaf
)

// An alarm wakes the loop for its next round. Any goroutine may call raise, and the loop the rest.
type alarm struct {
	pace   *pace.Pace
	demand atomic.Uint32
	waiter *poll.Waiter
	// All rounds are urgent until hurryUntil. Nobody can know whether what sockets hold is, before they
	// are read.
	hurryUntil time.Time
	// urgentAt is when a round last began that a transaction had asked for.
	urgentAt time.Time
}

func newAlarm(p *pace.Pace) (*alarm, error) {
	waiter, err := poll.NewWaiter()
	return &alarm{pace: p, waiter: waiter}, err
}

func (a *alarm) raise(d demand) {
	if a.demand.Load()&d == d {
		return
	}
	// Only the first reason, and the first urgency, can bring the round forward.
	if was := a.demand.Or(d); was&^urgent == 0 || d&^was&urgent != 0 {
		a.waiter.Ring()
	}
}

func (a *alarm) take(d demand) { a.demand.And(^d) }

func (a *alarm) raised(d demand) bool { return a.demand.Load()&d != 0 }

// paced returns the earliest time for the round after the one that began then.
func (a *alarm) paced(began time.Time) time.Time {
	return began.Add(a.pace.Round(a.raised(urgent) || began.Before(a.hurryUntil)))
}

// due returns when the round after the one that began then should begin. The engine has the deadline.
func (a *alarm) due(began, deadline time.Time) time.Time {
	if a.raised(^(urgent | deaf)) {
		return a.paced(began)
	}
	if paced := began.Add(a.pace.Round(false)); paced.After(deadline) {
		return paced
	}
	return deadline
}

// begin takes the urgency of the round that begins now.
func (a *alarm) begin(now time.Time) {
	if a.demand.And(^urgent)&urgent != 0 {
		a.urgentAt = now
		a.hurry(now.Add(pace.UrgentFor))
	}
}

// interactiveFor is longer than the gaps between the steps of a busy database's transactions that one node sees.
const interactiveFor = 250 * time.Millisecond

// Interactive reports whether steps of transactions have lately passed through this node. Only runSQL may ask.
func (h *Host) Interactive() bool { return time.Since(h.alarm.urgentAt) < interactiveFor }

func (a *alarm) hurry(until time.Time) {
	if until.After(a.hurryUntil) {
		a.hurryUntil = until
	}
}

// wait returns when that round is due. A source's news is a reason for it.
func (a *alarm) wait(began, deadline time.Time, sources []poll.Source) {
	for {
		now, due := time.Now(), a.due(began, deadline)
		paced := began.Add(a.pace.Round(began.Before(a.hurryUntil)))
		switch {
		case !now.Before(due):
			return
		case now.Before(paced):
			if paced.Before(due) {
				due = paced
			}
			a.demand.Or(deaf)
			a.waiter.Wait(due)
			a.take(deaf)
		case a.waiter.Wait(due, sources...):
			return
		}
	}
}

func (a *alarm) close() { a.waiter.Close() }
