package pace

import (
	"sync/atomic"
	"time"
)

// A round does all the work that has gathered. So a node that is offered too much need show no queue: its rounds
// just grow, and every call, checkpoint and heartbeat takes several. It is swamped once it has spent swampedAfter
// more in long rounds than outside them. That counts up to twice as much, since refusing calls shortens them.
const (
	longRound    = 30 * time.Millisecond
	swampedAfter = 2 * time.Second
	// No round counts for more than hitch, so neither does a pause of the process.
	hitch = 250 * time.Millisecond
)

// A Swamp judges a node by its rounds. One goroutine may call NoteRound, and any Swamped.
type Swamp struct {
	depth, endedAt time.Duration
	swamped        atomic.Bool
}

// NoteRound takes the times between which one has run.
func (s *Swamp) NoteRound(began, ended time.Duration) {
	if took := ended - began; took >= longRound {
		s.depth = min(max(s.depth-(began-s.endedAt), 0)+min(took, hitch), 2*swampedAfter)
	} else {
		s.depth = max(s.depth-(ended-s.endedAt), 0)
	}
	s.endedAt = ended
	s.swamped.Store(s.depth >= swampedAfter || s.depth > 0 && s.Swamped())
}

// Swamped stays true until all the time in long rounds has been made up for.
func (s *Swamp) Swamped() bool { return s.swamped.Load() }
