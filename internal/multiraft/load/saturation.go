package load

import "time"

const (
	// Saturation is the time for which a node's own disk has been behind, up to maxSaturation. It wears off
	// easing times as slowly, and counts from minSaturation on.
	minSaturation, maxSaturation = 5 * time.Second, 20 * time.Second
	easing                       = 8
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

// Lasts reports whether it has been behind for longer than a hitch.
func (s *Saturation) Lasts() bool { return s.level >= minSaturation }
