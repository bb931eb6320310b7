package files_test

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// A slowScene has 160 quiet files that have each been written once, and a busy one. Its disk ends
// one job on a file at a time, and takes jobTime for each.
type slowScene struct {
	*scene
	jobTime, spent time.Duration
	held           []*looptest.Env
	credit         float64
}

func newSlowScene(t *testing.T, jobTime time.Duration) *slowScene {
	s := &slowScene{scene: newScene(t), jobTime: jobTime}
	quiet := make([]*filestest.History, 160)
	for i := range quiet {
		quiet[i] = filestest.NewHistory(block)
		s.Found(uint64(i+2), quiet[i])
	}
	for i, h := range quiet {
		s.Replicas[uint64(i+2)].Commit(h.Write(1))
	}
	s.Busy = true
	return s
}

// offer has so many writes a second come for a while, and returns the least share that was taken.
func (s *slowScene) offer(perSecond float64, d time.Duration) (least float64) {
	for least = 1; d > 0; d -= loop.Tick {
		share := s.Files.Admits()
		s.Files.NoteTaken(share)
		least = min(least, share)
		s.credit += share * perSecond * loop.Tick.Seconds()
		taken := s.credit >= 1
		if taken {
			s.credit--
			s.r.Commit(s.h.Write(block / 2))
		}
		s.Loop.Pass(loop.Tick)
		s.Load.Tick()
		s.Files.Tick()
		s.Files.Run(true)
		s.held, s.Loop.Env = append(s.held, new(s.Loop.Env)), looptest.Env{}
		for s.spent += loop.Tick; s.spent >= s.jobTime && len(s.held) > 0; {
			if s.held[0].Step() {
				s.spent -= s.jobTime
			} else {
				s.held = s.held[1:]
			}
		}
		s.spent = min(s.spent, s.jobTime)
		if taken || d%(10*time.Second) == 0 { // in so small a log, even a batch's padding counts
			s.Log.Write(true)
		}
		s.Loop.Env.Settle()
	}
	return least
}

// The load would fill the log in about a minute and a half, and its old end takes twice as long to free.
func TestTheLogsRoomLastsUntilItsOldestFilesAreDone(t *testing.T) {
	s := newSlowScene(t, time.Second)
	if least := s.offer(2.5, 300*time.Second); least == 0 || least == 1 {
		t.Errorf("the least share of writes that was taken is %.2f", least)
	}
}

func TestNothingIsRefusedSoonAfterTheLoadFallsOrTheDiskRecovers(t *testing.T) {
	for perSecond, jobTime := range map[float64]time.Duration{0.1: time.Second, 2.5: loop.Tick} {
		s := newSlowScene(t, time.Second)
		if s.offer(2.5, 100*time.Second); s.Files.Admits() == 1 {
			t.Fatal("nothing is refused to begin with")
		}
		s.jobTime = jobTime
		s.offer(perSecond, 20*time.Second)
		if least := s.offer(perSecond, 100*time.Second); least < 1 {
			t.Errorf("of %v writes a second, with %v for a job, %.2f are taken", perSecond, jobTime, least)
		}
	}
}

func TestADiskThatKeepsUpRefusesNothing(t *testing.T) {
	s := newSlowScene(t, 200*time.Millisecond)
	if least := s.offer(2.5, 200*time.Second); least < 1 {
		t.Errorf("%.2f of the writes were taken", least)
	}
}

func TestWritesAreTakenAsSoonAsACheckpointHasFreedAFullLog(t *testing.T) {
	s := &slowScene{scene: newScene(t), jobTime: time.Hour}
	for s.Files.Admits() > 0 {
		s.r.Commit(s.h.Write(block))
		s.Log.Write(true)
		s.offer(0, loop.Tick)
	}
	for _, held := range s.held {
		held.Settle()
	}
	base := s.r.Log().Base()
	s.Until("a checkpoint has ended", func() bool { return s.r.Log().Base() > base })
	for range 4 { // rounds within that tick
		s.Files.Run(false)
		s.Log.Write(true)
		s.Loop.Env.Settle()
	}
	if s.Files.Admits() == 0 {
		t.Errorf("all are still refused, with %+v", s.Files.Stores())
	}
}
