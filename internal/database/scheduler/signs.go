package scheduler

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/overload"
)

// This file tells a shortage from a hitch or a burst, which are better waited out. Package overload says what follows.
const (
	// The CPU is short once no turn has begun within promptLag for burstTime.
	promptLag, burstTime = 20 * time.Millisecond, 800 * time.Millisecond
	// A new leadership puts that off until leastWarmUp later, since its clients connect anew too. Many at once, after a failover
	// or on a cold node, are a wave. The node is then settling for settleTime each, up to warmUpTime.
	leastWarmUp, settleTime, warmUpTime = 2 * time.Second, 150 * time.Millisecond, 10 * time.Second

	// Calls queue behind a database whose pages are not in memory. The disk is short once reads wait for slowMiss on average,
	// or a call has waited for diskGrace. Within relapseTime of the last shortage, relapseGrace is enough.
	slowMiss, diskGrace       = 120 * time.Millisecond, 6 * time.Second
	relapseTime, relapseGrace = 30 * time.Second, time.Second

	// Refusing hides those signs. So that lasts for as long as one call in fewRefusals is refused, and diskMemory beyond.
	fewRefusals, diskMemory = 32, 3 * time.Second
)

// lateness follows for how long turns have been beginning late.
type lateness struct {
	caughtUp time.Duration // when a turn last began promptly
	// The latest leadership has warmed up at warmAt. Those since waveAt are paid for at waveEnd, and settled at settlingUntil.
	warmAt, waveAt, waveEnd, settlingUntil time.Duration
}

func (l *lateness) settling(now time.Duration) bool { return now < l.settlingUntil }

func (l *lateness) overloaded(now time.Duration) bool {
	lateFor := now - l.caughtUp
	return !l.settling(now) && (lateFor > burstTime && now >= l.warmAt || lateFor > burstTime+leastWarmUp)
}

// noteLeadership lets no endless wave, as of databases that take turns at being open, keep the node settling.
func (l *lateness) noteLeadership(now time.Duration) {
	if l.overloaded(now) {
		return
	}
	if now >= l.waveEnd {
		l.waveAt, l.waveEnd = now, now
	}
	l.warmAt, l.waveEnd = now+leastWarmUp, min(l.waveEnd+settleTime, now+warmUpTime)
	if l.waveEnd > l.warmAt {
		l.settlingUntil = min(l.waveEnd, l.waveAt+burstTime+warmUpTime)
	}
}

// diskQueue follows how long turns wait for the disk.
type diskQueue struct {
	missWait, behindUntil time.Duration
	refused               float64 // the share of the latest calls, while it is behind
}

// diskCost is how long a database's calls have lately waited for the disk, each.
type diskCost time.Duration

func (q *diskQueue) behind(now time.Duration) bool { return now < q.behindUntil }

// A turnReport is a turn of some calls, the first of which had queued for so long.
type turnReport struct {
	calls, misses int
	queued, took  time.Duration
}

func (q *diskQueue) noteTurn(cost *diskCost, now time.Duration, r turnReport) {
	if *cost -= *cost / 4; r.misses == 0 {
		return
	}
	*cost += diskCost(r.took) / diskCost(4*max(r.calls, 1))
	// One hiccup of the disk must not count for much.
	q.missWait += (min(r.took/time.Duration(r.misses), 2*slowMiss) - q.missWait) / 128
	relapses := q.behindUntil > 0 && now < q.behindUntil+relapseTime && r.queued > relapseGrace
	if q.missWait > slowMiss || r.queued > diskGrace || relapses {
		q.behindUntil = max(q.behindUntil, now+r.took+diskMemory)
	}
}

// maxWait shortens the time for which a database's calls may have queued, while that is the disk's doing.
// With the call that runs meanwhile, the refusal then comes within a second.
func (q *diskQueue) maxWait(cost diskCost, now, usual time.Duration) time.Duration {
	if q.behind(now) && cost > diskCost(time.Millisecond) {
		return min(usual, 2*overload.DiskDelay)
	}
	return usual
}

// Lag is how long the first of a database's line has waited for its turn. It takes nil for one that has no slot.
func (s *Scheduler[D, C]) Lag(slot *Slot[D, C], now time.Duration) time.Duration {
	var lag time.Duration
	if line := s.ready.lineOf(slot); line.Len() > 0 {
		lag = now - line.Peek().readyAt
	}
	if slot == nil { // which would have to be opened
		lag = max(lag, s.openings.lag(now))
	}
	return lag
}

// Signs fills in what the scheduler knows of the node, and of a database that may have no slot.
func (s *Scheduler[D, C]) Signs(n *overload.Node, d *overload.Database, slot *Slot[D, C], now time.Duration) {
	n.ShortOfCPU, n.ShortOfDisk, n.Settling = s.lateness.overloaded(now), s.disk.behind(now), s.lateness.settling(now)
	if d.Lag = s.Lag(slot, now); slot != nil {
		d.Bulk, d.Queued, d.DiskWait = slot.Bulk, slot.Queued(), time.Duration(slot.diskCost)
	}
}

// NoteVerdict takes that on each call.
func (s *Scheduler[D, C]) NoteVerdict(v overload.Verdict, now time.Duration) {
	const calls = 256 // that count
	q := &s.disk
	if !q.behind(now) {
		q.refused = 0
	} else if q.refused -= q.refused / calls; v == overload.RefuseForNode {
		if q.refused += 1.0 / calls; q.refused*fewRefusals >= 1 {
			q.behindUntil = max(q.behindUntil, now+diskMemory)
		}
	}
}

// MaxWait is how long a database's calls may have queued. That is less than usual while it is the disk's doing.
func (s *Scheduler[D, C]) MaxWait(slot *Slot[D, C], now, usual time.Duration) time.Duration {
	return s.disk.maxWait(slot.diskCost, now, usual)
}
