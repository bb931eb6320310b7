// Package work holds the few ways in which the control plane waits and runs things side by side.
package work

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

// Bell wakes one background loop. Rings that come while it works count as one.
type Bell chan struct{}

// NewBell returns a bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Wait returns when the bell rings or d has passed, and false if ctx has ended instead.
func (b Bell) Wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-b:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Forever is a wait that only a bell ends.
const Forever = time.Duration(1<<63 - 1)

// Sleep returns false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool { return Bell(nil).Wait(ctx, d) }

// Slots bounds concurrent work. When all are taken, callers queue for as long as they care to.
type Slots chan struct{}

// Take waits for a slot.
func (s Slots) Take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up waiting for its turn: %v", outcome.ErrNotApplied, ctx.Err())
	}
}

// Free gives back a slot that was taken.
func (s Slots) Free() { <-s }

// Parallel runs f on every item, at most limit at a time, and returns the first error.
func Parallel[T any](items []T, limit int, f func(i int, item T) error) error {
	var g errgroup.Group
	g.SetLimit(max(limit, 1))
	for i, item := range items {
		g.Go(func() error { return f(i, item) })
	}
	return g.Wait()
}

// Each is parallel for work that deals with its own errors.
func Each[T any](items []T, limit int, f func(i int, item T)) {
	Parallel(items, limit, func(i int, item T) error { f(i, item); return nil })
}
