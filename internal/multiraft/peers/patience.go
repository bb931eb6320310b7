package peers

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// How long a peer may be silent is learned. Machines stall for moments, rented and crowded ones most. To take one
// for down costs every node an election and a cold start for each group in use. A process that dies breaks its links,
// and is noticed at once whatever has been learned. See journal/decisions/first-second.md.
const (
	// silentAfter allows for a ping and two TCP retransmissions.
	silentAfter = 750 * time.Millisecond
	// A busy node sends in every round, and between them if one is long. What waits for it piles up, so it is given
	// twice the longest silence that any busy peer has ended by itself in the last stallsKept or so, within these bounds.
	leastBusySilence, mostBusySilence = 200 * time.Millisecond, 500 * time.Millisecond
	stallsKept                        = 2 * time.Minute
	// Until busy peers have been listened to for learningTime, it is given busySilentAfter or more.
	busySilentAfter, learningTime = 400 * time.Millisecond, 15 * time.Second
	// faltersAfter is when its silence is first acted on, by steps that cost little if it was nothing.
	faltersAfter = 80 * time.Millisecond

	// Just after a stall, all peers are given twice its length, beyond those bounds too. That shrinks stallsFade times
	// more slowly than time passes. A silence of more than maxStall was an outage, and it was right not to wait for its end.
	stallsFade = 20
	maxStall   = 1500 * time.Millisecond
)

// stalls remembers the silences of busy peers that have ended by themselves.
type stalls struct {
	fadedAt time.Duration
	// listened is for how long there have been busy peers, as of tickedAt. Only that time ages the rest.
	listened, tickedAt time.Duration
	// longest is of the present stallsKept of that time, and longestBefore of the one before.
	longest, longestBefore time.Duration
}

// note keeps for long only a silence that this node's own long rounds do not explain: see [strain].
func (s *stalls) note(now, silence, strained time.Duration) {
	if silence > maxStall {
		return
	}
	s.fadedAt = max(s.fadedAt, now+2*silence*stallsFade)
	if 2*silence > strained {
		s.longest = max(s.longest, silence)
	}
}

func (s *stalls) tick(now time.Duration, anyBusy bool) {
	before := s.listened
	if anyBusy {
		s.listened += min(now-s.tickedAt, pingEvery) // more was a pause of this process
	}
	if s.listened/stallsKept != before/stallsKept {
		s.longest, s.longestBefore = 0, s.longest
	}
	s.tickedAt = now
}

func (s *stalls) allowance(now time.Duration) time.Duration { return (s.fadedAt - now) / stallsFade }

// forBusyPeer returns how long one may be silent, but for the allowance.
func (s *stalls) forBusyPeer() time.Duration {
	least := leastBusySilence
	if s.listened < learningTime {
		least = busySilentAfter
	}
	return min(max(2*s.longest, 2*s.longestBefore, least), mostBusySilence)
}

// A node that is overloaded itself could not do a silent one's work, and its peers are likely to be overloaded too. So it gives
// a busy one as long as patientRounds of its own take on average, up to mostStrained. That average is over some strainSamples,
// and none counts for more than longRound, so that a hitch is no overload.
const (
	patientRounds, mostStrained = 40, time.Second
	strainSamples, longRound    = 8, 30 * time.Millisecond
)

// strain follows the length of this node's rounds.
type strain struct {
	round  time.Duration
	rounds uint64 // as of the last sample
}

// NoteWork takes the time that the rounds since the last call have taken.
func (t *Table) NoteWork(took time.Duration) {
	s, rounds := &t.strain, t.loop.Rounds()
	sample := min(took/time.Duration(max(rounds-s.rounds, 1)), longRound)
	s.round, s.rounds = s.round+(sample-s.round)/strainSamples, rounds
}

func (s *strain) patience() time.Duration { return min(patientRounds*s.round, mostStrained) }

// patience returns for how long a peer may be silent.
func (t *Table) patience(p *Peer) time.Duration {
	usual := silentAfter
	switch {
	case p.Says(wire.FlagBusy):
		usual = max(t.stalls.forBusyPeer(), t.strain.patience())
	case p.Says(wire.FlagResting):
		usual += restPause
	}
	return max(usual, t.stalls.allowance(t.loop.Now()))
}

// Listen notices the silence of busy peers in every round, where a tick would be up to 50 ms late. It reports the
// first sign that one may be lost: a moment's silence, or a broken link.
func (t *Table) Listen(falters func(*Peer)) {
	t.listenedAt = t.loop.Now()
	for _, p := range t.list {
		silence := t.listenedAt - p.heardAt
		if !p.Says(wire.FlagBusy) || p.heard && silence < faltersAfter {
			continue
		}
		if !p.faltering {
			p.faltering = true
			falters(p)
		}
		if p.heard && silence >= t.patience(p) {
			t.Silence(p)
		}
	}
}

// Gone reports whether a peer is out of reach, and not worth keeping a client waiting for. A link that broke is
// dialled again within mendsWithin, and a node that is heard starting usually serves within startsWithin.
func (t *Table) Gone(p *Peer) bool {
	const mendsWithin, startsWithin = lateFrames + loop.Tick, time.Second
	return p.state == Down && !p.view.Reachable &&
		t.loop.Since(p.viewSince) >= mendsWithin && t.loop.Since(p.bootedAt) >= startsWithin
}
