package multiraft

import (
	"encoding/binary"
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/steady"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A replica drops its RawNode as soon as package steady can take its place, and [group.loadRaft] brings one back
// whenever anything else happens. This file is to that package what [group.handleReady] is to Raft. All that the
// engine adds to Raft, from keepers to forks, comes before either.

func (g *group) leadsSteadily() bool { return g.raft == nil && g.lead != nil }

func (g *group) isSteady() bool { return g.leadsSteadily() || g.follower.steady.Leader() != 0 }

// allSaved reports whether nothing of the replica waits for the disk. Only then may it become steady, so no news of a
// sync is from before that.
func (g *group) allSaved() bool { return g.log.Saved() && g.log.Held() == 0 }

// resumeRaft puts a RawNode in the place of a steady replica.
func (g *group) resumeRaft() {
	var resumed steady.Resumed
	l := g.lead
	if l != nil {
		l.flushSteadily()
		resumed = l.steady.Resume(g.raftConfig())
		l.newEpoch()
	} else {
		resumed = g.follower.steady.Resume(g.raftConfig())
	}
	g.raft = resumed.Node
	g.whenSaved(resumed.Unsaved...)
	if l != nil && l.checks.pending() {
		l.askCheck()
	}
	g.sched.touch()
}

// Synced implements [wal.Owner]. A RawNode that has taken over meanwhile has messages of its own waiting.
func (r replica) Synced(last uint64) {
	defer r.Contain()
	switch g := r.g; {
	case g.state != running || !g.isSteady():
	case g.lead != nil:
		g.lead.steady.Saved(last)
		ack := g.n.promises.ownAck.Reset(pb.MsgAppResp, g.replica, g.replica, g.lead.term)
		*ack.Index = last
		g.deliver(ack)
		if g.leadsSteadily() && g.lead.steady.Applicable() > g.log.Applied() {
			g.sched.touch()
		}
	default:
		g.follower.steady.Saved(last)
		g.follower.acknowledge(last)
		g.follower.applySteadily()
	}
}

// commitTo reports whether the commit index has risen.
func (g *group) commitTo(index uint64) bool {
	hard := g.log.Hard()
	if index <= hard.Commit {
		return false
	}
	hard.Commit = index
	g.log.SetHard(hard)
	return true
}

// unapplied returns the entries that are, up to an index.
func (g *group) unapplied(upTo uint64) []*pb.Entry {
	return g.log.Slice(g.log.Applied()+1, max(upTo, g.log.Applied())+1, math.MaxUint64)
}

// takeSteadily deals with an append or a heartbeat if it can, and reports whether it has.
func (f *follower) takeSteadily(m *pb.Message) bool {
	g := f.g
	// A recovery judges its pieces by the log as it was before the round.
	if g.lead != nil || g.n.receiver.Has(g.id) {
		return false
	}
	if g.isSteady() && !f.steady.Step(m) || !g.isSteady() && !f.becomeSteady(m) {
		return false
	}
	g.commitTo(f.steady.Commit())
	switch {
	case m.GetType() == pb.MsgHeartbeat:
		g.answerHeartbeat(m.GetFrom(), m.GetTerm(), m.Context)
	case len(m.Entries) > 0:
		g.save(m.Entries)
		g.log.TellSynced()
	case g.log.Saved(): // or the acknowledgement that is due will do for this one
		f.acknowledge(g.log.Last())
	}
	f.applySteadily()
	if len(g.requests.waiting)+len(g.proposals.waiting) > 0 {
		g.sched.touch()
	}
	return true
}

// becomeSteady does if a steady follower would take the message, and reports whether one has.
func (f *follower) becomeSteady(m *pb.Message) bool {
	g, hard := f.g, f.g.log.Hard()
	if g.n.queue.touched.Has(g) || !g.allSaved() { // a RawNode that is touched may be ahead of the log
		return false
	}
	lastTerm, last := g.lastEntry()
	follower := steady.Follow(m.GetFrom(), hard.Term, last, lastTerm, hard.Commit)
	if !follower.Step(m) {
		return false
	}
	if g.raft == nil {
		g.file.KeepAwake()
	}
	g.raft, f.steady = nil, follower
	return true
}

func (f *follower) acknowledge(index uint64) {
	g := f.g
	m := g.n.outgoing.Reset(pb.MsgAppResp, g.replica, f.steady.Leader(), g.log.Hard().Term)
	*m.Index = index
	g.send(m.GetTo(), wire.RaftMessage{Message: m})
}

func (f *follower) applySteadily() {
	switch due := f.g.unapplied(f.steady.Applicable()); {
	case len(due) == 0:
	case steady.Ordinary(due):
		f.g.apply(due)
	default:
		f.g.loadRaft()
	}
}

// becomeSteady does if it can. Raft must have nothing more to say.
func (l *leader) becomeSteady() {
	g, log := l.g, l.g.log
	quiet := g.allSaved() && log.Applied() == log.Commit() && !l.checks.pending()
	changing := log.Applied() < l.lastConfig || l.transfer.phase != noTransfer || g.config.Joint() || g.config.Deleted
	if !quiet || changing || len(g.members) > steady.MaxVoters || !l.established() {
		return
	}
	voters := steady.VotersOf(g.raft, make([]steady.Voter, 0, steady.MaxVoters))
	leader, ok := steady.Lead(g.replica, l.term, log.Last(), log.Commit(), voters)
	if ok && !g.shouldProbe(&leader) && g.raft.BasicStatus().LeadTransferee == 0 {
		g.raft, l.steady = nil, leader
		l.newEpoch()
	}
}

// shouldProbe reports whether a voter that the leader would send no entries could be reached.
func (g *group) shouldProbe(l *steady.Leader) bool {
	for v := range l.Voters {
		if !v.Silent {
			continue
		}
		if m := g.members.find(v.ID); m.reachable() && !g.lead.putsOff(m) {
			return true
		}
	}
	return false
}

// proposeSteadily adds an entry with a copy of the data if it can, and reports whether it has.
func (l *leader) proposeSteadily(data []byte) bool {
	g := l.g
	if g.shouldProbe(&l.steady) {
		return false
	}
	index, ok := l.steady.Propose(len(data))
	if ok {
		g.save([]*pb.Entry{entries.New(index, l.term, pb.EntryNormal, buffers.Clone(data))})
		g.log.TellSynced()
	}
	return ok
}

// takeSteadily deals with a response if it can, and reports whether it has.
func (l *leader) takeSteadily(m *pb.Message) bool {
	g := l.g
	switch {
	case !l.steady.Step(m):
		return false
	case g.commitTo(l.steady.Commit()):
		l.committed()
		g.sched.touch()
	case m.GetType() == pb.MsgHeartbeatResp:
		g.sched.touch()
	default:
		g.sched.resumeNap()
	}
	return true
}

// flushSteadily sends what is due, and takes note of the checks that have succeeded.
func (l *leader) flushSteadily() {
	if c := &l.checks; l.steady.Confirmed() > c.confirmed {
		c.confirmed, c.confirmedAt = l.steady.Confirmed(), l.g.now()
	}
	l.steady.Flush(steadyOutbox{l})
	l.probing, l.checks.beating = false, false
}

func (l *leader) advanceSteadily() {
	l.flushSteadily()
	if due := l.g.unapplied(l.steady.Applicable()); len(due) > 0 {
		l.g.apply(due)
	}
}

// steadyOutbox implements [steady.Outbox].
type steadyOutbox struct{ l *leader }

func (o steadyOutbox) Append(to, after, last, commit uint64) int {
	g := o.l.g
	m := g.n.outgoing.Reset(pb.MsgApp, g.replica, to, o.l.term)
	sent := g.log.Slice(after+1, last+1, g.n.maxAppend())
	*m.Index, *m.LogTerm, *m.Commit, m.Entries = after, o.l.term, commit, sent
	o.l.sendAppend(m, commit)
	return len(sent)
}

func (o steadyOutbox) Heartbeat(to, commit, check uint64) {
	g := o.l.g
	if o.l.hedges(to) {
		return
	}
	m := g.n.outgoing.Reset(pb.MsgHeartbeat, g.replica, to, o.l.term)
	if *m.Commit = commit; check != 0 {
		m.Context = binary.LittleEndian.AppendUint64(g.n.context[:0], check)
		o.l.tag(m)
	}
	g.send(to, wire.RaftMessage{Message: m})
}
