package multiraft

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/files"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A replica's last writes may have been acknowledged although it does not know that they committed.
// If its group goes on without them, either they never did, or an old disk has forgotten them. Nothing
// can tell which. But an old disk has restarted, and has voted without hearing from this replica, so
// the term has leapt (fork.go). If it did so right after those writes, the replica is duplicated before
// it gives them up, and stays in service. The loss of one node makes no leap, and so no copy.

// WhyUnconfirmed is the reason of such a copy.
const WhyUnconfirmed = datadir.Unconfirmed

// Unconfirmed is the last write of a log that is not known to be committed. The zero value is none.
type Unconfirmed struct {
	index, term uint64
	// lastTerm is that of the log's last entry, and so the last in which it may have been committed.
	lastTerm uint64
}

// unconfirmed returns the replica's, unless it has been dealt with.
func (g *group) unconfirmed() (write Unconfirmed) {
	for index := g.log.Last(); index > g.log.Commit() && write.index == 0; index-- {
		if g.log.IsWrite(index) {
			write.index = index
			write.term, _ = g.log.StoredTerm(index)
			write.lastTerm, _ = g.lastEntry()
		}
	}
	if write == g.follower.duplicated {
		return Unconfirmed{}
	}
	return write
}

// refutedBy reports whether a term of a history without the write came of an ordinary election, which
// shows that no majority had it.
func (w Unconfirmed) refutedBy(term uint64) bool {
	return term > w.lastTerm && term < w.lastTerm+minLeap
}

// leaptBy reports whether a history lacks the write, and may have left its term by a leap.
func (w Unconfirmed) leaptBy(other, own membership.Lineage) (leapt bool) {
	for _, s := range other.Terms {
		if w.index == 0 || w.refutedBy(s.Before) || w.refutedBy(s.Term) {
			return false
		}
		leapt = leapt || s.Term >= w.term+minLeap
	}
	return leapt && other.Contradicts(own, w.index, w.term)
}

// WhyKept returns the reason for which a configuration that has removed the replica is no proof
// against it, if there is one.
func (s *Status) WhyKept(c *Config) string {
	switch {
	case s.ForkedFrom(c):
		return WhyForked
	case s.Unconfirmed.leaptBy(c.Lineage(), s.Config.Lineage()):
		return WhyUnconfirmed
	}
	return ""
}

// duplicatesFor reports whether news from another history must be ignored until the replica has been
// duplicated. It will come again.
func (g *group) duplicatesFor(other membership.Lineage) bool {
	write := g.unconfirmed()
	return !g.ended() && write.leaptBy(other, g.config.Lineage()) && g.duplicate(write)
}

// duplicatesBefore is the same for an append.
func (g *group) duplicatesBefore(m *pb.Message) bool {
	if m.GetIndex() >= g.log.Last() || m.GetTerm() < g.log.Hard().Term {
		return false
	}
	write := g.unconfirmed()
	if term, known := g.log.StoredTerm(m.GetIndex()); m.GetTerm() < write.term+minLeap ||
		known && term != m.GetLogTerm() {
		return false // there was no leap, or Raft will reject it
	}
	for _, e := range m.Entries {
		if e.GetIndex() > write.index {
			break
		}
		if own, known := g.log.StoredTerm(e.GetIndex()); known && own != e.GetTerm() {
			return !write.refutedBy(e.GetTerm()) && g.duplicate(write)
		}
	}
	return false
}

// duplicate begins the copy, unless it is under way, and returns true. A disk that cannot take it
// does not hold the group up.
func (g *group) duplicate(write Unconfirmed) bool {
	f := &g.follower
	if f.duplicating || g.state != running {
		return true
	}
	f.duplicating = true
	g.file.Duplicate(func(err error) {
		if f.duplicating = false; errors.Is(err, files.ErrBusy) {
			return
		}
		if f.duplicated = write; err != nil {
			g.n.loop.Logger.Warn("no copy could be kept of a replica whose last writes its group has "+
				"gone on without; they were acknowledged only if a node has started on a restored volume",
				"database", g.config.Name, "error", err)
		}
	})
	return true
}
