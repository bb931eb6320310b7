package scheduler

import (
	"math"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
)

// A turn costs much the same for one call as for several: cold caches, a diff, and an entry in three
// logs. And it costs less among many others than between other kinds of work. So while the CPU is short,
// the busy databases' calls wait for one burst of turns. That spends latency where it buys capacity, and
// none on a node that has CPU to spare. Calls that do not wait go ahead of a burst. See journal/decisions/bursts.md.
const (
	// Bursts grow from minCoalesce to maxCoalesce apart as the share of the CPU that is in use grows from
	// coalesceFrom to coalesceFully. They lower that share in turn. Package pace begins sooner, or shorter
	// rounds would spend what bursts save. A node that needs longer ones has a queue, which makes them.
	minCoalesce, maxCoalesce    = 4 * time.Millisecond, 25 * time.Millisecond
	coalesceFrom, coalesceFully = 0.92, 0.99
	// A read's client often has nine more to send. So it has a turn to itself, until bursts are this far apart.
	readsCoalesceFrom = 20 * time.Millisecond
	// FullTurn calls need not wait for more.
	FullTurn = 16
	// Only a database whose calls have overlapped within overlapMemory coalesces them. A client
	// that waits for each reply would gain nothing. Nor would transactions, which cannot share a turn.
	overlapMemory = 2 * time.Second

	usageWindow = 100 * time.Millisecond
)

type coalescer[D any, C Call] struct {
	// Each slot that has gathered calls is in one of these at least. Some may have had their turn since.
	next, burst Queue[*Slot[D, C]]
	burstAt     time.Duration // when the last began
	interval    time.Duration

	// usage is the recent share of the CPU, or of the workers' or the rounds' time if that is higher.
	usage            float64
	measuredAt       time.Duration
	cpu              machine.Meter
	inTurns          time.Duration
	turns, lateTurns int // since measuredAt
}

// An Arrival is what a database is doing as a call comes.
type Arrival struct {
	Overlaps      bool // another of its calls is unanswered
	InTransaction bool
}

// Enqueue sees to it that a database gets a turn for a call that has just arrived. The caller then kicks the host.
func (s *Scheduler[D, C]) Enqueue(slot *Slot[D, C], call C, a Arrival) {
	g, now := &s.coalescer, call.Arrived()
	if a.Overlaps {
		slot.overlapUntil = now + overlapMemory
	}
	if a.InTransaction {
		slot.interactiveUntil = now + overlapMemory
	}
	gains := now < slot.overlapUntil && now >= slot.interactiveUntil
	dueAnyway := slot.state != resting && len(slot.gathered) == 0
	worthwhile := g.interval > 0 && gains && !dueAnyway
	if worthwhile && g.interval < readsCoalesceFrom && call.SeemsToRead() {
		slot.Add(call)
		s.Schedule(slot, now)
		return
	}
	switch slot.gathered = append(slot.gathered, call); {
	case !worthwhile || len(slot.gathered) >= FullTurn:
		s.scheduleGathered(slot, now)
	case len(slot.gathered) == 1:
		g.next.Push(slot)
	}
}

func (s *Scheduler[D, C]) scheduleGathered(slot *Slot[D, C], now time.Duration) {
	if len(slot.gathered) > 0 {
		slot.inbox = append(slot.inbox, slot.gathered...)
		clear(slot.gathered)
		slot.gathered = slot.gathered[:0]
		s.Schedule(slot, now)
	}
}

// feed goes on with the burst until so many databases are ready, and reports whether any is.
func (s *Scheduler[D, C]) feed(ready int, now time.Duration) bool {
	for burst := &s.coalescer.burst; burst.Len() > 0 && s.ready.len() < ready; {
		s.scheduleGathered(burst.Pop(), now)
	}
	return s.ready.len() > 0
}

// beginBurst lets nothing go ahead of the last one any more.
func (s *Scheduler[D, C]) beginBurst(now time.Duration) {
	g := &s.coalescer
	s.feed(math.MaxInt, now)
	g.burst, g.next, g.burstAt = g.next, g.burst, now
}

// endCoalescing begins a burst if one is due, and gives each worker a part.
func (s *Scheduler[D, C]) endCoalescing(now time.Duration) {
	g := &s.coalescer
	if !s.options.NoBursts {
		g.measure(now, s.options.Workers, s.options.Host.LoopShare())
	}
	switch wait := g.burstAt + g.interval - now; {
	case g.next.Len()+g.burst.Len() == 0:
	case wait > 0:
		s.reminder.Reset(wait)
	default:
		s.beginBurst(now)
	}
	s.feed(s.options.Workers*turnsPerWorker, now)
}

func (g *coalescer[D, C]) measure(now time.Duration, workers int, loopShare float64) {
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
