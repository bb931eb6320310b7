package saver

import "time"

// Work that nobody waits for goes slowly, or the clients of a busy node would queue behind it.

// baseHurries reports whether one that replaces a sound base is late, or keeps other work waiting.
func (s *Saver) baseHurries(d *database) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	return s.lacksBase || s.databases[d.Group] != d || d.nextLightJob(now) != nil || d.outgrowsBase(now, 1)
}

// A regroupState says whether the tidier knows that one is due, and whether nothing was waiting for it as it began.
type regroupState struct{ called, atLeisure bool }

// regroupingHurries reports whether anything waits for it or for the tidier, or the spool fills faster than was thought.
func (s *Saver) regroupingHurries() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.regrouping.atLeisure || len(s.tidyNow) > 0 || s.spooled.onDisk+s.leftover > s.spoolLimit/3*2
}
