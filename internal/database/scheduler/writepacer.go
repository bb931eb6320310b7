package scheduler

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler/timeshare"
)

// longWrite is the processor time from which a call in a turn takes turns with other databases' long calls.
const longWrite = 8 * time.Millisecond

// A Write is a call that runs in its database's turn.
type Write interface {
	// Ended reports whether it should stop waiting for the processor. Any goroutine may ask.
	Ended() bool
}

// A WritePacer holds one Write to its share of the processor. What that waits, in the line or in the kernel, is
// excused for as long as its patience lasts. After that it is refused, unless it is the oldest. It belongs to the turn.
type WritePacer struct {
	write    Write
	thread   *Thread
	now      func() time.Duration
	line     *timeshare.Writes
	place    *timeshare.Write // nil until the call is a long one
	patience time.Duration
	// The clock and the thread's time, as last read. Both are zero until the first Pace.
	at, clock time.Duration
	// waitedElsewhere says that it has since waited for the disk or for memory.
	waitedElsewhere bool
}

// BeginWrite needs no lock. [WritePacer.End] must follow.
func (s *Scheduler[D, C]) BeginWrite(w Write, thread *Thread, patience time.Duration) WritePacer {
	return WritePacer{write: w, thread: thread, now: s.options.Now, line: s.writes, patience: patience}
}

// End gives up the call's place, if it has one.
func (p *WritePacer) End() {
	if p.place != nil {
		p.place.Leave()
	}
	*p = WritePacer{}
}

// Extend gives the call more patience.
func (p *WritePacer) Extend(patience time.Duration) { p.patience += patience }

// Pace is for the call's thread to call every millisecond or so. It returns how long the call has waited for the
// processor since the last time, and whether it may go on.
func (p *WritePacer) Pace() (waited time.Duration, goesOn bool) {
	now, clock := p.now(), CurrentThreadTime()
	if p.at == 0 {
		p.at, p.clock = now, clock
	}
	used := clock - p.clock
	if p.place == nil {
		if used < longWrite || used < p.thread.grace(longWrite) {
			return 0, true
		}
		p.place = p.line.Join(p.write.Ended)
	}
	var preempted time.Duration
	if !p.waitedElsewhere {
		preempted = max(min(now-p.at-used, p.patience), 0)
	}
	goesOn = p.place.Yield(used, p.patience-preempted)
	p.at, p.clock, p.waitedElsewhere = p.now(), clock, false
	waited = preempted + p.at - now
	p.patience -= waited
	return waited, goesOn
}

// StandAside comes before a wait for the disk or for memory, which another write may be holding.
func (p *WritePacer) StandAside() {
	if p.waitedElsewhere = true; p.place != nil {
		p.place.StandAside()
	}
}
