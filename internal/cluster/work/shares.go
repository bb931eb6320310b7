package work

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

// Shares is [Slots] for work of several owners, such as cells or tokens, of which some may be stuck. An owner must leave
// as many slots free as it holds, so one has half of them at most, and a few leave some to the rest. It is safe for concurrent use.
type Shares[Owner comparable] struct {
	mu      sync.Mutex
	free    int
	held    map[Owner]int // no zeros
	waiting []*waiter[Owner]
}

type waiter[Owner comparable] struct {
	owner  Owner
	answer chan error // nil comes with a slot
}

// NewShares returns some of which an owner that is alone gets so many.
func NewShares[Owner comparable](alone int) *Shares[Owner] {
	return &Shares[Owner]{free: 2 * alone, held: map[Owner]int{}}
}

// Take waits for a slot.
func (s *Shares[Owner]) Take(ctx context.Context, owner Owner) error {
	w := &waiter[Owner]{owner, make(chan error, 1)}
	s.mu.Lock()
	if !s.grant(w) {
		s.waiting = append(s.waiting, w)
	}
	s.mu.Unlock()
	select {
	case err := <-w.answer:
		return err
	case <-ctx.Done():
	}
	s.answer(func(other *waiter[Owner]) bool {
		if other == w {
			w.answer <- fmt.Errorf("%w: gave up waiting for its turn: %v", outcome.ErrNotApplied, ctx.Err())
		}
		return other == w
	})
	return <-w.answer
}

// Free gives back a slot that was taken.
func (s *Shares[Owner]) Free(owner Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free++
	if s.held[owner]--; s.held[owner] == 0 {
		delete(s.held, owner)
	}
	s.waiting = slices.DeleteFunc(s.waiting, s.grant)
}

// TurnAway ends the wait of all of an owner's work, which would fail as some of it just has.
func (s *Shares[Owner]) TurnAway(owner Owner, why error) {
	s.answer(func(w *waiter[Owner]) bool {
		if w.owner == owner {
			w.answer <- why
		}
		return w.owner == owner
	})
}

// answer takes those out of the line for which answered returns true.
func (s *Shares[Owner]) answer(answered func(*waiter[Owner]) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, answered)
}

func (s *Shares[Owner]) grant(w *waiter[Owner]) bool {
	if s.held[w.owner] >= s.free {
		return false
	}
	s.free--
	s.held[w.owner]++
	w.answer <- nil
	return true
}
