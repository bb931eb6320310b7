package load

import "time"

// A node is starved when it has work all the time and yet gets little of its CPU, because other programs or its
// hypervisor take that. An overloaded one gets all of it. Starvation is judged by comparison, as a slow disk is: if a
// peer is held up too, the machines are crowded alike, and to move work would help nobody.
const (
	// The time for which it has been held up counts from heldUpAfter on, and is told to the peers for heldUpFor.
	heldUpAfter, heldUpFor = 150 * time.Millisecond, 10 * time.Second
	starvedAfter           = 400 * time.Millisecond
	// No sample counts for more than maxSample, so neither does a pause of the process.
	maxSample = 150 * time.Millisecond
	// Without its work it may only seem well. So it stays starved for leastStarved after the last sign, and after
	// a relapse for twice as long as before, up to mostStarved.
	leastStarved, mostStarved = 10 * time.Second, 160 * time.Second
)

// Starvation is the verdict on a node's CPU. The zero value is that of a sound one.
type Starvation struct {
	// depth is how much more time it has lately spent held up than not, up to starvedAfter.
	depth, at                 time.Duration
	heldUpUntil, starvedUntil time.Duration
	// stays is how long the present verdict outlasts the last sign.
	stays time.Duration
}

// A Sample is what is known of the time since the last.
type Sample struct {
	// HeldUp says that the node had work, and little CPU.
	HeldUp bool
	// Alone says that the cell is busy, and that no peer has been held up.
	Alone bool
}

// Note takes a sample.
func (s *Starvation) Note(now time.Duration, sample Sample) {
	if elapsed := now - s.at; sample.HeldUp {
		s.depth = min(s.depth+min(elapsed, maxSample), starvedAfter)
	} else {
		s.depth = max(s.depth-elapsed, 0)
	}
	s.at = now
	sign := sample.HeldUp && s.depth > heldUpAfter
	if sign {
		s.heldUpUntil = now + heldUpFor
	}
	switch {
	case !sample.Alone:
		s.starvedUntil = min(s.starvedUntil, now)
	case s.Starved(now) && sign:
		s.starvedUntil = now + s.stays
	case s.depth == starvedAfter:
		if relapsed := s.stays > 0 && now < s.starvedUntil+mostStarved; relapsed {
			s.stays = min(2*s.stays, mostStarved)
		} else {
			s.stays = leastStarved
		}
		s.starvedUntil = now + s.stays
	}
}

// HeldUp reports whether the peers should know that this node has lately been.
func (s *Starvation) HeldUp(now time.Duration) bool { return now < s.heldUpUntil || s.Starved(now) }

// Starved reports whether it should leave its work to them.
func (s *Starvation) Starved(now time.Duration) bool { return now < s.starvedUntil }
