package multiraft

import (
	"testing"
	"time"
)

func TestHandOversAreSpreadEvenly(t *testing.T) {
	const poll = 25 * time.Millisecond
	for groups, want := range map[int]time.Duration{10: time.Second / 2, 80: handOverTime, 1200: handOverTime} {
		pace, elapsed := handOverPace{left: groups}, time.Duration(0)
		for pace.left > 0 {
			elapsed += poll
			n := pace.take(elapsed)
			if pace.left -= n; n > 1+groups/int(want/poll) {
				t.Fatalf("%d of %d at once", n, groups)
			}
		}
		if (elapsed - want).Abs() > 5*poll {
			t.Errorf("%d took %v, not %v", groups, elapsed, want)
		}
	}
}
