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

func TestALongerSpanNeedsBothTheMemoryAndTheWrites(t *testing.T) {
	for _, c := range []struct{ allowed, perSecond, want int64 }{
		{allowed: 256, perSecond: 80, want: 1200},
		{allowed: 4000, perSecond: 80, want: 4000},
		{allowed: 8000, perSecond: 80, want: 6400},
		{allowed: 8000, perSecond: 5, want: 600},
	} {
		s := span{allowed: c.allowed << 20}
		s.note(spanWindow, c.perSecond<<20*int64(spanWindow.Seconds()))
		if got := (minSpan + s.extra) >> 20; got != c.want {
			t.Errorf("with %+v the span is %d MiB", c, got)
		}
	}
}
