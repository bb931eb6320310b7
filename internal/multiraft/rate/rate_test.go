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
	const least, piece = 1 << 20, 4096
	var p Pace
	var now time.Duration
	// spend takes what the pace gives for a minute, up to a rate, and returns the bytes a second.
	spend := func(b Bounds, spare bool, wanted float64) (bytes float64) {
		for began := now; now < began+time.Minute; now += time.Millisecond {
			for p.Earn(now, b, spare); p.HasCredit() && bytes < wanted*(now-began).Seconds(); bytes += piece {
				p.Pay(piece)
			}
		}
		return bytes / 60
	}
	if got := spend(Bounds{least, 3 * least}, true, 100*least); !near(got, 3*least) {
		t.Errorf("with CPU to spare: %v", got)
	}
	now += time.Hour // which cannot be saved up
	if got := spend(AtLeast(least), false, 100*least); !near(got, least) {
		t.Errorf("without: %v", got)
	}
	if got := spend(AtLeast(least), true, 20*least); !near(got, 20*least) {
		t.Errorf("without an upper bound: %v", got)
	}
	p.Forgive(now, AtLeast(least))
	if spend(AtLeast(least), true, least/2); p.rate != least {
		t.Errorf("it has risen to %v for work that did not need it", p.rate)
	}
	p.Pay(100 * least)
	if p.Forgive(now, Fixed(least)); !p.HasCredit() {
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
