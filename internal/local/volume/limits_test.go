package volume

import (
	"slices"
	"testing"
	"time"
)

func TestReadsAndWritesShareEachLimit(t *testing.T) {
	for size, want := range map[int]time.Duration{
		4 << 10:   time.Second,     // 3,000 operations
		256 << 10: 6 * time.Second, // 750 MiB
	} {
		s := schedule{Limits: Limits{Operations: 3000, Bytes: 125 << 20}}
		now := time.Now()
		s.admit(now.Add(-time.Hour), size, true) // an idle hour earns only the burst
		var last time.Time
		for i := range 3000 {
			last, _ = s.admit(now, size, i%2 == 0)
		}
		if got := last.Sub(now) + burst; (got - want).Abs() > time.Millisecond {
			t.Errorf("3,000 operations of %d bytes take %v, not %v", size, got, want)
		}
	}
}

func TestOperationsWithinTheLimitsOverlap(t *testing.T) {
	const ms = time.Millisecond
	s := schedule{Limits: Limits{ReadLatency: 2 * ms, WriteLatency: 10 * ms}}
	now := time.Now()
	for write, median := range map[bool]time.Duration{false: 2 * ms, true: 10 * ms} {
		all := make([]time.Duration, 100_000)
		for i := range all {
			var start time.Time
			if start, all[i] = s.admit(now, 512, write); !start.Equal(now) {
				t.Fatal("an operation waited for another")
			}
		}
		slices.Sort(all)
		p50, p99 := all[len(all)/2], all[len(all)*99/100]
		if (p50-median).Abs() > median/50 || (p99-2*median).Abs() > median/5 {
			t.Errorf("asked for %v, p50 is %v and p99 %v", median, p50, p99)
		}
	}
}
