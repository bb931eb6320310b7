// Package load owns the measure of how hard clients are working a node and its cell, and the pace
// that this leaves for work in the background.
package load

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const (
	// ActiveFor is how long after a client's last call a group counts as active.
	ActiveFor = 5 * time.Second

	// A node is busy while busyGroups of its groups are written in each window.
	window     = 4 * loop.Tick
	busyGroups = 16

	// A CPU has time to spare while less than spareBelow percent of it is in use. Beyond that, calls
	// begin to wait for it, and from shortAbove on it has nothing left to make up for a hitch.
	spareBelow, shortAbove = 70, 82
	// These multiply the base rate of background work on such CPUs.
	sparePace, shortPace = 2.5, 0.6
)

// Cell tells of the other nodes.
type Cell interface {
	// AnyBusy reports whether some peer says that it is busy.
	AnyBusy() bool
}

// Meter measures one node.
type Meter struct {
	loop *loop.Loop
	cell Cell

	// writers counts the groups with a client's entry in the current window, which ends at
	// windowEnd; lastWriters is the count of the one before.
	writers, lastWriters int
	windowEnd            time.Duration
	// calls counts those that this node has run in the current window.
	calls uint64
	usage wire.Usage
}

// NewMeter returns the meter of a quiet node.
func NewMeter(l *loop.Loop, cell Cell) *Meter { return &Meter{loop: l, cell: cell} }

// Tick closes the window when it is time to.
func (m *Meter) Tick() {
	if now := m.loop.Now(); now >= m.windowEnd {
		elapsed := now - m.windowEnd + window
		m.usage.Calls, m.calls = m.calls*uint64(time.Second)/uint64(elapsed), 0
		m.lastWriters, m.writers, m.windowEnd = m.writers, 0, now+window
	}
}

// NoteWrite counts a client's entry in a group whose last one came at previous.
func (m *Meter) NoteWrite(previous time.Duration) {
	if previous < m.windowEnd-window {
		m.writers++
	}
}

// NoteCalls counts calls that this node has run.
func (m *Meter) NoteCalls(calls uint64) { m.calls += calls }

// NoteCPU records what share of the node's CPU was in use lately.
func (m *Meter) NoteCPU(share float64) { m.usage.CPU = uint64(100 * share) }

// Usage returns what the node tells its peers.
func (m *Meter) Usage() wire.Usage { return m.usage }

// Writing reports whether any group is being written.
func (m *Meter) Writing() bool { return m.lastWriters > 0 }

// Busy reports whether so many groups are being written that batching them pays.
func (m *Meter) Busy() bool { return m.lastWriters >= busyGroups }

// CellBusy reports whether this node or a peer serves enough writes to be worth sparing.
func (m *Meter) CellBusy() bool { return m.Busy() || m.cell.AnyBusy() }

// Earn tops up the pace of some background work. While clients are busy it gets base bytes a
// second, more from a CPU that has time to spare, and from any enough to end whatever the load.
// On a quiet cell nothing is paced.
func (m *Meter) Earn(p *rate.Pace, base float64, on wire.Usage) {
	aim := 1.0
	if on.CPU < spareBelow {
		aim = sparePace
	} else if on.CPU > shortAbove {
		aim = shortPace
	}
	p.Earn(m.loop.Now(), base, aim, m.CellBusy())
}
