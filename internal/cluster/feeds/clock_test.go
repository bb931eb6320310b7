package feeds

import (
	"testing"
	"time"
)

func TestOneWrongClockIsOutvoted(t *testing.T) {
	const right, hour = 1_800_000_000e6, 3600e6
	now := time.Now()
	last := &reading{right - hour, now.Add(-time.Hour)}
	for _, wrong := range []int64{0, right - hour, right + hour} {
		ofThree := median([]reading{{wrong, now}, {right, now}, {right, now}}, nil)
		ofTwo := median([]reading{{wrong, now}, {right, now}}, last)
		for _, r := range []*reading{ofThree, ofTwo} {
			if got := r.cell + now.Sub(r.taken).Microseconds(); got != right {
				t.Errorf("beside a clock at %d, the cell's is at %d", wrong, got)
			}
		}
	}
}
