package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// An old disk that is believed, by the default rule or on an operator's word, lets a group commit two
// histories. Raft never looks for that: it takes what is committed to be the same everywhere. So a
// follower checks, and one that differs from its leader is set aside until an operator purges it.

// A replica's term leaps by at least minLeap, and by less than minLeap+leaps.
const minLeap, leaps = 64, 1 << 24

// leapBefore is called before the replica takes part in an election for a term. If it has not heard
// from some voter since its node started, it may have forgotten terms that they shared. It then moves
// on by a random number of terms, since two histories with the same ones would pass for one.
// So it does if a voter has gone away again that had told it of entries which it lacks (ends.go).
// In any case it moves up to the spent term, so that its own next one is free.
func (f *follower) leapBefore(term uint64) {
	g, own := f.g, max(f.g.log.Hard().Term, f.spentTerm)
	if !f.restarted || g.lead != nil || g.members.find(g.replica) == nil {
		return
	}
	unheard := func(m *member) bool { return m.peer != nil && !m.Learner && !m.peer.Met(m.Incarnation) }
	passedOver := func(e end) bool {
		m := g.members.find(e.replica)
		return m != nil && m.peer != nil && e.beyond(g.lastEntry()) &&
			(!m.reachable() || m.peer.Says(wire.FlagStarting))
	}
	alone := g.members.any(unheard) || slices.ContainsFunc(f.ahead, passedOver)
	f.restarted = !alone && len(f.ahead) > 0 // one that is ahead may yet go away
	if term < own+minLeap && alone {
		own += minLeap + g.n.loop.Rand.Uint64N(leaps)
	}
	if own > g.log.Hard().Term {
		g.step(wire.NewMessage(pb.MsgAppResp, g.replica, g.replica, own)) // only its term counts
	}
}

// noteTerm takes a committed entry, which may be the first of its term.
func (g *group) noteTerm(index uint64) {
	before, known := g.log.Term(index - 1)
	if term, _ := g.log.Term(index); known && term > before {
		g.learnTerms(index, membership.TermStart{Index: index, Before: before, Term: term})
	}
}

// learnTerms adds to the replica's lineage, which is stored with each base of its log.
func (g *group) learnTerms(upTo uint64, starts ...membership.TermStart) {
	g.config.Terms = membership.WithTerms(g.config.Terms, upTo, starts...)
}

// noteBelieved takes the news that a peer has served from an old disk. Any entry that is here by now
// may have been committed with its help, and then forgotten.
func (n *node) noteBelieved(p *peers.Peer, incarnation uint64) {
	if !p.NoteBelieved(incarnation) {
		return
	}
	voter := func(m *member) bool { return m.peer == p && m.Incarnation == incarnation && !m.Learner }
	shared := false
	n.all.Each(func(g *group) {
		if !g.ended() && g.members.any(voter) {
			g.follower.suspect, shared = g.log.Last(), true
		}
	})
	if shared {
		n.loop.Logger.Warn("a peer has served from an old disk, and writes may be lost", "peer", p.Name())
	}
}

// owed returns the last entry that the replica must not lose unnoticed.
func (g *group) owed() uint64 {
	return max(g.log.Commit(), min(g.follower.suspect, g.log.Last()))
}

// WhyForked is the reason for which a replica is set aside if its group has another history.
const WhyForked = datadir.Forked + ": it has writes that its leader lacks"

// ForkedFrom reports whether the replica has another history than the one that a configuration is
// from. That is then no proof against it.
func (s *Status) ForkedFrom(c *Config) bool {
	return s.OwedTerm != 0 && c.Lineage().Contradicts(s.Config.Lineage(), s.Owed, s.OwedTerm)
}

// forkedFrom checks another replica's lineage, and reports whether this one has been set aside for it.
func (g *group) forkedFrom(other membership.Lineage) bool {
	if g.state == departing || g.state == removed {
		return false
	}
	term, known := g.log.StoredTerm(g.owed())
	return known && other.Contradicts(g.config.Lineage(), g.owed(), term) && g.setAside(WhyForked, nil)
}

// contradicts reports whether an entry of a leader's differs from one that the replica owes.
func (g *group) contradicts(index, term uint64) bool {
	if own, known := g.log.StoredTerm(index); known {
		return term != own
	}
	latest, known := g.log.StoredTerm(g.log.Commit())
	return known && term > latest
}

// forked checks an append, and reports whether the replica has been set aside for it.
func (g *group) forked(m *pb.Message) bool {
	commit, owed, index, term := g.log.Commit(), g.owed(), m.GetIndex(), m.GetLogTerm()
	if m.GetTerm() < g.log.Hard().Term || index > owed {
		return false
	}
	for _, e := range m.Entries { // logs that agree at an entry agree before it
		if e.GetIndex() > index && e.GetIndex() <= owed {
			index, term = e.GetIndex(), e.GetTerm()
		}
	}
	if g.contradicts(index, term) {
		g.setAside(WhyForked, nil)
		return true
	}
	// Raft will answer that the logs agree up to the commit index, which it has not looked at.
	if index < commit {
		if own, ok := g.log.StoredTerm(commit); ok && own < m.GetTerm() {
			g.send(m.GetFrom(), wire.Committed{Term: g.log.Hard().Term, Index: commit, IndexTerm: own})
		}
	}
	return false
}

// checkCommitted shows a follower this log's entry, if that is not the one that it has committed.
func (l *leader) checkCommitted(from uint64, news wire.Committed) {
	if term, _ := l.g.log.Term(news.Index); term != news.IndexTerm {
		l.showEntry(from, news.Index)
	}
}

// showEntry sends an empty append at an entry, or at the last, if this log knows its term.
func (l *leader) showEntry(to, index uint64) {
	g := l.g
	index = min(index, g.log.Last())
	if term, ok := g.log.Term(index); ok {
		probe := wire.NewMessage(pb.MsgApp, g.replica, to, l.term)
		*probe.Index, *probe.LogTerm, *probe.Commit = index, term, min(index, g.log.Commit())
		g.send(to, wire.RaftMessage{Message: probe})
	}
}

// dropReplaced deletes a replica that its group has replaced, and reports whether it could begin. If
// another voter has retired since this one was last in the group, that one may have helped to replace
// it from an old disk, and this may be the last copy of some writes. It is then kept.
func (g *group) dropReplaced(done func()) bool {
	retired := func(m *member) bool {
		return m.peer != nil && !m.Learner && m.peer.RetiredUnmet(m.Incarnation)
	}
	if g.config.Deleted || !g.members.any(retired) {
		return g.destroy(done)
	}
	const why = ": it was replaced while away, and another voter has lost data"
	return g.setAside(datadir.Forked+why, done)
}
