package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// Raft hears of a promise only once the keepers of the disk that made it have its position (package
// identity). A vote waits for that at its sender. An acknowledgement waits at the leader, because of a
// shortcut: an entry that all of three or more voters have synced needs no keeper. Whichever of them
// forgets it, the others are a majority.

// shortcutWait is how long the last voter is waited for before the keepers are hurried, at the next tick.
const shortcutWait = 20 * time.Millisecond

// promises are those that wait on this node. Each queue is in the order of positions, so a round looks
// only at its head.
type promises struct {
	votes []heldVote
	// own are the acknowledgements of this node's leaders, and followers those from each peer, by its index.
	own       []heldAck
	followers [][]heldAck
	// reads are the groups that wait for an echo.
	reads []heldRead
	// hedges wait for a time instead of a position.
	hedges []hedge
	// ack and ownAck are lent to Raft, which keeps no acknowledgement.
	ack    *pb.Message
	ownAck wire.Scratch
}

type heldVote struct {
	g        *group
	from     *raft.RawNode
	message  *pb.Message
	position uint64
}

type heldAck struct {
	lead                     *leader
	replica, index, position uint64
	since                    time.Duration
}

type heldRead struct {
	g    *group
	echo uint64
}

// deliver passes on a message whose grounds are on disk, as soon as that counts.
func (g *group) deliver(m *pb.Message) {
	self, position := g.n.identity, g.n.identity.Standing().Position
	switch kind := m.GetType(); {
	case m.GetReject():
	case kind == pb.MsgPreVoteResp:
		m.RejectHint = new(uint64(bit(g.mayHaveForgotten())))
	case kind == pb.MsgStorageAppendResp && g.log.Applied() == g.log.Commit():
		_ = g.raft.Step(m) // no entry waits for this to be applied, so Raft will have nothing to say
		return
	case (kind == pb.MsgVote || kind == pb.MsgVoteResp) && self.Counted() < position:
		self.Want()
		g.n.promises.votes = append(g.n.promises.votes, heldVote{g, g.raft, m, position})
		return
	case kind == pb.MsgAppResp && m.GetTo() == g.replica && g.lead != nil && m.GetTerm() == g.lead.term:
		if own := g.members.find(g.replica); own != nil {
			if own.matched = max(own.matched, m.GetIndex()); g.lead.holds(own, m.GetIndex()) {
				return
			}
		}
	}
	g.pass(m)
}

func (g *group) pass(m *pb.Message) {
	if m.GetType() == pb.MsgVoteResp && !m.GetReject() {
		g.follower.election.VoteSent(g.now())
	}
	if m.GetTo() == g.replica {
		g.step(m)
	} else {
		g.send(m.GetTo(), wire.RaftMessage{Message: m})
	}
}

// holds takes an acknowledgement that is in from.matched already, and reports whether Raft must not
// hear of it now.
func (l *leader) holds(from *member, index uint64) bool {
	g, n := l.g, l.g.n
	position, counted := n.identity.Standing().Position, n.identity.Counted()
	if from.peer != nil {
		position, counted = from.peer.Standing().Position, from.peer.Counted()
	}
	passes := position <= counted || index <= max(from.counted, g.log.Commit())
	if passes {
		from.counted = max(from.counted, index)
	}
	likely := l.takeShortcut()
	if passes || index <= from.counted {
		return !passes
	}
	if index > from.waiting {
		queue := n.promises.queueOf(from.peer)
		from.waiting, *queue = index, append(*queue, heldAck{l, from.Replica, index, position, g.now()})
	}
	if !likely {
		n.hurry()
	}
	return true
}

func (ps *promises) queueOf(p *peers.Peer) *[]heldAck {
	if p == nil {
		return &ps.own
	}
	for len(ps.followers) <= p.Index() {
		ps.followers = append(ps.followers, nil)
	}
	return &ps.followers[p.Index()]
}

// takeShortcut counts the entries that all voters have synced, and reports whether the next are likely
// to go the same way.
func (l *leader) takeShortcut() (likely bool) {
	g, all, voters := l.g, l.last, 0
	likely = true
	for i := range g.members {
		if m := &g.members[i]; !m.Learner {
			voters, all = voters+1, min(all, m.matched)
			likely = likely && m.logging() && !m.absent && (m.peer == nil || !m.peer.Says(wire.FlagSlow))
		}
	}
	if voters < 3 {
		return false
	}
	for i := range g.members {
		if m := &g.members[i]; !m.Learner && all > g.log.Commit() {
			l.count(m, all)
		}
	}
	return likely && all >= g.log.Commit()
}

// count lets Raft hear that a replica has the entries up to an index.
func (l *leader) count(from *member, index uint64) {
	if g, ack := l.g, l.g.n.promises.ack; index > from.counted {
		from.counted = index
		*ack.From, *ack.To, *ack.Term, *ack.Index = from.Replica, g.replica, l.term, index
		g.step(ack)
	}
}

// hurry has the positions that held acknowledgements wait for kept at once, and for a while all others.
func (n *node) hurry() {
	if !n.identity.Hurrying() {
		for i, queue := range n.promises.followers {
			if len(queue) > 0 {
				n.peers.All()[i].Ping()
			}
		}
	}
	n.identity.Hurry()
}

// release passes the acknowledgement on if it counts, and reports whether it needs to wait no longer.
// counted is the last position of its node that does.
func (a heldAck) release(counted uint64) (done bool) {
	g := a.lead.g
	from := g.members.find(a.replica)
	switch {
	case g.lead != a.lead || from == nil || a.index <= from.counted:
	case from.peer != nil && !from.held():
		from.waiting = 0 // the positions are another disk's. If this one returns, it says so again
	case a.position > counted && a.index > g.log.Commit():
		return false
	default:
		done = true
		defer g.contain()
		a.lead.count(from, a.index)
	}
	return true
}

func (v heldVote) release(counted uint64) bool {
	// A message of a RawNode that has been dropped since is void, and one of a past term of no use.
	if g := v.g; g.state == running && g.raft == v.from && v.message.GetTerm() >= g.log.Hard().Term {
		if v.position > counted {
			return false
		}
		func() {
			defer g.contain()
			g.pass(v.message)
		}()
	}
	return true
}

func (r heldRead) release(echoed uint64) bool {
	if r.echo <= echoed {
		r.g.sched.touch()
	}
	return r.echo <= echoed || len(r.g.proposals.waiting) == 0
}

// release takes out of a queue what need wait no longer: from its head, or with all from anywhere.
func release[T interface{ release(uint64) bool }](queue *[]T, reached uint64, all bool) {
	done := 0
	for done < len(*queue) && (*queue)[done].release(reached) {
		done++
	}
	if *queue = slices.Delete(*queue, 0, done); all {
		*queue = slices.DeleteFunc(*queue, func(held T) bool { return held.release(reached) })
	}
}

// releasePromises begins a round. On a tick it also clears out what the shortcut has overtaken, so that
// the queues are bounded by the proposals that wait, and hurries if that leaves an old one.
func (n *node) releasePromises(ticked bool) {
	ps, counted := &n.promises, n.identity.Counted()
	release(&ps.votes, counted, ticked)
	release(&ps.reads, n.identity.Echoed(), ticked)
	release(&ps.hedges, uint64(n.loop.Now()), false)
	release(&ps.own, counted, ticked)
	overdue := func(queue []heldAck) bool { return len(queue) > 0 && n.loop.Since(queue[0].since) > shortcutWait }
	for i := range ps.followers {
		release(&ps.followers[i], n.peers.All()[i].Counted(), ticked)
	}
	if ticked && (overdue(ps.own) || slices.ContainsFunc(ps.followers, overdue)) {
		n.hurry()
	}
}

// askEcho returns the echo that a read needs, and has the group looked at again when it has come.
func (g *group) askEcho() uint64 {
	echo := g.n.identity.AskEcho()
	if echo > g.n.identity.Echoed() {
		g.n.promises.reads = append(g.n.promises.reads, heldRead{g, echo})
	}
	return echo
}
