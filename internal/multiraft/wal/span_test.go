package wal

import (
	"testing"
	"time"
)

func TestSpanFollowsTheLogsGrowthUpAtOnceAndDownSlowly(t *testing.T) {
	var s span
	var now time.Duration
	var logged int64
	run := func(seconds int, perSecond int64) int64 {
		for range seconds {
			now, logged = now+time.Second, logged+perSecond
			s.note(now, logged)
		}
		return (minSpan + s.extra) >> 20
	}
	for _, c := range []struct {
		seconds         int
		perSecond, want int64
	}{{64, 5 << 20, 600}, {8, 12 << 20, 960}, {8, 90 << 20, 1200}, {17, 0, 1160}, {200, 0, 600}} {
		if got := run(c.seconds, c.perSecond); got != c.want {
			t.Errorf("after %+v the span is %d MiB", c, got)
		}
	}
}
