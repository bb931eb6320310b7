package multiraft

import (
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// While clients are busy, catching up and replay get a base of bytes per second. They get more from
// CPUs that have time to spare, and enough from any to end whatever the load. On a quiet cluster
// nothing is paced. The bases are in Limits.Chunk, so 12, 48 and 56 MiB/s by default.
const (
	// supplyBase is what a node may pull from one peer, and pullBase from all together. A node
	// that was away gains on its leaders only by what it pulls beyond what they write.
	supplyBase, pullBase = 24, 96
	// replayBase is the entries that are read back from the log into their files.
	replayBase = 112

	// A CPU has time to spare while less than spareBelow percent of it is in use. Beyond that, calls
	// begin to wait for it, and from shortAbove on it has nothing left to make up for a hitch.
	spareBelow, shortAbove = 70, 82
	sparePace, shortPace   = 2.5, 0.6
)

func (e *Engine) earn(p *rate.Pace, base float64, u wire.Usage) {
	aim := 1.0
	if u.CPU < spareBelow {
		aim = sparePace
	} else if u.CPU > shortAbove {
		aim = shortPace
	}
	p.Earn(e.now, base*float64(e.limits.Chunk), aim, e.cellBusy())
}

// NoteCPU tells the engine what share of the node's CPU was in use lately.
func (e *Engine) NoteCPU(share float64) { e.counters.usage.CPU = uint64(100 * share) }

// mayReplay reports whether a replay that nobody waits for may start. It yields to those that
// somebody does wait for, but not so long that the log fills.
func (e *Engine) mayReplay(g *group) bool {
	e.earn(&e.replays, replayBase, e.counters.usage)
	return e.logFilling() || e.holdsLogBack(g) ||
		e.replays.HasCredit() && (len(e.hurried.groups) == 0 || e.files.working == 0)
}

// holdsLogBack reports whether the log will fill unless g's file is soon replayed and synced.
func (e *Engine) holdsLogBack(g *group) bool { return g.log.Age() > e.limits.Log*5/8 }

// replayRank orders replays: first to free the log, then those that clients may want, then by age.
func (e *Engine) replayRank(g *group) int64 {
	return g.log.Age() + int64(bit(e.holdsLogBack(g) || e.active(g)))*e.limits.Log
}

// pullRate is the base of all pulls together. The last of the log is left to replicas that are
// level: once it is full they fall behind too, and all that is pulled is dropped.
func (e *Engine) pullRate() float64 {
	if e.log.Size() > e.limits.Log*15/16 {
		return pullBase / 16
	}
	return pullBase
}
