package peers

import "time"

// A peer stays in sight while its frames, and then refused dials, follow each other closely. A refusal is no
// evidence that it has stopped, since a firewall sends the same. But a gap is a reason to doubt it.

const (
	// maxGap is less than a node listens at its port before it starts without the answer of one that
	// shares a group with it.
	maxGap = 1400 * time.Millisecond
	// staleFor is how long after a gap frames may arrive that were sent during it.
	staleFor = 500 * time.Millisecond
)

// trail is how well the current boot of a peer is accounted for.
type trail struct {
	// frameAt is when it was last heard, and seenAt when it was last heard or found vacant.
	frameAt, seenAt time.Duration
	// freshFrom is when its frames ceased to be from a gap.
	freshFrom time.Duration
	vacant    bool
}

func (t *trail) note(now time.Duration, vacant bool) {
	if now-t.seenAt > maxGap {
		t.freshFrom = now + staleFor
	}
	if t.seenAt, t.vacant = now, vacant; !vacant {
		t.frameAt = now
	}
}

// Vacant reports that a node's machine has just said that nothing listens at its address.
func (t *Table) Vacant(node string) {
	if p := t.byName[node]; p != nil {
		p.trail.note(t.loop.Now(), true)
	}
}

// Departed reports whether this node was in touch with a peer until that stopped, and every dial has been
// refused since.
func (t *Table) Departed(p *Peer) bool {
	return p.Boot() != 0 && p.trail.vacant && p.trail.frameAt >= p.trail.freshFrom &&
		t.loop.Since(p.trail.seenAt) <= maxGap
}
