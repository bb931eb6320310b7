package peers

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A node that is short of CPU falls silent for moments. To take it for down costs every node an election and
// a cold start for each group in use, which silences them in turn. So once a busy peer has come back from
// a silence by itself, all are given twice as long, and that fades. A process that dies breaks its links,
// and is noticed as soon as ever.
const (
	// silentAfter allows for a ping and two TCP retransmissions.
	silentAfter = 750 * time.Millisecond
	// A busy node sends in every round, so TCP mends a loss without a timeout, and this allows for one. What
	// waits for the node piles up meanwhile, and takes half as long again to work off.
	busySilentAfter = 400 * time.Millisecond
	// A silence of more than maxStall was an outage, and it was right not to wait for its end.
	maxStall = 1500 * time.Millisecond
	// The allowance for stalls shrinks so many times more slowly than time passes.
	stallsFade = 20
)

// stalls remembers the silences that have ended by themselves.
type stalls struct{ fadedAt time.Duration }

func (s *stalls) note(now, silence time.Duration) {
	if silence <= maxStall {
		s.fadedAt = max(s.fadedAt, now+2*silence*stallsFade)
	}
}

func (s *stalls) allowance(now time.Duration) time.Duration { return (s.fadedAt - now) / stallsFade }

// patience returns for how long a peer may be silent.
func (t *Table) patience(p *Peer) time.Duration {
	usual := silentAfter
	switch {
	case p.Says(wire.FlagBusy):
		usual = busySilentAfter
	case p.Says(wire.FlagResting):
		usual += restPause
	}
	return max(usual, t.stalls.allowance(t.loop.Now()))
}
