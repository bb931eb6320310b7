package database

import (
	"bytes"
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A turn costs much the same for one call as for several: cold caches, a diff, and an entry in three
// logs. And it costs less among many others than between other kinds of work. So while the CPU is short,
// the busy databases' calls wait for one burst of turns. That spends latency where it buys capacity, and
// none on a node that has CPU to spare. Calls that do not wait go ahead of a burst. See journal/decisions/bursts.md.
const (
	// Bursts grow from minCoalesce to maxCoalesce apart as the share of the CPU that is in use grows from
	// coalesceFrom to coalesceFully. They lower that share in turn. Package pace begins sooner, or shorter
	// rounds would spend what bursts save.
	minCoalesce, maxCoalesce    = 4 * time.Millisecond, 50 * time.Millisecond
	coalesceFrom, coalesceFully = 0.84, 0.94
	// A read's client often has nine more to send. So it has a turn to itself, until bursts are this far apart.
	readsCoalesceFrom = 30 * time.Millisecond
	// fullTurn calls need not wait for more.
	fullTurn = 16
	// Only a database whose calls have overlapped within overlapMemory coalesces them. A client
	// that waits for each reply would gain nothing. Nor would transactions, which cannot share a turn.
	overlapMemory = 2 * time.Second

	usageWindow = 100 * time.Millisecond
)

// coalescer is guarded by Manager.mu.
type coalescer struct {
	// Each tenant that has gathered calls is in one of these at least. Some may have had their turn since.
	next, burst queue[*tenant]
	burstAt     time.Duration // when the last began
	interval    time.Duration

	// usage is the recent share of the CPU, or of the workers' or the rounds' time if that is higher.
	usage            float64
	measuredAt       time.Duration
	cpu              machine.Meter
	inTurns          time.Duration
	turns, lateTurns int // since measuredAt
}

// enqueue sees to it that t gets a turn for a call that has just arrived. The caller holds mu.
func (m *Manager) enqueue(t *tenant, j *job) {
	g, now := &m.coalescer, j.arrived
	if t.calls.Load() > 1 {
		t.overlapUntil = now + overlapMemory
	}
	if t.inTransaction {
		t.interactiveUntil = now + overlapMemory
	}
	worthwhile := g.interval > 0 && now < t.overlapUntil && now >= t.interactiveUntil &&
		(t.state == resting || len(t.gathered) > 0)
	if worthwhile && g.interval < readsCoalesceFrom && j.seemsToRead() {
		t.inbox = append(t.inbox, j)
		m.schedule(t, now)
		return
	}
	switch t.gathered = append(t.gathered, j); {
	case !worthwhile || len(t.gathered) >= fullTurn:
		m.scheduleGathered(t, now)
	case len(t.gathered) == 1:
		g.next.push(t)
	}
}

// seemsToRead guesses, without decoding it, whether a call begins with a query.
func (c *Call) seemsToRead() bool {
	const searched, blank = 512, ` "\rnt` // with JSON's escapes for white space
	_, sql, _ := bytes.Cut(c.Body[:min(len(c.Body), searched)], []byte(`"sql":`))
	w := sqltext.Words(bytes.TrimLeft(sql, blank))
	return w.Take("SELECT") || w.Take("WITH")
}

func (m *Manager) scheduleGathered(t *tenant, now time.Duration) {
	if len(t.gathered) > 0 {
		t.inbox = append(t.inbox, t.gathered...)
		clear(t.gathered)
		t.gathered = t.gathered[:0]
		m.schedule(t, now)
	}
}

// feed goes on with the burst until so many databases are ready, and reports whether any is.
func (m *Manager) feed(ready int, now time.Duration) bool {
	for burst := &m.coalescer.burst; burst.len() > 0 && m.ready.len() < ready; {
		m.scheduleGathered(burst.pop(), now)
	}
	return m.ready.len() > 0
}

// beginBurst lets nothing go ahead of the last one any more.
func (m *Manager) beginBurst(now time.Duration) {
	g := &m.coalescer
	m.feed(math.MaxInt, now)
	g.burst, g.next, g.burstAt = g.next, g.burst, now
}

// endCoalescing begins a burst if one is due, and gives each worker a part. The caller holds mu.
func (m *Manager) endCoalescing(now time.Duration) {
	g := &m.coalescer
	g.measure(now, m.options.Workers, m.host.LoopShare())
	switch wait := g.burstAt + g.interval - now; {
	case g.next.len()+g.burst.len() == 0:
	case wait > 0:
		m.reminder.Reset(wait)
	default:
		m.beginBurst(now)
	}
	m.feed(m.options.Workers*turnsPerWorker, now)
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
	g.interval = 0
	if shortage := (g.usage - coalesceFrom) / (coalesceFully - coalesceFrom); shortage > 0 {
		growth := math.Pow(float64(maxCoalesce)/float64(minCoalesce), min(shortage, 1))
		g.interval = time.Duration(float64(minCoalesce) * growth)
	}
}
