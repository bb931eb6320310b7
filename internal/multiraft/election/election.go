// Package election owns the decision of who campaigns, and when. It is a pure state machine: it is
// told the time and what the replica sees, and does nothing itself.
//
// Raft's own timers are not used, since they would have every follower of thousands of groups tick.
// Instead a follower believes in its leader for as long as the leader's node is healthy and has not
// restarted. An election starts in only two ways:
//
//   - [State.Step] returns [Campaign], to a voter that believes in no leader, and reaches a quorum or
//     has an [Outdated] configuration. Its node must have a working disk, must not be giving its
//     leaderships away, and must be admitted: since it started, its peers have had their chance to
//     say that it has forgotten something. The survivors of a leader take turns, in an order that
//     they all work out alike ([Rank]), so the first usually wins unopposed. A new group's first
//     leader, and the survivor of a rescue, come this way too.
//   - A leader hands over, and Raft tells its successor to campaign at once. That passes this package
//     by: the leader picks a voter that is nearly level, on a healthy node, with a usable file.
//
// A campaign begins with a pre-vote, which those who still believe in a leader turn down
// ([Leader.Stands]). Nothing here bears on safety: that is Raft's.
package election

import "time"

const (
	// step separates the campaigns of two replicas. The wait doubles with each failure, up to
	// maxBackoff times.
	step       = 100 * time.Millisecond
	maxBackoff = 4
	// gap is the least time between two campaigns of one replica, whatever starts its search over.
	// The heartbeat of a stalled leader does, and comes in answer to each.
	gap = 10 * time.Millisecond
	// insistEvery is how many tries it takes for one that does not yield to a rival's.
	insistEvery = 4
	// ballotTime allows for the other side's sync, its keepers' and the round trips, on nodes that are
	// short of both CPU and disk. A refusal or a broken link ends the wait, so it is seldom in vain.
	ballotTime = 800 * time.Millisecond
	// callerPatience is how far off a campaign may be for a caller to wait for it.
	callerPatience = 2 * time.Second
	// foundingGrace keeps a new group's followers from campaigning before its first leader exists.
	foundingGrace = time.Minute

	// RetryAfter is how long a replica sleeps after [GiveUp].
	RetryAfter = time.Second
)

// State is one replica's search for a leader. The zero value has none going on.
type State struct {
	search search
	// ballotEnds is when to stop waiting for the outcome of the replica's vote, or zero if that is
	// known.
	ballotEnds time.Duration
	notBefore  time.Duration
	needed     bool
	// unsent says that the vote has yet to be synced and kept.
	unsent bool
}

type search struct {
	// due is when to campaign next, or zero if the next Step decides that.
	due   time.Duration
	tries int
	mode  mode
}

type mode uint8

const (
	ownTurn   mode = iota
	yielded        // its last pre-vote has crossed a rival's, and is void
	reassured      // another replica hears a leader that this one cannot, so a quiet group may sleep
)

// Reach is what a replica without a leader can hope for.
type Reach uint8

const (
	// NoQuorum is out of reach, and only a change in a peer can make a difference.
	NoQuorum Reach = iota
	// Outdated is the same, but a member's node is up under another identity. So the replica's
	// configuration is likely out of date, and the others can say so.
	Outdated
	Quorum
)

// View is what a replica sees.
type View struct {
	// Led says that it believes in a leader.
	Led   bool
	Reach Reach
	// Rank is its place in the order of campaigns.
	Rank int
	// Voter is false for a learner.
	Voter bool
	// Leaving says that its node is giving leaderships away, and Unfit that it is not admitted or
	// its disk has stalled.
	Leaving, Unfit bool
	// Wanted says that a client waits for it, or has lately used it.
	Wanted bool
	// Alone says that a client waits for it while the other replicas are asleep. All callers ask the
	// same one first, so it need not wait for its turn.
	Alone bool
	// CandidateUp says that the replica for which it last voted, perhaps itself, is healthy.
	CandidateUp bool
}

// Action is what a replica is to do.
type Action uint8

const (
	// Sleep until a request or a change in a peer comes.
	Sleep Action = iota
	// GiveUp is to sleep for RetryAfter: it cannot win, and nobody is waiting.
	GiveUp
	// Wait for the next tick.
	Wait
	// Probe the others for a sign of the leader, in place of a campaign.
	Probe
	Campaign
)

// Step decides what a replica that does not lead does now. jitter draws a number below its argument.
func (s *State) Step(now time.Duration, v View, jitter func(int64) int64) Action {
	el := &s.search
	if v.Led || el.mode == reassured || v.Reach == NoQuorum {
		*el = search{}
		return Sleep
	}
	turn := time.Duration(v.Rank) * step
	if el.due == 0 {
		if el.due = now; !v.Alone {
			el.due += turn
		}
	}
	// A vote that has been cast may yet elect a leader. A new campaign would throw it away.
	if now < max(el.due, s.notBefore) || now < s.ballotEnds && v.CandidateUp || v.Unfit {
		return Wait
	}
	if s.Losing() && !v.Wanted {
		*el = search{tries: maxBackoff}
		return GiveUp
	}
	wait := step << min(el.tries, maxBackoff)
	*el = search{due: now + wait + turn + time.Duration(jitter(int64(wait/2))), tries: el.tries + 1}
	s.notBefore = now + gap
	if !v.Voter || v.Leaving {
		return Probe
	}
	return Campaign
}

// Losing reports whether the replica has tried so often that it probably cannot win.
func (s *State) Losing() bool { return s.search.tries > maxBackoff }

// OthersHadTheirTurn reports whether it has searched for so long that a rival who can win would have.
func (s *State) OthersHadTheirTurn() bool { return s.search.tries >= 2 }

// Needed reports whether a replica whose log is behind has looked for a leader since there was one.
func (s *State) Needed() bool { return s.needed }

// Fresh reports whether it has not tried yet.
func (s *State) Fresh() bool { return s.search.tries == 0 }

// Yielded reports whether the grants of its last pre-vote must be ignored.
func (s *State) Yielded() bool { return s.search.mode == yielded }

// Reassured reports whether it has taken another's word that there is a leader.
func (s *State) Reassured() bool { return s.search.mode == reassured }

// Founded starts a new group. Only its first leader campaigns.
func (s *State) Founded(now time.Duration, first bool) {
	if s.search = (search{due: now}); !first {
		s.search.due += foundingGrace
	}
}

// Settled reports that the replica has heard from a leader, or has become one.
func (s *State) Settled() { s.search, s.ballotEnds, s.needed = search{}, 0, false }

// StartOver reports that something has changed for which no backoff should be sat out.
func (s *State) StartOver() { s.search = search{} }

// Requested reports the first request that waits for a leader. It does not sit out a long backoff,
// or a new group's grace.
func (s *State) Requested(now time.Duration) {
	if s.search.tries != 1 || s.search.due > now+callerPatience {
		s.StartOver()
	}
}

// TermChanged reports that Raft has moved on without a leader. Someone else is campaigning, and is
// given time.
func (s *State) TermChanged(now time.Duration) {
	if s.search.due == 0 {
		s.search = search{due: now + 3*step, tries: 1}
	}
}

// Voted reports a new term or vote that is not on disk yet.
func (s *State) Voted(now time.Duration) { s.ballotEnds, s.unsent = now+2*ballotTime, true }

// Casting reports whether that vote is still on its way to the disk and its keepers.
func (s *State) Casting(now time.Duration) bool { return s.unsent && now < s.ballotEnds }

// VoteSent reports that a vote counts, and is on its way.
func (s *State) VoteSent(now time.Duration) {
	if s.unsent = false; s.ballotEnds != 0 {
		s.ballotEnds = now + ballotTime
	}
}

// VoteLost reports a refusal, or a link that may have lost a vote.
func (s *State) VoteLost() { s.ballotEnds = 0 }

// OutranksRival reports a pre-vote from a replica whose log is behind. That one cannot have this
// replica's vote, which therefore does not wait for it to give up.
func (s *State) OutranksRival(now time.Duration) {
	if s.needed = true; s.Fresh() {
		s.search.due = now
	}
}

// MakeWay puts the replica's campaign off for a rival's. Two whose pre-votes cross would each be
// granted the other's and then split the vote, so one of them gives its own up. Now and then
// it insists, since the rival may be unable to win.
func (s *State) MakeWay(now time.Duration, self, rival uint64) {
	el := s.search
	yields := rival < self && el.tries%insistEvery != insistEvery-1
	if el.tries == 0 || yields && el.mode != yielded {
		s.search = search{due: max(el.due, now+2*step), tries: max(el.tries, 1)}
		if yields {
			s.search.mode = yielded
		}
	}
}

// OthersLed reports that another replica still hears a leader. active says that clients use the group.
func (s *State) OthersLed(now time.Duration, active bool) {
	if !active {
		// The other campaigns if it loses the leader too, and any request wakes this replica.
		s.search = search{mode: reassured}
	} else if s.search.due != 0 {
		// The other may just be slower to notice a death. That is no reason to back off, least of
		// all by a step, which is when its own turn would come.
		s.search = search{due: now + gap}
	}
}

// Leader is what a replica knows of the leader when a pre-vote comes.
type Leader struct {
	// Self says that it leads, with a quorum present and a disk that is no worse than the others'.
	// Without a quorum it gives way, since the candidate may know a later configuration. With a
	// stalled disk it does too: its heartbeat would only end each campaign that it has asked for.
	Self bool
	// Believed says that it believes in another, who leads in Term.
	Believed bool
	Term     uint64
}

// Stands reports whether a pre-vote for a term is turned down. This does the work of CheckQuorum's
// lease without ticks: a replica that has lost sight of a healthy leader cannot depose it. But a
// candidate that has seen a later term than the leader's knows better.
func (l Leader) Stands(term uint64) bool { return l.Self || l.Believed && term <= l.Term+1 }

// Rank returns a replica's place among the other healthy voters. favourite comes first: it is the
// one voted for last, so that leaders stay where they were across a restart. The rest is spread by
// the group's id, and a replica that has no usable file comes last.
func Rank(group, self uint64, others []uint64, favourite uint64, usable bool) int {
	key := func(replica uint64) uint64 {
		if replica == favourite {
			return 0
		}
		mixed := (group ^ replica<<32 ^ replica) * 0x9e3779b97f4a7c15
		return (mixed^mixed>>29)*0xbf58476d1ce4e5b9 | 1
	}
	rank := 0
	if !usable {
		rank = 2
	}
	for _, other := range others {
		if key(other) < key(self) {
			rank++
		}
	}
	return rank
}
