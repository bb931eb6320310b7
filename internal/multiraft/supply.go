package multiraft

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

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
	copy     fileCopy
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
	o := offer{term: g.lead.term, priority: priorityQuiet, bytes: g.file.flushedVersion.Size}
	if after := progress.Next - 1; !m.absent && !m.damaged && g.logIsCheaper(after) {
		o.bytes = g.log.Bytes(after+1, g.log.Last()+1)
	}
	level := map[uint64]bool{g.replica: true}
	g.eachFollower(func(other *member, progress tracker.Progress) {
		level[other.Replica] = other.reachable() && !other.absent &&
			progress.Next >= g.firstInMemory()
	})
	if !m.Learner && !g.hasQuorum(func(m *member) bool { return level[m.Replica] }) {
		o.priority = priorityEndangered
		e.saveState(g) // the group now depends on this disk, and only a write shows that it hangs
	} else if e.active(g) {
		o.priority = priorityBusy
	}
	e.send(g, m.Replica, o)
	return true
}

// logIsCheaper reports whether a replica that has the entries up to after should be sent the rest,
// rather than the file.
func (g *group) logIsCheaper(after uint64) bool {
	return after+1 >= g.first() && after <= g.log.Last() && (g.file.damaged ||
		g.log.Bytes(after+1, g.log.Last()+1) <= g.file.flushedVersion.Size+recoveryCost)
}

func (e *Engine) receivePull(g *group, p *peer, it item, request pull) {
	e.writer.lagSeenAt = e.now
	answer := func(b body) { e.reply(p, it, b) }
	at := slices.IndexFunc(e.supplies,
		func(s *supply) bool { return s.id == request.id && s.g == g })
	switch {
	case at >= 0 && request.needFile:
		e.supplyFile(e.supplies[at], request.offset, answer)
	case g.lead == nil || g.member(it.from) == nil || request.offset != 0:
		answer(decline{request.id})
	case !request.needFile && g.logIsCheaper(request.after):
		e.supplyLog(g, it.from, request, answer)
	default:
		e.startSupply(g, it.from, request, answer)
	}
}

// supplyLog answers with an ordinary append, as Raft would if it had the entries in memory.
func (e *Engine) supplyLog(g *group, to uint64, request pull, answer func(body)) {
	lead, next := g.lead, request.after+1
	afterTerm, _ := g.term(request.after)
	send := func(entries []*pb.Entry) {
		m := newMessage(pb.MsgApp, g.replica, to, lead.term)
		*m.Index, *m.LogTerm, *m.Commit = request.after, afterTerm, g.hard.Commit
		m.Entries = entries
		piece := logPiece{id: request.id, message: raftMessage{m}}
		if rest := next + uint64(len(entries)); rest <= g.log.Last() {
			piece.left = 1 + g.log.Bytes(rest, g.log.Last()+1)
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
		send(g.tail.slice(next, g.log.Last()+1, uint64(e.limits.Chunk)))
		return
	}
	read := g.log.Read(next, g.log.Last()+1, e.limits.Chunk)
	if read == nil {
		answer(decline{request.id})
		return
	}
	var entries []raftlog.Entry
	e.background(func() (err error) {
		entries, err = read.Run()
		return err
	}, func(err error) {
		switch {
		case errors.Is(err, raftlog.ErrDamaged):
			e.retire(0, err)
		case err != nil || g.lead != lead:
			answer(decline{request.id})
		default:
			send(raftEntries(entries))
		}
	})
}

// startSupply pins the file.
func (e *Engine) startSupply(g *group, to uint64, request pull, answer func(body)) {
	id := request.id
	if g.file.damaged || len(e.supplies) >= maxSupplies {
		answer(decline{id})
		return
	}
	pin := func(g *group, err error) {
		if err != nil || g.member(to) == nil || len(e.supplies) >= maxSupplies {
			answer(decline{id})
			return
		}
		s := &supply{id: id, g: g, snapshot: e.store(g).Pin()}
		term, _ := g.log.Term(g.file.whole)
		s.copy = fileCopy{g.file.whole, term, s.snapshot.Version(), g.config}
		e.supplies = append(e.supplies, s)
		e.supplyFile(s, 0, answer)
	}
	if request.blank {
		// A deposed leader must not bring back to life, with nothing in its memory, a replica that
		// has since voted and been removed.
		e.awaitCurrent(g.id, needFile, pin)
	} else {
		// The quorum may depend on this very replica.
		e.await(g.id, needCopy, 0, pin)
	}
}

func (e *Engine) supplyFile(s *supply, offset int64, answer func(body)) {
	size := s.copy.version.Size
	if offset < 0 || offset > size {
		return
	}
	s.pulledAt = e.now
	if lead := s.g.lead; lead != nil {
		if e.now >= lead.keepUntil {
			lead.keepAfter = s.copy.index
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
			answer(decline{s.id})
		} else {
			answer(filePiece{s.id, s.copy, offset, data})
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
