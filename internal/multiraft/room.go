package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// A delta is proposed only if its leader and a majority have room for it. It could not be taken back
// afterwards, and until it commits its group can be neither read nor deleted.
//
// Every frame tells a peer its credit: how much it may have on its way without asking. That covers
// ordinary writes. For more, the leader asks first, and each follower that agrees holds the space.

// errNoRoom is the outcome of a delta that was refused.
var errNoRoom = fmt.Errorf("%w: %w", ErrNotApplied, ErrDiskFull)

// verdict is an answer to whether a delta fits.
type verdict uint8

const (
	undecided verdict = iota
	granted
	denied
)

// roomRequest is a leader's question to its followers about its next delta. The zero value is none.
type roomRequest struct {
	of      *proposal
	id      uint64
	askedAt time.Duration
	grows   bool
}

// use returns what a write of the group's counts as.
func (g *group) use(grows bool) space.Use {
	switch {
	case g.config.System():
		return space.System
	case grows:
		return space.Growth
	}
	return space.InPlace
}

// passingBytes returns the space that a delta takes for a while: in the log, and in a hot file.
func (g *group) passingBytes(p *proposal) int64 {
	if g.config.System() {
		return 0 // the log keeps enough ready for these, even on a disk without a free block
	}
	return p.size + pages.Rewrites(p.rest)
}

// needsOnlyTheLog reports whether a write may go ahead although its file has no room to grow. That is
// for the cluster's own databases, since a deletion frees space only after it has been written there.
func (g *group) needsOnlyTheLog(growth int64) bool {
	return g.config.System() && growth <= g.n.limits.Reserve/2 && g.n.wal.RoomForSystem()
}

// findRoom decides about a delta that is next to be proposed. It is called until it has.
func (l *leader) findRoom(p *proposal) (v verdict) {
	size, _ := pages.SizeAfter(p.rest)
	if l.room.of == p {
		v = l.awaitRoom(p, size)
	} else {
		v = l.seekRoom(p, size)
	}
	switch v {
	case granted:
		l.size = size
	case denied: // no disk need count as full for that, and status would say nothing
		l.g.n.loop.Fail("finding room for a write", fmt.Errorf("too few disks had it for %s", l.g.config.Name))
	}
	return v
}

func (l *leader) seekRoom(p *proposal, size int64) verdict {
	g := l.g
	growth := g.file.Space.Growth(size)
	use, logBytes := g.use(growth > 0), g.passingBytes(p)
	if g.needsOnlyTheLog(growth) {
		g.file.Space.Promise(size)
		return granted
	}
	// What cannot be checkpointed is spilled, and that too has a bound.
	if use != space.System && g.atSpillLimit() || !g.n.space.Fits(use, growth+logBytes) {
		return denied
	}
	// After a delta that shrank the file, a follower may have given back space that this node still has.
	growth = max(growth, space.Footprint(size-cmp.Or(l.size, g.file.Size())))
	need, grows := growth+logBytes, g.use(growth > 0) == space.Growth
	// Without a majority at work nothing commits, and what was last heard has to do.
	cutOff := !g.members.quorum((*member).healthy)
	onCredit := need == 0 || g.members.quorum(func(m *member) bool {
		return m.peer == nil || (cutOff || m.working()) && g.n.onCredit+need <= m.peer.Usage().Credit &&
			(!grows || !m.peer.View().Full && !g.cannotCatchUp(m))
	})
	if onCredit && max(p.size, logBytes) <= int64(g.n.limits.Piece) {
		g.file.Space.Promise(size)
	} else {
		g.file.Space.Hold(use, size, logBytes) // its pieces reach the log over several rounds
	}
	if onCredit {
		p.credit = need
		g.n.onCredit += need
		return granted
	}
	l.room = roomRequest{of: p, id: g.n.loop.Rand.Uint64() | 1, askedAt: -time.Hour, grows: grows}
	for i := range g.members {
		if m := &g.members[i]; l.room.grows && g.cannotCatchUp(m) {
			m.room = denied
		} else {
			m.room = undecided
		}
	}
	return l.awaitRoom(p, size)
}

// cannotCatchUp reports whether a follower's room for growth is of no use, since it has none for what
// comes before. If no other follower is at work it counts all the same, and may have to skip.
func (g *group) cannotCatchUp(m *member) bool {
	lacks := m.recovery + max(0, g.file.Size()-m.offeredSize)
	return m.recovery > 0 && !m.damaged && space.Footprint(lacks) > space.RoomBehind(m.peer.Usage().Credit) &&
		g.members.quorum(func(other *member) bool { return other != m && other.working() })
}

// awaitRoom asks the followers until a majority has granted the space, or no longer can.
func (l *leader) awaitRoom(p *proposal, size int64) verdict {
	g, r := l.g, &l.room
	cutOff := !g.members.quorum((*member).working)
	possible := g.members.quorum(func(m *member) bool {
		return m.room != denied && (cutOff || m.working())
	})
	logBytes := g.passingBytes(p)
	switch {
	case g.members.quorum(func(m *member) bool {
		return m.peer == nil || m.room == granted && (cutOff || m.working())
	}):
		*r = roomRequest{}
		return granted
	case possible && g.now()-r.askedAt < resendAfter:
		return undecided
	}
	// Each repeat keeps the holds from running out.
	g.file.Space.CancelHold()
	grows := g.file.Space.Growth(size) > 0
	if !possible || !g.file.Space.Hold(g.use(grows), size, logBytes) {
		*r = roomRequest{}
		g.broadcast(wire.RoomRequest{})
		return denied
	}
	r.askedAt = g.now()
	g.broadcast(wire.RoomRequest{ID: r.id, Size: size, Bytes: logBytes, Grows: grows || r.grows})
	return undecided
}

func (g *group) receiveRoomRequest(from uint64, r wire.RoomRequest) {
	switch {
	case g.lead != nil:
	case r.ID == 0:
		g.file.Space.CancelHold()
	default:
		g.send(from, wire.RoomReply{ID: r.ID, Granted: g.file.Space.Hold(g.use(r.Grows), r.Size, r.Bytes)})
	}
}

func (g *group) receiveRoomReply(from uint64, r wire.RoomReply) {
	if m := g.members.find(from); m != nil && g.lead != nil && g.lead.room.id == r.ID {
		if m.room = denied; r.Granted && !(g.lead.room.grows && g.cannotCatchUp(m)) {
			m.room = granted
		}
		g.sched.touch()
	}
}

// sparesDisk reports whether an append is kept from a follower whose disk is full. Even if others are
// full too, catching up would only use up the reserve, unless the majority depends on it.
func (l *leader) sparesDisk(to *member, m *pb.Message) bool {
	g := l.g
	switch {
	case !to.reachable():
		return true
	case g.config.System():
		return false
	}
	lacksCommitted := m.GetIndex() < g.log.Commit()
	return l.commitsWith(func(other *member, progress tracker.Progress) bool {
		return other != to && (other.roomy() || lacksCommitted && progress.Match >= g.log.Commit())
	})
}

// acceptGrowth reports whether a follower has room for what an append does to its file, and if so
// books it. The leader has seen to a majority, but this replica may not be one of those.
func (g *group) acceptGrowth(m *pb.Message) bool {
	growth, use := g.file.Space.Lacks(m.Entries), max(g.use(true), space.Needed)
	switch {
	case g.exhaustsLog(m):
		growth += int64(entries.DataBytes(m.Entries))
	case growth == 0 || g.file.Damaged(): // that one never grows
		return true
	case g.needsOnlyTheLog(growth) || g.n.space.Fits(use, growth) || g.n.space.Overdraw(growth):
		g.file.Space.PromiseFor(m.Entries)
		return true
	}
	g.n.loop.Fail("keeping up with a database", space.Lack(g.config.Name, growth, g.n.space.Room(use)))
	g.send(m.GetFrom(), wire.NoRoom{Last: g.log.Last(), MaySkip: g.file.RefuseEntries(m.GetCommit() > g.log.Last())})
	return false
}

// exhaustsLog reports whether an append has a tenant's writes, and would take what a log that can
// make no more files keeps for starts and elections.
func (g *group) exhaustsLog(m *pb.Message) bool {
	isWrite := func(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) > 0 }
	return g.n.wal.Exhausts(m.Entries) && !g.config.System() && slices.ContainsFunc(m.Entries, isWrite)
}

// hasLogRoom reports whether a replica's log takes entries, or will once its checkpoints are done.
func hasLogRoom(m *member) bool {
	return m.peer == nil || !m.peer.Says(wire.FlagLogLow) || m.peer.Says(wire.FlagLogFull|wire.FlagFull)
}
