package scheduler

import "time"

// A database's first turn under a leadership opens it, which costs as much as ten other turns. A node that takes over or
// wakes up has hundreds of those at once. In one line with the rest they would make every call late, and the clients would
// answer that with a storm of new connections. So they wait in a line of their own, and get the time that the others leave.
const (
	// While others are ready, one goes ahead in each openEvery, or sooner while fewer than fewOpenings wait.
	openEvery, fewOpenings = 5 * time.Millisecond, 64
	// Most of them wait for the disk, and then all want the processor back. So while openingTurns turns are detached,
	// only one begins in each heldEvery.
	openingTurns, heldEvery = 12, 10 * time.Millisecond
	// Their wait is no sign of overload until it passes openingGrace.
	openingGrace = 2 * time.Second
)

// openings are the databases that wait for such a turn, and are not in a ready line yet.
type openings[D any, C Call] struct {
	line     Queue[*Slot[D, C]]
	underWay int // those that have left it, and whose turn has not ended
	fedAt    time.Duration
	reminder *time.Timer // asks for a round while any waits
}

// openness says where a database is on its way to being open.
type openness uint8

const (
	open    openness = iota
	shut             // its next turn with a call will open it
	opening          // that turn is under way
)

// lag is how much longer than is usual the first has waited.
func (o *openings[D, C]) lag(now time.Duration) time.Duration {
	if o.line.Len() == 0 {
		return 0
	}
	return now - o.line.Peek().readyAt - openingGrace
}

// ScheduleOpening is Schedule for a database whose next turn will open it.
func (s *Scheduler[D, C]) ScheduleOpening(slot *Slot[D, C], now time.Duration) {
	if slot.openness == open {
		slot.openness = shut
	}
	if slot.state != resting || s.closed {
		s.Schedule(slot, now)
		return
	}
	slot.state, slot.readyAt = ready, now
	s.openings.line.Push(slot)
}

// Shut says that the turn which is about to end has closed the database.
func (s *Scheduler[D, C]) Shut(slot *Slot[D, C]) {
	s.endOpening(slot)
	slot.openness = shut
}

// Expedite lets a database that is shut have its next turn like any other.
func (s *Slot[D, C]) Expedite() {
	if s.openness == shut {
		s.openness = open
	}
}

// Opening reports whether the database's present turn opens it.
func (s *Slot[D, C]) Opening() bool { return s.openness == opening }

// mayOpen asks because each opening takes its memory long before its turn ends, and any number can be detached.
func (s *Scheduler[D, C]) mayOpen() bool {
	return s.closed || s.options.MayOpen == nil || s.options.MayOpen(s.openings.underWay)
}

func (s *Scheduler[D, C]) beginOpening(slot *Slot[D, C]) {
	slot.openness = opening
	s.openings.underWay++
}

func (s *Scheduler[D, C]) endOpening(slot *Slot[D, C]) {
	if slot.openness == opening {
		slot.openness = open
		s.openings.underWay--
	}
}

// mayBegin reports whether a database that was next in a ready line may have its turn. If not, it waits with the openings.
func (s *Scheduler[D, C]) mayBegin(slot *Slot[D, C]) bool {
	if slot.openness != shut {
		return true
	} else if !s.mayOpen() {
		s.openings.line.Push(slot)
		return false
	}
	s.beginOpening(slot)
	return true
}

// feedOpenings makes the next one ready if it is due, or more while fewer than so many databases are.
func (s *Scheduler[D, C]) feedOpenings(ready int, now time.Duration) {
	for o := &s.openings; o.line.Len() > 0; {
		since, every := now-o.fedAt, openEvery*time.Duration(min(o.line.Len(), fewOpenings))/fewOpenings
		due := since >= every || s.ready.len() < ready
		if s.workers.detached >= openingTurns*max(s.options.Workers, 1) {
			due = since >= heldEvery
		}
		if !due && !s.closed || !s.mayOpen() {
			return
		}
		slot := o.line.Pop()
		s.beginOpening(slot)
		o.fedAt, slot.state = now, resting
		s.Schedule(slot, now)
	}
}

// next reports whether a database is ready for a worker's next turn.
func (s *Scheduler[D, C]) next(now time.Duration) bool {
	s.feed(1, now)
	s.feedOpenings(1, now)
	return s.ready.len() > 0
}
