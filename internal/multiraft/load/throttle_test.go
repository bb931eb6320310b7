package load

import (
	"testing"
	"time"
)

func TestEachGroupGetsItsShareAndASlowOneEverything(t *testing.T) {
	for _, c := range []struct {
		share float64
		every time.Duration
		want  int
	}{{1, time.Millisecond, 1000}, {0.25, time.Millisecond, 250}, {0.01, time.Second, 1000}, {0, time.Second, 0}} {
		var r Throttle
		var s Share
		taken := 0
		for i := range time.Duration(1000) {
			if r.Set((i+1)*c.every, c.share); r.Admit(&s) {
				taken++
			}
		}
		if taken != c.want || r.None() != (c.share == 0) {
			t.Errorf("at a share of %v, %d of 1,000 writes %v apart were taken", c.share, taken, c.every)
		}
	}
}

func TestThrottlingIsRememberedForAWhile(t *testing.T) {
	var r Throttle
	for _, c := range []struct {
		now   time.Duration
		share float64
		want  bool
	}{{1, 1, false}, {2, 0.9, true}, {remembered, 1, true}, {2 + remembered, 1, false}} {
		if r.Set(c.now, c.share); r.Lately() != c.want {
			t.Errorf("at %v, with a share of %v, Lately is %v", c.now, c.share, !c.want)
		}
	}
}

// Hundreds of groups that each got four writes a second would fill the log whatever the share.
func TestASmallShareHoldsForAGroupOfMiddlingLoad(t *testing.T) {
	var r Throttle
	var s Share
	taken := 0
	for i := range time.Duration(1000) {
		if r.Set((i+1)*50*time.Millisecond, 0.04); r.Admit(&s) {
			taken++
		}
	}
	if taken < 40 || taken > 80 {
		t.Errorf("at a share of 4%%, %d of 1,000 writes were taken", taken)
	}
}

func TestLargeWritesStopAtTheRoomAndThenTrickle(t *testing.T) {
	var r Throttle
	r.SetRoom(12 << 20)
	taken := func(now time.Duration) (n int) {
		r.Set(now, 1)
		for range 150 {
			if r.Charge(5 << 20) {
				n++
			}
		}
		return n
	}
	if atOnce, soon, later := taken(0), taken(time.Second), taken(2*time.Second); atOnce != 3 || soon != 0 || later != 1 {
		t.Errorf("%d were taken at once, %d after a second and %d after two", atOnce, soon, later)
	}
}
