package host

import (
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk/budget"
)

// slack is what the rounds leave of the CPU and of the disk. A twentieth of a busy node's work is on
// files, and most of its disk's, and nobody waits for it. Neither Go nor the disk has priorities,
// so that work would take its turn with the rounds, and delay every client. It runs in the slack
// instead, and a node that falls behind puts it off to catch up.
type slack struct {
	taken atomic.Bool // by a round
	mu    sync.Mutex
	freed sync.Cond

	disk *budget.Budget
}

func (s *slack) init() { s.freed.L, s.disk = &s.mu, budget.New() }

func (s *slack) setTaken(taken bool) {
	if s.taken.Swap(taken) && !taken {
		s.mu.Lock()
		s.freed.Broadcast()
		s.mu.Unlock()
	}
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
	// Waiting for a round with a place in the budget would look like a disk that stalls. So a slice that
	// has had to queue may begin in one, and takes little of the CPU.
	s.Yield()
	return s.disk.Occupy(work)
}

// Await runs a read that a client waits for.
func (s *slack) Await(read func() error) error { return s.disk.Await(read) }
