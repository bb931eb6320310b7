package multiraft

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A witness that crashes forgets the last standings that it saw, and a leader answers its client
// before any witness has heard of its own sync. So a disk that has lost only its latest entries may
// meet no objection. But a committed entry is in a second log too. A starting node is therefore told
// where the other voters' logs end, and each replica votes as if its own reached that far: for
// nobody who is behind any of them, itself included. If it has forgotten nothing, all that this costs
// is that the longest log wins.
//
// A vote may be forgotten in the same way, if the leader that it made crashes before its next sync.
// But that leader has the term on its disk. So the answer has each voter's term too, and the replica
// votes only in later ones.

// end is where another voter's log ended when this node started.
type end struct {
	replica, term, index uint64
	// rotted says that no replica can get those entries from there. See rot.go.
	rotted bool
}

func (e end) beyond(term, index uint64) bool {
	return e.term > term || e.term == term && e.index > index
}

// lastEntry returns the term and the index at which the replica's log ends.
func (g *group) lastEntry() (term, index uint64) {
	term, _ = g.log.StoredTerm(g.log.Last())
	return term, g.log.Last()
}

// tellEnds answers a starting node. This one need not be admitted: an old log only asks for less.
func (e *Engine) tellEnds(p *peers.Peer, asker wire.Header) {
	answer := wire.Ends{Boot: asker.Boot, Retired: e.witness.earlier}
	if former := e.witness.former.Current().Incarnation; former != e.Incarnation() {
		answer.Former, answer.FormerSaw = former, e.witness.former.Of(asker.Sender.Incarnation)
		answer.FormerBelieved = e.witness.former.Disowns(former)
	}
	for _, g := range e.all.Members() {
		if asker.Flags&wire.FlagStarting == 0 {
			break // it only wants to know who has retired
		}
		self := g.members.find(g.replica)
		shared := g.members.any(func(m *member) bool { return m.peer == p })
		// An established leader has seen every acknowledgement that it counted, in this very boot. And
		// its last entries are often in no other log, so that its death would stop the group.
		if g.ended() || !shared || self == nil || self.Learner || g.lead != nil && g.lead.established() {
			continue
		}
		last := wire.End{Group: g.id, Replica: g.replica, Reached: g.log.Hard().Term}
		last.Term, last.Index = g.lastEntry()
		answer.Logs = append(answer.Logs, last)
	}
	if asker.Flags&wire.FlagStarting != 0 {
		answer.Logs = append(answer.Logs, e.rotted.all()...)
	}
	p.Tell(wire.Item{Body: answer})
}

// noteEnds takes that answer.
func (n *node) noteEnds(answer wire.Ends) {
	for _, l := range answer.Logs {
		g := n.groups[l.Group]
		if g == nil || g.ended() {
			continue
		}
		g.follower.spentTerm = max(g.follower.spentTerm, l.Reached)
		if e := (end{l.Replica, l.Term, l.Index, l.Rotted}); e.beyond(g.lastEntry()) {
			g.follower.ahead = append(g.follower.ahead, e)
		}
	}
}

// mayElect reports whether a log has all that this replica may have forgotten.
func (f *follower) mayElect(term, index uint64) bool {
	g := f.g
	f.ahead = slices.DeleteFunc(f.ahead, func(e end) bool { return !e.beyond(g.lastEntry()) })
	since := cmp.Or(f.refusingSince, g.now())
	refuses := slices.ContainsFunc(f.ahead, func(e end) bool {
		m := g.members.find(e.replica)
		switch {
		case m == nil || m.Learner || !e.beyond(term, index):
			return false
		case e.rotted:
			return g.missesRotted(m)
		}
		return g.n.peers.Needs(m.peer, m.Incarnation, g.now()-since)
	})
	if refuses {
		f.refusingSince = since
	}
	return !refuses
}

// trails reports whether a voter that answers had more of a tenant's entries than this log has yet.
func (f *follower) trails() bool {
	g := f.g
	return g.lead == nil && !g.config.System() && slices.ContainsFunc(f.ahead, func(e end) bool {
		m := g.members.find(e.replica)
		return m != nil && g.answers(m) && !e.rotted && e.beyond(g.lastEntry())
	})
}

// obeysEnds reports whether a message of an election may go to Raft. The replica's own pre-votes
// do go out, since they wake the voter that is ahead.
func (f *follower) obeysEnds(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		for i, e := range f.ahead {
			// A leader may have cut that log short since, and then nobody would ever reach its end.
			if e.replica == m.GetFrom() && m.GetTerm() > e.term {
				f.ahead[i].term, f.ahead[i].index = m.GetLogTerm(), m.GetIndex()
			}
		}
		return f.mayElect(m.GetLogTerm(), m.GetIndex())
	case pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return m.GetReject() || f.mayElect(f.g.lastEntry())
	}
	return true
}

// dropEnd notes that a replica is no longer there to be elected.
func (f *follower) dropEnd(replica uint64, rotted bool) {
	f.ahead = slices.DeleteFunc(f.ahead, func(e end) bool { return e.replica == replica && !rotted })
	for i := range f.ahead {
		f.ahead[i].rotted = f.ahead[i].rotted || f.ahead[i].replica == replica
	}
}
