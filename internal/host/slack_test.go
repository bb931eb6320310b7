package host

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestSlicesBeginBetweenRounds(t *testing.T) {
	var s slack
	s.init()
	s.paced.Store(true)
	s.inRound = true // and nothing is owed, though time has been earned for between rounds
	s.allowance.Most, s.began = 1, s.began.Add(-time.Second)
	var inRound atomic.Bool
	inRound.Store(true)
	failure := errors.New("the disk failed")
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() {
			err := s.Occupy(func() error {
				if inRound.Load() {
					t.Error("a slice began beside a round")
				}
				return failure
			})
			if err != failure {
				t.Errorf("a failed slice returned %v", err)
			}
		})
	}
	for range 1000 {
		runtime.Gosched()
	}
	inRound.Store(false)
	s.lift()
	wg.Wait()
}
