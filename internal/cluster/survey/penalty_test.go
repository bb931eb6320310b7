package survey

import (
	"testing"
	"time"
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
