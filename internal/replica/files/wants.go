package files

import (
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/replica/files/cycle"
)

// This is how the scheduler sees one file.

func (f *File) behind() bool           { return f.fed < f.log.Applied() }
func (f *File) changedSinceBase() bool { return f.lastDelta > f.log.Base() }
func (f *File) tooLarge() bool         { return f.pending > 0 && f.s.memory.TooLarge(f.footprint) }

func (f *File) idleFor() time.Duration {
	return f.s.loop.Since(max(f.usedAt, f.owner.ActiveAt()))
}

func (f *File) workable() bool {
	return f.job == noJob && f.capturedUntil == 0 && f.fedOn() && f.running() && f.s.loop.Now() >= f.retryAt
}

func (f *File) owesCheckpoint() bool {
	return f.fedOn() && f.running() && (f.changedSinceBase() || f.behind())
}

func (f *File) wantsReplay() bool {
	return f.recovered() || f.behind() && f.mayFeed() && !f.tooLarge()
}

// wantsRelief reports whether a checkpoint should not wait for its turn.
func (f *File) wantsRelief() bool {
	pressed := f.tooLarge() || f.pending > 0 && (f.s.memory.Pressed() || f.store.OwesMemory())
	return (f.probed() || f.failures > 0 || pressed) && f.mayCheckpoint()
}

// reliefRank orders those.
func (f *File) reliefRank() float64 {
	if f.probed() || f.failures > 0 || f.tooLarge() || f.store != nil && f.store.OwesMemory() {
		return math.Inf(1)
	}
	return cycle.File{Age: f.log.Age(), Cost: f.cost()}.Relief(f.footprint)
}

// cost is about the bytes that a checkpoint would read and write. A leader has the changed pages in
// memory, and so has an heir. Another follower reads them from its hot file, or until it has one from all over name.db.
func (f *File) cost() float64 {
	if f.owner.Role() == Leader {
		return float64(fixedCost + max(f.unfolded, f.footprint-f.pending))
	}
	if f.standsBy() {
		return float64(fixedCost + f.unfolded)
	}
	const hotShare, readPerPending = 4, 64
	return float64(fixedCost + 2*f.unfolded + min(max(f.size-hotShare*f.unfolded, 0), readPerPending*f.pending))
}
