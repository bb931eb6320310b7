package saver

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// A replica lets go of a change when its log needs the room, or when it leaves the node. Either waits until the change
// is saved or in the reserve. A log whose reserve has no room waits for the upload, and may refuse writes meanwhile.
// If no leader answers, the replica uploads its own changes. It gives one up only if that fails too, or if its leader
// cannot save it or cannot be hurried.

const (
	// pressPause lets a log free what was released before it is heard again, and askPause lets a leader upload.
	pressPause, askPause = 10 * time.Millisecond, 40 * time.Millisecond
	// askPatience bounds what a node that hangs adds to that.
	askPatience = time.Second
)

// makeRoom releases what it can of all that the log retains, whenever that needs the room.
func (f *holder) makeRoom(ctx context.Context) {
	var lackedRoomAt time.Time
	for sleep(ctx, pressPause) {
		select {
		case <-f.buffer.Pressed():
		case <-ctx.Done():
			return
		}
		f.scan()
		f.releaseOwnDatabases()
		mayCopy := time.Since(lackedRoomAt) > retryAfter
		released, awaited := f.secureRetained(ctx, mayCopy)
		if ctx.Err() != nil {
			return
		}
		if f.o.Source.Release(released); len(awaited) == 0 {
			continue
		} else if mayCopy {
			lackedRoomAt = time.Now()
		}
		f.hurryLeaders(ctx, awaited)
		sleep(ctx, askPause)
	}
}

// secureRetained returns how far each replica that retains changes may be released, and those that have more.
func (f *holder) secureRetained(ctx context.Context, mayCopy bool) (released map[uint64]uint64, awaited []uint64) {
	f.holding.Lock()
	defer f.holding.Unlock()
	f.look()
	released = map[uint64]uint64{}
	for group, h := range f.held {
		if h.retains {
			released[group] = h.safe()
		}
	}
	if mayCopy {
		for _, group := range f.keep(ctx, slices.Collect(maps.Keys(released)), true) {
			released[group] = f.held[group].applied
		}
	}
	mayWait := f.o.OldLeaders == nil || !f.o.OldLeaders()
	for group := range released {
		h := f.held[group]
		released[group] = max(released[group], h.safe())
		if released[group] >= h.applied || !mayWait {
			released[group], h.unanswered = h.applied, unanswered{}
			continue
		}
		if awaited = append(awaited, group); h.unanswered.since.IsZero() {
			h.unanswered.since = time.Now()
		} else if h.unanswered.overdue() {
			f.unledNow.ring()
		}
	}
	return released, awaited
}

// hurryLeaders has the leaders of some groups save at once, and releases what they have saved by now or cannot save.
func (f *holder) hurryLeaders(ctx context.Context, groups []uint64) {
	release := func(indexes map[uint64]uint64) {
		f.o.Source.Release(indexes)
		f.holding.Lock()
		defer f.holding.Unlock()
		for group := range indexes {
			if h := f.held[group]; h != nil {
				h.unanswered = unanswered{}
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	for groups := range slices.Chunk(groups, maxAsked) {
		q := Question{Groups: groups, Urgent: true}
		release(f.Answer(q))
		f.o.Source.AskLeaders(ctx, q, release)
	}
}

// seeOff copies what is unsaved of the replicas that their groups have removed. Their successors began with a file, and
// while the store is away no move waits for an upload.
func (f *holder) seeOff(ctx context.Context) {
	for sleep(ctx, askPause) {
		select {
		case <-f.buffer.Departing():
		case <-ctx.Done():
			return
		}
		departures := f.buffer.TakeDepartures()
		groups := groupsOf(departures)
		f.scan()
		f.holding.Lock()
		f.look()
		f.holding.Unlock()
		asking, cancel := context.WithTimeout(ctx, askPatience)
		f.askHowFar(asking, groups)
		cancel()
		f.holding.Lock()
		f.keep(ctx, slices.DeleteFunc(groups, func(group uint64) bool { return f.held[group] == nil }), false)
		f.holding.Unlock()
		for _, d := range departures {
			d.Allow()
		}
	}
}

func groupsOf(departures []*commit.Departure) (groups []uint64) {
	for _, d := range departures {
		groups = append(groups, d.Group)
	}
	return groups
}
