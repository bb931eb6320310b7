package backup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARegroupingIsSpreadButOutrunsNewPacks(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		count int64
		size  int64
		every time.Duration
		takes time.Duration
		// atLeisure says that nothing waits for it.
		atLeisure bool
	}{
		{count: 4, size: mib, every: time.Minute, takes: time.Second},
		{count: 40, size: 10 * mib, every: 5 * time.Second, takes: 50 * time.Second},
		{count: 200, size: 5 * mib, every: 5 * time.Second, takes: regroupTime},
		{count: 40, size: 10 * mib, every: time.Second / 10, takes: time.Second},
		{count: 30, size: 10 * mib, every: 5 * time.Second, takes: 100 * time.Second, atLeisure: true},
		{count: 200, size: 5 * mib, every: 5 * time.Second, takes: 4 * time.Minute, atLeisure: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var packs []*Pack
			for i := range c.count {
				packs = append(packs, &Pack{Size: c.size, Time: i * c.every.Microseconds()})
			}
			p, began := regroupPace(packs), time.Now()
			p.hurried = func() bool { return !c.atLeisure }
			for range c.count + 1 {
				p.wait(t.Context(), c.size)
			}
			if took := time.Since(began).Round(time.Millisecond); took != c.takes {
				t.Errorf("%+v took %v", c, took)
			}
		})
	}
}
