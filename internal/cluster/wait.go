package cluster

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// bell wakes one background loop. Rings that come while it works count as one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait returns when the bell rings or d has passed, and false if ctx has ended instead.
func (b bell) wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-b:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// forever is a wait that only a bell ends.
const forever = time.Duration(1<<63 - 1)

func sleep(ctx context.Context, d time.Duration) bool { return bell(nil).wait(ctx, d) }

// slots bounds concurrent work. When all are taken, callers queue for as long as they care to.
type slots chan struct{}

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up waiting for its turn: %v", ErrNotApplied, ctx.Err())
	}
}

func (s slots) free() { <-s }

// parallel runs f on every item, at most limit at a time, and returns the first error.
func parallel[T any](items []T, limit int, f func(i int, item T) error) error {
	var g errgroup.Group
	g.SetLimit(max(limit, 1))
	for i, item := range items {
		g.Go(func() error { return f(i, item) })
	}
	return g.Wait()
}

// each is parallel for work that deals with its own errors.
func each[T any](items []T, limit int, f func(i int, item T)) {
	parallel(items, limit, func(i int, item T) error { f(i, item); return nil })
}
