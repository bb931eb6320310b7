package host

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk/budget"
	"github.com/flotilla-db/flotilla/internal/host/pace"
)

const (
	// On a node that is short of CPU, files get from leastShare of it to lateShare, as their patience runs out. A month end
	// needs a tenth. See journal/decisions/even-checkpoints.md.
	leastShare, lateShare = 0.12, 0.35
	// The time between two calls of Yield counts as work, unless it passes longestStep: the rest was a wait. A slice counts
	// sliceCost more, for the kernel's part.
	longestStep, sliceCost = 30 * time.Microsecond, 100 * time.Microsecond
)

// slack is what the rounds leave of the CPU and of the disk. A tenth of a busy node's work is on
// files, and most of its disk's, and nobody waits for it. Neither Go nor the disk has priorities,
// so that work would take its turn with the rounds, and delay every client. It runs between them
// instead, at an even pace, and beside them only as far as it must to keep up.
type slack struct {
	paced atomic.Bool
	began time.Time

	mu        sync.Mutex
	freed     sync.Cond
	allowance pace.Allowance
	inRound   bool
	waiting   int
	steppedAt time.Duration

	disk *budget.Budget
}

func (s *slack) init() { s.freed.L, s.disk, s.began = &s.mu, budget.New(), time.Now() }

// beginRound holds the work on files to its share of the CPU from now on. Without patience it lets that go flat out.
func (s *slack) beginRound(p *pace.Pace, patience float64) {
	if patience == 0 {
		s.lift()
		return
	}
	least := leastShare + (lateShare-leastShare)*math.Pow(1-patience, 3)
	most := p.Share(least)
	if pace.Collecting.Load() {
		least, most = 0, 0
		s.disk.Excuse()
	}
	s.paced.Store(true)
	s.change(func() { s.inRound, s.allowance.Least, s.allowance.Most = true, least, most })
}

// noteTurns takes whether a round has left calls waiting for their turn.
func (s *slack) noteTurns(waiting bool) {
	if waiting != s.allowance.GivesWay { // which only the loop changes
		s.change(func() { s.allowance.GivesWay = waiting })
	}
}

// endRound is for when the loop rests.
func (s *slack) endRound() {
	if s.paced.Load() {
		s.change(func() { s.inRound = false })
	}
}

// lift lets that work go flat out, until the next beginRound.
func (s *slack) lift() {
	if s.paced.Swap(false) {
		s.change(func() {})
	}
}

func (s *slack) change(set func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.allowance.Earn(time.Since(s.began), s.waiting > 0)
	if set(); s.waiting > 0 && s.allows() {
		s.freed.Broadcast()
	}
}

func (s *slack) allows() bool { return !s.paced.Load() || s.allowance.Allows(s.inRound) }

// Yield returns when the work may go on.
func (s *slack) Yield() { s.yield(0) }

func (s *slack) yield(cost time.Duration) {
	if !s.paced.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.began)
	s.allowance.Earn(now, s.waiting > 0)
	s.allowance.Spend(min(now-s.steppedAt, longestStep) + cost)
	for s.steppedAt = now; !s.allows(); {
		s.waiting++
		s.freed.Wait()
		s.waiting--
	}
}

// Occupy runs work in its turn.
func (s *slack) Occupy(work func() error) error {
	// Waiting for a round with a place in the budget would look like a disk that stalls. So a slice that
	// has had to queue may begin in one, and takes little of the CPU.
	s.yield(sliceCost)
	return s.disk.Occupy(work)
}

// Supply runs a read for another node, whose pulls spare this one's CPU.
func (s *slack) Supply(read func() error) error { return s.disk.Supply(read) }

// Await runs a read that a client waits for.
func (s *slack) Await(read func() error) error { return s.disk.Await(read) }

func (env hostEnv) DiskDebt() time.Duration { return env.h.slack.disk.Debt() }
