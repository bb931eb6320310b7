package survey

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestPenaltyGrowsOnlyWhileAMateCouldHelp(t *testing.T) {
	var h penalty
	now, refused := time.Unix(1e9, 0), uint64(0)
	after := func(seconds int, refusals uint64, relief bool) float64 {
		for range seconds {
			now, refused = now.Add(time.Second), refused+refusals
			h.update(now, refused, 3000, relief)
		}
		extra, _ := h.read()
		return extra
	}
	if extra := after(60, 5, true); extra != 0 {
		t.Errorf("a few refusals gave %v", extra)
	}
	if extra := after(60, 500, false); extra != 0 {
		t.Errorf("an overload of the whole cell gave %v", extra)
	}
	if extra := after(6, 500, true); extra < 0.3 || extra > 0.7 {
		t.Errorf("six seconds of refusing alone gave %v", extra)
	}
	if extra := after(60, 0, true); extra < 0.3 {
		t.Errorf("a minute of relief left %v, so the load would come back", extra)
	}
	if extra := after(600, 500, true); extra != maxPenalty-1 {
		t.Errorf("it grew to %v", extra)
	}
	if extra := after(3600, 0, true); extra > 0.01 {
		t.Errorf("an hour later %v is left", extra)
	}
}

func TestAHandfulOfRefusalsAtALowLoadBringsNoPenalty(t *testing.T) {
	var h penalty
	for second := range int64(10) {
		h.update(time.Unix(1e9+second, 0), uint64(2*second), 40, true)
	}
	if extra, refusing := h.read(); extra != 0 || refusing {
		t.Errorf("it is %v, and refusing is %v", extra, refusing)
	}
}

func TestTheFirstNodeToMeetAGeneralOverloadKeepsNoPenalty(t *testing.T) {
	now := time.Now()
	h := penalty{at: now}
	for second, relief := range []bool{true, true, true, false} {
		if extra, _ := h.read(); second > 0 && extra == 0 {
			t.Fatal("it has none while its mates have time")
		}
		now = now.Add(time.Second)
		h.update(now, h.refused+500, 1000, relief)
	}
	if extra, _ := h.read(); extra != 0 {
		t.Errorf("it keeps %v", extra)
	}
}

func TestANodeIsSparedOnlyWhileItIsWorseOff(t *testing.T) {
	type stats = multiraft.Stats
	for name, c := range map[string]struct {
		own         stats
		least, most float64
	}{
		"it has CPU to spare, or a mate has less": {stats{}, 0, 0.05},
		"it is still the last":                    {stats{LastOnCPU: true}, 0.5, 1},
		"its disk has all the work that it can":   {stats{Saturated: true}, 0.5, 1},
		"it is being refilled":                    {stats{Recovering: 3000}, 1, 1},
		"it gets a few large replicas":            {stats{Recovering: 8, RecoveryBytes: 1 << 30}, 0, 0.05},
	} {
		now, refused := time.Unix(1e9, 0), uint64(0)
		sv := &Survey{overloads: func() uint64 { return refused }}
		live := func(seconds int, refusals uint64, own stats) (extra float64) {
			own.Load = 3000
			for range seconds {
				now, refused = now.Add(time.Second), refused+refusals
				report := &Report{Stats: own}
				_, report.Refusing = sv.penalty.read()
				sv.UpdatePenalty(now, report, 5, true)
			}
			extra, _ = sv.penalty.read()
			return extra
		}
		if extra := live(10, 500, stats{}); extra < 0.6 {
			t.Fatalf("ten seconds of refusing alone gave %v", extra)
		}
		if extra := live(60, 0, c.own); extra < c.least || extra > c.most {
			t.Errorf("%s: after a minute %v is left", name, extra)
		}
		if extra := live(60, 0, stats{}); extra > 0.05 {
			t.Errorf("%s: a minute after that has ended, %v is left", name, extra)
		}
	}
}
