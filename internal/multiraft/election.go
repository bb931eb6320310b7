package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A follower believes in its leader for as long as the leader's node is healthy and has not
// restarted. When that ends, the survivors campaign one after another, in an order that they all
// work out alike, so that the first usually wins unopposed.

const (
	// campaignStep separates the campaigns of two replicas. The wait doubles with each failure.
	campaignStep = 100 * time.Millisecond
	maxBackoff   = 4
	// campaignGap is the least time between two campaigns of one replica, whatever starts its
	// search over. The heartbeat of a stalled leader does, and comes in answer to each.
	campaignGap = tick / 5
	// ballotTime allows for the other side's sync and a round trip, on nodes that are short of both
	// CPU and disk. A refusal or a broken link ends the wait, so it is seldom in vain.
	ballotTime = 500 * time.Millisecond
)

// leaderClaim is a replica that has acted as leader, and the boot of its node when it did.
type leaderClaim struct {
	replica, term uint64
	peer          *peer
	boot          uint64
}

// election is a replica's search for a leader. It is zero while there is none going on.
type election struct {
	// due is when to campaign next.
	due   time.Duration
	tries int
	// reassured lets a quiet group sleep: another replica hears a leader that this one cannot.
	reassured bool
	// yielded voids this replica's last pre-vote, which has crossed a rival's.
	yielded bool
}

// leaderOf returns the other node that this replica takes to be leading, or nil.
func (e *Engine) leaderOf(g *group) *peer {
	claim := &g.follows
	if p := claim.peer; p != nil && claim.term >= g.hard.Term && g.lead == nil &&
		p.view.healthy && p.view.boot == claim.boot {
		return p
	}
	return nil
}

// follow notes a message that only a leader sends.
func (e *Engine) follow(g *group, p *peer, m *pb.Message) {
	if m.GetTerm() < max(g.follows.term, g.hard.Term) {
		return
	}
	if claim := (leaderClaim{m.GetFrom(), m.GetTerm(), p, p.view.boot}); claim != g.follows {
		g.follows = claim
		e.counters.changes++
	}
	g.election, g.ballotEnds = election{}, 0
}

func (e *Engine) forgetLeader(g *group, replica uint64) {
	if g.follows.replica == replica && g.follows.peer != nil {
		g.follows.peer = nil
		e.counters.changes++
		e.attend(g)
	}
}

// seekLeader campaigns when it is this replica's turn. It reports whether to stay awake for more.
func (e *Engine) seekLeader(g *group) bool {
	if e.leaderOf(g) != nil || g.election.reassured ||
		!g.hasQuorum((*member).reachable) && !e.anyoneToAsk(g) {
		g.election = election{} // only a change in a peer can make a difference, and that wakes it
		return false
	}
	el := &g.election
	rank := e.rank(g)
	if el.due == 0 {
		el.due = e.now
		// The other replicas of a quiet group are asleep, and all callers ask the same one first.
		alone := len(g.requests) > 0 && !e.active(g) && g.log.Last() > 1
		if !alone || g.file.damaged {
			el.due += time.Duration(rank) * campaignStep
		}
	}
	if e.now < max(el.due, g.mayCampaignAt) || e.awaitsBallot(g) || e.stalled() || !e.serving() {
		return true
	}
	if el.tries > maxBackoff && len(g.requests) == 0 && !e.active(g) {
		*el = election{tries: maxBackoff}
		e.remind(g, time.Second)
		return false
	}
	wait := campaignStep << min(el.tries, maxBackoff)
	jitter := time.Duration(e.rand.Int64N(int64(wait / 2)))
	el.due = e.now + wait + time.Duration(rank)*campaignStep + jitter
	el.tries, el.yielded, g.mayCampaignAt = el.tries+1, false, e.now+campaignGap
	self := g.member(g.replica)
	votes := self != nil && !self.Learner
	if !votes || el.tries > maxBackoff {
		e.announceCommit(g)
	}
	if !votes || e.leaving {
		for _, m := range g.members {
			e.send(g, m.Replica, wire.Probe{})
		}
		return true
	}
	_ = e.loadRaft(g).Campaign() // cannot fail
	e.touched.add(g)
	return true
}

// awaitsBallot reports whether the vote that this replica has cast, perhaps for itself, may yet
// elect a leader. A new campaign would throw it away, and be no quicker.
func (e *Engine) awaitsBallot(g *group) bool {
	candidate := g.member(g.hard.Vote)
	return e.now < g.ballotEnds && candidate != nil && candidate.healthy()
}

// anyoneToAsk reports whether a replica that sees no quorum may simply have been removed: if a
// member's node is up under a new identity, its configuration is likely out of date.
func (e *Engine) anyoneToAsk(g *group) bool {
	for i := range g.members {
		if m := &g.members[i]; m.peer != nil && m.peer.view.reachable && !m.peer.holds(m.Member) {
			e.doubt(g)
			return true
		}
	}
	return false
}

// rank is this replica's place in the order of campaigns. The replica voted for last comes first,
// so that leaders stay where they were across a restart. The rest is spread by the group's id.
func (e *Engine) rank(g *group) int {
	key := func(replica uint64) uint64 {
		if replica == g.hard.Vote && g.election.tries == 0 { // after a tie, each voted for itself
			return 0
		}
		mixed := (g.id ^ replica<<32 ^ replica) * 0x9e3779b97f4a7c15
		return (mixed^mixed>>29)*0xbf58476d1ce4e5b9 | 1
	}
	rank := 2 * int(bit(g.file.damaged))
	for i := range g.members {
		m := &g.members[i]
		if m.peer != nil && !m.Learner && m.healthy() && key(m.Replica) < key(g.replica) {
			rank++
		}
	}
	return rank
}

// considerPreVote reports whether Raft should answer a pre-vote. It does the work of CheckQuorum's
// lease without ticks: a replica that has lost sight of a healthy leader cannot depose it.
func (e *Engine) considerPreVote(g *group, m *pb.Message) bool {
	from := m.GetFrom()
	e.forgetLeader(g, from)
	e.suspect(e.leaderOf(g))
	// A candidate that has seen a later term than the leader's knows better than we do.
	// And a leader without a quorum gives way: the candidate may know a later configuration.
	// So does a stalled one, whose heartbeat would only end each campaign that it has asked for.
	if g.lead != nil && g.hasQuorum((*member).present) && !e.stalledAlone(g) ||
		e.leaderOf(g) != nil && m.GetTerm() <= g.follows.term+1 {
		e.reassure(g, from)
		return false
	}
	g.follows.peer = nil
	last := g.log.Last()
	lastTerm, _ := g.log.Term(last)
	if lastTerm > m.GetLogTerm() || lastTerm == m.GetLogTerm() && last > m.GetIndex() {
		// The candidate cannot have our vote, so do not wait for it to give up.
		if g.election.tries == 0 {
			g.election.due = e.now
		}
	} else {
		e.makeWay(g, from)
	}
	e.wake(g)
	return true
}

// makeWay puts this replica's campaign off for a rival's. Two whose pre-votes cross would each be
// granted the other's and then split the vote, so one of them gives its own up. It does that only
// in its first tries, since the rival may be unable to win.
func (e *Engine) makeWay(g *group, rival uint64) {
	el := g.election
	yields := rival < g.replica && el.tries <= 2
	if el.tries == 0 || yields && !el.yielded {
		due := max(el.due, e.now+2*campaignStep)
		g.election = election{due: due, tries: max(el.tries, 1), yielded: yields}
	}
}

// reassure tells a replica that looks for a leader that there is one.
func (e *Engine) reassure(g *group, replica uint64) {
	if g.lead != nil {
		if m := g.member(replica); m != nil {
			m.commit = 0
		}
		e.heartbeat(g)
		e.wake(g)
	} else if e.leaderOf(g) != nil {
		e.send(g, replica, wire.Led{Leader: g.follows.replica})
		// Its node is healthy, but the leader itself may have been removed.
		e.send(g, g.follows.replica, wire.Probe{})
	}
}

// receiveLed sends waiting requests on to a leader that this node cannot reach but others can.
func (e *Engine) receiveLed(g *group, body wire.Led) {
	if m := g.member(body.Leader); m != nil && m.peer != nil && g.lead == nil {
		e.failRequests(g, &NotLeaderError{Leader: m.Node})
		if !e.active(g) {
			// The sender campaigns if it loses the leader too, and any request wakes this replica.
			g.election = election{reassured: true}
		} else if g.election.due != 0 {
			// The sender may just be slower to notice a death. That is no reason to back off,
			// least of all by a step, which is when the sender's own turn would come.
			g.election = election{due: e.now + campaignGap}
		}
	}
}

// announceCommit is for a replica that cannot win. It may alone know that a voter has been demoted
// or removed, while those who could win still count on it.
func (e *Engine) announceCommit(g *group) {
	term, _ := g.log.Term(g.hard.Commit)
	news := wire.Committed{Term: g.hard.Term, Index: g.hard.Commit, IndexTerm: term}
	for _, m := range g.members {
		e.send(g, m.Replica, news)
	}
}

// receiveCommitted learns of a commit from a replica that does not lead.
//
// Raft is told by a heartbeat, which is sound because the logs match up to the index, and because
// it lifts this replica out of any term whose leader may lack that entry.
func (e *Engine) receiveCommitted(g *group, from uint64, f wire.Committed) {
	term, ok := g.log.Term(f.Index)
	current := !e.touched.has(g) // or Raft may have replaced the entry this round
	if ok && term == f.IndexTerm && f.Index > g.hard.Commit && current && g.lead == nil {
		m := wire.NewMessage(pb.MsgHeartbeat, from, g.replica, max(f.Term, g.hard.Term))
		*m.Commit = f.Index
		e.step(g, m)
	}
}

// roleChanged follows Raft into a new term or role.
func (e *Engine) roleChanged(g *group) {
	leading := g.raft.BasicStatus().RaftState == raft.StateLeader
	if g.lead != nil && (!leading || g.lead.term != g.hard.Term) {
		e.stopLeading(g)
	}
	if leading && g.lead == nil {
		e.startLeading(g)
	}
	if !leading && e.leaderOf(g) == nil {
		if g.election.due == 0 {
			// Someone else is campaigning. Give them time.
			g.election = election{due: e.now + 3*campaignStep, tries: 1}
		}
		e.wake(g)
	}
	e.counters.changes++
}
