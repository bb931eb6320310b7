package load

import "time"

// Most of what a node's disk has to write comes from other leaders. If each went by its own disk
// alone, those that are a little better off would fill the rest, whose own databases would get nothing.
// So nodes that are all too slow take the same share, that of the slowest. A node whose disk keeps
// up goes by no other's, or one sick disk would hold back the cell.
const (
	// Saturation is the time for which a node's own disk has been behind, up to maxSaturation. It wears off
	// easing times as slowly, and counts from minSaturation on.
	minSaturation, maxSaturation = 5 * time.Second, 20 * time.Second
	easing                       = 8
	// leastFollowed is the least share that a node takes for another's sake.
	leastFollowed = 1.0 / 8
	// highLatencyFor is how long it is remembered that the disk has had high latency under the cell's load.
	highLatencyFor = time.Minute
)

// Saturation remembers whether a node's disk is too slow for its load.
type Saturation struct{ level, at, highLatencyUntil time.Duration }

// NoteHighLatency is called while the disk has high latency under a load.
func (s *Saturation) NoteHighLatency(now time.Duration) { s.highLatencyUntil = now + highLatencyFor }

// HadHighLatency reports whether it has done so lately.
func (s *Saturation) HadHighLatency(now time.Duration) bool { return now < s.highLatencyUntil }

// Note takes whether the node's own disk is behind.
func (s *Saturation) Note(now time.Duration, behind bool) {
	if elapsed := now - s.at; behind {
		s.level = min(s.level+min(elapsed, time.Second), maxSaturation) // more is a pause of the process
	} else {
		s.level = max(s.level-elapsed/easing, 0)
	}
	s.at = now
}

// Lingers reports whether the disk has been behind, and that has yet to wear off.
func (s *Saturation) Lingers() bool { return s.level > 0 }

// Share returns the share to take, given the node's own and the least of its peers'.
func (s *Saturation) Share(own, peers float64) float64 {
	if s.level < minSaturation {
		return own
	}
	return min(own, max(peers, leastFollowed))
}
