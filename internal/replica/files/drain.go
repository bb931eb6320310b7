package files

import (
	"slices"
	"time"
)

// A stop must end, also on a disk that is full. So while the loop drains, a job that has failed is
// tried again only if some file has been written since, which may have made room.

// never is a wait that outlasts any stop.
const never = 365 * 24 * time.Hour

// leftovers is what a stop may have to leave undone.
type leftovers struct {
	// wrote and failed say whether a file was written, and whether a job failed, since the last chance.
	wrote, failed bool
	// strays counts the removals that have yet to succeed: each of a directory that is out of use, or
	// of all those that the start has found.
	strays int
}

// Drain gives every job that has failed another chance, before the node stops.
func (s *Scheduler) Drain() {
	for _, f := range slices.Concat(s.Dirty(), s.folder.unfolded.Members()) {
		f.retryAt = 0
	}
	s.changed, s.leftovers.wrote, s.leftovers.failed = true, false, false
}

// retryTime returns when a job that has just failed may be tried again.
func (s *Scheduler) retryTime() time.Duration {
	if s.loop.Draining() {
		s.leftovers.failed = true
		return s.loop.Now() + never
	}
	return s.loop.Now() + retryAfter
}

// tryAgain reports whether a drain that has run out of work has been given more.
func (s *Scheduler) tryAgain() bool {
	again := s.leftovers.wrote && s.leftovers.failed
	if again {
		s.Drain()
	}
	return again
}

// Unwritable counts the files that a stop has left without committed entries, or not plain.
func (s *Scheduler) Unwritable() (n int) {
	for _, f := range s.Dirty() {
		if f.state < damaged && f.unfolded == 0 && (f.failures > 0 || f.changedSinceBase()) {
			n++
		}
	}
	return n + s.folder.unfolded.Len()
}

// HasStrays reports whether a file that is out of use may still lie among the replicas, under its database's name.
func (s *Scheduler) HasStrays() bool { return s.leftovers.strays > 0 }
