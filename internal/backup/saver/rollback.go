package saver

import "time"

// A store that is rolled back loses its newest objects. So a node need not look for all that it relies on each
// minute: only for those that are new, and for the newest of those that it has looked for before.

// lookForRollback has the chains planned that have those objects. It needs s.mu.
func (s *Saver) lookForRollback() {
	var witness *database
	newest := s.lookedUpTo
	for _, d := range s.databases {
		if d.unlisted || d.stored.After(s.lookedUpTo) {
			d.wantPlan()
			d.unlisted = d.busy // with a plan, perhaps, that has already made its listing
		} else if witness == nil || d.stored.After(witness.stored) {
			witness = d
		}
		if d.stored.After(newest) {
			newest = d.stored
		}
	}
	if s.lookedUpTo = newest; witness != nil {
		witness.wantPlan()
	}
}

// Doubt tells it that the store has been rolled back. No database is covered until its chain has been looked for.
func (s *Saver) Doubt() {
	s.update(func() {
		s.doubtedAt = time.Now()
		s.alarm()
	})
	s.tidyNow.ring()
}

// noteStored raises the alarm if a database's newest object is gone, even if its chain is whole without. It needs s.mu.
func (s *Saver) noteStored(d *database, stored time.Time) {
	if stored.Before(d.stored) {
		s.alarm()
	}
	d.stored = stored
}

// alarm has every chain looked for, since what has lost one object may have lost more. If that has just been done,
// it is left to the next look at the packs. It needs s.mu.
func (s *Saver) alarm() {
	if s.alarmDue = time.Since(s.alarmedAt) < watchEvery; !s.alarmDue {
		s.alarmedAt = time.Now()
		s.planOldest(len(s.databases))
	}
}
