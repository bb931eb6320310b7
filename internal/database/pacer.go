package database

import (
	"cmp"
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/timeshare"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// errTooLow ends a run on a thread that other programs have begun to starve, and that cannot be raised.
var errTooLow = errors.New("the read needs another thread")

// A pacer holds a reader's thread to what the scheduler allows it.
type pacer struct {
	read    *timeshare.Read
	thread  *thread
	metrics *metrics
	meter   *meter
	onLong  func()
	options *Options
	// mayRestart says that the call needs nothing of its connection.
	mayRestart bool
	lowered    bool
	clock      time.Duration // the thread's, when it was last read
}

// lap returns the processor time used since the last lap.
func (p *pacer) lap() time.Duration {
	before := p.clock
	p.clock = threadTime(p.thread.id)
	used := p.clock - before
	p.meter.cpu.Add(int64(used))
	if p.metrics.readTime.Add(used.Seconds()); p.lowered {
		machine.NoteBackground(used)
	}
	return used
}

func (p *pacer) pace() error {
	used, niceness := p.lap(), p.options.niceness(readerNiceness)
	if p.mayRestart && p.thread.lowerThan(niceness) {
		return errTooLow
	}
	if !p.lowered && !p.read.Quick(used) {
		p.onLong()
		p.lowered = true
		p.thread.lower(niceness)
	}
	return p.read.Yield(used)
}

// wait lets other reads run while this one waits for the disk.
func (p *pacer) wait(work func() error) error {
	p.read.StandAside()
	return cmp.Or(work(), p.pace())
}
