package load

import (
	"testing"
	"time"
)

func TestADebutEndsOnceTheCPUHasTimeToSpare(t *testing.T) {
	const servesAt, step = time.Second, 50 * time.Millisecond
	for _, c := range []struct{ shortUntil, want time.Duration }{
		{0, servesAt - step + measuredAfter}, {5 * time.Second, 5 * time.Second}, {time.Hour, longestDebut},
	} {
		var d Debut
		var now time.Duration
		for ; ; now += step {
			if d.Note(now, now >= servesAt, now < servesAt+4*step || now >= c.shortUntil); d.Over() {
				break
			}
		}
		if d.Note(now+step, true, false); now != c.want || !d.Over() {
			t.Errorf("with no CPU to spare until %v, it ends at %v, and for good: %v", c.shortUntil, now, d.Over())
		}
	}
}
