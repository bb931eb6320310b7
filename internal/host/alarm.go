package host

import (
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine/timer"
)

// A demand is a set of reasons for a round. Each stage of a round takes its own as it begins, so what
// one stage leaves for a later one causes no further round.
type demand = uint32

const (
	forInbox demand = 1 << iota
	forSQL
	forFlush
	// urgent makes the other reasons so.
	urgent
)

// A wait of up to preciseWait is for the pace or for the log, and a client feels any excess. A longer
// one is for a tick, and is nearly always cut short, which is cheaper with the runtime's timer.
const preciseWait = 5 * time.Millisecond

// An alarm wakes the loop for its next round. Any goroutine may call raise, and the loop the rest.
type alarm struct {
	pace   *pace.Pace
	demand atomic.Uint32
	raised chan struct{}

	precise  *timer.Timer
	coarse   *time.Timer
	coarseAt time.Time
}

func newAlarm(p *pace.Pace) *alarm {
	return &alarm{pace: p, raised: make(chan struct{}, 1), precise: timer.New(), coarse: time.NewTimer(0)}
}

func (a *alarm) raise(d demand) {
	if a.demand.Load()&d == d {
		return
	}
	// Only the first reason, and the first urgency, can bring the round forward.
	if was := a.demand.Or(d); was&^urgent == 0 || d&^was&urgent != 0 {
		select {
		case a.raised <- struct{}{}:
		default:
		}
	}
}

func (a *alarm) take(d demand) { a.demand.And(^d) }

// due returns when the round after the one that began then should begin. The engine has the deadline.
func (a *alarm) due(began, deadline time.Time) time.Time {
	d := a.demand.Load()
	if d&^urgent != 0 {
		return began.Add(a.pace.Round(d&urgent != 0))
	}
	if paced := began.Add(a.pace.Round(false)); paced.After(deadline) {
		return paced
	}
	return deadline
}

// wait returns when that round is due.
func (a *alarm) wait(began, deadline time.Time) {
	for {
		due := a.due(began, deadline)
		switch wait := time.Until(due); {
		case wait <= 0:
			return
		case wait <= preciseWait:
			a.precise.Set(due)
		case !due.Equal(a.coarseAt):
			a.coarseAt = due
			a.coarse.Reset(wait)
		}
		select {
		case <-a.raised:
		case <-a.precise.C:
		case <-a.coarse.C:
			a.coarseAt = time.Time{}
		}
	}
}

func (a *alarm) close() { a.precise.Close() }
