package load

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/overload"
)

func TestOnlyANodeThatIsBehindItselfGoesByItsPeers(t *testing.T) {
	var s Saturation
	var now time.Duration
	for _, c := range []struct {
		lasting          time.Duration
		own, peers, want float64
	}{
		{time.Minute, 1, 0.3, 1},
		{2 * time.Second, 0.9, 0.3, 0.9}, // a hitch
		{time.Minute, 0.9, 0.3, 0.3},
		{time.Second, 0.2, 0.3, 0.2},
		{time.Minute, 1, 0.3, 0.3}, // it is no longer behind only because it follows
		{time.Second, 1, 0, 1.0 / 8},
		{time.Second, 1, 1, 1},
		{2 * time.Minute, 1, 0.3, 1},
	} {
		for end := now + c.lasting; now < end; s.Note(now, c.own < 1) {
			now += 50 * time.Millisecond
		}
		stores := overload.Stores{Forecast: overload.Forecast{Fits: c.own, Binds: true}, Saturated: s.Lasts(), Peers: c.peers}
		if got := overload.Ration(stores).Writes; got != c.want {
			t.Errorf("%+v: it takes %v", c, got)
		}
	}
}

func TestSaturationOutlastsALullButAHitchIsSoonForgotten(t *testing.T) {
	for _, c := range []struct{ behind, remembered, forgotten time.Duration }{
		{time.Second, 5 * time.Second, 10 * time.Second},
		{10 * time.Minute, 2 * time.Minute, 3 * time.Minute},
	} {
		var s Saturation
		for now := time.Duration(0); now <= c.behind; now += 50 * time.Millisecond {
			s.Note(now, true)
		}
		if s.Note(c.behind+c.remembered, false); !s.Lingers() {
			t.Errorf("%+v: forgotten too soon", c)
		}
		if s.Note(c.behind+c.forgotten, false); s.Lingers() {
			t.Errorf("%+v: remembered for too long", c)
		}
	}
}
