// Package cycle decides which files are checkpointed next, and forecasts with what share of the writes the
// checkpoints would keep up. It has no state, clock or I/O.
//
// The log is freed from its old end. So it gives nothing back until all the oldest files have had their checkpoints,
// which on a slow disk takes minutes, and how full it is warns too late. Two rules make its room last:
//
//	Each file is checkpointed as late as the log allows, since many changes to a page then share one write.
//	The log may grow only so fast that each file's turn comes before the log is full behind it, at the
//	speed at which this disk has been doing checkpoints.
//
// [Memory] may bring some files forward, and lower the share further.
package cycle

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/overload"
)

const (
	// If many files come due together, they begin early enough to need no more than hurry times the average pace.
	// Fewer than fewFiles need not begin long before they are due.
	hurry, fewFiles = 1.25, 16
	// margin allows for a file that costs more than was thought, and for checkpoints that free memory.
	margin = 1.5
	// Checkpoints that give way to clients say little about the disk. So those that are late first
	// stop doing that, and writes are refused only if they are still late after patience.
	patience = 10 * time.Second
	// If less than this share fits, giving way to clients does not explain it.
	farBehind = 0.5
	// A log whose room would last for ample is not short of it, however full it is.
	ample = 40 * time.Second
)

// A File waits for a checkpoint.
type File struct {
	// Age is how far the log has grown since its oldest change.
	Age int64
	// Cost is about the bytes that its checkpoint would read and write.
	Cost float64
}

// Facts are what a [Plan] is made from. Ages are in bytes of the log.
type Facts struct {
	// Files has the oldest first.
	Files []File
	// Each should be done by the age Due. At the age Full the log takes no writes. Owed is the greatest age that
	// waits for a checkpoint, be it under way.
	Due, Full, Owed int64
	// Offered is the bytes a second by which the log would grow if no write were refused.
	Offered float64
	// Running is the cost of the checkpoints that are under way, and Speed the cost that the disk has done in a
	// second, or zero.
	Running, Speed float64
	// LateFor is for how long every plan has been late.
	LateFor time.Duration
}

// A Plan holds until the files are looked at again. The zero Plan is not one: see [Idle].
type Plan struct {
	// Begin is how many of the oldest files must begin now.
	Begin int
	// Late says that some file will not be done in time. Checkpoints then go on without a pause, and give way to nobody.
	Late bool

	overload.Forecast
}

// Idle is the plan of a node that has no file to checkpoint.
var Idle = Plan{Forecast: overload.Forecast{Fits: 1}}

// Decide makes a plan.
func Decide(f Facts) Plan {
	share := func(age int64, seconds float64) float64 {
		return float64(max(f.Full-age, 0)) / max(max(f.Offered, 1)*seconds, 1)
	}
	seconds := func(cost float64) float64 {
		if f.Speed == 0 {
			return 0
		}
		return margin * cost / f.Speed
	}
	work := f.Running
	p := Plan{Begin: f.mustBegin()}
	p.Fits, p.Lasts = share(f.Owed, seconds(work)), share(f.Owed, ample.Seconds())
	for _, file := range f.Files {
		work += file.Cost
		p.Fits = min(p.Fits, share(file.Age, seconds(work)))
	}
	// Until the oldest is due, checkpoints are slow on purpose.
	overdue := f.LateFor >= patience
	p.Late = p.Fits < 1 && (f.Owed > f.Due || overdue)
	p.Binds = p.Late && overdue
	return p
}

// mustBegin counts the oldest files that must begin now, for each to be done before it is due.
func (f Facts) mustBegin() (n int) {
	var total float64
	for _, file := range f.Files {
		total += file.Cost
	}
	// growth is how far the log may grow while a file is checkpointed, at the highest pace.
	growth := func(file File) float64 { return float64(f.Due) / hurry * min(file.Cost/total, 1.0/fewFiles) }
	var work float64
	overdraft := -1.0 // how far it has grown beyond where the next should have begun
	for _, file := range f.Files {
		work += growth(file)
		overdraft = max(overdraft, float64(file.Age-f.Due)+work)
	}
	for ; n < len(f.Files) && overdraft >= 0; n++ {
		overdraft -= growth(f.Files[n])
	}
	return n
}

// FarBehind reports whether the disk is too slow for the load, even if nothing is refused for that yet.
func (p Plan) FarBehind() bool { return p.Fits < farBehind }

// LogFirst reports whether the oldest files go before those that would free most memory. Those come up again and
// again, and the oldest may free none, so neither may have the disk to itself.
func (p Plan) LogFirst(r overload.Rations) bool { return p.Late && p.Fits <= r.Memory }

// Relief ranks a file that has so much memory to free. With the least work for the disk in all, each is checkpointed
// when the memory that it has taken, times how long for, is the same multiple of its cost.
func (f File) Relief(footprint int64) float64 { return float64(footprint) * float64(f.Age) / f.Cost }
