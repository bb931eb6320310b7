package multiraft

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const (
	// resendAfter is how long a follower may owe an answer before it is sent a heartbeat, whose
	// response makes Raft send again what was lost.
	resendAfter = 2 * tick
	// announceAfter is how long a group must be quiet before followers are told the commit index.
	// Until then it travels with the next entry, for nothing.
	announceAfter = 250 * time.Millisecond
	// transferTicks is how many heartbeats Raft waits for a transfer of leadership.
	transferTicks = 20
	// transferPatience is how long a transfer waits for a transaction to end.
	transferPatience = 2 * time.Second
)

// leadership is the state of a replica in a term in which it leads.
type leadership struct {
	term uint64
	// last is the last entry proposed, and lastUnit the last that the file depends on: a piece of
	// a delta, or the term's first entry.
	last, lastUnit uint64
	// lastNews is the last entry whose commit followers should hear of at once.
	lastNews uint64
	// lastConfig is the last change of configuration. One at a time may be unapplied.
	lastConfig uint64

	tenure *Tenure
	// unproposed counts the proposals, at the end of the group's, that Raft does not wholly have.
	unproposed int
	// asked and confirmed number the quorum checks that were started and that succeeded.
	asked, confirmed uint64
	confirmedAt      time.Duration

	// prodded lets empty appends out in the next Ready, because a follower's log is in doubt.
	prodded bool

	// successor is the replica that leadership is to go to, since transferAt.
	successor    uint64
	transferAt   time.Duration
	transferring bool
	// bridgeAt is when the followers may next be asked to take over for a cut link.
	bridgeAt time.Duration

	// Until keepUntil, the entries after keepAfter stay in memory for a follower that is being sent
	// the file. The log may turn over in less time than that takes.
	keepAfter uint64
	keepUntil time.Duration

	// evicted are removed replicas that have not confirmed it. Only the latest few are kept; the
	// others find out when they next look for a leader.
	evicted []member
	load    rate.Meter
}

// followerState is what a leader knows of a follower beyond Raft's Progress.
type followerState struct {
	// commit is the commit index that it is known to have.
	commit uint64
	// answeredAt is when it last acknowledged entries, or owed nothing.
	answeredAt time.Duration
	offeredAt  time.Duration
	// sentFrom is the first entry of the last append, unless it has answered one since.
	sentFrom uint64
	// absent is set if its node has no such replica, damaged if its file is.
	absent, damaged bool
}

func (e *Engine) startLeading(g *group) {
	last := g.log.Last()
	g.lead = &leadership{
		term: g.hard.Term, last: last, lastUnit: last, lastNews: last, lastConfig: last,
	}
	g.follows, g.election, g.ballotEnds = leaderClaim{}, election{}, 0
	for i := range g.members {
		g.members[i].followerState = followerState{answeredAt: e.now}
	}
	if g.hard.Term == g.offeredTerm {
		e.counters.handovers++
	} else {
		e.counters.elections++
	}
	e.wake(g)
}

func (e *Engine) stopLeading(g *group) {
	if g.lead != nil {
		e.endTenure(g)
		e.dropUnproposed(g)
		g.lead = nil
		e.counters.changes++
	}
}

// established reports whether the leader has applied all that came before its term.
func (g *group) established() bool {
	term, _ := g.log.Term(g.applied)
	return g.lead != nil && term == g.lead.term
}

func (e *Engine) heartbeat(g *group) {
	g.raft.Tick()
	e.touched.add(g)
}

// worthSending filters a leader's appends.
func (e *Engine) worthSending(g *group, m *pb.Message, lastCommit uint64) bool {
	if len(m.Entries) == 0 {
		// Raft tells each follower of each commit, which would double a busy group's messages.
		return g.lead.prodded || g.lead.lastNews > lastCommit
	}
	to := g.member(m.GetTo())
	if to == nil {
		return true
	}
	// A nearly full disk is spared for as long as the group can do without it, and so is a stuck
	// log, once it has heard who leads.
	if !to.roomy() && g.hasQuorum((*member).roomy) || g.spares(to) && g.established() {
		return false
	}
	// Until a follower has answered, Raft repeats all its entries after each heartbeat, and so
	// after each read. The bare question does as well: if they arrived, they only wait for a sync.
	if first := m.GetIndex() + 1; to.sentFrom == first {
		m.Entries = nil
	} else {
		to.sentFrom = first
	}
	return true
}

// spares reports whether a follower cannot log entries just now, and the group can commit without
// it. What it was sent would pile up in its memory, or be dropped and sent again and again. It
// catches up when its node says that it can.
func (g *group) spares(m *member) bool {
	return !m.logging() && g.hasQuorum(func(m *member) bool { return m.logging() && !m.absent })
}

func (e *Engine) hearFollower(g *group, from *member, m *pb.Message) {
	from.absent = false
	if m.GetType() == pb.MsgAppResp {
		from.sentFrom = 0
	}
	if m.GetType() == pb.MsgAppResp && !m.GetReject() {
		from.answeredAt = e.now
		return
	}
	if m.GetType() == pb.MsgHeartbeatResp {
		from.commit, from.damaged = m.GetCommit(), m.GetReject()
		if from.damaged {
			e.wake(g)
		}
		// A response to a quorum check is no sign of trouble.
		if len(m.Context) > 0 && e.now-from.answeredAt < resendAfter {
			return
		}
	}
	g.lead.prodded = true
}

func (e *Engine) receiveAbsent(g *group, replica uint64) {
	e.forgetLeader(g, replica)
	if g.lead != nil {
		g.lead.forgetEvicted(replica)
	}
	m := g.member(replica)
	if m == nil {
		return
	}
	if !m.Learner {
		e.doubt(g)
	}
	if g.lead != nil && !m.absent {
		m.absent = true
		e.tickLeader(g)
		e.wake(g)
	}
}

func (e *Engine) followerChanged(g *group, p *peer, was peerView) {
	e.updateAdmission(g)
	level, needed := true, false
	g.eachFollower(func(m *member, progress tracker.Progress) {
		if m.peer != p {
			// One that was spared may now have to stand in.
			needed = needed || m.reachable() && !m.logging() && !g.spares(m)
			return
		}
		m.offeredAt = 0
		if was.reachable && !p.view.reachable {
			g.raft.ReportUnreachable(m.Replica)
		}
		level = m.reachable() && progress.Match == g.lead.last &&
			m.commit == g.hard.Commit && !m.damaged
	})
	if p.view.reachable && (!level || !g.settled()) || needed ||
		len(g.members) > 3 && !g.hasQuorum((*member).reachable) {
		e.attend(g)
	}
}

func (g *group) eachFollower(visit func(*member, tracker.Progress)) {
	g.raft.WithProgress(func(replica uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := g.member(replica); m != nil && m.peer != nil {
			visit(m, progress)
		}
	})
}

// tickLeader does what Raft would do on every tick, but only where it is needed. It reports
// whether the group must stay awake.
func (e *Engine) tickLeader(g *group) bool {
	lead := g.lead
	var beat, behind, recovering bool
	g.eachFollower(func(m *member, progress tracker.Progress) {
		switch {
		case !m.reachable() || m.absent && !m.Learner || g.spares(m):
		case m.absent || m.damaged || progress.Next < g.firstInMemory():
			beat = e.offer(g, m, progress) && !m.absent || beat
			recovering = true
		case progress.Match < lead.last:
			behind = true
			beat = beat || e.now-m.answeredAt >= resendAfter
		default:
			m.answeredAt = e.now
			if m.commit < g.hard.Commit {
				behind = true
				beat = beat || e.now-g.activeAt >= announceAfter
			}
		}
	})
	unconfirmed := lead.confirmed < lead.asked && len(g.proposals) > 0
	stranded := e.releaseFollowers(g)
	if lead.transferring || !stranded &&
		(beat || unconfirmed && e.now-lead.confirmedAt >= resendAfter) {
		e.heartbeat(g)
	}
	e.updateAdmission(g)
	changing := e.reconcile(g)
	evicting := !behind && e.notifyEvicted(g)
	e.seekBridge(g)
	transferring := e.tickTransfer(g)
	if behind || changing || transferring ||
		g.applied < lead.last && g.hasQuorum((*member).reachable) {
		return true
	}
	if recovering || evicting || stranded {
		e.remind(g, offerEvery) // the wait may be long, and thousands of groups may share it
	}
	return false
}

// releaseFollowers reports whether the leader reaches some replicas but no quorum, and tells them
// so. With four or more, the majority may need their votes to elect another: even a learner's, if
// they have not heard that it is one.
func (e *Engine) releaseFollowers(g *group) (told bool) {
	if g.hasQuorum((*member).present) {
		return false
	}
	for i := range g.members {
		if m := &g.members[i]; m.peer != nil && m.present() {
			e.send(g, m.Replica, wire.Stranded{})
			told = true
		}
	}
	return told
}

// Transfer asks a group that this node leads to hand leadership to another, if that is quick.
func (e *Engine) Transfer(group uint64, node string) {
	if g := e.groups[group]; g != nil && g.lead != nil && e.serving() {
		defer e.contain(g)
		if m := g.config.MemberAt(node); m != nil && g.member(m.Replica).roomy() {
			e.startTransfer(g, m.Replica)
			e.tickTransfer(g)
		}
	}
}

func (e *Engine) startTransfer(g *group, successor uint64) {
	if g.lead.successor == 0 && successor != 0 {
		g.lead.successor, g.lead.transferAt = successor, e.now
		e.wake(g)
	}
}

// fitToLead reports whether a follower could take over at once.
func (g *group) fitToLead(m *member, progress tracker.Progress) bool {
	return !m.Learner && m.healthy() && m.peer.flags&wire.FlagLeaving == 0 && !m.absent &&
		!m.damaged && progress.Match+1 >= g.firstInMemory()
}

// bestSuccessor returns a follower that is fit to lead, or zero. It prefers those that are to
// stay, then those with a sound disk, and under load then those that run fewer calls.
func (e *Engine) bestSuccessor(g *group) (best uint64) {
	bestScore, busy := 0, e.cellBusy()
	g.eachFollower(func(m *member, progress tracker.Progress) {
		score := 1 + e.rand.IntN(1000) + 1e5*int(2*bit(g.wants(m.Node))+bit(m.soundDisk()))
		if busy {
			// Not by CPU: a node with more calls gathers them for longer, and looks little busier.
			score += 3 * int(30_000-min(m.peer.usage.Calls, 30_000))
		}
		if g.fitToLead(m, progress) && score > bestScore {
			best, bestScore = m.Replica, score
		}
	})
	return best
}

// tickTransfer moves a transfer of leadership along, and reports whether one is under way.
func (e *Engine) tickTransfer(g *group) bool {
	lead := g.lead
	if lead.transferring && g.raft.BasicStatus().LeadTransferee == 0 {
		lead.successor, lead.transferring = 0, false // Raft has given up
		e.touched.add(g)
	}
	if lead.successor == 0 && (g.file.damaged || !g.wants(e.name) && g.surplus()) {
		e.startTransfer(g, e.bestSuccessor(g))
	}
	// A leader with a full or slow disk holds up writes that the others could take.
	if lead.successor == 0 && (e.full.Load() || e.failing() && e.active(g)) {
		// One that is about to be demoted would hand the group straight back.
		m := g.member(e.bestSuccessor(g))
		if m != nil && e.doesBetter(m) && (g.wants(m.Node) || !g.surplus()) {
			e.startTransfer(g, m.Replica)
		}
	}
	if lead.successor == 0 || lead.transferring {
		return lead.transferring
	}
	fit := false
	g.eachFollower(func(m *member, progress tracker.Progress) {
		fit = fit || m.Replica == lead.successor && g.fitToLead(m, progress)
	})
	patient := e.now-lead.transferAt < transferPatience
	switch {
	case !fit || lead.unproposed > 0 && !patient:
		lead.successor = 0
		return false
	case lead.unproposed > 0 || patient && lead.tenure != nil && lead.tenure.held.Load():
		return true
	}
	e.endTenure(g)
	lead.transferring = true
	g.raft.TransferLeader(lead.successor)
	e.touched.add(g)
	return true
}

// Leave gives every leadership away, and takes no new one.
func (e *Engine) Leave() {
	e.leaving = true
	e.peers.nextPing = e.now
}

// HandOver starts to transfer the next few groups that a leaving node still leads. It is to be
// called every tick or so, and reports whether any is left that another node could take.
//
// Each transfer costs the others an election, and a busy one a cold start too. So under load they
// are spread over a few seconds.
func (e *Engine) HandOver() (left bool) {
	const atOnce = 256
	busy, quiet := math.MaxInt, atOnce-len(e.awake.groups)
	if e.cellBusy() {
		busy, quiet = 1+len(e.awake.groups)/256, 8+len(e.all.groups)/512
	}
	for _, g := range e.all.groups {
		if g.lead == nil {
			continue
		}
		quota := &quiet
		if e.active(g) {
			quota = &busy
		}
		if left && *quota <= 0 {
			continue
		}
		successor := e.bestSuccessor(g)
		if left = left || successor != 0; successor != 0 && g.lead.successor == 0 && *quota > 0 {
			*quota--
			e.startTransfer(g, successor)
			e.tickTransfer(g)
		}
	}
	return left
}
