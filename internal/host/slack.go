package host

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// After a slice of write-back the disk is left alone for restPercent of the time that the slice
	// took, so that a slow disk gets the fewest. One that hangs needs no rest longer than maxRest.
	restPercent = 100
	maxRest     = 100 * time.Millisecond
)

// slack is what the rounds leave of the CPU and of the disk. A sixth of a busy node's work is on
// files, and most of its disk's, and nobody waits for it. Neither Go nor the disk has priorities,
// so that work would take its turn with the rounds, and delay every client. It runs in the slack
// instead, and a node that falls behind puts it off to catch up.
type slack struct {
	taken atomic.Bool // by a round
	mu    sync.Mutex
	freed sync.Cond

	// disk is held for a slice and the rest after it: a write to the log waits behind one at most.
	disk sync.Mutex
	rest atomic.Int64 // in percent
}

func (s *slack) init() { s.freed.L = &s.mu }

func (s *slack) setTaken(taken bool) {
	if s.taken.Swap(taken) && !taken {
		s.mu.Lock()
		s.freed.Broadcast()
		s.mu.Unlock()
	}
}

// setPatience takes the engine's. The disk's rests are the first thing to be given up.
func (s *slack) setPatience(patience float64) {
	s.rest.Store(int64(max(0, 2*patience-1) * restPercent))
}

// Yield returns when no round is running.
func (s *slack) Yield() {
	if !s.taken.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.taken.Load() {
		s.freed.Wait()
	}
}

// Occupy runs work in its turn.
func (s *slack) Occupy(work func() error) error {
	s.disk.Lock()
	defer s.disk.Unlock()
	s.Yield()
	began := time.Now()
	err := work()
	time.Sleep(min(time.Since(began)*time.Duration(s.rest.Load())/100, maxRest))
	return err
}
