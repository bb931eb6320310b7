package database

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
)

// A turn costs much the same for one call as for several: cold caches, a diff, and an entry in
// three logs. So while the CPU is short, a busy database's first call waits a moment for
// others. That spends latency where it buys capacity, and none on a node that has CPU to spare.
const (
	// That wait grows from nothing to maxCoalesce as the share of the CPU that is in use grows
	// from coalesceFrom to coalesceFully. Coalescing lowers that share in turn. Longer rounds
	// buy the same for less latency, so package pace begins sooner.
	maxCoalesce                 = 50 * time.Millisecond
	coalesceFrom, coalesceFully = 0.85, 0.96
	// fullTurn calls need not wait for more.
	fullTurn = 12
	// Only a database whose calls have overlapped within overlapMemory coalesces them. A client
	// that waits for each reply would gain nothing. Nor would transactions, which cannot share a turn.
	overlapMemory = 2 * time.Second

	usageWindow = 100 * time.Millisecond
)

// coalescer is guarded by Manager.mu.
type coalescer struct {
	tenants  []*tenant // some may have had their turn for another reason
	interval time.Duration

	// usage is the recent share of the CPU, or of the workers' or the rounds' time if that is higher.
	usage            float64
	measuredAt       time.Duration
	cpu              machine.Meter
	inTurns          time.Duration
	turns, lateTurns int // since measuredAt
}

// enqueue sees to it that t gets a turn for a call that has just arrived. The caller holds mu.
func (m *Manager) enqueue(t *tenant, now time.Duration) {
	if t.calls.Load() > 1 {
		t.overlapUntil = now + overlapMemory
	}
	if t.inTransaction {
		t.interactiveUntil = now + overlapMemory
	}
	worthwhile := m.coalescer.interval > 0 && now < t.overlapUntil && now >= t.interactiveUntil &&
		len(t.inbox) < fullTurn
	switch {
	case worthwhile && t.state == resting:
		t.state, t.coalesceFrom = coalescing, now
		m.coalescer.tenants = append(m.coalescer.tenants, t)
	case !worthwhile || t.state != coalescing:
		m.schedule(t, now)
	}
}

// endCoalescing schedules the tenants that have waited long enough. The caller holds mu.
func (m *Manager) endCoalescing(now time.Duration) {
	g := &m.coalescer
	g.measure(now, m.options.Workers, m.host.LoopShare())
	g.tenants = slices.DeleteFunc(g.tenants, func(t *tenant) bool {
		if t.state == coalescing && now >= t.coalesceFrom+g.interval {
			m.schedule(t, now)
		}
		return t.state != coalescing
	})
	if len(g.tenants) > 0 {
		m.reminder.Reset(roundWait)
	}
}

func (g *coalescer) measure(now time.Duration, workers int, loopShare float64) {
	elapsed := now - g.measuredAt
	if elapsed < usageWindow {
		return
	}
	foreground, _ := g.cpu.Shares(elapsed) // long reads take only what is left
	busy := max(foreground, float64(g.inTurns)/float64(elapsed)/float64(workers), loopShare)
	// What other programs or a hypervisor take of the CPU shows only in turns that begin late.
	busy = max(busy, float64(2*g.lateTurns)/float64(max(1, g.turns)))
	g.turns, g.lateTurns = 0, 0
	g.usage += (min(1, busy) - g.usage) / 4
	g.measuredAt, g.inTurns = now, 0
	shortage := (g.usage - coalesceFrom) / (coalesceFully - coalesceFrom)
	g.interval = time.Duration(min(max(shortage, 0), 1) * float64(maxCoalesce))
}
