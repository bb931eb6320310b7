package steady

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A Follower takes heartbeats, and appends at the very end of its log. The zero value follows nobody, and takes nothing.
//
//	max(commit, saved) <= last
type Follower struct {
	leader, term   uint64
	last, lastTerm uint64
	commit, saved  uint64
}

// Follow returns the follower of a leader in a term. The replica must be in that term, and all of its log durable.
func Follow(leader, term, last, lastTerm, commit uint64) Follower {
	return Follower{leader: leader, term: term, last: last, lastTerm: lastTerm, commit: commit, saved: last}
}

// Leader returns the replica that it follows, or zero.
func (f *Follower) Leader() uint64 { return f.leader }

// Commit returns the commit index.
func (f *Follower) Commit() uint64 { return f.commit }

// Applicable returns the last entry that is committed and durable.
func (f *Follower) Applicable() uint64 { return min(f.commit, f.saved) }

// Step takes a message if it is expected. The caller answers a heartbeat with its context. It puts the entries of an
// append in the log, and acknowledges the end of the log once that is durable.
func (f *Follower) Step(m *pb.Message) (expected bool) {
	if f.leader == 0 || m.GetFrom() != f.leader || m.GetTerm() != f.term {
		return false
	}
	switch m.GetType() {
	case pb.MsgHeartbeat:
		if m.GetCommit() > f.last {
			return false
		}
	case pb.MsgApp:
		if m.GetIndex() != f.last || m.GetLogTerm() != f.lastTerm || !Ordinary(m.Entries) {
			return false
		}
		if n := len(m.Entries); n > 0 {
			f.last, f.lastTerm = f.last+uint64(n), m.Entries[n-1].GetTerm()
		}
	default:
		return false
	}
	f.commit = max(f.commit, min(m.GetCommit(), f.last))
	return true
}

// Saved notes that the log is durable up to an entry.
func (f *Follower) Saved(index uint64) { f.saved = max(f.saved, index) }

// Resume ends the follower. c describes the replica as it stands, and its storage must have all entries after
// c.Applied. What the follower has yet to acknowledge, the RawNode will.
func (f *Follower) Resume(c raft.Config) Resumed {
	hard, _, _ := c.Storage.InitialState()
	log := &past{last: f.saved, hard: &pb.HardState{Term: new(f.term), Vote: new(hard.GetVote()), Commit: new(c.Applied)}}
	node := log.start(c, c.Applied)
	fromLeader := func(kind pb.MessageType, commit uint64) *pb.Message {
		return &pb.Message{Type: &kind, From: new(f.leader), To: &c.ID, Term: new(f.term), Commit: &commit}
	}
	again := fromLeader(pb.MsgApp, c.Applied)
	again.Index, again.LogTerm, again.Entries = new(f.saved), new(must(log.Term(f.saved))), log.unsaved(f.saved)
	tell(node, again)
	// Only entries that the leader did send show that the logs agree. Without any, no append may be answered.
	resumed := Resumed{Node: node}
	if unsaved := discard(node); f.saved < f.last {
		resumed.Unsaved = unsaved
	}
	if log.over = true; f.commit > c.Applied {
		tell(node, fromLeader(pb.MsgHeartbeat, f.commit)) // its next Ready has what there is to apply
	}
	*f = Follower{}
	return resumed
}
