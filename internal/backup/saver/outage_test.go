package saver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

func TestANodeThatJoinsDuringAnOutageSpools(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g, end := w.groups[0], w.outage()
		w.crash(1) // and it starts with an empty disk
		time.Sleep(2 * retryAfter)
		w.elect(g, 1)
		for range 4 {
			w.writeForGood(g)
		}
		w.restart(1)
		w.crash(0) // so that no reserve stands in
		end()
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}

func TestASpoolIsVacatedWithoutTheStoreOnlyIfNothingWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		end := w.outage()
		time.Sleep(2 * watchEvery)
		w.write(w.groups[0], 100)
		must(t, w.nodes[1].Vacate(t.Context()))
		for range 2 {
			if w.nodes[0].Vacate(t.Context()) == nil {
				t.Error("a change that waits is given up")
			}
			w.restart(0)
		}
		end()
		time.Sleep(packEvery)
		must(t, w.nodes[0].Vacate(t.Context()))
	})
}

func TestAStoreThatHasNeverAnsweredHoldsTheLogsOnlyForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{world: &world{t: t}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go New(Options{Source: (*nodeSource)(n)}).retain(ctx) // and no reading of the key ever ends
		for _, want := range []commit.Retention{commit.UntilReleased, commit.BestEffort} {
			time.Sleep(giveUpAfter * 2 / 3)
			n.set(func() {
				if n.retention != want {
					t.Errorf("the retention is %v, want %v", n.retention, want)
				}
			})
		}
	})
}
