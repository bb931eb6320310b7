package files_test

import (
	"errors"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestAnHeirBeginsOnANodeThatNeverHasCPUToSpare(t *testing.T) {
	n, h := filestest.New(t), filestest.NewHistory(filestest.Pending/2)
	s := &scene{n, h, n.Found(1, h)}
	s.Busy = true
	base := s.r.Log().Base()
	for range 5 {
		s.Load.NoteCPU(1)
		s.post(400 * time.Millisecond)
	}
	for end := s.Loop.Now() + 10*time.Second; s.Loop.Now() < end && !s.standing(); {
		s.Load.NoteCPU(1)
		s.post(50 * time.Millisecond)
		for range 15 {
			s.Round()
		}
	}
	if s.r.Log().Base() != base {
		t.Errorf("its base has moved from %d to %d", base, s.r.Log().Base())
	}
	var broken error
	if !s.standing() {
		broken = errors.New("it does not stand by")
	}
	knownbug.Expect(t, "heirs-stay-cold-on-slow-machines", broken)
}
