package host

import (
	"sync"
	"sync/atomic"
)

// slack is the time between rounds. A sixth of a busy node's work is on files, and nobody waits
// for it. Go has no priorities, so that work would take its turn with the rounds, and delay every
// client. It runs in the slack instead, and a node that falls behind puts it off to catch up.
type slack struct {
	taken atomic.Bool // by a round
	mu    sync.Mutex
	freed sync.Cond
}

func (s *slack) init() { s.freed.L = &s.mu }

func (s *slack) setTaken(taken bool) {
	if s.taken.Swap(taken) && !taken {
		s.mu.Lock()
		s.freed.Broadcast()
		s.mu.Unlock()
	}
}

// await returns when there is slack.
func (s *slack) await() {
	if !s.taken.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.taken.Load() {
		s.freed.Wait()
	}
}
