package steady

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// MaxVoters is the size of the largest group that can be led steadily.
const MaxVoters = 3

// A voter that is sent entries may owe the acknowledgement of window entries, each of at most maxEntry bytes. Beyond
// that, flow control is Raft's.
const window, maxEntry = 128, 64 << 10

// A Leader proposes ordinary entries, counts acknowledgements, and checks that it still leads.
//
//	commit is the highest index that a majority has as Match, and is of this term
//	max(commit, saved) <= last
type Leader struct {
	id, term            uint64
	last, commit, saved uint64
	// asked numbers the last check, and confirmed the last that a majority has answered.
	asked, confirmed uint64
	// beating says that heartbeats are due.
	beating bool
	count   uint8
	voters  [MaxVoters]voter
}

// A Voter is one replica of the group, which may be the leader itself.
type Voter struct {
	ID uint64
	// Match and Next are those of Raft's Progress.
	Match, Next uint64
	// Silent says that Raft would be probing it. It gets only heartbeats, and whatever it says is unexpected.
	Silent bool
}

type voter struct {
	Voter
	// answered is the last check that it has.
	answered uint64
	// doubted says that it has answered a heartbeat while it owes an acknowledgement. It is due an append, even an empty
	// one, which it rejects if any was lost.
	doubted bool
}

// Lead returns the leader that a replica can be, if any. It must lead in the term, with these voters and no learner.
// Its log must be durable, and be committed up to an entry of the term. No later entry may change the configuration,
// and no transfer or check be under way.
func Lead(id, term, last, commit uint64, voters []Voter) (l Leader, ok bool) {
	if len(voters) > MaxVoters {
		return l, false
	}
	l = Leader{id: id, term: term, last: last, commit: commit, saved: last, count: uint8(len(voters))}
	for i, v := range voters {
		switch {
		case v.ID == id:
			ok = v.Match == last && !v.Silent
		case v.Silent && v.Match == 0 && v.Next > commit: // a RawNode could not be resumed with it
			return l, false
		case !v.Silent && (v.Next != last+1 || last-v.Match >= window):
			return l, false
		}
		l.voters[i].Voter = v
	}
	// After a change of configuration the voters may not be those that made the commit.
	return l, ok && l.majority(matches) == commit
}

// VotersOf appends those of a RawNode that leads. It returns none if there is more to them than a [Voter] says.
func VotersOf(node *raft.RawNode, voters []Voter) []Voter {
	plain := true
	node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		plain = plain && kind == raft.ProgressTypePeer && p.State != tracker.StateSnapshot
		voters = append(voters, Voter{ID: id, Match: p.Match, Next: p.Next, Silent: p.State == tracker.StateProbe})
	})
	if !plain {
		return nil
	}
	return voters
}

func matches(v *voter) uint64 { return v.Match }
func answers(v *voter) uint64 { return v.answered }

// majority returns the highest number that a majority has reached.
func (l *Leader) majority(of func(*voter) uint64) uint64 {
	a := of(&l.voters[0])
	if l.count == 1 {
		return a
	}
	b, c := of(&l.voters[1]), of(&l.voters[2]) // a third that is missing has reached nothing
	return max(min(a, b), min(max(a, b), c))
}

func (l *Leader) find(id uint64) *voter {
	for i := range l.voters[:l.count] {
		if l.voters[i].ID == id {
			return &l.voters[i]
		}
	}
	return nil
}

// Voters yields them all.
func (l *Leader) Voters(yield func(Voter) bool) {
	for i := range l.voters[:l.count] {
		if !yield(l.voters[i].Voter) {
			return
		}
	}
}

// Commit returns the commit index.
func (l *Leader) Commit() uint64 { return l.commit }

// Applicable returns the last entry that is committed and durable.
func (l *Leader) Applicable() uint64 { return min(l.commit, l.saved) }

// Confirmed returns the last check that has succeeded, or zero. That stands for all earlier ones too.
func (l *Leader) Confirmed() uint64 { return l.confirmed }

// Propose returns the index of a new entry, which the caller must put in the log before it calls anything else.
func (l *Leader) Propose(size int) (index uint64, expected bool) {
	if size > maxEntry || l.last-l.commit >= window {
		return 0, false
	}
	for v := range l.Voters {
		if !v.Silent && l.last-v.Match >= window {
			return 0, false
		}
	}
	l.last++
	return l.last, true
}

// Saved notes that the log is durable up to an entry. That counts towards a commit only once the caller has stepped
// the leader's own acknowledgement.
func (l *Leader) Saved(index uint64) { l.saved = max(l.saved, index) }

// Step takes a response if it is expected.
func (l *Leader) Step(m *pb.Message) (expected bool) {
	from := l.find(m.GetFrom())
	if from == nil || from.Silent || m.GetTerm() != l.term {
		return false
	}
	switch m.GetType() {
	case pb.MsgAppResp:
		if m.GetReject() || m.GetIndex() > l.last {
			return false
		}
		from.Match = max(from.Match, m.GetIndex())
		from.Next = max(from.Next, from.Match+1)
		l.commit = l.majority(matches)
	case pb.MsgHeartbeatResp:
		from.doubted = from.Match < l.last
		l.Answered(m)
	default:
		return false
	}
	return true
}

// Answered counts the response to a heartbeat towards the checks, even if it was not expected. A RawNode could not.
func (l *Leader) Answered(m *pb.Message) {
	if from := l.find(m.GetFrom()); from != nil && m.GetTerm() == l.term && len(m.Context) == checkSize {
		from.answered = max(from.answered, binary.LittleEndian.Uint64(m.Context))
		l.confirmed = l.majority(answers)
	}
}

// checkSize is that of a heartbeat's context, which is the number of the last check. Raft's look the same, so the caller
// must keep from each Leader, and from each RawNode, the contexts of all others.
const checkSize = 8

// Ask starts a check. Their numbers must ascend.
func (l *Leader) Ask(check uint64) {
	l.asked, l.beating, l.find(l.id).answered = check, true, check
	l.confirmed = l.majority(answers)
}

// Beat has heartbeats sent.
func (l *Leader) Beat() { l.beating = true }

// Unreachable is [raft.RawNode.ReportUnreachable].
func (l *Leader) Unreachable(id uint64) {
	if v := l.find(id); v != nil && !v.Silent {
		v.Silent, v.Next = true, v.Match+1
	}
}

// An Outbox takes a leader's messages.
type Outbox interface {
	// Append sends as many of the entries in (after, last] as fit one message, and returns their number. The one before
	// them is of the leader's term.
	Append(to, after, last, commit uint64) int
	// Heartbeat sends one, with the number of a check as its context unless that is zero.
	Heartbeat(to, commit, check uint64)
}

// Flush sends all that is due.
func (l *Leader) Flush(out Outbox) {
	check := l.asked
	if l.confirmed == check {
		check = 0
	}
	for i := range l.voters[:l.count] {
		to := &l.voters[i]
		if to.ID == l.id {
			continue
		}
		for !to.Silent && (to.Next <= l.last || to.doubted) {
			to.Next += uint64(out.Append(to.ID, to.Next-1, l.last, l.commit))
			to.doubted = false
		}
		if l.beating {
			out.Heartbeat(to.ID, min(to.Match, l.commit), check)
		}
	}
	l.beating = false
}

// Resume ends a leader that has been flushed. c describes the replica as it stands, and its storage must have all entries
// after c.Applied. A check that has not succeeded must be asked again.
//
// The RawNode wins the election that this replica did win. The empty entry that it then adds stands in for one that
// has been applied, and that the leader has counted itself for: Raft counts a leader for all before that one.
func (l *Leader) Resume(c raft.Config) Resumed {
	applied := c.Applied
	elected := min(l.find(l.id).Match, applied)
	log := &past{
		hard:  &pb.HardState{Term: new(l.term - 1), Commit: new(elected - 1)},
		first: elected, elected: elected, last: elected - 1,
	}
	for v := range l.Voters {
		if !v.Silent {
			log.first = min(log.first, v.Match+1)
		}
	}
	node := log.start(c, elected-1)
	l.elect(node)
	l.propose(node, must(log.Entries(elected+1, l.saved+1, 0)))
	log.last = l.saved
	for _, m := range discard(node) {
		if m.GetType() == pb.MsgStorageAppendResp {
			tell(node, m)
		}
	}
	l.propose(node, log.unsaved(l.saved))
	// All that Raft sends in answer to these has been sent, and all that it applies has been applied.
	l.acknowledge(node, applied)
	resumed := Resumed{Node: node, Unsaved: discard(node)}
	log.over = true
	l.acknowledge(node, l.last)
	l.silence(node, elected)
	if s := node.BasicStatus(); s.RaftState != raft.StateLeader || s.GetTerm() != l.term || s.GetCommit() != l.commit || s.Applied != applied {
		panic(fmt.Sprintf("steady: %+v has resumed as %+v", *l, s))
	}
	*l = Leader{}
	return resumed
}

func (l *Leader) response(kind pb.MessageType, from, index uint64) *pb.Message {
	return &pb.Message{Type: &kind, From: &from, To: new(l.id), Term: new(l.term), Index: &index}
}

func (l *Leader) elect(node *raft.RawNode) {
	_ = node.Campaign() // cannot fail
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for _, v := range l.voters[:l.count/2+1] {
			tell(node, l.response(kind, v.ID, 0))
		}
	}
}

func (l *Leader) propose(node *raft.RawNode, entries []*pb.Entry) {
	if len(entries) > 0 {
		tell(node, &pb.Message{Type: pb.MsgProp.Enum(), From: new(l.id), Entries: entries})
	}
}

// acknowledge tells of each voter's Match, as far as an index.
func (l *Leader) acknowledge(node *raft.RawNode, upTo uint64) {
	for v := range l.Voters {
		if v.Match > 0 {
			tell(node, l.response(pb.MsgAppResp, v.ID, min(v.Match, upTo)))
		}
	}
}

// silence has Raft probe the silent voters where it would have. It has begun to at the entry of its election.
func (l *Leader) silence(node *raft.RawNode, elected uint64) {
	for v := range l.Voters {
		switch {
		case !v.Silent:
		case v.Match > 0:
			node.ReportUnreachable(v.ID)
		case v.Next < elected:
			rejection := l.response(pb.MsgAppResp, v.ID, elected-1)
			rejection.Reject, rejection.RejectHint = new(true), new(v.Next-1)
			tell(node, rejection)
		}
	}
}
