package load

import (
	"testing"
	"time"
)

func TestStarvationIsLastingAndAlone(t *testing.T) {
	type spell struct {
		length time.Duration
		Sample
	}
	var (
		well, starving = Sample{Alone: true}, Sample{HeldUp: true, Alone: true}
		crowded        = Sample{HeldUp: true}
		onset          = spell{starvedAfter, starving}
	)
	for name, c := range map[string]struct {
		spells          []spell
		heldUp, starved bool
	}{
		"a hitch":             {[]spell{{heldUpAfter, starving}}, false, false},
		"a longer one":        {[]spell{{2 * heldUpAfter, starving}, {time.Second, well}}, true, false},
		"a lasting shortage":  {[]spell{onset}, true, true},
		"a crowded machine":   {[]spell{{time.Minute, crowded}}, true, false},
		"the peers follow":    {[]spell{onset, {time.Second, crowded}}, true, false},
		"it only seems well":  {[]spell{onset, {leastStarved - time.Second, well}}, true, true},
		"it is well":          {[]spell{onset, {leastStarved, well}}, false, false},
		"it goes on":          {[]spell{{time.Hour, starving}, {time.Second, well}}, true, true},
		"a relapse":           {[]spell{onset, {leastStarved, well}, onset, {leastStarved, well}}, true, true},
		"again after an hour": {[]spell{onset, {time.Hour, well}, onset, {leastStarved, well}}, false, false},
	} {
		var s Starvation
		now := time.Hour
		s.Note(now, well)
		for _, spell := range c.spells {
			for end := now + spell.length; now < end; {
				now += 50 * time.Millisecond
				s.Note(now, spell.Sample)
			}
		}
		if s.HeldUp(now) != c.heldUp || s.Starved(now) != c.starved {
			t.Errorf("%s: held up: %v, starved: %v", name, s.HeldUp(now), s.Starved(now))
		}
	}
}

func TestAPauseIsNoStarvation(t *testing.T) {
	var s Starvation
	if s.Note(time.Minute, Sample{HeldUp: true, Alone: true}); s.HeldUp(time.Minute) {
		t.Error("one sample is enough")
	}
}
