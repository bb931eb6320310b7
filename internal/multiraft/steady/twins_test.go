package steady

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

var seeds = flag.Uint64("seeds", 300, "how many clusters of twins are run")

// Each replica of a cluster exists twice: as a plain RawNode, and as one that is steady whenever it can be. Both get the
// same inputs, and must stand in the same place after each. The network loses, repeats and reorders, and carries the
// messages of the plain twins for one half of the seeds, and those of the steady twins for the other.
func TestASteadyReplicaStandsWhereRaftWould(t *testing.T) {
	met := map[string]int{}
	for seed := range *seeds {
		c := newCluster(seed, met)
		for step := range 3000 {
			if complaint := c.step(); complaint != "" {
				t.Fatalf("seed %d, step %d: %s", seed, step, complaint)
			}
		}
	}
	for _, event := range []string{
		"steady proposal", "steady append", "steady check", "change of configuration",
		"follower resumed with unsaved entries", "leader resumed with unsaved entries",
		"leader resumed ahead of its own acknowledgement", "leader resumed with a voter that never answered",
		"leader resumed with a full window", "leader resumed with entries to apply", "follower resumed with entries to apply",
	} {
		if t.Logf("%s: %d", event, met[event]); met[event] == 0 && *seeds >= 100 {
			t.Error("that is too few")
		}
	}
}

type cluster struct {
	rand    *rand.Rand
	twins   [][2]*replica
	carries int
	network []*pb.Message
	// calm is how many ordinary steps there are for each unusual one, and deaf a replica that hears nothing.
	calm   int
	deaf   uint64
	checks uint64
}

func newCluster(seed uint64, met map[string]int) *cluster {
	c := &cluster{rand: rand.New(rand.NewPCG(seed, 0)), carries: int(seed % 2)}
	c.calm = []int{10, 60, 1500}[c.rand.IntN(3)]
	voters := []uint64{1, 2, 3}[:[]int{1, 2, 3, 3, 3, 3}[c.rand.IntN(6)]]
	for _, id := range voters {
		c.twins = append(c.twins, [2]*replica{newReplica(id, voters, nil), newReplica(id, voters, met)})
	}
	return c
}

func (c *cluster) step() (complaint string) {
	at, act := c.draw()
	plain, twin := c.twins[at][0], c.twins[at][1]
	for _, r := range c.twins[at] {
		r.sent = nil
		act(r)
		r.process()
	}
	c.network = append(c.network, c.twins[at][c.carries].sent...)
	if want, got := plain.place(), twin.place(); want != got {
		return fmt.Sprintf("replica %d should be at\n%+v\nand is at\n%+v", plain.id, want, got)
	}
	if !maps.Equal(plain.promised, twin.promised) {
		return fmt.Sprintf("replica %d should have promised\n%v\nand has\n%v", plain.id, plain.promised, twin.promised)
	}
	// A check that was asked again succeeds later.
	if twin.confirmed > plain.confirmed || twin.leadsSteadily() && twin.confirmed < plain.confirmed {
		return fmt.Sprintf("replica %d has confirmed check %d, and not %d", plain.id, twin.confirmed, plain.confirmed)
	}
	return ""
}

// draw returns what happens next, and to which replica.
func (c *cluster) draw() (at int, act func(*replica)) {
	at = c.rand.IntN(len(c.twins))
	other := 1 + c.rand.Uint64N(uint64(len(c.twins)))
	leaderless := !slices.ContainsFunc(c.twins, func(t [2]*replica) bool { return t[0].leads() })
	switch n := c.rand.IntN(20); {
	case c.rand.IntN(c.calm) == 0:
		return at, c.drawUnusual(other)
	case leaderless && len(c.network) == 0 && n < 5:
		return at, func(r *replica) { _ = r.raft().Campaign() }
	case n < 13 && len(c.network) > 0:
		return c.drawDelivery()
	case n < 15:
		return at, (*replica).sync
	case n < 19:
		data := binary.LittleEndian.AppendUint64(nil, c.rand.Uint64())
		return at, func(r *replica) { r.propose(data) }
	}
	c.checks++
	return at, func(r *replica) { r.ask(c.checks) }
}

func (c *cluster) drawUnusual(other uint64) func(*replica) {
	switch c.rand.IntN(8) {
	case 0:
		return func(r *replica) { _ = r.raft().Campaign() }
	case 1:
		return func(r *replica) { r.unreachable(other) }
	case 2:
		change := &pb.ConfChangeSingle{NodeId: &other, Type: pb.ConfChangeAddNode.Enum()}
		if other == 3 && c.rand.IntN(2) == 0 {
			change.Type = pb.ConfChangeRemoveNode.Enum()
		}
		return func(r *replica) {
			_ = r.raft().ProposeConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{change}})
		}
	case 3:
		c.deaf = other * c.rand.Uint64N(2)
	case 4, 5:
		return (*replica).beat
	}
	return func(r *replica) { r.raft() }
}

func (c *cluster) drawDelivery() (at int, act func(*replica)) {
	i, copies := 0, 1
	if c.rand.IntN(c.calm) < 2 {
		i, copies = c.rand.IntN(len(c.network)), c.rand.IntN(3)
	}
	m := c.network[i]
	if copies < 2 {
		c.network = slices.Delete(c.network, i, i+1)
	}
	interrupted := c.rand.IntN(c.calm) == 0 // before it has applied what the message commits
	return int(m.GetTo() - 1), func(r *replica) {
		if copies > 0 && r.id != c.deaf {
			r.receive(proto.CloneOf(m))
		}
		if interrupted {
			r.raft()
		}
	}
}

// replica drives a RawNode as the engine does. Its own acknowledgements go through the network, as if keepers held them.
type replica struct {
	*raft.MemoryStorage
	id     uint64
	config *pb.ConfState
	// met counts events, and is nil in a replica that is never steady.
	met map[string]int

	node     *raft.RawNode
	leader   Leader
	follower Follower

	term, vote, commit, applied uint64
	unsaved                     bool
	held, sent                  []*pb.Message
	// reads has the number of each check that the RawNode has been asked as a leader. The network has only those.
	reads            []uint64
	asked, confirmed uint64
	// promised has its votes, and its highest acknowledgement in each term.
	promised map[promise]uint64
}

type promise struct {
	kind     pb.MessageType
	to, term uint64
	rejects  bool
}

func newReplica(id uint64, voters []uint64, met map[string]int) *replica {
	r := &replica{
		MemoryStorage: raft.NewMemoryStorage(), id: id, config: &pb.ConfState{Voters: voters}, met: met,
		term: 1, commit: 1, applied: 1, promised: map[promise]uint64{},
	}
	_ = r.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}})
	r.node = must(raft.NewRawNode(new(r.raftConfig())))
	return r
}

func (r *replica) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)}, r.config, nil
}

func (r *replica) raftConfig() raft.Config {
	return raft.Config{
		ID: r.id, Storage: r, Applied: r.applied, AsyncStorageWrites: true, HeartbeatTick: 1, ElectionTick: 10,
		PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: 1 << 20,
		Logger: quiet{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	}
}

type quiet struct{ raft.Logger }

func (quiet) Infof(string, ...any) {}

func (r *replica) last() uint64 { return must(r.LastIndex()) }

func (r *replica) leadsSteadily() bool { return r.node == nil && r.follower.Leader() == 0 }

func (r *replica) leads() bool {
	return r.leadsSteadily() || r.node != nil && r.node.BasicStatus().RaftState == raft.StateLeader
}

func (r *replica) note(event string, happened bool) {
	if happened && r.met != nil {
		r.met[event]++
	}
}

func (r *replica) raft() *raft.RawNode {
	if r.node != nil {
		return r.node
	}
	if !r.leadsSteadily() {
		r.note("follower resumed with entries to apply", r.follower.Applicable() > r.applied)
		r.note("follower resumed with unsaved entries", r.unsaved)
		resumed := r.follower.Resume(r.raftConfig())
		r.node, r.held = resumed.Node, resumed.Unsaved
		return r.node
	}
	r.leader.Flush(outbox{r})
	r.confirmed = max(r.confirmed, r.leader.Confirmed())
	r.note("leader resumed with entries to apply", r.leader.Applicable() > r.applied)
	r.note("leader resumed with unsaved entries", r.unsaved)
	for v := range r.leader.Voters {
		r.note("leader resumed ahead of its own acknowledgement", v.ID == r.id && v.Match < r.applied)
		r.note("leader resumed with a voter that never answered", v.Match == 0)
		r.note("leader resumed with a full window", !v.Silent && r.last()-v.Match == window)
	}
	resumed := r.leader.Resume(r.raftConfig())
	if r.node, r.held, r.reads = resumed.Node, resumed.Unsaved, nil; r.confirmed < r.asked {
		r.ask(r.asked)
	}
	return r.node
}

func (r *replica) save(entries []*pb.Entry) {
	_ = r.MemoryStorage.Append(entries)
	r.unsaved = r.unsaved || len(entries) > 0
}

func (r *replica) send(m *pb.Message) {
	if p := (promise{m.GetType(), m.GetTo(), m.GetTerm(), m.GetReject()}); raft.IsResponseMsg(p.kind) && p.kind != pb.MsgHeartbeatResp {
		r.promised[p] = max(r.promised[p], m.GetIndex())
	}
	r.sent = append(r.sent, proto.CloneOf(m))
}

func (r *replica) message(kind pb.MessageType, to, index uint64) *pb.Message {
	return &pb.Message{Type: &kind, From: &r.id, To: &to, Term: &r.term, Index: &index}
}

func (r *replica) sync() {
	if r.unsaved && r.leadsSteadily() {
		r.leader.Saved(r.last())
		r.send(r.message(pb.MsgAppResp, r.id, r.last()))
	} else if r.unsaved && r.node == nil {
		r.follower.Saved(r.last())
		r.send(r.message(pb.MsgAppResp, r.follower.Leader(), r.last()))
	}
	r.unsaved = false
}

func (r *replica) propose(data []byte) {
	if r.leadsSteadily() {
		if index, ok := r.leader.Propose(len(data)); ok {
			r.note("steady proposal", true)
			r.save([]*pb.Entry{{Index: &index, Term: new(r.term), Data: data}})
			return
		}
	}
	if r.leads() {
		_ = r.raft().Propose(data)
	}
}

func (r *replica) ask(check uint64) {
	if term, _ := r.Term(r.commit); !r.leads() || term != r.term {
		return
	}
	if r.asked = check; r.leadsSteadily() {
		r.note("steady check", true)
		r.leader.Ask(check)
		return
	}
	if len(r.config.Voters) > 1 {
		r.reads = append(r.reads, check)
	}
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, check))
}

func (r *replica) beat() {
	if r.leadsSteadily() {
		r.leader.Beat()
	} else if r.leads() {
		r.node.Tick()
	}
}

func (r *replica) unreachable(id uint64) {
	switch {
	case id == r.id:
	case r.leadsSteadily():
		r.leader.Unreachable(id)
	case r.leads():
		r.node.ReportUnreachable(id)
	}
}

func (r *replica) receive(m *pb.Message) {
	if r.met != nil && r.node != nil && !r.unsaved && !r.leads() {
		if f := Follow(m.GetFrom(), r.term, r.last(), must(r.Term(r.last())), r.commit); new(f).Step(m) {
			r.node, r.follower = nil, f
		}
	}
	switch {
	case r.leadsSteadily() && r.leader.Step(m):
	case !r.follower.Step(m):
		if r.leadsSteadily() && m.GetType() == pb.MsgHeartbeatResp {
			r.leader.Answered(m)
		}
		node := r.raft()
		if m.GetType() == pb.MsgHeartbeatResp && len(m.Context) > 0 {
			answered, _ := slices.BinarySearch(r.reads, binary.LittleEndian.Uint64(m.Context)+1)
			m.Context = binary.LittleEndian.AppendUint64(nil, uint64(answered))
		}
		_ = node.Step(m)
	case m.GetType() == pb.MsgHeartbeat:
		answer := r.message(pb.MsgHeartbeatResp, m.GetFrom(), 0)
		answer.Context = m.Context
		r.send(answer)
	default:
		r.note("steady append", len(m.Entries) > 0)
		if r.save(m.Entries); !r.unsaved {
			r.send(r.message(pb.MsgAppResp, m.GetFrom(), r.last()))
		}
	}
}

type outbox struct{ *replica }

func (o outbox) Append(to, after, last, commit uint64) int {
	m := o.message(pb.MsgApp, to, after)
	if m.LogTerm, m.Commit = &o.term, &commit; after < last {
		m.Entries = must(o.Entries(after+1, last+1, math.MaxUint64))
	}
	o.send(m)
	return len(m.Entries)
}

func (o outbox) Heartbeat(to, commit, check uint64) {
	m := o.message(pb.MsgHeartbeat, to, 0)
	if m.Commit = &commit; check != 0 {
		m.Context = binary.LittleEndian.AppendUint64(nil, check)
	}
	o.send(m)
}

func (r *replica) process() {
	if r.leadsSteadily() {
		r.leader.Flush(outbox{r})
		r.commit, r.applied, r.confirmed = r.leader.Commit(), r.leader.Applicable(), max(r.confirmed, r.leader.Confirmed())
		return
	}
	if r.node == nil {
		r.commit = r.follower.Commit()
		if due := r.follower.Applicable(); due == r.applied || Ordinary(must(r.Entries(r.applied+1, due+1, math.MaxUint64))) {
			r.applied = due
			return
		}
	}
	for r.raft(); r.release() || r.node.HasReady(); {
		r.handle(r.node.Ready())
	}
	if term, _ := r.Term(r.commit); r.met == nil || !r.leads() || r.unsaved || term != r.term || r.confirmed < r.asked {
		return
	}
	if r.applied < r.last() && !Ordinary(must(r.Entries(r.applied+1, r.last()+1, math.MaxUint64))) {
		return
	}
	if l, ok := Lead(r.id, r.term, r.last(), r.commit, VotersOf(r.node, nil)); ok {
		r.node, r.leader = nil, l
	}
}

// release delivers what need not wait for the disk any more, and reports whether there was any.
func (r *replica) release() bool {
	if r.unsaved || len(r.held) == 0 {
		return false
	}
	for _, m := range r.held {
		if m.GetType() == pb.MsgStorageAppendResp {
			tell(r.node, m)
		} else {
			r.send(m)
		}
	}
	r.held = nil
	return true
}

func (r *replica) handle(ready raft.Ready) {
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		r.unsaved = r.unsaved || hard.GetTerm() != r.term || hard.GetVote() != r.vote
		r.term, r.vote, r.commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	r.save(ready.Entries)
	for _, read := range ready.ReadStates {
		r.confirmed = max(r.confirmed, binary.LittleEndian.Uint64(read.RequestCtx))
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.held = append(r.held, m.Responses...)
		case pb.MsgStorageApply:
			r.apply(m.Entries)
			tell(r.node, m.Responses[0])
		case pb.MsgHeartbeat:
			if len(m.Context) > 0 {
				m.Context = binary.LittleEndian.AppendUint64(nil, r.reads[binary.LittleEndian.Uint64(m.Context)-1])
			}
			fallthrough
		default:
			r.send(m)
		}
	}
	if !r.leads() {
		r.reads, r.asked, r.confirmed = nil, 0, 0
	}
}

func (r *replica) apply(entries []*pb.Entry) {
	for _, e := range entries {
		if r.applied = e.GetIndex(); e.GetType() == pb.EntryConfChangeV2 {
			var change pb.ConfChangeV2
			if err := proto.Unmarshal(e.Data, &change); err != nil {
				panic(err)
			}
			r.note("change of configuration", true)
			r.config = r.node.ApplyConfChange(&change)
		}
	}
}

// A place is all that twins must agree in, apart from their promises.
type place struct {
	term, vote, commit, applied, last uint64
	unsaved                           bool
	voters                            int
	progress                          [MaxVoters]Voter
	// One input changes only the end of a log.
	end [4]struct {
		term uint64
		kind pb.EntryType
		data string
	}
}

func (r *replica) place() place {
	p := place{
		term: r.term, vote: r.vote, commit: r.commit, applied: r.applied, last: r.last(),
		unsaved: r.unsaved, voters: len(r.config.Voters),
	}
	var voters []Voter
	if r.leadsSteadily() {
		voters = slices.Collect(r.leader.Voters)
	} else if r.leads() {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			voters = append(voters, Voter{id, p.Match, p.Next, p.State == tracker.StateProbe})
		})
	}
	for _, v := range voters {
		if v.ID == r.id {
			v.Next = 0 // nothing is sent there
		}
		p.progress[v.ID-1] = v
	}
	for i := range min(uint64(len(p.end)), p.last-1) {
		e, end := must(r.Entries(p.last-i, p.last-i+1, 0))[0], &p.end[i]
		end.term, end.kind, end.data = e.GetTerm(), e.GetType(), string(e.Data)
	}
	return p
}

// A heartbeat says nothing of the entries beyond its commit index, which may be a deposed leader's.
func TestAFollowerThatHasOnlyHeardAHeartbeatAcknowledgesNothing(t *testing.T) {
	r := newReplica(2, []uint64{1, 2, 3}, map[string]int{})
	r.term = 3
	r.save([]*pb.Entry{
		{Index: new(uint64(2)), Term: new(uint64(2)), Type: pb.EntryConfChange.Enum()},
		{Index: new(uint64(3)), Term: new(uint64(2))},
	})
	r.unsaved = false
	r.receive(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: &r.id, Term: new(r.term), Commit: new(uint64(2))})
	if r.node != nil {
		t.Fatal("it has not become steady")
	}
	if r.process(); r.node == nil || r.applied != 2 || len(r.promised) > 0 {
		t.Errorf("it has applied %d, and promised %v", r.applied, r.promised)
	}
}
