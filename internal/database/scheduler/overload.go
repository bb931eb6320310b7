package scheduler

import "time"

const (
	// The node is overloaded once no turn has begun within promptLag for burstTime. A shorter
	// hitch, such as a collection or a busy disk, is better waited out than refused.
	promptLag = 20 * time.Millisecond
	burstTime = 800 * time.Millisecond
	// So is beginning to lead many databases, after a failover or on a cold node. Each one before
	// the node is overloaded puts that off until warmUpTime later. Its clients' new connections take a second or two as well.
	warmUpTime = 2 * time.Second
	// Then a database that has calls waiting may not add one that would wait longer than
	// shedDelay. Those that send most are refused first, and a quiet one never.
	shedDelay    = 80 * time.Millisecond
	callsPerTurn = 16 // roughly
)

// lateness follows for how long turns have been beginning late.
type lateness struct {
	caughtUp time.Duration // when a turn last began promptly
	// settlingUntil is when the work of the latest new leaderships should be done.
	settlingUntil time.Duration
}

func (l *lateness) overloaded(now time.Duration) bool {
	lateFor := now - l.caughtUp
	return lateFor > burstTime && now >= l.settlingUntil || lateFor > burstTime+warmUpTime
}

func (l *lateness) noteLeadership(now time.Duration) {
	if now-l.caughtUp <= burstTime {
		l.settlingUntil = now + warmUpTime
	}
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

// ShedsForCPU reports whether the node is overloaded, and a database has too many calls queued to add one.
func (s *Scheduler[D, C]) ShedsForCPU(slot *Slot[D, C], now time.Duration) bool {
	turns := (slot.Queued() + callsPerTurn - 1) / callsPerTurn
	return s.lateness.overloaded(now) && s.Lag(slot, now)*time.Duration(turns) > shedDelay
}

// ShedsForDisk is the same for a disk that is too slow for its load. The caller must then refuse the call.
func (s *Scheduler[D, C]) ShedsForDisk(slot *Slot[D, C], now time.Duration) bool {
	return s.disk.refuses(slot.diskCost, now, slot.Queued())
}

// MaxWait is how long a database's calls may have queued. That is less than usual while it is the disk's doing.
func (s *Scheduler[D, C]) MaxWait(slot *Slot[D, C], now, usual time.Duration) time.Duration {
	return s.disk.maxWait(slot.diskCost, now, usual)
}
