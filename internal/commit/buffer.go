package commit

import (
	"sync"
	"time"
)

// LatestStamp is how long after its proposal a change may be dated. A leader that was held up learns of its last commit
// only after a successor has acknowledged later writes. So with right clocks, stamps fall by no more than this.
const LatestStamp = 200 * time.Millisecond

// A Buffer takes changes from the engine's loop to a consumer, and never makes the loop wait for that.
// Once it has reached its limit it drops them, which the consumer sees from the positions.
type Buffer struct {
	limit              int64
	halfFull           func()
	pressed, departing chan struct{}

	mu         sync.Mutex
	runs       []*Run
	latest     map[uint64]*Run // by group
	size       int64
	departures []*Departure
}

// NewBuffer returns a buffer of about limit bytes, which one large change may exceed. It calls halfFull,
// which must not block, when it had better be emptied.
func NewBuffer(limit int64, halfFull func()) *Buffer {
	return &Buffer{
		limit: limit, halfFull: halfFull, latest: map[uint64]*Run{},
		pressed: make(chan struct{}, 1), departing: make(chan struct{}, 1),
	}
}

// Now returns the present, as the Time of a change.
func (b *Buffer) Now() int64 { return time.Now().UnixMicro() }

// Add takes a change that was made to the File and Changed of from. One without a Time has not been acknowledged yet, and
// gets the present, which therefore lies between its request and its answer.
func (b *Buffer) Add(group uint64, name string, from Position, c Change) {
	if c.Time == 0 {
		c.Time = b.Now()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.size >= b.limit {
		return
	}
	r := b.latest[group]
	if r == nil || r.To.Changed != from.Changed {
		r = NewRun(group, name, Position{Index: c.Index - 1, File: from.File, Changed: from.Changed})
		b.runs, b.latest[group] = append(b.runs, r), r
	}
	before := r.Size
	r.Add(c)
	if b.size += r.Size - before; b.size >= b.limit/2 {
		b.halfFull()
	}
}

// HalfFull reports whether it waits to be emptied.
func (b *Buffer) HalfFull() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size >= b.limit/2
}

// Take empties the buffer. Each group's runs are in order.
func (b *Buffer) Take() []*Run {
	b.mu.Lock()
	defer b.mu.Unlock()
	runs := b.runs
	b.runs, b.latest, b.size = nil, make(map[uint64]*Run, len(runs)), 0
	return runs
}

// Press tells the consumer that the log needs the room of changes which are not released yet.
func (b *Buffer) Press() { ring(b.pressed) }

func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// Pressed receives after any number of calls to Press.
func (b *Buffer) Pressed() <-chan struct{} { return b.pressed }
