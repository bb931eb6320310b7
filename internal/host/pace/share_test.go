package pace

import (
	"math"
	"testing"
	"time"
)

func TestWorkThatCanWaitStaysBetweenItsShares(t *testing.T) {
	const step, length, round = 10 * time.Microsecond, 10 * time.Second, 5 * time.Millisecond
	for _, c := range []struct {
		name              string
		rest              time.Duration // of each round
		most, all, beside float64
	}{
		{"rounds never rest", 0, 0.1, 0.1, 0.1},
		{"they rest, and the CPU is short", round / 2, 0.2, 0.2, 0},
		{"they rest, and it is not", round / 2, 1, 0.5, 0},
	} {
		a := Allowance{Least: 0.1, Most: c.most}
		var all, beside, held time.Duration
		for now := time.Duration(0); now < length; now += step {
			inRound := now%round >= c.rest
			if a.Earn(now, true); !a.Allows(inRound) {
				held = 0
				continue
			}
			a.Spend(step)
			if all += step; inRound {
				beside, held = beside+step, held+step
			}
			if held > 2*Quantum {
				t.Fatalf("%s: it has held a round up for %v", c.name, held)
			}
		}
		near := func(got time.Duration, want float64) bool {
			return math.Abs(got.Seconds()/length.Seconds()-want) < 0.01
		}
		if !near(all, c.all) || !near(beside, c.beside) {
			t.Errorf("%s: it had %v of %v, and %v beside rounds", c.name, all, length, beside)
		}
	}
}

func TestOnlyWorkThatWaitsSavesUpThroughALongRound(t *testing.T) {
	const round = 40 * time.Millisecond
	for waited, want := range map[bool]time.Duration{true: round / 10, false: Quantum} {
		a := Allowance{Least: 0.1, Most: 0.1}
		a.Earn(round, waited)
		var had time.Duration
		for ; a.Allows(true); had += time.Microsecond {
			a.Earn(round, false)
			a.Spend(time.Microsecond)
		}
		if had != want {
			t.Errorf("waited is %v: it had %v, want %v", waited, had, want)
		}
	}
}

func TestWorkGivesWayToCallsForAWhileAndLosesNothing(t *testing.T) {
	const step, least = 10 * time.Microsecond, 0.1
	a, now := Allowance{Least: least, Most: least}, time.Duration(0)
	// run returns how much the work has had, beside rounds that never rest.
	run := func(length time.Duration, wanted, callsWait bool) (had time.Duration) {
		a.GivesWay = callsWait
		for end := now + length; now < end; now += step {
			if a.Earn(now, wanted); wanted && a.Allows(true) {
				a.Spend(step)
				had += step
			}
		}
		return had
	}
	const patience = time.Duration(float64(mostDeferred) / least)
	for range 2 {
		if had := run(patience*3/4, true, true); had > 0 {
			t.Errorf("it had %v while calls waited", had)
		}
		if had := run(time.Second+patience/4, true, true); had < 95*time.Millisecond {
			t.Errorf("it had %v of a second, since calls always waited", had)
		}
		run(time.Second, false, false)
	}
	run(patience, true, true)
	if had := run(patience, true, false); had < 2*mostDeferred-2*Quantum {
		t.Errorf("it has made up only %v", had)
	}
}
