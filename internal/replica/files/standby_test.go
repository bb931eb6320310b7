package files_test

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// busyFollower has had a checkpoint, and goes on being written.
func busyFollower(t *testing.T, heir bool) *scene {
	n, h := filestest.New(t), filestest.NewHistory(filestest.Pending/2)
	s := &scene{n, h, n.Found(1, h)}
	s.Busy, s.r.Third = true, !heir
	s.r.Commit(h.Write(10 * block))
	s.awaitCheckpoint()
	return s
}

func (s *scene) post(d time.Duration) {
	for end := s.Loop.Now() + d; s.Loop.Now() < end; s.Round() {
		s.r.Commit(s.h.Write(100))
	}
}

func (s *scene) standing() bool {
	_, heirs := s.Files.Kept()
	return heirs > 0
}

func TestAnHeirStandsByAndRehearsesUntilItIsNoLongerOne(t *testing.T) {
	s := busyFollower(t, true)
	rehearsals := 0
	s.Files.Cache.RehearseWith(func(*pages.Rehearsal) { rehearsals++ })
	if s.post(2 * time.Second); !s.standing() || rehearsals == 0 {
		t.Fatalf("it has rehearsed %d times, and stands by: %v", rehearsals, s.standing())
	}
	s.r.Third = true
	if s.post(11 * time.Second); s.standing() {
		t.Error("it still stands by")
	}
}

func TestAFollowerThatIsPreparedGetsWarm(t *testing.T) {
	s := busyFollower(t, false)
	if s.post(time.Second); s.standing() || s.r.File().Warm() {
		t.Fatal("the third replica stands by")
	}
	s.r.File().Prepare()
	if s.post(8 * time.Second); !s.standing() || !s.r.File().Warm() {
		t.Errorf("it is cold, and stands by: %v", s.standing())
	}
}

func TestAStandbyGivesWayWhenMemoryIsWanted(t *testing.T) {
	s := busyFollower(t, true)
	s.post(2 * time.Second)
	account := s.Files.WithAccount(48 << 20)
	if s.post(time.Second); !s.standing() {
		t.Fatal("it does not stand by")
	}
	account.Book(40 << 20)
	if s.Round(); s.standing() {
		t.Error("it has kept its pages")
	}
}

func TestAfterAStartAFollowerReadsItsHotFileOnceItIsPrepared(t *testing.T) {
	s := newScene(t)
	for range 2 { // the second time, the blocks are rewritten
		s.r.Commit(s.h.Write(80 * block))
		s.awaitCheckpoint()
	}
	s.write()
	s.Round()
	s.restart(s.Disk.Synced())
	s.Files.WithAccount(48 << 20)
	s.Busy, s.r.Third = true, true
	s.Until("it has replayed its log", func() bool { return s.r.File().State() == "sound" })
	if s.post(3 * time.Second); s.r.File().Warm() {
		t.Fatal("it counts as warm")
	}
	s.r.File().Prepare()
	if s.post(time.Second); !s.r.File().Warm() {
		t.Error("it is still cold")
	}
	if _, heirs := s.Files.Kept(); heirs < 80*block {
		t.Errorf("it keeps only %d bytes", heirs)
	}
}

func TestASignOfSilenceBeginsNoStandby(t *testing.T) {
	s := busyFollower(t, false)
	for range 20 {
		s.r.File().Level()
		if s.post(100 * time.Millisecond); s.standing() {
			t.Fatal("it stands by")
		}
	}
}

func TestAnHeirStandsByBeforeItsFirstCheckpoint(t *testing.T) {
	n, h := filestest.New(t), filestest.NewHistory(filestest.Pending/2)
	s := &scene{n, h, n.Found(1, h)}
	s.Busy = true
	base := s.r.Log().Base()
	if s.post(3 * time.Second); !s.standing() || s.Files.Cache.HasColdHeirs() || s.r.Log().Base() != base {
		t.Errorf("it stands by: %v, and its base has moved from %d to %d", s.standing(), base, s.r.Log().Base())
	}
}

func TestNoHeirBeginsInTheLullsOfAnOverload(t *testing.T) {
	n, h := filestest.New(t), filestest.NewHistory(filestest.Pending/2)
	s := &scene{n, h, n.Found(1, h)}
	s.Busy = true
	for i := range 10 {
		s.Load.NoteCPU(float64(1 - i%2))
		if s.post(300 * time.Millisecond); s.standing() {
			t.Fatal("it stands by")
		}
	}
	if s.post(2 * time.Second); !s.standing() {
		t.Error("it does not stand by afterwards")
	}
}
