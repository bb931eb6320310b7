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

	// A CPU has time to spare while it needs less than spareBelow percent. Beyond that it has nothing left to make up
	// for a hitch.
	spareBelow = 80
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
	// shortUntil is longestLull after the CPU was last short.
	shortUntil time.Duration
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
func (m *Meter) NoteCPU(share float64) {
	if m.usage.CPU = uint64(100 * share); m.Short() {
		m.shortUntil = m.loop.Now() + longestLull
	}
}

// Usage returns what the node tells its peers.
func (m *Meter) Usage() wire.Usage { return m.usage }

// Writing reports whether any group is being written.
func (m *Meter) Writing() bool { return m.lastWriters > 0 }

// Busy reports whether so many groups are being written that batching them pays.
func (m *Meter) Busy() bool { return m.lastWriters >= busyGroups }

// CellBusy reports whether this node or a peer serves enough writes to be worth sparing.
func (m *Meter) CellBusy() bool { return m.Busy() || m.cell.AnyBusy() }

// Spare reports whether a node has CPU left for work that no call waits for. That is the one rule by which such work is
// paced: it gets more while this holds, and less while it does not. What the disk has left is the budget's to say.
func Spare(on wire.Usage) bool { return on.CPU < spareBelow }

// Earn tops up the pace of some background work by that rule. On a quiet cell nothing is paced.
func (m *Meter) Earn(p *rate.Pace, b rate.Bounds, on wire.Usage) {
	if m.CellBusy() {
		p.Earn(m.loop.Now(), b, Spare(on))
	} else {
		p.Forgive(m.loop.Now(), b)
	}
}
