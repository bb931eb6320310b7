package restore

import (
	"testing"
	"time"
)

func TestNoSingleClockDatesTheCoverage(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, wrong := range []time.Duration{-time.Hour, 0, time.Hour} {
		reports := map[string]report{
			"a": {Clock: now.Add(wrong).UnixMicro()}, "b": {Clock: now.UnixMicro()}, "c": {Clock: now.UnixMicro()},
		}
		for _, asked := range []time.Time{now, now.Add(wrong)} {
			if early := now.Sub(byMostClocks(asked, reports)); early < 0 || early > reportPatience {
				t.Errorf("with a clock that is %v ahead, it is %v early", wrong, early)
			}
		}
	}
}
