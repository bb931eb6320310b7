package pace

import (
	"math"
	"sync/atomic"
	"time"
)

// Collecting is set while a process of one CPU collects its garbage. Work that can wait should leave it the time.
var Collecting atomic.Bool

// Share returns the part of the CPU that is left to work which can wait, and must have least of it whatever the load.
func (p *Pace) Share(least float64) float64 { return math.Pow(least, p.Shortage()) }

// Such work saves up a Quantum at most, or mostSaved while it waits for a long round to end.
const Quantum, mostSaved = time.Millisecond, 8 * time.Millisecond

// It comes in lumps of a few tenths of a second. So while calls wait, it puts up to mostDeferred of its share off until they do not.
const mostDeferred = 60 * time.Millisecond

// An Allowance holds some work between two shares of the CPU. That runs between rounds up to the Most, and beside them as
// far as it would otherwise not have the Least.
type Allowance struct {
	Least, Most float64
	// GivesWay says that calls are waiting for the CPU.
	GivesWay bool

	// The work has had so much less than each. Only saved can be negative.
	owed, saved time.Duration
	earnedAt    time.Duration
	// overdue is set from when a whole Quantum is owed until none is.
	overdue bool
}

// Earn adds the shares of the time since it was last called, through which some of the work may have waited.
func (a *Allowance) Earn(now time.Duration, waited bool) {
	elapsed, most := float64(now-a.earnedAt), max(a.owed, Quantum)
	if waited {
		most = mostSaved + mostDeferred
	} else if a.owed > mostSaved { // or the next lump could put nothing off
		most = max(a.owed-time.Duration(elapsed*a.Least), mostSaved)
	}
	a.owed = min(a.owed+time.Duration(elapsed*a.Least), most)
	a.saved = min(a.saved+time.Duration(elapsed*a.Most), max(a.owed, Quantum))
	a.earnedAt, a.overdue = now, a.overdue || a.owed >= Quantum
}

// Spend takes time that the work has used.
func (a *Allowance) Spend(used time.Duration) {
	a.owed, a.saved = max(a.owed-used, 0), a.saved-used
	a.overdue = a.overdue && a.owed > 0
}

// Allows reports whether the work may go on.
func (a *Allowance) Allows(inRound bool) bool {
	if a.GivesWay {
		return a.saved > 0 && a.owed >= mostDeferred
	}
	return a.saved > 0 && (a.overdue || !inRound)
}
