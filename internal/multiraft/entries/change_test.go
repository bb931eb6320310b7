package entries

import (
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

func TestARunMayStartAfterAnyWholeUnit(t *testing.T) {
	head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "db", pages.Position{}).Head()
	delta := func(text string) []byte {
		head.WriteAt([]byte(text), 0)
		return bytes.Clone(head.Seal())
	}
	small, large, last := delta("a"), delta("b"), delta("c")
	var log []*pb.Entry
	add := func(kind Kind, number uint64, data []byte) {
		index := uint64(len(log) + 1)
		log = append(log, New(index, 1, pb.EntryNormal, AppendPiece(nil, kind, number, time.UnixMilli(int64(index)), data)))
	}
	add(Last, 0, small)
	add(More, 0, large[:2])
	add(Last, 1, large[2:])
	add(Mark, 0, nil)
	add(Last, 0, last)
	afterSmall, _ := pages.VersionAfter(small, nil)
	end, _ := pages.VersionAfter(last, nil)
	for after, want := range map[uint64]struct {
		from    pages.Version
		changes int
	}{1: {afterSmall, 2}, 3: {changes: 1}, 4: {changes: 1}} {
		run, changes := commit.NewRun(1, "db", commit.Position{Index: after}), 0
		err := AddTo(run, log[after-1:])
		for range commit.Decode(run.Reader()) {
			changes++
		}
		if err != nil || run.From.File != want.from || changes != want.changes ||
			run.To != (commit.Position{Term: 1, Index: 5, Time: 5000, File: end, Changed: 5}) {
			t.Errorf("after %d: %d changes in %+v: %v", after, changes, run, err)
		}
	}
}
