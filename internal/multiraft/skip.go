package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A group may come to depend on a follower whose disk has no room for what it has missed. It could then
// commit nothing, and so be neither read, nor deleted, nor moved to another disk.
//
// As a last resort that follower skips what it has missed, and goes on as any replica with a damaged
// file does: it votes and logs, and asks for a copy. Its old file stays until it has one. The entries
// that it skips were committed without it, so a majority of the others has had them.
//
// It does not give up a usable file unless the others had theirs when they were last heard from. Or
// the group would be left with one file, and a majority without that one could never go on.
//
// A follower that has missed nothing committed may have, in its file alone, entries that an absent
// one lacks. But then its log still continues that file, so it can send both if it comes to lead.

// skipAfter is how long the group waits for room, or for another follower. Skipping has a price: the
// follower will need room for a whole copy, and not just for what it has missed.
const skipAfter = 10 * time.Second

// noFileFor is how long a replica's word that it has no file counts. It is repeated every second, or
// later if many groups wait for their turn.
const noFileFor = 10 * time.Second

// stall is a commit index that has not moved since a follower that is needed had no room.
type stall struct {
	commit uint64
	since  time.Duration
	// skipper is the one follower that has been told to skip.
	skipper uint64
}

func (g *group) receiveNoRoom(from uint64, news wire.NoRoom) {
	l, m, now := g.lead, g.members.find(from), g.now()
	if l == nil || m == nil || m.Learner {
		return
	}
	if m.noRoomAt, m.noRoomAfter = now, news.Last; news.MaySkip {
		m.maySkipAt = now
	}
	if g.log.Commit() == l.last || !g.members.quorum((*member).present) {
		l.stall = stall{}
		return
	}
	if l.stall.commit != g.log.Commit() {
		l.stall = stall{commit: g.log.Commit(), since: now}
	}
	// The time counts meanwhile: one whose copies fail again and again seems to help during each.
	if g.members.quorum(func(other *member) bool { return other.takesEntries(now) }) {
		return
	}
	// One that cannot skip must not keep the other from being asked.
	maySkip := func(m *member) bool { return m.maySkipAt != 0 && now-m.maySkipAt < skipAfter }
	if l.stall.skipper == from && !maySkip(m) && !m.damaged {
		l.stall.skipper = 0
	}
	// If the same ails every follower, the group must not be left with one file.
	lacking, unheard := g.othersFiles(from)
	// Of two without room, the one that is further behind has the file of less worth.
	outranks := l.stall.skipper == 0 && g.members.any(func(other *member) bool {
		return other.working() && other.outOfRoom(now) && other.noRoomAfter < news.Last && maySkip(other)
	})
	lastFiles := g.file.Unusable() || l.stall.skipper != 0 && l.stall.skipper != from ||
		!m.damaged && (lacking || outranks)
	if now-l.stall.since < skipAfter || lastFiles || !news.MaySkip ||
		len(g.requests.waiting)+len(g.proposals.waiting) == 0 {
		return
	}
	l.stall.skipper, l.givenUp = from, max(l.givenUp, g.log.Applied())
	term, _ := g.log.StoredTerm(g.log.Applied())
	g.send(from, wire.Skip{
		Term: l.term, Last: news.Last, Index: g.log.Applied(), IndexTerm: term, Config: g.config,
		HeardAll: !unheard,
	})
}

// othersFiles reports whether some voter besides the skipper had no usable file when it was last in
// reach, and whether some has not been in reach since this node started.
func (g *group) othersFiles(skipper uint64) (lacking, unheard bool) {
	for i := range g.members {
		m := &g.members[i]
		if m.peer == nil || m.Replica == skipper || m.Learner || m.absent || m.lost() {
			continue
		}
		heardAt := g.now()
		if !m.reachable() {
			heardAt = m.peer.ViewSince()
		}
		unheard = unheard || heardAt == 0
		lacking = lacking || g.lead != nil && m.damaged ||
			m.noFileAt != 0 && heardAt-m.noFileAt < noFileFor
	}
	return lacking, unheard
}

func (g *group) receiveSkip(s wire.Skip) {
	// One that comes late may find the replica level again.
	current := s.Term == g.log.Hard().Term && s.Last == g.log.Last() && !g.n.queue.touched.Has(g)
	if !current || g.lead != nil || s.Config.Member(g.replica) == nil || !g.file.Dispensable(g.file.Lacks(s.Index, s.IndexTerm)) {
		return
	}
	if g.forkedFrom(s.Config.Lineage()) {
		return
	}
	lacking, unheard := g.othersFiles(g.replica)
	if !g.file.Unusable() && (lacking || unheard && !s.HeardAll) {
		return
	}
	g.n.loop.Logger.Warn("a database depends on this node, which has no room for it; "+
		"its file is out of use until there is room for a new copy", "database", g.config.Name)
	g.halt(restarting, &NotLeaderError{})
	g.n.receiver.Cancel(g.id)
	if s.Config.Index > g.config.Index {
		g.setConfig(s.Config)
	}
	g.learnTerms(s.Index, s.Config.Terms...)
	g.file.Forgo(s.Index, s.IndexTerm)
	g.n.wal.WhenSynced(func() { g.restart(func(error) {}) })
}
