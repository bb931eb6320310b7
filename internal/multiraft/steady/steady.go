// Package steady does the one thing that a Raft group does nearly all the time: within one term and one
// configuration, its leader appends ordinary entries, and the others take them at the very end of their logs.
// That needs a few numbers, where a RawNode has two dozen objects and allocates as many for each entry.
//
// A steady replica has no RawNode. Each method that takes an input reports whether that was one which it expects,
// and changes nothing if not. The caller then has Resume make a RawNode that stands exactly where the replica does,
// and gives the input to that. So elections, conflicts, changes of configuration and all repair stay etcd/raft's.
//
// What a steady replica sends, a RawNode could have sent too. It leaves out the appends that would only tell of a
// commit, and joins a round's appends, and their acknowledgements, into one. The package does no I/O.
// See journal/decisions/steady-replicas.md.
package steady

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft can only start as a follower whose log is all on disk. So a RawNode is resumed by showing it the log as it
// was a moment ago, and telling it again what has happened since. Nothing that it says meanwhile is sent or stored.

// A Resumed is a RawNode that has taken the place of a steady replica.
type Resumed struct {
	Node *raft.RawNode
	// Unsaved are the messages to deliver once all of the log is durable, as if a Ready had had them as responses.
	Unsaved []*pb.Message
}

// past is a log that ends earlier than it does. Once the RawNode has caught up, it is the real one.
type past struct {
	raft.Storage
	over bool
	hard *pb.HardState
	last uint64
	// If first is set, a leader's election is being shown again. The log then has entries without data from first on,
	// and those from elected on are of the term after hard's.
	first, elected uint64
}

// InitialState implements [raft.Storage], as do the methods below.
func (p *past) InitialState() (*pb.HardState, *pb.ConfState, error) {
	_, config, err := p.Storage.InitialState()
	return p.hard, config, err
}

func (p *past) standsIn() bool { return !p.over && p.first != 0 }

func (p *past) FirstIndex() (uint64, error) {
	if p.standsIn() {
		return p.first, nil
	}
	return p.Storage.FirstIndex()
}

func (p *past) LastIndex() (uint64, error) {
	if p.over {
		return p.Storage.LastIndex()
	}
	return p.last, nil
}

func (p *past) Term(index uint64) (uint64, error) {
	switch {
	case !p.standsIn():
		return p.Storage.Term(index)
	case index < p.elected:
		return p.hard.GetTerm(), nil
	}
	return p.hard.GetTerm() + 1, nil
}

func (p *past) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if !p.standsIn() {
		return p.Storage.Entries(lo, hi, maxBytes)
	}
	list := make([]*pb.Entry, 0, hi-lo)
	for index := lo; index < hi; index++ {
		term, _ := p.Term(index)
		list = append(list, &pb.Entry{Term: &term, Index: new(index)})
	}
	return list, nil
}

func (p *past) Snapshot() (*pb.Snapshot, error) {
	if p.standsIn() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return p.Storage.Snapshot()
}

// start makes a RawNode that sees p in place of the storage that c names.
func (p *past) start(c raft.Config, applied uint64) *raft.RawNode {
	p.Storage, c.Storage, c.Applied = c.Storage, p, applied
	return must(raft.NewRawNode(&c))
}

// unsaved returns the real entries after saved.
func (p *past) unsaved(saved uint64) []*pb.Entry {
	if last := must(p.Storage.LastIndex()); last > saved {
		return must(p.Storage.Entries(saved+1, last+1, math.MaxUint64))
	}
	return nil
}

// discard drops all that a node has to say, takes what it would apply as applied, and returns the messages that wait
// for its disk.
func discard(node *raft.RawNode) (unsaved []*pb.Message) {
	for _, m := range node.Ready().Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			unsaved = m.Responses
		case pb.MsgStorageApply:
			tell(node, m.Responses[0])
		}
	}
	return unsaved
}

func tell(node *raft.RawNode, m *pb.Message) {
	if err := node.Step(m); err != nil {
		panic(fmt.Sprintf("steady: a RawNode that is being resumed refuses %v: %v", m.GetType(), err))
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Ordinary reports whether none of the entries changes the configuration. Any that does is a RawNode's to append and
// to apply.
func Ordinary(entries []*pb.Entry) bool {
	for _, e := range entries {
		if e.GetType() != pb.EntryNormal {
			return false
		}
	}
	return true
}
