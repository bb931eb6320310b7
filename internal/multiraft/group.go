package multiraft

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// group is this node's replica of one Raft group.
//
//	log.Base().Index <= file.whole <= file.fed <= applied <= hard.Commit <= log.Last()
type group struct {
	id, replica uint64
	slots       [slotCount]int32

	// config is the last one applied. members is parallel to config.Members.
	config  Config
	members []member
	// outsider is the last replica heard from that config does not know yet. It may be the leader.
	outsider struct {
		replica uint64
		peer    *peer
	}

	// raft is nil in a follower that rests.
	raft *raft.RawNode
	log  *raftlog.Stream
	// tail is a suffix of log that includes every entry above applied.
	tail    entries.Tail
	hard    raftlog.State
	applied uint64
	// durableCommit is a commit index that a restart would know. The file never gets ahead of it.
	durableCommit uint64
	// lastBatch numbers the last log batch with a vote or an entry of this group.
	lastBatch uint64

	file *replicaFile

	// lead is set exactly while this replica is the leader in hard.Term.
	lead *leadership
	// follows is the last leader heard from.
	follows  leaderClaim
	election election
	// ballotEnds is when to stop waiting for the outcome of hard.Vote, or zero if that is known.
	ballotEnds    time.Duration
	mayCampaignAt time.Duration
	// offeredTerm is the term for which a leader last asked this replica to succeed it.
	offeredTerm uint64

	// requests wait for this replica to lead; proposals for their outcome, oldest first.
	requests  []request
	proposals []*proposal

	// activeAt is when the group last had a request or an entry from a client.
	activeAt time.Duration
	// wroteAt is when it last had such an entry, and doubtAt when it may next raise Events.Doubt.
	wroteAt, doubtAt time.Duration
	// reminded says that the group is in the engine's backlog.
	reminded bool
	// frozen replicas take no part in anything: their file is being swapped, or they are gone.
	frozen bool
	// broken ones hit a bug, and are frozen for good.
	broken bool
}

// member is a replica as its group's leader sees it.
type member struct {
	Member
	// peer is nil for this node.
	peer *peer
	followerState
}

func (m *member) reachable() bool {
	return m.peer == nil || m.peer.view.reachable && m.peer.holds(m.Member)
}

// present reports whether the replica, and not just its node, can answer its leader.
func (m *member) present() bool { return m.reachable() && !m.absent }

func (m *member) healthy() bool { return m.reachable() && (m.peer == nil || m.peer.view.healthy) }

func (m *member) logging() bool { return m.healthy() && (m.peer == nil || !m.peer.view.jammed) }

func (m *member) roomy() bool { return m.reachable() && (m.peer == nil || !m.peer.view.full) }

// soundDisk reports whether another node's disk is neither full nor slow.
func (m *member) soundDisk() bool {
	return m.roomy() && m.peer.flags&(wire.FlagSlow|wire.FlagJammed) == 0
}

// hasQuorum reports whether a majority of the voters are as described.
func (g *group) hasQuorum(is func(*member) bool) bool {
	count := 0
	for i := range g.members {
		if m := &g.members[i]; !m.Learner && is(m) {
			count++
		}
	}
	return count > g.config.Voters()/2
}

func (g *group) member(replica uint64) *member {
	for i := range g.members {
		if g.members[i].Replica == replica {
			return &g.members[i]
		}
	}
	return nil
}

// peerOf returns the node that holds another replica, or nil.
func (g *group) peerOf(replica uint64) *peer {
	if m := g.member(replica); m != nil {
		if m.peer != nil && m.peer.holds(m.Member) {
			return m.peer
		}
	} else if g.outsider.replica == replica {
		return g.outsider.peer
	} else if g.follows.replica == replica {
		return g.follows.peer // a leader that config does not name
	}
	return nil
}

func (e *Engine) addGroup(id, replica uint64) *group {
	g := &group{id: id, replica: replica, activeAt: -time.Hour, wroteAt: -time.Hour}
	e.groups[id] = g
	e.all.add(g)
	return g
}

// setConfig adopts a configuration, and watches the nodes that it mentions.
func (e *Engine) setConfig(g *group, c Config) {
	members := make([]member, len(c.Members))
	for i, m := range c.Members {
		members[i].Member = m
		if m.Node != e.name {
			members[i].peer = e.peer(m.Node)
		}
		if known := g.member(m.Replica); known != nil {
			members[i].followerState = known.followerState
		}
	}
	e.mention(&g.config, -1)
	e.mention(&c, +1)
	g.config, g.members = c, members
	e.counters.changes++
}

func (e *Engine) mention(c *Config, count int) {
	nodes := slices.Clone(c.Want)
	for _, m := range c.Members {
		nodes = append(nodes, m.Node)
	}
	for _, node := range nodes {
		if node != e.name {
			e.peer(node).groups += count
		}
	}
}

// loadRaft makes sure that the group has a RawNode. A new one starts from the log, as a follower
// that knows no leader. It is dropped again once the group has come to rest.
//
// Raft's own timers are not used. Followers are never ticked: nodes watch nodes, and the engine
// decides who campaigns when (election.go). A leader is ticked only to make it send a heartbeat.
func (e *Engine) loadRaft(g *group) *raft.RawNode {
	if g.raft != nil {
		return g.raft
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        g.replica,
		Storage:                   storage{g},
		Applied:                   g.applied,
		AsyncStorageWrites:        true,
		HeartbeatTick:             1,
		ElectionTick:              transferTicks,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          8 << 20,
		Logger:                    quietRaft,
	})
	if err != nil {
		panic(err)
	}
	g.raft, g.file.changedAt = node, e.now
	e.dirty.add(g)
	return node
}

// unloadRaft drops a follower's RawNode if the log has all that it knows, and reports whether it
// could. To Raft that is a restart. The node's two dozen objects would be most of what a quiet
// group costs, since the garbage collector visits each of them every few seconds.
func (e *Engine) unloadRaft(g *group) bool {
	if !e.touched.has(g) && !e.awake.has(g) && g.lastBatch <= e.writer.synced {
		g.raft = nil
	}
	return g.raft == nil
}

// halt takes a replica out of service and answers all who wait on it.
func (e *Engine) halt(g *group, why error) {
	e.resign(g, why)
	g.frozen = true
	e.touched.remove(g)
	e.awake.remove(g)
}

// resign ends the replica's leadership without learning how its proposals end.
func (e *Engine) resign(g *group, why error) {
	e.stopLeading(g)
	e.abandonProposals(g)
	e.failRequests(g, why)
}

// quietRaft drops Raft's running commentary, unformatted, and keeps its panics.
var quietRaft = raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type raftLogger struct{ raft.Logger }

func (raftLogger) Infof(string, ...any)           {}
func (raftLogger) Warningf(string, ...any)        {}
func (raftLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }

// storage shows Raft the group's log without ever touching the disk. What is not in memory is
// reported as compacted, and a snapshot as unavailable: Raft then sends nothing, and the follower
// is brought level by a recovery that it schedules itself (recovery.go).
type storage struct{ g *group }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.g.hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit},
		s.g.config.ConfState(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.g.first(), nil }

func (s storage) LastIndex() (uint64, error) { return s.g.log.Last(), nil }

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.g.term(index); ok {
		return term, nil
	} else if index > s.g.log.Last() {
		return 0, raft.ErrUnavailable
	}
	return 0, raft.ErrCompacted
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo < s.g.firstInMemory() {
		return nil, raft.ErrCompacted
	}
	return s.g.tail.Slice(lo, hi, maxBytes), nil
}

func (s storage) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (g *group) firstInMemory() uint64 { return g.log.Last() + 1 - uint64(g.tail.Len()) }

// first returns the oldest entry that is to be had. The tail may outlast the log's copy.
func (g *group) first() uint64 { return min(g.log.First(), g.firstInMemory()) }

// term knows the terms from first()-1 on.
func (g *group) term(index uint64) (uint64, bool) {
	first := g.firstInMemory()
	if term, ok := g.log.Term(index); ok || index > g.log.Last() || index+1 < first {
		return term, ok
	}
	return g.tail.Term(index + 1 - first), true
}

// remember adds entries that are in the log to the tail.
func (g *group) remember(logged []*pb.Entry) {
	if g.lead != nil {
		logged = entries.Compact(logged)
	}
	termBefore, _ := g.log.Term(logged[0].GetIndex() - 1)
	g.tail.Append(logged, termBefore)
}
