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
	c.Term, c.Index, c.Time, c.Delta, c.Rest = last.GetTerm(), last.GetIndex(), p.wall, u.First, u.Rest
	c.File, err = pages.VersionAfter(u.First, u.Rest)
	return c, err
}
