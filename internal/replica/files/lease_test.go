package files_test

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// A deleted file takes space for as long as it is open.
func TestADeletedDatabaseGivesItsSpaceBackBesideAnIdleTransaction(t *testing.T) {
	s := newScene(t)
	idle, report := s.r.File().PinForQuery(), s.r.File().PinForQuery()
	idle.Open()
	endCall := report.ForQuery(nil)
	s.r.Membership.Deleted = true
	s.finish(s.r.File().Destroy, new(bool))
	s.Run(5 * time.Second)
	if _, err := report.ReadAt(make([]byte, block), 0); err != nil {
		t.Errorf("a read that was under way got %v", err)
	}
	endCall()
	s.Run(5 * time.Second)
	open := s.Disk.OpenFiles()
	idle.Close()
	report.Close()
	if kept := open - s.Disk.OpenFiles(); kept > 0 {
		t.Errorf("%d of its files stayed open until the transactions ended", kept)
	}
}

// The database is larger than the snapshots' memory.
func TestAMovedReplicaKeepsItsRoomForATransactionForSomeMinutes(t *testing.T) {
	s := &scene{Node: filestest.New(t), h: filestest.NewHistory(130 << 20)}
	s.r = s.Found(1, s.h)
	v := s.r.File().PinForQuery()
	defer v.Close()
	v.Open()
	s.finish(s.r.File().Destroy, new(bool))
	s.Disk.SetCapacity(s.Disk.Used())
	for _, want := range []error{nil, pages.ErrTooOld} {
		s.Run(4 * time.Minute)
		if _, err := v.ReadAt(make([]byte, block), 0); err != want {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}
