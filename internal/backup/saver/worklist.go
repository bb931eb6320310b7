package saver

import (
	"context"
	"slices"
	"time"
)

// Each job's end wakes all who wait. If each of those walked all databases, n jobs would cost n². So walks are spaced
// in proportion to their length, and one finds the work of many jobs.

// A node with under fewDatabases walks them at every change, and any other once in walkSpacing for each.
const fewDatabases, walkSpacing = 256, 25 * time.Microsecond

// walkPause needs s.mu.
func (s *Saver) walkPause() time.Duration {
	if len(s.databases) < fewDatabases {
		return 0
	}
	return time.Duration(len(s.databases)) * walkSpacing
}

// awaitWalking is await for a condition that walks all databases.
func (s *Saver) awaitWalking(ctx context.Context, ready func() bool) {
	var done bool
	var pause time.Duration
	for s.await(ctx, func() bool {
		done, pause = ready(), s.walkPause()
		return done || pause > 0
	}) && !done && sleep(ctx, pause) {
	}
}

// A worklist hands out the databases that are due for some work, in order. Saver.mu guards it.
type worklist struct {
	due   func(d *database, now time.Time) bool
	order func(a, b *database) int

	queue []*database
	// walked is Saver.changes at the last walk, and nextWalk the earliest time of another.
	walked   uint64
	nextWalk time.Time
	alarm    *time.Timer // for then, unless it is nil
}

// take returns nil if there is none, as far as the last walk has shown. Those who wait are woken for the next.
func (w *worklist) take(s *Saver, now time.Time) *database {
	if !s.mayWrite() {
		return nil
	}
	switch {
	case w.walked == s.changes:
	case !now.Before(w.nextWalk):
		w.walk(s, now)
	case w.alarm == nil:
		w.alarm = time.AfterFunc(w.nextWalk.Sub(now), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			w.alarm = nil
			s.changed.Broadcast()
		})
	}
	for len(w.queue) > 0 {
		d := w.queue[0]
		if w.queue = w.queue[1:]; s.databases[d.Group] == d && w.due(d, now) {
			return d
		}
	}
	return nil
}

func (w *worklist) walk(s *Saver, now time.Time) {
	w.queue, w.walked, w.nextWalk = nil, s.changes, now.Add(s.walkPause())
	for _, d := range s.databases {
		if w.due(d, now) {
			w.queue = append(w.queue, d)
		}
	}
	slices.SortFunc(w.queue, w.order)
}

// trueFirst orders by a condition.
func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
