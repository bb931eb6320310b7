package election

import (
	"io"
	"log"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A scene is a group of three that has just lost its leader.
type scene struct {
	group uint64
	// dead never answers, and behind lacks an entry. Either may be zero.
	dead, behind uint64
	// latency is that of a message, and each replica notices skew later than the one before.
	latency, skew time.Duration
	// alone has every replica think that it need not wait for its turn.
	alone bool
}

type voter struct {
	State
	raft *raft.RawNode
	log  *raft.MemoryStorage
}

func newVoter(t *testing.T, id, last uint64) *voter {
	v := &voter{log: raft.NewMemoryStorage()}
	err := v.log.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: &last, Term: new(uint64(1)), ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}},
	}})
	if err == nil {
		err = v.log.SetHardState(&pb.HardState{Term: new(uint64(1)), Commit: &last})
	}
	if err == nil {
		v.raft, err = raft.NewRawNode(&raft.Config{
			ID: id, Storage: v.log, HeartbeatTick: 1, ElectionTick: 2, PreVote: true, MaxInflightMsgs: 1,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// receive tells the state machine of a message as the engine does, and passes it to Raft.
func (v *voter) receive(at time.Duration, m *pb.Message) {
	switch last, _ := v.log.LastIndex(); {
	case m.GetType() == pb.MsgPreVote && last > m.GetIndex():
		v.OutranksRival(at)
	case m.GetType() == pb.MsgPreVote:
		v.MakeWay(at, m.GetTo(), m.GetFrom())
	case m.GetType() == pb.MsgPreVoteResp && v.Yielded() && !m.GetReject():
		return
	case m.GetType() == pb.MsgVoteResp && m.GetReject():
		v.VoteLost()
	}
	_ = v.raft.Step(m)
}

// elect returns how long the scene takes to have a leader, and in which term.
func (c scene) elect(t *testing.T, limit time.Duration) (took time.Duration, term uint64) {
	voters, rng := map[uint64]*voter{}, rand.New(rand.NewPCG(c.group, 0))
	var alive []uint64
	for id := uint64(1); id <= 3; id++ {
		if id == c.behind {
			voters[id], alive = newVoter(t, id, 4), append(alive, id)
		} else if id != c.dead {
			voters[id], alive = newVoter(t, id, 5), append(alive, id)
		}
	}
	arriving := map[time.Duration][]*pb.Message{}
	for at := now; at < now+limit; at += gap {
		for _, m := range arriving[at] {
			if v := voters[m.GetTo()]; v != nil {
				v.receive(at, m)
			}
		}
		for i, id := range alive {
			v := voters[id]
			view := eligible
			view.Led, view.Alone = at < now+time.Duration(i)*c.skew, c.alone
			view.Rank = Rank(c.group, id, alive, 0, true)
			if v.Step(at, view, rng.Int64N) == Campaign {
				_ = v.raft.Campaign()
			}
			for v.raft.HasReady() {
				ready := v.raft.Ready()
				if status := v.raft.BasicStatus(); status.RaftState == raft.StateLeader {
					return at - now, status.GetTerm()
				}
				if !raft.IsEmptyHardState(ready.HardState) {
					v.Voted(at)
					v.TermChanged(at)
				}
				arriving[at+c.latency] = append(arriving[at+c.latency], ready.Messages...)
				v.raft.Advance(ready)
			}
		}
	}
	return limit, 0
}

// With Raft itself counting the votes, a leader emerges whoever is dead, behind or slow to notice.
// On a quick network no vote is split.
func TestThreeReplicasElectALeader(t *testing.T) {
	const limit = 5 * time.Second
	for n := range uint64(4 * 4 * 2 * 3) {
		for _, latency := range []time.Duration{gap, 4 * gap, 3 * step} {
			for _, skew := range []time.Duration{0, gap, step, 2 * step} {
				c := scene{n / 32, n % 4, n / 4 % 4, latency, skew, n/16%2 == 1}
				if c.dead == c.behind && c.dead != 0 {
					continue
				}
				took, term := c.elect(t, limit)
				if took == limit || latency == gap && (term != 2 || took > 5*step) {
					t.Errorf("%+v: term %d after %v", c, term, took)
				}
			}
		}
	}
}
