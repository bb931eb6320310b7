package scheduler

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler/timeshare"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// Each processor has so many places for reads that take over a second.
const placesPerCPU = 16

// ReaderThreads is how many threads of low priority run at once. Each holds one of the Go
// runtime's processors even while the kernel keeps it waiting, so the process needs that many more.
func ReaderThreads() int { return int(math.Ceil(machine.CPUs())) }

// ErrTooManyReads refuses a read that could not be served soon.
var ErrTooManyReads = timeshare.ErrBusy

// errTooLow ends a run on a thread that other programs have begun to starve, and that cannot be raised.
var errTooLow = errors.New("the read needs another thread")

// A Read runs outside its database's turns, on a snapshot.
type Read struct {
	timeshare.Arrival
	// Unwanted returns an error once nobody waits for it. It may be nil.
	Unwanted func() error
	// OnLong is called as it proves long, and Charge with the processor time that it uses.
	OnLong func()
	Charge func(time.Duration)
	// Restart prepares it to run again from its start. It is nil if it cannot.
	Restart func()
}

// A ReadPacer holds a read's thread to what package timeshare allows it. It needs no lock.
type ReadPacer struct {
	read              Read
	place             *timeshare.Read
	crowded           func() bool
	thread            *Thread
	lowered, hadPlace bool
	clock             time.Duration // the thread's, when it was last read
}

// Reads counts those that run or wait. It needs no lock.
func (s *Scheduler[D, C]) Reads() int { return s.reads.Len() }

// ForeseeRead is [timeshare.Scheduler.Foresee]. It needs no lock.
func (s *Scheduler[D, C]) ForeseeRead(a timeshare.Arrival) (known, busy bool) {
	return s.reads.Foresee(a)
}

// AdmitRead waits, without the lock, for a read's first turn among the reads. [ReadPacer.Run] must follow.
func (s *Scheduler[D, C]) AdmitRead(r Read) (*ReadPacer, error) {
	place, err := s.reads.Join(r.Arrival)
	if err != nil {
		return nil, err
	}
	return &ReadPacer{read: r, place: place, crowded: s.options.Crowded}, nil
}

// Run does the work on a thread that can be lowered, and that does nothing else. work must return the error of Pace.
func (p *ReadPacer) Run(work func() error) (err error) {
	done := make(chan time.Duration)
	run := func() {
		p.thread, p.lowered = LockThread(), false
		defer p.thread.Release()
		p.thread.LowerIfBusy(niceness(ReaderNiceness, p.crowded)) // one long function would never call Pace
		p.clock = p.thread.Time()
		err = work()
		done <- p.lap()
	}
	go run()
	used := <-done
	if err == errTooLow {
		p.read.Restart()
		p.read.Restart = nil
		go run()
		used += <-done
	}
	p.hadPlace = p.place.Leave(used)
	return err
}

// HadPlace reports, after Run, whether the read was one of the few that may take long.
func (p *ReadPacer) HadPlace() bool { return p.hadPlace }

// lap returns the processor time used since the last lap.
func (p *ReadPacer) lap() time.Duration {
	before := p.clock
	p.clock = p.thread.Time()
	used := p.clock - before
	if p.read.Charge(used); p.lowered {
		machine.NoteBackground(used)
	}
	return used
}

// Pace is for the work to call every millisecond or so. It returns when that may go on.
func (p *ReadPacer) Pace() error {
	used, niceness := p.lap(), niceness(ReaderNiceness, p.crowded)
	if p.read.Unwanted != nil {
		if err := p.read.Unwanted(); err != nil {
			p.place.Drop()
			return err
		}
	}
	if p.read.Restart != nil && p.thread.lowerThan(niceness) {
		return errTooLow
	}
	if !p.lowered && !p.place.Quick(used) {
		p.read.OnLong()
		p.lowered = true
		p.thread.lower(niceness)
	}
	return p.place.Yield(used)
}

// Wait lets other reads run while this one waits for the disk.
func (p *ReadPacer) Wait(read func() error) error {
	p.place.StandAside()
	return cmp.Or(read(), p.Pace())
}
