package wal

import (
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Owner is the replica that a [Stream] belongs to.
type Owner interface {
	// Release hands back a message that was given to [Stream.Hold].
	Release(from *raft.RawNode, m *pb.Message)
	// Synced reports that the log is durable up to an entry, after [Stream.TellSynced].
	Synced(last uint64)
}

// Stream is one replica's Raft log: its part of the shared log, and the end of that in memory.
//
//	Base() <= Applied() <= Commit() <= Last()
type Stream struct {
	w     *Writer
	owner Owner
	group uint64
	// stored is nil until the replica has its first file.
	stored *raftlog.Stream
	// tail is a suffix of the log that includes every entry above applied.
	tail entries.Tail
	// kept is its part of [Writer.Kept].
	kept int64

	hard    raftlog.State
	applied uint64
	// durableCommit is a commit index that a restart would know.
	durableCommit uint64
	// lastBatch numbers the last batch with a vote or an entry of this stream.
	lastBatch uint64
	// tells is one more than the place of its last request for [Owner.Synced] among the commits of its batch.
	tells int
	// held counts the messages that wait for a batch.
	held int
	// wroteAt is when it last got a client's entry.
	wroteAt time.Duration
	// awaited is the entry whose commit the log last waited for, and awaitedFrom when that began.
	awaited     uint64
	awaitedFrom time.Duration
}

// NewStream returns the stream of a new replica. It is of no use until [Stream.Restore].
func (w *Writer) NewStream(group uint64, owner Owner) *Stream {
	return &Stream{w: w, owner: owner, group: group, wroteAt: -time.Hour}
}

// LoadStream returns a stream that the log had when it was opened, and does its own I/O. All that
// is committed counts as applied, up to the first change of configuration after configIndex.
func (w *Writer) LoadStream(stored *raftlog.Stream, owner Owner, configIndex uint64) (*Stream, error) {
	s := w.ResumeStream(stored, owner)
	for i := max(s.Base(), configIndex) + 1; i <= s.applied; i++ {
		if pb.EntryType(stored.Type(i)) != pb.EntryNormal {
			s.applied = i - 1
		}
	}
	// A stream that has rotted is never run, and so needs no tail.
	for next := s.applied + 1; next <= s.Last() && stored.Rot() == nil; {
		var read []raftlog.Entry
		fetch := func() (err error) {
			read, err = stored.Read(next, s.Last()+1, math.MaxInt32).Run()
			return err
		}
		err := fetch()
		if _, rotted := errors.AsType[*raftlog.Rot](err); rotted || disk.BadSector(err, fetch) {
			stored.NoteRot(next + uint64(len(read)))
			s.tail = entries.Tail{}
			break
		} else if err != nil {
			return nil, err
		}
		s.remember(entries.FromLog(read))
		next += uint64(len(read))
	}
	return s, nil
}

// AtRest reports whether [Stream.Stored] has all that there is to know, so that the Stream can be dropped.
func (s *Stream) AtRest() bool {
	return s.Base() == s.Last() && s.durableCommit == s.Last() && s.hard == s.stored.State() &&
		s.tail.Len()+s.held == 0 && s.Saved()
}

// Stored returns its part of the shared log, which only the Stream may change.
func (s *Stream) Stored() *raftlog.Stream { return s.stored }

// ResumeStream returns a Stream in the place of one that was dropped at rest.
func (w *Writer) ResumeStream(stored *raftlog.Stream, owner Owner) *Stream {
	s := w.NewStream(stored.Group(), owner)
	s.stored, s.hard = stored, stored.State()
	s.durableCommit, s.applied = s.hard.Commit, s.hard.Commit
	return s
}

// Hard returns the term, the vote and the commit index, which need not be durable yet.
func (s *Stream) Hard() raftlog.State { return s.hard }

// SetHard changes them in memory. [Stream.Save] and [Stream.SaveState] write them.
func (s *Stream) SetHard(hard raftlog.State) { s.hard = hard }

// Commit returns the commit index.
func (s *Stream) Commit() uint64 { return s.hard.Commit }

// DurableCommit returns a commit index that a restart would know.
func (s *Stream) DurableCommit() uint64 { return s.durableCommit }

// Applied returns the last entry that Raft has handed over as committed.
func (s *Stream) Applied() uint64 { return s.applied }

// SetApplied records it.
func (s *Stream) SetApplied(index uint64) { s.applied = index }

// Base returns the index through which the replica's file is durable.
func (s *Stream) Base() uint64 { return s.stored.Base().Index }

// Last returns the newest entry.
func (s *Stream) Last() uint64 { return s.stored.Last() }

// First returns the oldest entry that is to be had. The tail may outlast the disk's copy.
func (s *Stream) First() uint64 { return min(s.stored.First(), s.FirstInMemory()) }

// FirstInMemory returns the oldest entry that [Stream.Slice] can return.
func (s *Stream) FirstInMemory() uint64 { return s.Last() + 1 - uint64(s.tail.Len()) }

// Age returns how far the log has grown since the oldest entry that the stream needs of it.
func (s *Stream) Age() int64 { return s.stored.Age() }

// Bytes returns the size of the entries in [lo, hi) that are on disk or on their way there.
func (s *Stream) Bytes(lo, hi uint64) int64 { return s.stored.Bytes(lo, hi) }

// TailBytes returns the size of those in memory.
func (s *Stream) TailBytes() int { return s.tail.Bytes() }

// StoredTerm knows the terms of the entries on disk, and of the one before them.
func (s *Stream) StoredTerm(index uint64) (uint64, bool) { return s.stored.Term(index) }

// Term knows the terms from First()-1 on.
func (s *Stream) Term(index uint64) (uint64, bool) {
	first := s.FirstInMemory()
	if term, ok := s.stored.Term(index); ok || index > s.Last() || index+1 < first {
		return term, ok
	}
	return s.tail.Term(index + 1 - first), true
}

// Slice returns the entries in [lo, hi) that fit in maxBytes, and at least one. They must be in
// memory.
func (s *Stream) Slice(lo, hi, maxBytes uint64) []*pb.Entry { return s.tail.Slice(lo, hi, maxBytes) }

// Read is [raftlog.Stream.Read].
func (s *Stream) Read(lo, hi uint64, maxBytes int) *raftlog.Read {
	return s.stored.Read(lo, hi, maxBytes)
}

// Forget is [raftlog.Stream.Forget].
func (s *Stream) Forget(upTo uint64) { s.stored.Forget(upTo) }

// Extract is [raftlog.Stream.Extract].
func (s *Stream) Extract() *raftlog.Extract { return s.stored.Extract() }

// WroteAt returns when the stream last got a client's entry.
func (s *Stream) WroteAt() time.Duration { return s.wroteAt }

// Save puts the hard state and any new entries in the open batch. It reports whether the last of
// them is a client's. A leader's entries are Raft's own, and worth making compact.
func (s *Stream) Save(added []*pb.Entry, leading bool) (written bool) {
	if len(added) > 0 {
		s.append(added)
		last := added[len(added)-1]
		if written = last.GetType() == pb.EntryNormal && len(last.Data) > 0; written {
			s.wroteAt = s.w.loop.Now()
		}
		if leading {
			added = entries.Compact(added)
		}
		s.remember(added)
	}
	s.SaveState()
	s.lastBatch = s.w.sealed + 1
	return written
}

func (s *Stream) append(added []*pb.Entry) {
	converted := s.w.converted[:0]
	for _, entry := range added {
		converted = append(converted, raftlog.Entry{
			Index: entry.GetIndex(), Term: *entry.Term, // panics if it was freed
			Type: uint8(entry.GetType()), Data: entry.Data,
		})
	}
	s.stored.Append(converted)
	clear(converted)
	s.w.converted = converted
}

func (s *Stream) remember(logged []*pb.Entry) {
	termBefore, _ := s.stored.Term(logged[0].GetIndex() - 1)
	s.tail.Append(logged, termBefore)
}

// SaveState puts the hard state in the open batch.
func (s *Stream) SaveState() {
	s.stored.SetState(s.hard)
	s.w.SyncSoon()
	s.w.open.commits = append(s.w.open.commits, savedCommit{s, s.hard.Commit, 0})
}

// SaveCommit sees to it that DurableCommit will reach a committed index. A commit index alone is
// not worth a write until somebody needs it.
func (s *Stream) SaveCommit(index uint64) {
	if s.stored.State().Commit < index {
		s.SaveState()
	}
}

// SaveBase records that the file which record describes is durable through index, and so lets the
// log free what is before.
func (s *Stream) SaveBase(index uint64, record []byte) {
	term, ok := s.stored.Term(index)
	if !ok {
		panic(fmt.Sprintf("base %d is outside the log", index))
	}
	s.stored.SetBase(raftlog.Base{Index: index, Term: term, Data: record})
	s.SaveState()
}

// Restore records a new file, a copy of the group's as of a committed entry. Any entries that
// follow that one are kept.
func (s *Stream) Restore(base raftlog.Base) {
	if s.hard.Term < base.Term {
		s.hard.Term, s.hard.Vote = base.Term, 0
	}
	s.hard.Commit, s.applied = max(s.hard.Commit, base.Index), max(s.applied, base.Index)
	if s.stored == nil {
		s.stored = s.w.log.Create(s.group, base, s.hard)
	} else if term, ok := s.stored.Term(base.Index); ok && term == base.Term {
		s.stored.SetBase(base)
	} else if term, ok := s.Term(base.Index); ok && term == base.Term {
		// The log has turned over while the copy came. One batch takes both changes, so no crash
		// loses an entry that was acknowledged.
		since := s.tail.Slice(base.Index+1, s.Last()+1, math.MaxUint64)
		s.stored.Reset(base)
		s.append(since)
	} else {
		// The copy is committed, so whatever disagrees with it never can be.
		s.stored.Reset(base)
		s.tail = entries.Tail{}
	}
	s.SaveState()
}

// Remove puts the end of the stream in the open batch. It must not be changed afterwards.
func (s *Stream) Remove() {
	s.stored.Remove()
	s.keep(0)
}

// Saved reports whether all the stream's votes and entries are durable.
func (s *Stream) Saved() bool { return s.lastBatch <= s.w.synced }

// Hold keeps a message until they are, and then gives it to the owner, in order. It must not be
// called if they are already.
func (s *Stream) Hold(from *raft.RawNode, m *pb.Message) {
	batch := &s.w.writing
	if s.lastBatch > s.w.sealed {
		batch = &s.w.open
	}
	batch.messages = append(batch.messages, heldMessage{s, from, m})
	s.held++
}

// TellSynced follows [Stream.Save], and has the owner told once those entries are durable: once for each batch.
func (s *Stream) TellSynced() {
	commits := s.w.open.commits
	if s.tells > 0 && s.tells <= len(commits) && commits[s.tells-1].stream == s {
		commits[s.tells-1].last = 0
	}
	s.tells = len(commits)
	commits[s.tells-1].last = s.Last()
}

// Held returns how many messages are being kept.
func (s *Stream) Held() int { return s.held }

// Trim drops entries up to index from memory, as far as is needed to keep at most count. With
// recycle their memory is used again after this round, so nobody else may hold on to them.
func (s *Stream) Trim(index uint64, count int, recycle bool) {
	if dropped := s.tail.Trim(index, count); recycle {
		s.w.spent = append(s.w.spent, dropped...)
	}
	s.keep(int64(min(s.tail.Bytes(), entries.MaxKept)))
}

func (s *Stream) keep(bytes int64) { s.w.kept, s.kept = s.w.kept+bytes-s.kept, bytes }

// Kept returns the memory of the entries that all streams have kept when they were last trimmed. What
// a stream has beyond [entries.MaxKept] is still in use, and is bounded by its users.
func (w *Writer) Kept() int64 { return w.kept }

// Storage shows Raft a stream without ever touching the disk. What is not in memory is reported as
// compacted, and a snapshot as unavailable: Raft then sends nothing, and package catchup brings the
// follower level.
type Storage struct {
	Stream *Stream
	Config *membership.Config
}

// InitialState implements [raft.Storage], as do the methods below.
func (s Storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.Stream.hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit},
		s.Config.ConfState(), nil
}

func (s Storage) FirstIndex() (uint64, error) { return s.Stream.First(), nil }

func (s Storage) LastIndex() (uint64, error) { return s.Stream.Last(), nil }

func (s Storage) Term(index uint64) (uint64, error) {
	if term, ok := s.Stream.Term(index); ok {
		return term, nil
	} else if index > s.Stream.Last() {
		return 0, raft.ErrUnavailable
	}
	return 0, raft.ErrCompacted
}

func (s Storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo < s.Stream.FirstInMemory() {
		return nil, raft.ErrCompacted
	}
	return s.Stream.Slice(lo, hi, maxBytes), nil
}

func (s Storage) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
