package multiraft

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const (
	// maxSupplies bounds the files that a node sends at once. More pulls are declined.
	maxSupplies = 64
	// supplyWait is how long a file stays pinned for a receiver that has stopped pulling.
	supplyWait = 10 * time.Second
	// keptChunks, times Limits.Chunk, is the memory that all supplies share for the entries that
	// follow their files. Beyond it those are left to the log.
	keptChunks = 64
)

// supply is the leader's side of a file transfer.
type supply struct {
	id       uint64
	g        *group
	copy     wire.FileCopy
	snapshot *pages.Snapshot
	pulledAt time.Duration
}

// offer tells a follower that it has to recover, and reports whether it was time to.
func (e *Engine) offer(g *group, m *member, progress tracker.Progress) bool {
	e.writer.lagSeenAt = e.now
	if m.offeredAt != 0 && e.now-m.offeredAt < offerEvery {
		return false
	}
	m.offeredAt = e.now
	o := wire.Offer{
		Term: g.lead.term, Priority: wire.PriorityQuiet, Bytes: g.file.flushedVersion.Size,
	}
	if after := progress.Next - 1; !m.absent && !m.damaged && e.logIsCheaper(g, after) {
		o.Bytes = g.log.Bytes(after+1, g.log.Last()+1)
	}
	level := map[uint64]bool{g.replica: true}
	g.eachFollower(func(other *member, progress tracker.Progress) {
		level[other.Replica] = other.reachable() && !other.absent &&
			progress.Next >= g.firstInMemory()
	})
	if !m.Learner && !g.hasQuorum(func(m *member) bool { return level[m.Replica] }) {
		o.Priority = wire.PriorityEndangered
		e.saveState(g) // the group now depends on this disk, and only a write shows that it hangs
	} else if e.active(g) {
		o.Priority = wire.PriorityBusy
	}
	e.send(g, m.Replica, o)
	return true
}

// logIsCheaper reports whether a replica that has the entries up to after should be sent the rest,
// rather than the file. A file stands only for whole units: what follows them has to be sent anyway,
// and may be all that is lacking.
func (e *Engine) logIsCheaper(g *group, after uint64) bool {
	f, inFile := g.file, g.applied
	if after+1 < g.first() || after > g.log.Last() {
		return false
	}
	if f.fed == g.applied {
		inFile = f.whole
	}
	fileCost := f.flushedVersion.Size + min(recoveryCost, e.limits.Log/16)
	return f.damaged || inFile <= after || g.log.Bytes(after+1, inFile+1) <= fileCost
}

func (e *Engine) receivePull(g *group, p *peer, it wire.Item, request wire.Pull) {
	e.writer.lagSeenAt = e.now
	answer := func(b wire.Body) { e.reply(p, it, b) }
	at := slices.IndexFunc(e.supplies,
		func(s *supply) bool { return s.id == request.ID && s.g == g })
	switch {
	case at >= 0 && request.NeedFile:
		e.supplyFile(e.supplies[at], request.Offset, answer)
	case g.lead == nil || g.member(it.From) == nil || request.Offset != 0:
		answer(wire.Decline{ID: request.ID})
	case !request.NeedFile && e.logIsCheaper(g, request.After):
		e.supplyLog(g, it.From, request, answer)
	default:
		e.startSupply(g, it.From, request, answer)
	}
}

// supplyLog answers with an ordinary append, as Raft would if it had the entries in memory.
func (e *Engine) supplyLog(g *group, to uint64, request wire.Pull, answer func(wire.Body)) {
	lead, next := g.lead, request.After+1
	afterTerm, _ := g.term(request.After)
	send := func(entries []*pb.Entry) {
		m := wire.NewMessage(pb.MsgApp, g.replica, to, lead.term)
		*m.Index, *m.LogTerm, *m.Commit = request.After, afterTerm, g.hard.Commit
		m.Entries = entries
		piece := wire.LogPiece{ID: request.ID, Message: wire.RaftMessage{Message: m}}
		if rest := next + uint64(len(entries)); rest <= g.log.Last() {
			piece.Left = 1 + g.log.Bytes(rest, g.log.Last()+1)
		}
		answer(piece)
		if e.now < lead.keepUntil {
			lead.keepUntil = e.now + pullWait
		}
		if member := g.member(to); member != nil {
			member.absent, member.damaged, member.offeredAt = false, false, e.now
		}
		e.wake(g)
	}
	if next >= g.firstInMemory() {
		send(g.tail.Slice(next, g.log.Last()+1, uint64(e.limits.Chunk)))
		return
	}
	read := g.log.Read(next, g.log.Last()+1, e.limits.Chunk)
	if read == nil {
		answer(wire.Decline{ID: request.ID})
		return
	}
	var stored []raftlog.Entry
	e.background(func() (err error) {
		stored, err = read.Run()
		return err
	}, func(err error) {
		switch {
		case errors.Is(err, raftlog.ErrDamaged):
			e.retire(0, err)
		case err != nil || g.lead != lead:
			answer(wire.Decline{ID: request.ID})
		default:
			send(entries.FromLog(stored))
		}
	})
}

// startSupply pins the file.
func (e *Engine) startSupply(g *group, to uint64, request wire.Pull, answer func(wire.Body)) {
	id := request.ID
	if g.file.unpublished {
		e.doubt(g) // a copy would get the name, so find out first
	}
	if g.file.unpublished || g.file.damaged || len(e.supplies) >= maxSupplies {
		answer(wire.Decline{ID: id})
		return
	}
	pin := func(g *group, err error) {
		if err != nil || g.member(to) == nil || len(e.supplies) >= maxSupplies {
			answer(wire.Decline{ID: id})
			return
		}
		s := &supply{id: id, g: g, snapshot: e.store(g).Pin()}
		term, _ := g.log.Term(g.file.whole)
		s.copy = wire.FileCopy{
			Index: g.file.whole, Term: term, Version: s.snapshot.Version(), Config: g.config,
		}
		e.supplies = append(e.supplies, s)
		e.supplyFile(s, 0, answer)
	}
	if request.Blank {
		// A deposed leader must not bring back to life, with nothing in its memory, a replica that
		// has since voted and been removed.
		e.awaitCurrent(g.id, needFile, pin)
	} else {
		// The quorum may depend on this very replica.
		e.await(g.id, needCopy, 0, pin)
	}
}

func (e *Engine) supplyFile(s *supply, offset int64, answer func(wire.Body)) {
	size := s.copy.Version.Size
	if offset < 0 || offset > size {
		return
	}
	s.pulledAt = e.now
	if lead := s.g.lead; lead != nil {
		if e.now >= lead.keepUntil {
			lead.keepAfter = s.copy.Index
		}
		lead.keepUntil = e.now + pullWait
	}
	data := make([]byte, min(size-offset, int64(e.limits.Chunk)))
	e.background(func() error {
		if n, err := s.snapshot.ReadAt(data, offset); n < len(data) {
			return err
		}
		return nil
	}, func(err error) {
		if err != nil {
			answer(wire.Decline{ID: s.id})
		} else {
			answer(wire.FilePiece{ID: s.id, Copy: s.copy, Offset: offset, Data: data})
		}
		if err != nil || offset+int64(len(data)) == size {
			e.endSupplies(func(other *supply) bool { return other == s })
		}
	})
}

func (e *Engine) expireSupplies() {
	e.endSupplies(func(s *supply) bool { return e.now-s.pulledAt > supplyWait })
}

func (e *Engine) endSupplies(ends func(*supply) bool) {
	e.supplies = slices.DeleteFunc(e.supplies, func(s *supply) bool {
		if !ends(s) {
			return false
		}
		s.snapshot.Close()
		return true
	})
}
