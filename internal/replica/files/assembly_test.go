package files_test

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// The leader of the unit that is furthest never sends its last piece.
func TestUnfinishedUnitsAreBoundedAndAllEnd(t *testing.T) {
	const groups, pieces, size = 6, 25, filestest.Pending / 10
	n := filestest.New(t)
	var histories []*filestest.History
	var replicas []*filestest.Replica
	var units [][]*pb.Entry
	for group := range uint64(groups) {
		h := filestest.NewHistory(block)
		histories, replicas = append(histories, h), append(replicas, n.Found(1+group, h))
		units = append(units, h.WriteIn(pieces, size))
	}
	for piece := range pieces - 1 {
		var held int64
		for i, r := range replicas {
			r.Commit(units[i][piece])
			held += r.File().Pieces()
		}
		if n.Round(); held > filestest.Pending/8+size+groups*size/pieces {
			t.Fatalf("unfinished units hold %d KiB", held>>10)
		}
	}
	silent := 0
	for i, r := range replicas {
		if r.File().Pieces() > replicas[silent].File().Pieces() {
			silent = i
		}
	}
	for i, r := range replicas {
		if i != silent {
			r.Commit(units[i][pieces-1])
		}
	}
	for i, r := range replicas {
		if i != silent {
			n.WantContent(r, histories[i].Content())
		}
	}
}
