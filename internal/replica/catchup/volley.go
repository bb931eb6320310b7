package catchup

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// Recoveries by entries take no slot. All those from one peer pull together, and again once all have been answered,
// so that the peer can serve them in one pass over its log: see pass.go. It also bounds what a volley brings.

// stragglerWait is how long a volley waits for its last answers. A pull for a replica that has just ended gets none.
const stragglerWait = 500 * time.Millisecond

// A volley is the recoveries that pull from one peer in step.
type volley struct {
	// members may still list a recovery that has finished, or has left for a slot.
	members []*recovery
	// Their last pulls have brought so many bytes. The last answer came at answeredAt.
	answeredAt time.Duration
	brought    int
	pace       rate.Pace
}

// pullsInStep reports whether a recovery that has just been offered belongs in a volley.
func (rc *Receiver) pullsInStep(r *recovery) bool {
	f := rc.replicas.Follower(r.group)
	alone := tiny(r.left, rc.o.Chunk) && len(rc.byGroup) <= slots
	return !r.expectsFile && !alone && f != nil && !f.File().Unusable() && rc.parkedAt(r.group) < 0
}

func (rc *Receiver) joinVolley(r *recovery) {
	if rc.mayFit(r, r.priority) {
		r.id, r.inStep, r.phase = rc.o.Loop.Rand.Uint64()|1, true, due
		v := &rc.source(r.peer).volley
		v.members = append(v.members, r)
	}
}

// leaveVolley lets a recovery go on by itself.
func (rc *Receiver) leaveVolley(r *recovery) {
	if r.inStep {
		r.inStep, rc.running = false, append(rc.running, r)
	}
}

// runVolley sends a peer the next pulls, if it is time to.
func (rc *Receiver) runVolley(p *peers.Peer) {
	v, now := &rc.source(p).volley, rc.o.Loop.Now()
	v.members = slices.DeleteFunc(v.members, func(r *recovery) bool { return r.phase == finished || !r.inStep })
	rc.o.Load.Earn(&v.pace, rate.AtLeast(float64(passRate*rc.o.Chunk)), p.Usage())
	priority, awaited, anyDue := wire.PriorityQuiet, false, false
	for _, r := range v.members {
		rc.watch(r, v.answeredAt <= r.pulledAt)
		priority, anyDue = min(priority, r.priority), anyDue || r.phase == due
		awaited = awaited || r.phase == pulling && now-r.pulledAt < stragglerWait
	}
	if awaited || !anyDue || !rc.mayPull(&v.pace, priority) {
		return
	}
	v.brought = 0
	for _, r := range v.members {
		if r.phase == due {
			rc.pull(r)
		}
	}
}
