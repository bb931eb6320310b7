package identity

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

const (
	// askFor is how long a starting node asks all its peers, before it settles for enough of them or
	// says that it waits.
	askFor = 1500 * time.Millisecond
	// answerEvery is how often a starting peer is answered.
	answerEvery = 100 * time.Millisecond
)

// state says whether the disk may vote. It only moves down this list.
type state uint8

const (
	asking   state = iota // it has only just started
	waiting               // it has asked for long enough to say what it waits for
	admitted              // it speaks for its replicas
	retired               // it never will again
)

// start is what decides that.
type start struct {
	state      state
	admittedAt time.Duration
	// strict says that no keeper may be silent. So does unlisted, which is said of a log that had no list
	// when it was opened: any one peer may alone know of its promises.
	strict, unlisted bool
	// trusting says that keepers which are starting too are believed beside a silent one.
	trusting bool
	// copied says that the directory is a copy, and unvouched that no peer which knew the original has answered.
	copied, unvouched bool
	// confirmed is an operator's word that the disk is the node's latest.
	confirmed bool
	// history is the log's when it was opened.
	history witness.History
	// silenced is the one peer whose objection counts as silence: see standin.go.
	silenced *Peer
}

// decide is the table of whether this disk may vote. The first row that applies holds.
//
//	evidence                                                     at first    after askFor
//	1. A peer has seen it further on, or says that it is lost    retired     retired
//	2. It fails a mark                                           retired     retired
//	3. It is a copy that nobody vouches for                      asking      waiting
//	4. More keepers are silent than may be                       asking      waiting
//	5. One is silent, and another is not admitted, or doubts it  asking      waiting
//	6. Some other keeper, or a node that shares a group, is      asking      admitted
//	7. All have answered                                         admitted    admitted
//
// An operator's word turns waiting into admitted, and leaves a mark. The first two rows are in
// [Self.answer], since they hold for as long as the node runs. In the first, a volume that returns
// in the place of its stand-in counts as silent, wherever one keeper may be.
func (s *Self) decide() {
	st, overdue := &s.start, s.loop.Now() >= askFor
	unchecked := st.unvouched || len(s.silent()) > 0
	switch {
	case st.state >= admitted:
		return
	case !overdue && (unchecked || slices.ContainsFunc(s.peers, (*Peer).unheard)):
		return
	case unchecked && !st.confirmed:
		st.state = waiting
		return
	}
	st.state, st.admittedAt, s.keepers.enoughAt = admitted, s.loop.Now(), s.loop.Now()
	s.Restores.KeeperWasSilent = slices.ContainsFunc(s.peers, func(p *Peer) bool { return p.listed && p.unheard() })
	if unchecked {
		s.loop.Logger.Warn("an operator has confirmed that this node's disk is its latest")
		s.marks.add()
	}
	for _, p := range s.peers {
		p.ping = p.ping || p.Presence != Away
	}
	s.keepers.count()
}

func (p *Peer) unheard() bool { return (p.listed || len(p.replicas) > 0) && len(p.answered) == 0 }

// silent returns the keepers that have not answered, if they are enough to have kept a promise among
// themselves, or with one that may have forgotten it. Those that an operator has given up count: what they
// alone knew was still promised.
func (s *Self) silent() (silent list) {
	silent = s.unanswered()
	if s.maySpare(len(silent)) && (s.start.trusting || !slices.ContainsFunc(s.keepers.list, keeper.unproven)) {
		return nil
	}
	return silent
}

func (s *Self) unanswered() (silent list) {
	for _, k := range s.keepers.list {
		if !slices.Contains(k.answered, k.incarnation) && !(s.start.unlisted && s.givenUp(k)) {
			silent = append(silent, k)
		}
	}
	return silent
}

// maySpare reports whether every promise that has counted was also kept by some keeper besides so many.
func (s *Self) maySpare(keepers int) bool {
	return keepers < width(len(s.keepers.list)) && !s.start.strict && !s.start.unlisted
}

// unproven reports whether a keeper has answered this start, and may have forgotten a promise: it has not been
// heard to pass its own, it was found old and its successor answers for it, or it knows of one by hearsay.
func (k keeper) unproven() bool {
	return slices.Contains(k.answered, k.incarnation) && !slices.Contains(k.passed, k.incarnation)
}

// Tick moves the start on, and then looks after the keepers. With settled, it leaves their list alone.
func (s *Self) Tick(settled bool) {
	if s.start.state < admitted {
		s.decide()
	}
	if !s.Admitted() {
		return
	}
	if !settled {
		s.keepers.review()
	} else {
		s.keepers.proposed = nil
	}
	s.keepers.tick()
	s.Restores.forget(s)
}

// asks reports whether one of a peer's incarnations has yet to answer this node's start.
func (s *Self) asks(p *Peer, incarnation uint64) bool {
	return s.start.state < admitted && !slices.Contains(p.answered, incarnation)
}

// Asked reports whether a frame that was listened to is from a node that is due a [wire.Answer].
func (s *Self) Asked(p *Peer, h *wire.Header) bool {
	if h.Flags&wire.FlagAsking == 0 || s.loop.Now() < p.answerAt {
		return false
	}
	p.answerAt = s.loop.Now() + answerEvery
	return true
}

// Answered takes the answer in such a frame, and reports whether it is news to this start. The frame's
// header had the peer's memory of this node, and that was no objection.
func (s *Self) Answered(p *Peer, answer wire.Answer) bool {
	if answer.Boot != s.boot || !s.asks(p, p.Incarnation()) {
		return false
	}
	p.answered = append(p.answered, p.Incarnation(), p.former)
	s.takeHearsay(answer.Seen)
	s.start.unvouched = s.start.unvouched && p.vouched.Position == 0
	s.decide()
	return true
}

// BeStrict lets no keeper be silent at this start.
func (s *Self) BeStrict() { s.start.strict = true }

// TrustDisks excuses a silent keeper even if the others have not been admitted.
func (s *Self) TrustDisks() { s.start.trusting = true }

// Distrust reports that the directory is a copy. That makes this start strict, and if the node has no
// peer to ask, it waits for an operator.
func (s *Self) Distrust() { s.start.strict, s.start.copied, s.start.unvouched = true, true, true }

// Distrusted reports whether the directory is a copy that has yet to be admitted.
func (s *Self) Distrusted() bool { return s.start.copied && s.start.state < admitted }

// Confirm is an operator's word that this disk is the node's latest. It ends a start's wait. A node that has
// only just started goes on asking for the usual time.
//
// It never shortens the list. Every older snapshot counts on w of that list to know what came after.
func (s *Self) Confirm() {
	if s.start.state < admitted {
		s.start.confirmed = true
		s.decide()
	}
}

// Retire ends the disk's right to vote for good.
func (s *Self) Retire() { s.start.state = retired }

// Retiring reports whether Retire has been called.
func (s *Self) Retiring() bool { return s.start.state == retired }

// Admitted reports whether the node may speak for its replicas.
func (s *Self) Admitted() bool { return s.start.state == admitted }

// JustAdmitted reports whether it has for less than some time.
func (s *Self) JustAdmitted(within time.Duration) bool {
	return s.Admitted() && s.loop.Since(s.start.admittedAt) < within
}

// Waiting reports whether the node's start is taking longer than one that needs no help. The time alone
// does not tell, since the next tick may admit it.
func (s *Self) Waiting() bool { return s.start.state == waiting }

// Awaited returns the keepers for which the node's start waits, or else its promises.
func (s *Self) Awaited() []Disk {
	switch {
	case s.Waiting():
		return s.silent().disks()
	case s.Unkept():
		return s.keepers.lacking().disks()
	}
	return nil
}
