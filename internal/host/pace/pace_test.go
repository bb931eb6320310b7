package pace

import (
	"testing"
	"time"
)

func settled(share float64) *Pace {
	p := new(Pace)
	p.Note(share, 0, time.Second)
	return p
}

func TestRoundsGrowWithTheShortageOfCPU(t *testing.T) {
	if got := settled(0.6).Round(false); got != 0 {
		t.Errorf("a node with CPU to spare waits %v", got)
	}
	if got := settled(paceFully).Round(false); got != longest {
		t.Errorf("a node with little waits %v", got)
	}
	if p := settled(1); p.Round(false) != longest+overtime || p.Round(true) != longest/urgentShare {
		t.Errorf("a node with none waits %v, and %v if urgent", p.Round(false), p.Round(true))
	}
	var last time.Duration
	for share := paceFrom + 0.01; share < paceFully; share += 0.01 {
		p := settled(share)
		if round := p.Round(false); round <= last || p.Round(true) >= round {
			t.Errorf("at %.2f: %v after %v, and %v if urgent", share, round, last, p.Round(true))
		}
		last = p.Round(false)
	}
}

func TestOneBusyWindowDoesNotSlowThePace(t *testing.T) {
	p := settled(0.5)
	if p.Note(1, 0, Window); p.Round(false) != 0 {
		t.Errorf("rounds are %v apart", p.Round(false))
	}
}

func TestCPUThatShortRoundsSpendCountsAsSpare(t *testing.T) {
	if got := settled(0.78).Needed(); got > 0.65 {
		t.Errorf("with short rounds, %.2f of the CPU counts as needed", got)
	}
	if got := settled(paceFully).Needed(); got != paceFully {
		t.Errorf("with the longest, %.2f of %.2f", got, paceFully)
	}
}

func TestTheBackgroundLengthensRoundsButIsNoShortage(t *testing.T) {
	var p Pace
	if p.Note(0.4, 0.6, time.Second); p.Round(false) != longest || p.Needed() != 0.4 {
		t.Errorf("rounds of %v, and %v needed", p.Round(false), p.Needed())
	}
}
