package load

import (
	"math"
	"sync/atomic"
	"time"
)

// maxWait is how long a group goes without a write at most, while the node takes any. Over hundreds
// of groups those writes add up, so below a share of an eighth they become rarer too.
func maxWait(share float64) time.Duration {
	const shortest, longest = 250 * time.Millisecond, time.Second
	return time.Duration(min(float64(shortest)*max(1/(8*share), 1), float64(longest)))
}

// remembered bridges the moments in which a node that is behind has just finished a checkpoint.
const remembered = 10 * time.Second

// A Throttle is the share of each group's writes that a node takes while its disk is behind. Taking
// all or none would starve whoever happens to come at the wrong times. The zero value takes all.
// It is safe for concurrent use.
type Throttle struct {
	refused atomic.Uint64 // a float64
	now     atomic.Int64
	// until is when it is forgotten that some share was refused.
	until atomic.Int64
	// room is the bytes that large writes may still take, and paidAt when one may be taken even without.
	room, paidAt atomic.Int64
}

// A Share is one group's account with a Throttle. It belongs to one goroutine at a time.
type Share struct {
	credit  float64
	takenAt time.Duration
}

// Set says what share may be taken from now on.
func (r *Throttle) Set(now time.Duration, share float64) {
	r.now.Store(int64(now))
	r.refused.Store(math.Float64bits(1 - share))
	if share < 1 {
		r.until.Store(int64(now + remembered))
	}
}

// Lately reports whether the share has been less than all in the last few seconds.
func (r *Throttle) Lately() bool { return r.now.Load() < r.until.Load() }

// None reports whether no write at all may be taken.
func (r *Throttle) None() bool { return math.Float64frombits(r.refused.Load()) == 1 }

// Admit reports whether a group's next write may be taken, and counts it.
func (r *Throttle) Admit(s *Share) bool {
	share := 1 - math.Float64frombits(r.refused.Load())
	if share == 0 || share == 1 {
		return share == 1
	}
	now := time.Duration(r.now.Load())
	if s.credit += share; s.credit < 1 && now-s.takenAt < maxWait(share) {
		return false
	}
	s.credit, s.takenAt = max(s.credit-1, 0), now
	return true
}

// SetRoom says how much may be written before the share would fall.
func (r *Throttle) SetRoom(bytes int64) { r.room.Store(bytes) }

// Charge reports whether a large write may be kept, now that its size is known, and counts it. Large
// writes stop where throttling would begin, so that the rest is left to small ones. The last may overdraw.
// Without room they go on at a trickle, or small writes could keep them out for ever.
func (r *Throttle) Charge(bytes int) bool {
	const trickle, shortest, longest = 4 << 20, time.Second, 10 * time.Second
	now := r.now.Load()
	if r.room.Load() <= 0 && now < r.paidAt.Load() {
		return false
	}
	r.room.Add(-int64(bytes))
	r.paidAt.Store(now + int64(min(max(time.Duration(bytes)*time.Second/trickle, shortest), longest)))
	return true
}
