package scheduler

import (
	"slices"
	"time"
)

type state uint8

const (
	resting state = iota
	ready         // in a ready line
	running       // in a turn
	rerun         // in a turn, and due another
)

// A Slot is all that the scheduler knows of a database. It is guarded by Options.Lock, and must not be copied.
type Slot[D any, C Call] struct {
	Database D
	// Bulk says that its next call is likely bulk work, and InTransaction that one has its write lock. Its turn sets both before EndTurn.
	Bulk, InTransaction bool

	state     state
	openness  openness
	wentAhead uint8 // for so many turns on end
	readyAt   time.Duration
	inbox     []C // for the next turn
	gathered  []C // for the next burst; fewer than FullTurn
	backlog   int // calls that the last turn has left in its queue
	diskCost  diskCost

	overlapUntil, interactiveUntil time.Duration // see overlapMemory
	turnBegan, takeOverEnd         time.Duration
	thread                         *Thread // of its latest turn
}

// Resting reports whether the database is neither in a turn nor waiting for one.
func (s *Slot[D, C]) Resting() bool { return s.state == resting }

// Queued counts the calls that wait for its next turn.
func (s *Slot[D, C]) Queued() int { return len(s.inbox) + s.backlog }

// Add gives a call to its next turn, which the caller must schedule.
func (s *Slot[D, C]) Add(call C) { s.inbox = append(s.inbox, call) }

// Inbox returns a copy of the calls that have come since its last turn began.
func (s *Slot[D, C]) Inbox() []C { return slices.Clone(s.inbox) }

// Overtaken says that of the first so many calls of the Inbox only some are left, and how many the turn still has queued.
func (s *Slot[D, C]) Overtaken(first int, left []C, backlog int) {
	s.inbox, s.backlog = slices.Replace(s.inbox, 0, first, left...), backlog
}

// Schedule sees to it that a database gets a turn that begins after now. The caller then kicks the host.
func (s *Scheduler[D, C]) Schedule(slot *Slot[D, C], now time.Duration) {
	switch slot.state {
	case resting:
		if slot.openness == shut && slot.Queued() > 0 && !s.closed {
			s.ScheduleOpening(slot, now)
			return
		}
		if s.ready.len() == 0 {
			s.lateness.caughtUp = now
		}
		slot.state, slot.readyAt = ready, now
		s.ready.push(slot, now)
	case running:
		slot.state = rerun
	}
}
