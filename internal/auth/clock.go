package auth

import (
	"sync/atomic"
	"time"
)

// MaxAhead is how far a token may be dated ahead of a node's clock.
const MaxAhead = 5 * time.Second

// A Clock is a node's time as far as tokens go, in Unix microseconds. A token that was made from the
// secret alone is revoked by a cut-off that is later than its date, so a wall clock that is set back
// must not take this time with it. It is safe for concurrent use.
type Clock struct {
	wall     func() int64
	began    time.Time    // for the monotonic clock
	start    atomic.Int64 // the time at that moment
	restored atomic.Int64 // Latest before a restart
	served   atomic.Int64
	floor    atomic.Int64

	rose, refused chan struct{}
}

// NewClock starts a Clock. wall is nil, except in tests.
func NewClock(wall func() int64) *Clock {
	if wall == nil {
		wall = func() int64 { return time.Now().UnixMicro() }
	}
	c := &Clock{
		wall: wall, began: time.Now(), rose: make(chan struct{}, 1), refused: make(chan struct{}, 1),
	}
	c.start.Store(wall())
	return c
}

// Restore takes Latest and Served from before a restart.
func (c *Clock) Restore(latest, served int64) {
	raise(&c.restored, latest)
	raise(&c.served, served)
}

// UnknownFloor is the floor of a node that has yet to learn it.
const UnknownFloor = -1

// SetFloor sets the least cut-off of all databases. Any that is drawn from Latest is then above it.
func (c *Clock) SetFloor(floor int64) {
	raise(&c.restored, floor+1)
	c.floor.Store(floor)
}

// Floor returns that.
func (c *Clock) Floor() int64 { return c.floor.Load() }

// Wall returns the wall clock.
func (c *Clock) Wall() int64 { return c.wall() }

// Now returns the wall clock, or what that would say had it not been set since the node started,
// whichever is later. A step forward that has been taken back leaves no trace.
func (c *Clock) Now() int64 {
	return max(c.wall(), c.start.Load()+time.Since(c.began).Microseconds())
}

// Advance makes Now go on from t, if it is behind that.
func (c *Clock) Advance(t int64) { raise(&c.start, t-time.Since(c.began).Microseconds()) }

// Latest returns the latest time that the node remembers. That may be one from a wrong clock.
func (c *Clock) Latest() int64 { return max(c.Now(), c.restored.Load()) }

// Served returns the date of the newest token that was admitted.
func (c *Clock) Served() int64 { return c.served.Load() }

// Admit reports whether a token of this date may be served, and if so notes the date.
func (c *Clock) Admit(issuedAt int64) bool {
	if issuedAt <= c.served.Load() {
		return true
	}
	if issuedAt > c.Latest()+MaxAhead.Microseconds() {
		ring(c.refused)
		return false
	}
	raise(&c.served, issuedAt)
	ring(c.rose)
	return true
}

// Rose tells one reader that Served has risen.
func (c *Clock) Rose() <-chan struct{} { return c.rose }

// Refused tells one reader that a token was not admitted, which may be this clock's fault.
func (c *Clock) Refused() <-chan struct{} { return c.refused }

func raise(v *atomic.Int64, to int64) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); {
		old = v.Load()
	}
}

func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
