package catchup

import "time"

const (
	// A pull asks for a chunk, or after trouble for as little as a chunk halved maxHalvings times.
	maxHalvings = 5
	// A piece that came within briskPull may be doubled: the pings behind it would still be in time.
	// So may any once there has been no trouble for calmFor, since the delay may not be the link's.
	briskPull = 250 * time.Millisecond
	calmFor   = 30 * time.Second
)

// gauge fits pulls to the link from one peer. A piece shares that with the peer's pings, so one that
// takes too long does not only come late, but has the peer taken for down. The zero value is a fast link.
type gauge struct {
	halvings  int
	changedAt time.Duration
	// late says that pulls are given twice as long, which a sender still waits for.
	late bool
}

func (g *gauge) wait() time.Duration {
	if g.late {
		return 2 * pullWait
	}
	return pullWait
}

// failed takes a pull that was given up, and how often its size had been halved.
func (g *gauge) failed(now time.Duration, halvings int) {
	g.halvings, g.changedAt = max(g.halvings, min(halvings+2, maxHalvings)), now
}

// answered takes one that was not.
func (g *gauge) answered(now, took time.Duration, halvings int) {
	if halvings == g.halvings && halvings > 0 && (took < briskPull || now-g.changedAt > calmFor) {
		g.halvings, g.changedAt = halvings-1, now
	}
	g.late = g.late && took >= quickPull
}
