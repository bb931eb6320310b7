package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// receiveRaft passes a peer's message to Raft, unless the engine knows better.
func (e *Engine) receiveRaft(g *group, p *peer, m *pb.Message) {
	from := m.GetFrom()
	sender := g.member(from)
	if sender == nil {
		if !raft.IsResponseMsg(m.GetType()) && e.evict(g, p, from) {
			return
		}
		g.outsider.replica, g.outsider.peer = from, p
	}
	switch m.GetType() {
	case pb.MsgApp:
		e.follow(g, p, m)
		if len(m.Entries) > 0 && e.congested(g) && !g.opensTerm(m) {
			e.health.Jam(e.now)
			return
		}
		e.writer.incoming += entries.DataBytes(m.Entries)
	case pb.MsgHeartbeat:
		if m.GetTerm() >= g.hard.Term && m.GetCommit() > g.log.Last() {
			// A leader's heartbeat commits only what this replica has acknowledged.
			e.retire(0, fmt.Errorf("%s holds its acknowledgement of a missing entry", p.name))
			return
		}
		e.follow(g, p, m)
	case pb.MsgTimeoutNow:
		g.offeredTerm = m.GetTerm() + 1
	case pb.MsgPreVote:
		if !e.considerPreVote(g, m) {
			return
		}
	case pb.MsgPreVoteResp:
		if g.election.yielded && !m.GetReject() {
			return
		}
	case pb.MsgVoteResp:
		if m.GetReject() {
			g.ballotEnds = 0
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if g.lead != nil && sender != nil && m.GetTerm() == g.hard.Term {
			e.hearFollower(g, sender, m)
		}
	}
	e.step(g, m)
}

// congested reports whether the log has no room for more of g's entries. A unit that has begun is
// let through once all before it is checkpointed, because no more can be freed until it ends.
func (e *Engine) congested(g *group) bool {
	holdsLog := g.file.unit.InUnit() && g.file.lastDelta <= g.log.Base().Index
	return e.log.Buffered() > maxUnsynced || e.log.Full(e.writer.incoming) && !holdsLog
}

// opensTerm reports whether an append is from a leader that has yet to commit in its term. It is
// let through a full log, which may be full of entries that only this can commit.
func (g *group) opensTerm(m *pb.Message) bool {
	term, ok := g.log.Term(m.GetCommit())
	return ok && term < m.GetTerm()
}

func (e *Engine) step(g *group, m *pb.Message) {
	_ = e.loadRaft(g).Step(m) // fails only for a response from a replica that has been removed
	e.touched.add(g)
}

// process carries out all that Raft has to say about one group.
func (e *Engine) process(g *group) {
	defer e.contain(g)
	for {
		e.touched.remove(g)
		if g.frozen {
			return
		}
		e.submitProposals(g)
		if e.loadRaft(g).HasReady() {
			e.handleReady(g, g.raft.Ready())
		}
		e.settleProposals(g)
		e.serveRequests(g)
		if !e.touched.has(g) {
			return
		}
	}
}

func (e *Engine) handleReady(g *group, ready raft.Ready) {
	before := g.hard
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		g.hard = raftlog.State{Term: hard.GetTerm(), Vote: hard.GetVote(), Commit: hard.GetCommit()}
	}
	if len(ready.Entries) > 0 || g.hard.Term != before.Term || g.hard.Vote != before.Vote {
		e.saveEntries(g, ready.Entries)
	}
	if (g.hard.Term != before.Term || g.hard.Vote != before.Vote) && g.follows.term < g.hard.Term {
		g.ballotEnds = e.now + 2*ballotTime // until it is on disk
	}
	// The role changes first: no other leader's delta may reach the file while a tenure is open.
	if ready.SoftState != nil || g.hard.Term != before.Term {
		e.roleChanged(g)
	}
	if g.lead != nil && len(ready.ReadStates) > 0 {
		g.lead.confirm(ready.ReadStates, e.now)
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			e.whenSaved(g, m.Responses...)
		case pb.MsgStorageApply:
			e.apply(g, m.Entries)
			if !g.frozen {
				e.step(g, m.Responses[0])
			}
		case pb.MsgVote:
			// Raft would send this before the term is on disk. The replica could then win, lose
			// power, and win the same term again with another log.
			e.whenSaved(g, m)
		case pb.MsgApp:
			if g.lead == nil || e.worthSending(g, m, before.Commit) {
				e.send(g, m.GetTo(), wire.RaftMessage{Message: m})
			}
		case pb.MsgReadIndex, pb.MsgTransferLeader:
			// Raft stepped down earlier in the round, and would forward these to the new leader.
		case pb.MsgHeartbeatResp:
			m.Commit, m.Reject = new(g.hard.Commit), new(g.file.damaged)
			fallthrough
		default:
			e.send(g, m.GetTo(), wire.RaftMessage{Message: m})
		}
	}
	if g.lead != nil {
		e.afterReady(g, before.Commit)
	}
}

// deliver passes on a message that had to wait for the log.
func (e *Engine) deliver(g *group, m *pb.Message) {
	if m.GetType() == pb.MsgVoteResp && !m.GetReject() && g.ballotEnds != 0 {
		g.ballotEnds = e.now + ballotTime
	}
	if m.GetTo() != g.replica {
		e.send(g, m.GetTo(), wire.RaftMessage{Message: m})
		return
	}
	e.step(g, m)
	// A follower's sync is witnessed through its acknowledgement. A leader's counts just as much,
	// and on a quiet node no frame would tell of it until the next ping.
	if g.lead != nil && !e.Busy() {
		for i := range g.members {
			if p := g.members[i].peer; p != nil {
				p.pingNow = true
			}
		}
	}
}

// apply takes entries that are committed and in the local log.
func (e *Engine) apply(g *group, entries []*pb.Entry) {
	for _, entry := range entries {
		g.applied = entry.GetIndex()
		// A file that has fallen behind gets the entry from the log, when its turn comes.
		if g.file.fed+1 == g.applied && e.mayFeed(g) {
			e.feed(g, entry)
		}
		if entry.GetType() != pb.EntryNormal {
			e.applyConfig(g, entry)
		}
		if g.frozen {
			return
		}
	}
	e.trimTail(g, e.tailToKeep(g))
	e.dirty.add(g)
}

// tailToKeep returns how many applied entries are worth their memory. A follower needs some only
// if it should come to lead, and then the other is seldom more than a few behind.
func (e *Engine) tailToKeep(g *group) int {
	if g.lead != nil {
		return e.limits.Tail
	}
	return (e.limits.Tail + 7) / 8
}

// trimTail keeps an unfinished unit, whose memory is in use anyway, for followers that lack it.
func (e *Engine) trimTail(g *group, count int) {
	if g.file.damaged && e.keepsTailForCopy(g) {
		return
	}
	index := g.applied
	if g.file.fed == g.applied {
		index = g.file.whole
	}
	if lead := g.lead; lead != nil && e.now < lead.keepUntil &&
		g.tail.Bytes() < keptChunks*e.limits.Chunk/max(1, len(e.supplies)) {
		index = min(index, lead.keepAfter)
	}
	// A leader's entries are Raft's own copies. Nothing would ask for that much memory again.
	if dropped := g.tail.Trim(index, count); g.lead == nil {
		e.spent = append(e.spent, dropped...)
	}
}

// freeSpent must be called only while no group is touched.
func (e *Engine) freeSpent() {
	for _, entry := range e.spent {
		entries.Free(entry)
	}
	clear(e.spent)
	e.spent = e.spent[:0]
}
