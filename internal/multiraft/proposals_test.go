package multiraft

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// The proposal was made in term 2, and would be entry 3.
func TestOutcomeOfAProposal(t *testing.T) {
	var open error = &NotLeaderError{} // stands for no outcome yet
	for _, c := range []struct {
		about string
		// terms are those of the entries from 2 on. leads is the term in which the replica does.
		terms         []uint64
		commit, leads uint64
		// check is the quorum check that a read waits for. Number 1 has succeeded.
		check uint64
		want  error
	}{
		{"uncommitted", []uint64{2, 2}, 2, 2, 0, open},
		{"committed", []uint64{2, 2}, 3, 2, 0, nil},
		{"committed by a successor", []uint64{2, 2, 3}, 4, 0, 0, nil},
		{"deposed", []uint64{2, 2}, 2, 0, 0, open},
		{"overwritten, by what may yet be overwritten", []uint64{2, 3}, 2, 0, 0, open},
		{"overwritten for good", []uint64{2, 3}, 3, 0, 0, ErrNotApplied},
		{"cut off by an earlier commit", []uint64{3}, 2, 0, 0, ErrNotApplied},
		{"an older entry has committed in its place", []uint64{1, 1, 3}, 4, 0, 0, ErrNotApplied},
		{"overwritten, and leading again", []uint64{2, 3, 4}, 4, 4, 0, ErrNotApplied},
		{"a copied file hides it", nil, 9, 0, 0, ErrUnknown},
		{"a confirmed read", []uint64{2, 2}, 3, 2, 1, nil},
		{"a read that no quorum has confirmed", []uint64{2, 2}, 3, 2, 2, open},
		{"a read of what is uncommitted", []uint64{2, 2}, 2, 2, 1, open},
		{"a read on a deposed leader", []uint64{2, 2}, 3, 0, 1, ErrNotApplied},
	} {
		g := &group{log: filestest.New(t).Log.NewStream(1, nil)}
		g.log.Restore(raftlog.Base{Index: 1, Term: 1})
		for _, term := range c.terms {
			g.log.Save([]*pb.Entry{entries.New(g.log.Last()+1, term, pb.EntryNormal, nil)}, false)
		}
		if c.terms == nil {
			g.log.Restore(raftlog.Base{Index: c.commit, Term: 3})
		}
		if g.log.SetHard(raftlog.State{Commit: c.commit}); c.leads != 0 {
			g.lead = &leader{term: c.leads, checks: quorumChecks{confirmed: 1}}
		}
		known, got := (&proposals{g: g}).outcome(&proposal{index: 3, term: 2, check: c.check})
		if !known {
			got = open
		}
		if got != c.want {
			t.Errorf("%s: %v, want %v", c.about, got, c.want)
		}
	}
}
