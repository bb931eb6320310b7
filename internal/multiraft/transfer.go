package multiraft

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

const (
	// transferTicks is how many heartbeats Raft waits for a transfer of leadership.
	transferTicks = 20
	// transferPatience is how long a transfer waits for a transaction to end.
	transferPatience = 2 * time.Second

	// A busy node measures its disk twice within ampleRoomLasts. Within scantRoomLasts, one that hovers at its
	// reserve has touched it.
	ampleRoomLasts, scantRoomLasts = 10 * loop.Tick, 10 * time.Second

	// bridgeEvery is how long a voter must be out of reach before the leader asks who still reaches
	// it, and asks again.
	bridgeEvery = 500 * time.Millisecond
	// bridgeLoad is the calls a second that make a group worth handing over for that.
	bridgeLoad = 1
	// steadyLink is how long the other link must have worked. A node that returns reaches its peers
	// one by one, which is no cut.
	steadyLink = 3 * time.Second
)

// transfer is a leader's attempt to hand leadership over.
type transfer struct {
	phase transferPhase
	// successor is the replica that it is to go to, since then.
	successor uint64
	since     time.Duration
	// optional marks one that only evens the nodes out, which is not worth a tenant's transaction.
	optional bool
	// roomAt is since when a follower has had the room that this node lacks, or zero.
	roomAt time.Duration
	// bridgeAt is when the followers may next be asked to take over for a cut link.
	bridgeAt time.Duration
}

type transferPhase uint8

const (
	noTransfer transferPhase = iota
	intended                 // it waits for the leader's work to end
	begun                    // Raft is at it, and takes no proposals
)

func (l *leader) transferring() bool { return l.transfer.phase == begun }

// Transfer asks a group that this node leads to hand leadership to another, if that is quick
// and ends no transaction.
func (e *Engine) Transfer(group uint64, node string) {
	if g := e.group(group); g != nil && g.lead != nil && e.serving() {
		defer g.contain()
		if m := g.config.MemberAt(node); m != nil && g.members.find(m.Replica).roomy() &&
			g.lead.transfer.phase == noTransfer {
			g.lead.startTransfer(m.Replica)
			g.lead.transfer.optional = true
			g.lead.tickTransfer()
		}
	}
}

// Leave gives every leadership away, and takes no new one.
func (e *Engine) Leave() {
	if !e.leaving {
		e.leaving, e.stop.leftAt = true, e.loop.Now()
	}
	e.peers.PingSoon()
}

// HandOver starts to transfer the next few groups that a leaving node still leads. It is to be
// called every tick or so, and reports whether any is left that another node could take.
//
// Each transfer costs the others an election, and a busy one a cold start too. So under load they
// are spread over a few seconds.
func (e *Engine) HandOver() (left bool) {
	const atOnce = 256
	pace := &e.stop.pace
	busy, quiet := math.MaxInt, atOnce-e.queue.awake.Len()
	if e.load.CellBusy() {
		busy, quiet = pace.take(e.loop.Since(e.stop.leftAt)), 8+e.all.Len()/512
	}
	pace.left = 0
	for _, g := range e.all.Members() {
		l := g.lead
		if l == nil {
			continue
		}
		quota := &quiet
		if g.active() {
			quota = &busy
			pace.left++
		}
		if left && *quota <= 0 {
			continue
		}
		successor := l.bestSuccessor()
		left = left || successor != 0
		if successor != 0 && l.transfer.phase == noTransfer && *quota > 0 {
			*quota--
			l.startTransfer(successor)
			l.tickTransfer()
		}
	}
	return left
}

// handOverPace spreads a leaving node's busy groups over handOverTime, at leastHandOvers a second or more.
type handOverPace struct {
	left   int
	credit float64
	at     time.Duration
}

const handOverTime, leastHandOvers = 4 * time.Second, 20

// take returns how many may start, so long after the node began to leave.
func (p *handOverPace) take(elapsed time.Duration) int {
	perSecond := max(leastHandOvers, float64(p.left)/max(handOverTime-p.at, loop.Tick).Seconds())
	whole, rest := math.Modf(p.credit + perSecond*(elapsed-p.at).Seconds())
	p.credit, p.at = rest, elapsed
	return int(whole)
}

func (l *leader) startTransfer(successor uint64) {
	if t := &l.transfer; t.phase == noTransfer && successor != 0 {
		t.phase, t.successor, t.since, t.optional = intended, successor, l.g.now(), false
		l.g.sched.wake()
	}
}

// fitToLead reports whether a follower could take over at once.
func (l *leader) fitToLead(m *member, progress tracker.Progress) bool {
	return !m.Learner && m.healthy() && !m.peer.Says(wire.FlagLeaving) && !m.absent &&
		!m.damaged && progress.Match+1 >= l.g.log.FirstInMemory()
}

// bestSuccessor returns a follower that is fit to lead, or zero. It prefers those that are to
// stay, then those with a sound disk or at least with the room that this one lacks, then warm ones, and under load then those that run fewer calls.
func (l *leader) bestSuccessor() (best uint64) {
	g := l.g
	bestScore, busy := 0, g.n.load.CellBusy()
	l.eachFollower(func(m *member, progress tracker.Progress) {
		score := 1 + g.n.loop.Rand.IntN(1000) + 1e5*(8*bit(g.wants(m.Node))+4*bit(m.soundDisk())+2*bit(l.hasRoomOver(m))+
			bit(!m.peer.Says(wire.FlagSaturated|wire.FlagCold)))
		switch {
		case busy && m.Replica == l.heir && (g.n.wal.Failing() || g.n.Starved()):
			// All busy groups leave in one tick, before any peer's figure has moved.
			score += 3 * 30_000
		case busy:
			// Not by CPU: a node with more calls gathers them for longer, and looks little busier.
			score += 3 * int(30_000-min(m.peer.Usage().Calls, 30_000))
			if m.Replica == l.heir && g.n.leaving { // the shares are even already, and it stands by
				score += 5000
			}
		}
		if l.fitToLead(m, progress) && score > bestScore {
			best, bestScore = m.Replica, score
		}
	})
	return best
}

// considerTransfer starts one if this replica is a poor leader.
func (l *leader) considerTransfer() {
	g, n := l.g, l.g.n
	if l.transfer.phase == noTransfer && (g.file.Unusable() || !g.wants(n.name) && g.surplus()) {
		// One that is to go as well would hand the group straight back.
		if m := g.members.find(l.bestSuccessor()); m != nil && (g.file.Unusable() || g.wants(m.Node)) {
			l.startTransfer(m.Replica)
		}
	}
	if l.transfer.phase == noTransfer && g.atSpillLimit() {
		if m := g.members.find(l.bestSuccessor()); m != nil && !m.atSpillLimit {
			l.startTransfer(m.Replica)
		}
	}
	if l.transfer.phase == noTransfer && n.Starved() && g.active() {
		if m := g.members.find(l.bestSuccessor()); m != nil && m.soundDisk() && (g.wants(m.Node) || !g.surplus()) {
			l.startTransfer(m.Replica)
			l.transfer.optional = true
		}
	}
	if l.transfer.phase == noTransfer {
		l.leaveDisk()
	}
}

// leaveDisk starts a transfer if a full or slow disk holds up writes that the others could take.
func (l *leader) leaveDisk() {
	g, n := l.g, l.g.n
	slow, roomAt := n.wal.Failing() && g.active(), l.transfer.roomAt
	if l.transfer.roomAt = 0; !slow && !n.space.Full() {
		return
	}
	m := g.members.find(l.bestSuccessor())
	// A full one refuses them, so even a slow disk is better. The group would sleep through that disk's recovery.
	takesWrites := m != nil && (m.soundDisk() || l.hasRoomOver(m) && m.logging())
	better := takesWrites && n.wal.OutdoneBy(m.peer.Says, m.peer.SyncedAt())
	// One that is about to be demoted would hand the group straight back.
	if !better || !g.wants(m.Node) && g.surplus() {
		return
	}
	if !slow {
		l.transfer.roomAt = cmp.Or(roomAt, g.now())
		if g.now()-l.transfer.roomAt < l.roomMustLast(m) {
			g.sched.remind(ampleRoomLasts)
			return
		}
	}
	l.startTransfer(m.Replica)
}

// hasRoomOver reports whether a follower would take writes that this node's disk refuses. On full disks those are the
// writes in place, such as a DELETE, if a majority has room for them without this one.
func (l *leader) hasRoomOver(m *member) bool {
	g := l.g
	takesInPlace := func(m *member) bool {
		return m.peer != nil && m.reachable() && space.RoomBehind(m.peer.Usage().Credit) >= g.n.limits.Reserve/16
	}
	if g.n.space.Level() == space.Exhausted && !g.config.System() && !g.members.any(followerIsRoomy) {
		return takesInPlace(m) && g.members.quorum(takesInPlace)
	}
	return g.n.space.Full() && m.roomy()
}

func followerIsRoomy(m *member) bool { return m.peer != nil && !m.Learner && m.roomy() }

// roomMustLast returns for how long a successor must have had room while this disk had none. The disks of a cell fill
// together and are given room together, and whichever was last to fill or first to notice would get every leader.
func (l *leader) roomMustLast(successor *member) time.Duration {
	g := l.g
	ample := space.RoomBehind(successor.peer.Usage().Credit) >= g.n.limits.Reserve
	othersSuffice := g.members.quorum(func(m *member) bool { return m.peer != nil && m.roomy() })
	if ample && (othersSuffice || g.n.space.Level() == space.Exhausted) {
		return ampleRoomLasts
	}
	return scantRoomLasts
}

// tickTransfer moves a transfer of leadership along, and reports whether one is under way.
func (l *leader) tickTransfer() bool {
	g, t := l.g, &l.transfer
	if m := g.members.find(t.successor); t.phase == begun && m != nil && m.damaged {
		g.raft.TransferLeader(g.replica) // which ends the wait for one that will not campaign
	}
	if t.phase == begun && g.raft.BasicStatus().LeadTransferee == 0 {
		t.phase = noTransfer // Raft has given up
		g.sched.touch()
	}
	if l.considerTransfer(); t.phase != intended {
		return t.phase == begun
	}
	fit := false
	l.eachFollower(func(m *member, progress tracker.Progress) {
		fit = fit || m.Replica == t.successor && l.fitToLead(m, progress)
	})
	patient, proposing := g.now()-t.since < transferPatience, g.proposals.unproposed > 0
	held := l.proposer != nil && l.proposer.held.Load()
	switch {
	case !fit || !patient && (proposing || held && t.optional):
		t.phase = noTransfer
		return false
	case proposing || patient && held:
		return true
	}
	l.endProposer()
	t.phase = begun
	g.loadRaft().TransferLeader(t.successor)
	g.sched.touch()
	return true
}

// seekBridge is for a cut link between a leader and one follower. The group then goes on with no
// replica to spare, and the follower's node has to relay its calls. A busy group is better led by
// the replica that still reaches both. The leader cannot tell a cut link from a dead node, so it asks.
func (l *leader) seekBridge() {
	g := l.g
	if g.now() < l.transfer.bridgeAt || l.load.Value(g.now()) < bridgeLoad {
		return
	}
	l.transfer.bridgeAt = g.now() + bridgeEvery
	for i := range g.members {
		if lost := &g.members[i]; l.cutOffFrom(lost) {
			g.broadcast(wire.Bridge{To: lost.Replica})
		}
	}
}

func (l *leader) cutOffFrom(m *member) bool {
	return m.peer != nil && !m.Learner && !m.peer.View().Reachable &&
		l.g.now()-m.peer.ViewSince() >= bridgeEvery
}

func (g *group) receiveBridge(from uint64, b wire.Bridge) {
	sender, lost := g.members.find(from), g.members.find(b.To)
	switch {
	case sender == nil || sender.peer == nil || lost == nil || lost.peer == nil:
	case g.lead != nil:
		if g.lead.cutOffFrom(lost) && sender.soundDisk() && g.wants(sender.Node) {
			g.lead.startTransfer(from)
		}
	case from == g.follower.leader.replica && g.now()-lost.peer.ViewSince() >= steadyLink &&
		!g.members.any(func(m *member) bool { return !m.healthy() }):
		// Reaching every member, it will have no cause to pass the leadership on in turn.
		g.send(from, b)
	}
}
