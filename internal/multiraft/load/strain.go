package load

import "time"

// Most of what a node's disk has to write comes from other leaders. If each went by its own disk
// alone, those that are a little better off would fill the rest, whose own databases would get nothing.
// So nodes that are all too slow take the same share, that of the slowest. A node whose disk keeps
// up goes by no other's, or one sick disk would hold back the cell.
const (
	// Strain is the time for which a node's own disk has been behind, up to maxStrain. It wears off
	// easing times as slowly, and counts from minStrain on.
	minStrain, maxStrain = 5 * time.Second, 20 * time.Second
	easing               = 8
	// leastFollowed is the least share that a node takes for another's sake.
	leastFollowed = 1.0 / 8
	// labouredFor is how long it is remembered that the disk has laboured under the cell's load.
	labouredFor = time.Minute
)

// Strain remembers whether a node's disk is too slow for its load.
type Strain struct{ level, at, labouredUntil time.Duration }

// NoteLabour is called while the disk labours under a load.
func (s *Strain) NoteLabour(now time.Duration) { s.labouredUntil = now + labouredFor }

// Laboured reports whether it has done so lately.
func (s *Strain) Laboured(now time.Duration) bool { return now < s.labouredUntil }

// Note takes whether the node's own disk is behind.
func (s *Strain) Note(now time.Duration, behind bool) {
	if elapsed := now - s.at; behind {
		s.level = min(s.level+min(elapsed, time.Second), maxStrain) // more is a pause of the process
	} else {
		s.level = max(s.level-elapsed/easing, 0)
	}
	s.at = now
}

// Lingers reports whether the disk has been behind, and that has yet to wear off.
func (s *Strain) Lingers() bool { return s.level > 0 }

// Share returns the share to take, given the node's own and the least of its peers'.
func (s *Strain) Share(own, peers float64) float64 {
	if s.level < minStrain {
		return own
	}
	return min(own, max(peers, leastFollowed))
}
