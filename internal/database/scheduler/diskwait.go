package scheduler

import "time"

// Calls queue behind a database whose pages are not in memory. When many databases wake at once that
// is over in seconds, and is better waited out than refused. A disk that is too slow for its load is
// known by reads that wait for slowMiss on average, or by a call that has waited for diskGrace. From
// then on, for as long as calls are refused and diskMemory beyond, a database takes only what it can
// start within diskDelay, and always one.
const (
	diskGrace  = 6 * time.Second
	slowMiss   = 120 * time.Millisecond
	diskMemory = 30 * time.Second
	diskDelay  = 300 * time.Millisecond
)

// diskQueue is the node's part of that.
type diskQueue struct{ missWait, behindUntil time.Duration }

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
	if q.missWait > slowMiss || r.queued > diskGrace {
		q.behindUntil = now + diskMemory
	}
}

// refuses reports whether a database that has so many calls queued may not add one.
func (q *diskQueue) refuses(cost diskCost, now time.Duration, queued int) bool {
	if !q.behind(now) || time.Duration(queued)*time.Duration(cost) <= diskDelay {
		return false
	}
	q.behindUntil = now + diskMemory
	return true
}

// maxWait shortens the time for which a database's calls may have queued, while that is the disk's doing.
// With the call that runs meanwhile, the refusal then comes within a second.
func (q *diskQueue) maxWait(cost diskCost, now, usual time.Duration) time.Duration {
	if q.behind(now) && cost > diskCost(time.Millisecond) {
		return min(usual, 2*diskDelay)
	}
	return usual
}
