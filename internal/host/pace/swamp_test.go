package pace

import (
	"testing"
	"time"
)

func TestOnlyLastingLongRoundsSwampANode(t *testing.T) {
	const ms = time.Millisecond
	var s Swamp
	var now time.Duration
	for _, phase := range []struct {
		what       string
		rounds     int
		rest, each time.Duration
		swamped    bool
	}{
		{"short rounds without a rest", 1000, 0, 10 * ms, false},
		{"a pause of the process", 1, 0, time.Minute, false},
		{"long rounds with time to spare", 100, 200 * ms, 100 * ms, false},
		{"a second of long rounds", 10, 0, 100 * ms, false},
		{"a minute of them", 600, 0, 100 * ms, true},
		{"three seconds of relief", 300, 0, 10 * ms, true},
		{"one more", 100, 0, 10 * ms, false},
	} {
		for range phase.rounds {
			now += phase.rest + phase.each
			s.NoteRound(now-phase.each, now)
		}
		if s.Swamped() != phase.swamped {
			t.Errorf("after %s, swamped is %v", phase.what, s.Swamped())
		}
	}
}
