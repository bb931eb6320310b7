package host

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/transport"
)

type recordedLinks struct {
	mu   sync.Mutex
	sent []string
}

func (l *recordedLinks) Send(node string, _ transport.Channel, parts ...[]byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent = append(l.sent, node+":"+string(slices.Concat(parts...)))
	return true
}

func (l *recordedLinks) Flush() {}

// during returns the different messages that are sent in a time.
func (l *recordedLinks) during(d time.Duration) []string {
	time.Sleep(d)
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	sent := l.sent
	l.sent = nil
	return slices.Compact(sent)
}

func TestOnlyALongRoundOfABusyNodeIsBridged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var links recordedLinks
		var p pulse
		p.init(&links)
		want := func(d time.Duration, when string, messages ...string) {
			t.Helper()
			if got := links.during(d); !slices.Equal(got, messages) {
				t.Errorf("%s: sent %q", when, got)
			}
		}
		p.noteRound(false)
		p.noteHeader("stranger", []byte("long ago"))
		want(time.Minute, "not busy")
		for _, header := range []string{"1", "2", "3", "4", "5", "6"} {
			p.noteHeader("b", []byte(header))
			p.noteRound(true)
			want(pulseEvery/2-1, "short rounds")
		}
		want(2*pulseEvery, "a long round", "b:6")
		want(maxPulsed-2*pulseEvery, "a very long round", "b:6")
		want(time.Minute, "rounds that have stopped")
		p.noteHeader("b", []byte("7"))
		p.noteRound(true)
		p.noteHeader("b", []byte("8"))
		want(maxPulsed, "they have gone on", "b:8")
	})
}

func TestABusyNodeIsLeftForAMomentAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pulse
		p.init(new(recordedLinks))
		for _, c := range []struct {
			busy  bool
			after time.Duration
			left  bool
		}{
			{false, time.Minute, false}, {true, maxPulsed - 1, false}, {true, maxPulsed, true},
			{true, backWithin / 2, true}, {true, backWithin / 2, false},
		} {
			p.noteRound(c.busy)
			if time.Sleep(c.after); p.left() != c.left {
				t.Errorf("%+v: not so", c)
			}
		}
		p.noteRound(false)
	})
}
