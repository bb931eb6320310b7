package migrate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestVisitsArePacedByTheShortageOfCPU(t *testing.T) {
	for shortage, perSecond := range map[float64]int{shortageForSlowest / 4: 1600, shortageForSlowest: 400, 1: 400} {
		synctest.Test(t, func(t *testing.T) {
			p, visits := pacer{shortage: func() float64 { return shortage }}, 0
			for began := time.Now(); time.Since(began) < time.Second; visits++ {
				p.wait()
			}
			if visits < perSecond || visits > perSecond*101/100 {
				t.Errorf("at a shortage of %v, %d visits began in a second, want %d", shortage, visits, perSecond)
			}
		})
	}
	if wait := visitInterval(0); wait != 0 {
		t.Errorf("with CPU to spare, visits are %v apart", wait)
	}
}

func TestOnlyFullPagesInACellWithoutClientsGoUnpaced(t *testing.T) {
	for _, c := range []struct {
		visits   int
		requests float64
		unpaced  bool
	}{{pageSize, 0, true}, {pageSize - 1, 0, false}, {pageSize, fewRequests, false}} {
		l := Load{Shortage: fullLoad.Shortage, Requests: func(context.Context) float64 { return c.requests }}
		p := l.pacerFor(t.Context(), c.visits)
		if p.shortage() == 0 != c.unpaced || p.atOnce > visitsAtOnce != c.unpaced {
			t.Errorf("%+v: %d at once, at a shortage of %v", c, p.atOnce, p.shortage())
		}
	}
}
