package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A sole voter answers without sending a frame, so what it has said since its last one has no
// witness, and a rollback may take that back unnoticed. Nothing else is excused.

// testimony is what the checker knew of each database at one time.
type testimony struct {
	at      time.Duration
	moments []moment
	// terms are the latest that had had a leader.
	terms []uint64
}

func (w *world) testimony() *testimony {
	t := &testimony{at: w.now}
	for _, db := range w.databases {
		var latest uint64
		for term := range db.leaders {
			latest = max(latest, term)
		}
		t.moments, t.terms = append(t.moments, db.moment()), append(t.terms, latest)
	}
	return t
}

// excuseUnwitnessed is called as the sheltered node is about to forget. Where it is the sole voter,
// the outcome of all that it did after its last frame that arrived becomes unknown again.
func (w *world) excuseUnwitnessed(n *node) {
	for i, db := range w.databases {
		if !n.isSoleVoter(db) {
			continue
		}
		w.mark("sole voter may forget")
		seen, seenTerm := moment{tip: db.versions[0]}, uint64(0)
		if i < len(w.witnessed.moments) {
			seen, seenTerm = w.witnessed.moments[i], w.witnessed.terms[i]
		}
		for ; db.tip.depth > seen.tip.depth; db.tip = db.tip.parent {
			w.mark("unwitnessed write excused")
			delete(db.committed, db.tip)
		}
		db.revoked = seen.revoked
		db.revived = db.revived || db.gone && !seen.gone
		maps.DeleteFunc(db.leaders, func(term uint64, _ *process) bool { return term > seenTerm })
	}
}

func (n *node) isSoleVoter(db *database) bool {
	s, ok := n.status(db)
	return ok && !slices.ContainsFunc(s.Config.Members, func(m multiraft.Member) bool {
		return !m.Learner && m.Replica != s.Replica
	})
}
