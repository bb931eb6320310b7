package flotilla

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A call that waits at a node holds a connection there. Tens of thousands of them, as in a burst or after an outage, would
// leave both sides time for little but connections, and none to the transactions that others wait for. So the surplus
// waits here, in order. A database has three lines: for BEGINs that take the write lock, for reads, and for the rest.
const (
	// maxBegins keep a database busy. The other lines have as many places of their own, whatever other databases do.
	maxBegins = 4
	// commonPlaces are those that all the other lines of a client share.
	commonPlaces = 1024
	// sparePlaces are left to lines of up to modestLine calls, when longer ones have taken those.
	sparePlaces, modestLine = 256, 32
)

// The zero line is ready for use.
type line struct {
	once            sync.Once
	own             chan struct{}
	placed, waiting atomic.Int64

	mu                 sync.Mutex
	moved, movingSince time.Time     // when a call was last served, and the first since a standstill
	each               time.Duration // for how long the last few have had their places
	longest, growths   int64         // its length when it last grew, and in how many seconds it has
	grew               time.Time
}

// A place lets a call be sent. The zero value is none.
type place struct {
	line  *line
	of    chan struct{}
	since time.Time
}

// awaitPlace gives the call one, if it needs one. It returns [errTimeIsUp], or that the budget allows no such wait.
func (c *call) awaitPlace(ctx context.Context, timeout <-chan time.Time) *Error {
	if c.place.line != nil || c.finishes() || c.readsFeed != "" {
		return nil
	}
	l, common, why := &c.pace().line, c.client.places, "too many calls wait to be sent"
	if c.takesLock() {
		l, common, why = &c.lockers, nil, "too many transactions wait for the write lock"
	}
	var spare chan struct{}
	if common != nil && l.placed.Load()+l.waiting.Load() < modestLine {
		spare = c.client.spare
	}
	l.once.Do(func() { l.own = make(chan struct{}, maxBegins) })
	take := func(of chan struct{}) *Error {
		l.placed.Add(1)
		c.place = place{l, of, time.Now()}
		return nil
	}
	for _, of := range [...]chan struct{}{l.own, common, spare} {
		select {
		case of <- struct{}{}:
			return take(of)
		default:
		}
	}
	if c.noteHeldUp(c.pace().isFailing()); common == nil {
		c.client.overload.press()
	}
	entered, ahead := time.Now(), l.waiting.Add(1)
	defer l.waiting.Add(-1)
	l.noteLength(ahead, c.isOverBudget())
	// Only BEGINs stay in their line while they fail, so only its length tells how many callers there are.
	givesUpAfter := func(held time.Duration) bool { return c.givesUpAfter(held) && (common != nil || l.hasKeptGrowing()) }
	each, _ := l.movement()
	if expected := each * time.Duration(ahead) / time.Duration(max(l.placed.Load(), maxBegins)); givesUpAfter(2 * expected) { // so that few give up later
		return errOverBudget(why)
	}
	select {
	case l.own <- struct{}{}:
		take(l.own)
	case common <- struct{}{}:
		take(common)
	case spare <- struct{}{}:
		take(spare)
	case <-timeout:
		return errTimeIsUp
	case <-ctx.Done():
		return errTimeIsUp
	}
	if _, moving := l.movement(); givesUpAfter(min(time.Since(entered), moving)) {
		return errOverBudget(why)
	}
	return nil
}

// errTimeIsUp never leaves a call.
var errTimeIsUp = new(Error)

// leave does nothing for no place.
func (p *place) leave(served bool) {
	l := p.line
	if l == nil {
		return
	}
	if served {
		l.mu.Lock()
		now := time.Now()
		if now.Sub(l.moved) > awayAfter {
			l.movingSince, l.each = now, 0
		}
		l.moved, l.each = now, (3*l.each+min(now.Sub(p.since), now.Sub(l.movingSince)))/4
		l.mu.Unlock()
	}
	l.placed.Add(-1)
	<-p.of
	*p = place{}
}

// yield is for a call that pauses. A BEGIN keeps its place in the order.
func (c *call) yield() {
	if c.place.line != &c.lockers {
		c.place.leave(false)
	}
}

// noteLength takes that of the line with a newcomer.
func (l *line) noteLength(length int64, isSpent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if length == 1 {
		l.longest, l.growths = 0, 0
	} else if !isSpent && time.Since(l.grew) > spentFor {
		l.growths = 0
	}
	if length > l.longest+l.longest/8 && time.Since(l.grew) >= time.Second {
		l.longest, l.growths, l.grew = length, l.growths+1, time.Now()
	}
}

// hasKeptGrowing is false for a line of fixed workers, which grows once, however long it is.
func (l *line) hasKeptGrowing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.growths >= secondsToSpend
}

// movement returns how long a call keeps its place, and for how long the line has moved. Both are zero for one that
// stands still: that waits for a long transaction, or for a leader, which is no overload.
func (l *line) movement() (each, moving time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.moved) > awayAfter {
		return 0, 0
	}
	return l.each, time.Since(l.movingSince)
}

// takesLock reports whether the request begins a transaction with the write lock.
func (r *request) takesLock() bool {
	immediate := func(s step) bool { return s.verb == verbBegin && strings.Contains(strings.ToUpper(s.sql), "IMMEDIATE") }
	return r.begins && (!onlyReads(r.steps) || slices.ContainsFunc(r.steps, immediate))
}
