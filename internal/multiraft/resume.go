package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A dormant leader has no RawNode, and yet goes on in the same term, so that its next call needs no election.
// A new RawNode is told again what the old one had been told: the votes that it won, and who has acknowledged its
// last entry. Nothing that it says meanwhile is sent or stored. That is sound because the old one has ceased to
// act and had no entry beyond that one. So the new one differs only in knowing less of a follower that is behind,
// and in counting its quorum checks from one again, for which see [leader.tag].

// dormantLead is all that matters of a leader at rest. Its arrays are parallel to the members.
type dormantLead struct {
	leads bool
	// matched says that Raft has counted the member's acknowledgement of the last entry, and told that
	// the member also knows it to be committed.
	matched, told [dormantMembers]bool
}

// suspended returns that, or the zero value if there is more to the leader. Its log must be at rest.
func (l *leader) suspended() dormantLead {
	g, d := l.g, dormantLead{leads: true}
	troubled := func(m *member) bool { return m.absent || m.damaged || l.retention.Lags(m.Replica) }
	switch {
	case l.proposer != nil, l.checks.pending(), l.transfer.phase != noTransfer, len(l.evicted) > 0:
		return dormantLead{}
	case !l.established(), l.last != g.log.Last(), !l.fence.Empty(), g.members.any(troubled):
		return dormantLead{}
	}
	matched := 0
	g.raft.WithProgress(func(replica uint64, _ raft.ProgressType, progress tracker.Progress) {
		i := slices.IndexFunc(g.config.Members, func(m Member) bool { return m.Replica == replica })
		if i >= 0 && progress.Match == l.last {
			d.matched[i], d.told[i] = true, replica == g.replica || g.members[i].commit == l.last
			matched++
		} else if replica == g.replica {
			d.leads = false
		}
	})
	if !d.leads || matched <= len(g.members)/2 {
		return dormantLead{}
	}
	return d
}

// resume makes a replica that has just been loaded the leader that it was. No two calls may share an epoch.
func (d dormantLead) resume(g *group, epoch uint64) {
	term, last := g.log.Hard().Term, g.log.Last()
	storage := &rewound{Storage: wal.Storage{Stream: g.log, Config: &g.config}, phase: electing}
	node := newRawNode(g, storage, last-1)
	tell := func(kind pb.MessageType, from *member) {
		m := wire.NewMessage(kind, from.Replica, g.replica, term)
		*m.Index = last
		_ = node.Step(m) // the outcome is checked below
	}
	// flush drops all that the node has to say, and answers for its storage.
	flush := func() {
		for _, m := range node.Ready().Messages {
			for _, response := range m.Responses {
				if raft.IsLocalMsgTarget(response.GetFrom()) {
					_ = node.Step(response)
				}
			}
		}
	}

	_ = node.Campaign()
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for i := range len(g.members)/2 + 1 {
			tell(kind, &g.members[i])
		}
	}
	storage.phase = committing
	flush()
	for i := range g.members {
		m := &g.members[i]
		if m.answeredAt = -time.Hour; d.matched[i] {
			m.matched, m.counted = last, last
			tell(pb.MsgAppResp, m)
		}
		if d.told[i] {
			m.commit = last
		}
	}
	flush()
	storage.phase = resumed

	s := node.BasicStatus()
	if s.RaftState != raft.StateLeader || s.GetTerm() != term || s.Applied != last || node.HasReady() {
		panic(fmt.Sprintf("the leader of term %d has resumed at entry %d as %+v", term, last, s))
	}
	g.raft, g.lead, g.follower.ledTerm = node, newLeader(g), term
	g.lead.epoch = epoch
}

// rewound shows a new RawNode the log as if its last entry were yet to come. The empty entry that Raft adds on
// winning then has that one's term and index, and stands in for it until it has been applied.
type rewound struct {
	wal.Storage
	phase resumePhase
}

type resumePhase uint8

const (
	resumed    resumePhase = iota // the log is shown as it is
	electing                      // it ends before its last entry
	committing                    // it has only the one that stands in
)

// InitialState implements [raft.Storage], as do the methods below.
func (r *rewound) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(r.Stream.Hard().Term - 1), Commit: new(r.Stream.Last() - 1)}, r.Config.ConfState(), nil
}

func (r *rewound) FirstIndex() (uint64, error) {
	if r.phase != resumed {
		return r.Stream.Last(), nil
	}
	return r.Storage.FirstIndex()
}

func (r *rewound) LastIndex() (uint64, error) {
	return r.Stream.Last() - uint64(bit(r.phase == electing)), nil
}

func (r *rewound) Term(index uint64) (uint64, error) {
	if r.phase != resumed && index < r.Stream.Last() {
		return r.Stream.Hard().Term - 1, nil
	}
	return r.Storage.Term(index)
}

func (r *rewound) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if r.phase != resumed {
		return []*pb.Entry{{Term: new(r.Stream.Hard().Term), Index: new(r.Stream.Last())}}, nil
	}
	return r.Storage.Entries(lo, hi, maxBytes)
}

// tag adds the epoch to the context of a heartbeat, which followers echo. A late answer to an earlier RawNode of
// this term would otherwise confirm a check of the same number, and with it a read, that it knows nothing of.
func (l *leader) tag(heartbeat *pb.Message) {
	if l.epoch != 0 && len(heartbeat.Context) > 0 {
		heartbeat.Context = binary.LittleEndian.AppendUint64(slices.Clip(heartbeat.Context), l.epoch)
	}
}

// untag leaves an answer the context that Raft gave the heartbeat, or none if it was another RawNode's.
func (l *leader) untag(answer *pb.Message) {
	if l.epoch == 0 {
		return
	}
	context, own := bytes.CutSuffix(answer.Context, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), l.epoch))
	if answer.Context = nil; own {
		answer.Context = context
	}
}
