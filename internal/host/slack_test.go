package host

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestWriteBackIsOneSliceAtATimeBetweenRounds(t *testing.T) {
	var s slack
	s.init()
	s.setPatience(1)
	s.setTaken(true)
	var inRound, writing atomic.Bool
	inRound.Store(true)
	failure := errors.New("the disk failed")
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() {
			err := s.Occupy(func() error {
				if inRound.Load() || writing.Swap(true) {
					t.Error("a slice began beside a round or another slice")
				}
				runtime.Gosched()
				writing.Store(false)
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
	s.setTaken(false)
	wg.Wait()
}
