package entries

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Change returns the unit as its consumers see it, given the entry that completed it.
func (u Unit) Change(last *pb.Entry) (c commit.Change, err error) {
	p, err := decodePiece(last.Data)
	if err != nil {
		return c, err
	}
	c.Term, c.Index, c.Time, c.Delta, c.Rest = last.GetTerm(), last.GetIndex(), p.wall*1000, u.First, u.Rest
	c.Changed = c.Index
	c.File, err = pages.VersionAfter(u.First, u.Rest)
	return c, err
}

// AddTo adds the changes in consecutive entries to an empty run. The first may be the one that the run
// starts at, and then tells it the file, if it can.
func AddTo(run *commit.Run, log []*pb.Entry) error {
	var assembler Assembler
	for _, entry := range log {
		var c commit.Change
		unit, _, err := assembler.Add(entry)
		if err == nil && len(unit.First) > 0 {
			c, err = unit.Change(entry)
		}
		switch {
		case entry.GetIndex() == run.From.Index: // which may end a unit that began before
			run.From.Term, run.From.File, run.To.File, assembler = entry.GetTerm(), c.File, c.File, Assembler{}
		case err != nil:
			return err
		case len(unit.First) > 0:
			run.Add(c)
		}
	}
	return nil
}
