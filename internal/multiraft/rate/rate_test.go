package rate

import (
	"math"
	"testing"
	"time"
)

func near(got, want float64) bool { return math.Abs(got-want) <= want/50 }

func TestMeterSettlesAndForgets(t *testing.T) {
	var m Meter
	var now time.Duration
	for ; now < time.Minute; now += time.Millisecond {
		m.Add(now, 2)
	}
	if !near(m.Value(now), 2000) || !near(m.Value(now+memory), 2000/math.E) {
		t.Errorf("2000 a second read as %v, and later %v", m.Value(now), m.Value(now+memory))
	}
}

func TestPace(t *testing.T) {
	const base, piece = 1 << 20, 4096
	var p Pace
	var now time.Duration
	// spend takes all that the pace gives for a minute, and returns the bytes a second.
	spend := func(aim float64) (bytes float64) {
		for end := now + time.Minute; now < end; now += time.Millisecond {
			for p.Earn(now, base, aim, true); p.HasCredit(); bytes += piece {
				p.Pay(piece)
			}
		}
		return bytes / 60
	}
	if got := spend(2.5); !near(got, 2.5*base) {
		t.Errorf("with CPU to spare: %v", got)
	}
	now += time.Hour // which cannot be saved up
	if got := spend(0.5); !near(got, base/2) {
		t.Errorf("without: %v", got)
	}
	p.Pay(100 * base)
	if p.Earn(now, base, 1, false); !p.HasCredit() {
		t.Error("a pace without limit holds work back")
	}
}

func TestYoungMeterIsNotLow(t *testing.T) {
	var m Meter
	now := time.Hour
	for ; now < time.Hour+leastAge; now += time.Millisecond {
		m.Add(now, 2)
	}
	if !near(m.Value(now), 2000) {
		t.Errorf("2000 a second read as %v", m.Value(now))
	}
}
