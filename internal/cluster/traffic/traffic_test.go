package traffic

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestRates(t *testing.T) {
	var m Meter
	start := time.Now()
	m.Sample(start, multiraft.Stats{})
	for i := range 1000 {
		m.Observe(time.Duration(i) * 100 * time.Microsecond)
	}
	stats := multiraft.Stats{LogSyncs: 20, LogEntries: 100}
	if m.Sample(start.Add(time.Millisecond), stats); m.Rates().Requests != 0 {
		t.Errorf("a moment was taken for a window: %+v", m.Rates())
	}
	m.Sample(start.Add(2*time.Second), stats)
	r := m.Rates()
	if r.Requests != 500 || r.P99 < 99 || r.P99 > 99*1.125 ||
		r.Syncs != 10 || r.EntriesPerSync != 5 {
		t.Errorf("got %+v", r)
	}
}
