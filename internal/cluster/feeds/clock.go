package feeds

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// callClock gives a node's wall clock, in Unix microseconds.
const callClock rpc.Method[rpc.None, int64] = "feed-clock"

const (
	// A wall clock counts as right while it is within clockTolerance of its cell's.
	clockTolerance = 2 * time.Second
	// The cell is asked each compareEvery, and after compareRest already while this node's clock is wrong.
	compareEvery, compareRest = 10 * time.Minute, 5 * time.Second
)

// A Clock dates a feed's entries, and says when they expire. It is the median of the wall clocks of a node's cell, carried on
// by the node's monotonic one. So one wrong clock costs no commit.
type Clock struct {
	members *members.Members
	last    atomic.Pointer[reading]
	wrong   work.Bell
}

// A reading is the cell's time at a moment of the monotonic clock.
type reading struct {
	cell  int64 // in Unix microseconds
	taken time.Time
}

func (r *reading) now() int64 { return r.cell + time.Since(r.taken).Microseconds() }

// NewClock returns one that answers other nodes from now on.
func NewClock(m *members.Members) *Clock {
	callClock.Handle(m.Peers, func(context.Context, rpc.None) (int64, error) { return m.Wall().UnixMicro(), nil })
	return &Clock{members: m, wrong: work.NewBell()}
}

// Now is only the node's own time, and not sure, until another node has answered. It takes no lock.
func (c *Clock) Now() (_ time.Time, sure bool) {
	own, last := c.members.Wall(), c.last.Load()
	if last == nil {
		return own, false
	}
	cell := time.UnixMicro(last.now())
	if own.Sub(cell).Abs() <= clockTolerance {
		return own, true
	}
	c.wrong.Ring()
	return cell, true
}

// Run keeps it until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if c.members.View() != nil && c.compare(ctx) {
			work.Sleep(ctx, compareRest)
			c.wrong.Wait(ctx, compareEvery)
		} else if c.last.Load() == nil {
			work.Sleep(ctx, pollPause)
		} else {
			work.Sleep(ctx, compareRest)
		}
	}
}

// compare reports whether it has heard enough.
func (c *Clock) compare(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	m, v := c.members, c.members.View()
	mates := slices.DeleteFunc(slices.Clone(v.Mates), v.GivenUp)
	var mu sync.Mutex
	readings := []reading{{m.Wall().UnixMicro(), time.Now()}}
	work.Each(mates, fanOut, func(_ int, mate string) {
		theirs, err := callClock.Call(ctx, m.Peers, mate, rpc.None{})
		if errors.Is(err, rpc.ErrNotServed) && !v.Allows(format.Fifth) { // a node of release 0.2 cannot contradict this one
			theirs, err = m.Wall().UnixMicro(), nil
		}
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			readings = append(readings, reading{theirs, time.Now()})
		}
	})
	if len(readings) == 1 && len(mates) > 0 {
		return false
	}
	c.last.Store(median(readings, c.last.Load()))
	return len(readings) > min(len(mates), 2)
}

// median lets the last one, which may be nil, break a tie. Otherwise the earlier wins, by which less has expired.
func median(readings []reading, last *reading) *reading {
	if last != nil && len(readings)%2 == 0 {
		readings = append(readings, *last)
	}
	slices.SortFunc(readings, func(a, b reading) int { return int(a.cell - b.cell + b.taken.Sub(a.taken).Microseconds()) })
	return &readings[(len(readings)-1)/2]
}
