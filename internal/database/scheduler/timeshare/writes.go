package timeshare

import (
	"slices"
	"sync"
	"time"
)

const (
	// writeTurn is processor time. The oldest write's turn is as long as those of all others together that are older than
	// lateAfter, up to oldestWeight times.
	writeTurn, lateAfter, oldestWeight = 16 * time.Millisecond, 2 * time.Second, 3
	// A write that has been silent for silentAfter, as inside one function, keeps its thread but not its slot.
	silentAfter = 100 * time.Millisecond
)

// Writes has long writes take turns, as few at once as there are processors. Every other turn goes to the oldest, so
// that some finish however many there are. The rest go alternately to the one that has had least, so that a brief write
// ends soon, and to the one that has waited longest, so that brief ones starve nobody. It is safe for concurrent use.
type Writes struct {
	slots int
	full  func(waiting int) bool

	mu        sync.Mutex
	line      []*Write // oldest first
	running   []*Write // those that have a slot
	turns     int      // that have begun
	reviewing bool     // a review is scheduled
}

// NewWrites returns a line in which so many run at once. full says whether those that wait leave no room for another.
func NewWrites(slots int, full func(waiting int) bool) *Writes {
	return &Writes{slots: slots, full: full}
}

// A Write belongs to one goroutine. Its fields are guarded by Writes.mu.
type Write struct {
	q                 *Writes
	used, turnEnd     time.Duration
	joinedAt, heardAt time.Time
	waiting           bool
	// While it waits, it is refused at deadline unless it is among the oldest, and woken once ended says so.
	deadline time.Time
	ended    func() bool
	woken    chan bool // false if it is refused
}

// Join adds a write, which must Leave. Any goroutine may call ended. If the line is full, the youngest that waits is
// refused to make room: that one has proved long, and the new one may be brief.
func (q *Writes) Join(ended func() bool) *Write {
	w := &Write{q: q, joinedAt: time.Now(), ended: ended, woken: make(chan bool, 1)}
	q.locked(func() {
		for i := len(q.line) - 1; i >= q.slots && q.full(len(q.line)-q.slots); i-- {
			if other := q.line[i]; other.waiting {
				other.wake(false)
				q.line = slices.Delete(q.line, i, i+1)
			}
		}
		q.line = append(q.line, w)
	})
	return w
}

// Yield reports the processor time used since the last report. If that ends the write's turn, it waits for the next.
// It returns false if that takes longer than patience, unless the write is one of the oldest, which always go on.
func (w *Write) Yield(used, patience time.Duration) bool {
	var waits bool
	w.q.locked(func() {
		w.used, w.heardAt = w.used+used, time.Now()
		if waits = w.used >= w.turnEnd; waits {
			w.vacate()
			w.waiting, w.deadline = true, w.heardAt.Add(patience)
		}
	})
	return !waits || <-w.woken
}

// StandAside lets another write run while this one waits for something else. It keeps the rest of its turn.
func (w *Write) StandAside() { w.q.locked(w.vacate) }

// Leave ends the write.
func (w *Write) Leave() {
	w.q.locked(func() {
		w.vacate()
		w.q.line = w.outOf(w.q.line)
	})
}

func (w *Write) outOf(writes []*Write) []*Write {
	return slices.DeleteFunc(writes, func(other *Write) bool { return other == w })
}

func (w *Write) vacate() { w.q.running = w.outOf(w.q.running) }

func (w *Write) wake(goesOn bool) {
	w.waiting = false
	w.woken <- goesOn
}

// locked makes a change, and then fills the free slots.
func (q *Writes) locked(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for change(); len(q.running) < q.slots && q.startTurn(); {
	}
	if !q.reviewing && len(q.line) > q.slots {
		q.reviewing = true
		time.AfterFunc(reviewEvery, func() { q.locked(q.review) })
	}
}

// startTurn reports whether a write was waiting.
func (q *Writes) startTurn() bool {
	var next *Write
	for _, w := range q.line {
		if w.waiting && (next == nil || q.turns%4 == 0 && w.used < next.used ||
			q.turns%4 == 2 && w.heardAt.Before(next.heardAt)) {
			next = w
		}
	}
	if next == nil {
		return false
	}
	now, late := time.Now(), 0
	for q.turns%2 == 1 && late < min(oldestWeight, len(q.line)-q.slots) && now.Sub(q.line[q.slots+late].joinedAt) > lateAfter {
		late++
	}
	next.turnEnd, next.heardAt = next.used+time.Duration(max(late, 1))*writeTurn, now
	q.running = append(q.running, next)
	q.turns++
	next.wake(true)
	return true
}

// review acts on the passing of time.
func (q *Writes) review() {
	now := time.Now()
	q.reviewing = false
	q.running = slices.DeleteFunc(q.running, func(w *Write) bool { return now.Sub(w.heardAt) >= silentAfter })
	for i, w := range q.line {
		switch {
		case !w.waiting:
		case w.ended():
			w.wake(true)
		case i >= q.slots && now.After(w.deadline):
			w.wake(false)
		}
	}
}
