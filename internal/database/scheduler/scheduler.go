// Package scheduler decides which of a node's databases runs next, and on which thread. It knows nothing of streams or
// SQL: a database is a [Slot], and its calls are opaque.
//
//	Enqueue ─▶ gathered for a burst ─▶ a slot's inbox ─▶ the ready line ─▶ a worker ─▶ BeginTurn … EndTurn
//	           coalesce.go             slot.go           ready.go          workers.go  turn.go
//
// It guarantees:
//
//  1. A database is in one turn at most, and after Schedule it gets a turn that begins later.
//  2. No turn keeps the other databases waiting for more than a few milliseconds: one that would is detached.
//  3. Long reads and long writes get only the processor time that short calls leave: see the two pacers.
//
// opening.go paces the turns that open a database. signs.go tells a shortage from a burst. Every method needs Options.Lock unless it says
// otherwise. The owner keeps its own state under the same lock, so that a call takes only one.
package scheduler

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/database/scheduler/timeshare"
)

// Host is the loop that calls [Scheduler.RunRound].
type Host interface {
	// Kick asks for a round.
	Kick()
	// Resume goes on with the rounds on a new goroutine.
	Resume()
	// Interactive reports whether a transaction is waiting for the rounds.
	Interactive() bool
	// LoopShare is the part of their time that the rounds are busy.
	LoopShare() float64
}

// A Call is what the scheduler needs to know of one.
type Call interface {
	Arrived() time.Duration
	SeemsToRead() bool
}

// A Runner takes one worker's turns, on databases of type D.
type Runner[D any] interface {
	// TakeTurn must call BeginTurn and EndTurn, and release the lock between them.
	TakeTurn(D)
	// Retire comes as the worker ends, with the lock.
	Retire()
}

// Options configure a Scheduler.
type Options[D any] struct {
	Lock sync.Locker
	Host Host
	// Now reads a clock that never jumps.
	Now func() time.Duration
	// NewRunner is called with the lock for each new worker, and Go starts its goroutine.
	NewRunner func(*Worker) Runner[D]
	Go        func(func())

	// Workers is how many databases may run short calls at once, and LongWrites how many may run long writes.
	Workers, LongWrites int
	// WriteLineFull reports whether so many long writes are too many to keep waiting.
	WriteLineFull func(waiting int) bool
	// MayOpen reports whether there is memory to open a database beside so many that are being opened. Nil is always.
	MayOpen func(underWay int) bool
	// Crowded reports whether other programs compete for the processor.
	Crowded func() bool
	// NoBursts never gathers calls, so that a test or a benchmark does the same on a busy machine. It is off because
	// bursts buy capacity: see journal/decisions/bursts.md.
	NoBursts bool

	// Demotions counts the turns that were detached for being long, and DiskWaits the waits of turns for the disk.
	Demotions, DiskWaits prometheus.Counter
}

// A Scheduler gives turns to databases of type D, which have calls of type C.
type Scheduler[D any, C Call] struct {
	options Options[D]
	closed  bool

	ready     readyLines[D, C]
	coalescer coalescer[D, C]
	openings  openings[D, C]
	workers   workers[D]
	lateness  lateness
	disk      diskQueue

	roundTimer *time.Timer // RunRound's
	reminder   *time.Timer // asks for a round while calls coalesce, or workers run beside the rounds

	// These have their own locks.
	reads  *timeshare.Scheduler
	writes *timeshare.Writes
}

// New returns a Scheduler that has no worker yet.
func New[D any, C Call](o Options[D]) *Scheduler[D, C] {
	s := &Scheduler[D, C]{
		options:    o,
		workers:    workers[D]{idle: make(chan struct{}, 1)},
		roundTimer: time.NewTimer(roundWait),
		reminder:   time.AfterFunc(roundWait, o.Host.Kick),
		reads:      timeshare.New(ReaderThreads(), placesPerCPU*ReaderThreads()),
		writes:     timeshare.NewWrites(o.LongWrites, o.WriteLineFull),
	}
	s.roundTimer.Stop()
	s.openings.reminder = time.AfterFunc(time.Hour, o.Host.Kick)
	s.openings.reminder.Stop()
	return s
}

// Stats is what a Scheduler is doing.
type Stats struct {
	Ready     int // databases that wait for a turn
	Active    int // workers
	Detached  int // turns
	BulkTurns int // ever taken from the line of the bulk work
}

// Stats returns them.
func (s *Scheduler[D, C]) Stats() Stats {
	return Stats{s.ready.len() + s.openings.line.Len(), len(s.workers.active), s.workers.detached, s.ready.bulkTurns}
}

// Close gives each of the slots a turn, with all its calls. The workers end once none is ready.
func (s *Scheduler[D, C]) Close(slots ...*Slot[D, C]) {
	s.closed = true
	s.feedOpenings(0, s.options.Now())
	for _, slot := range slots {
		s.scheduleGathered(slot, s.options.Now())
		s.Schedule(slot, s.options.Now())
	}
	s.stopWorkers()
}
