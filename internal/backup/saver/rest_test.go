package saver

import (
	"testing"
	"testing/synctest"
	"time"
)

// looksIn counts a node's listings of the packs over some time.
func looksIn(n *node, d time.Duration, eachSecond func()) (looks int) {
	last := func() time.Time {
		n.Saver.mu.Lock()
		defer n.Saver.mu.Unlock()
		return n.chores[listingPacks].ended
	}
	seen := last()
	for range d / time.Second {
		eachSecond()
		time.Sleep(time.Second)
		if now := last(); !now.Equal(seen) {
			seen, looks = now, looks+1
		}
	}
	return looks
}

func TestAGlanceAsksNothingOfTheStore(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, _ *group) {
		time.Sleep(watchEvery / 2)
		n := w.nodes[0]
		defer w.outage()() // which any request would find
		for range 5 {
			time.Sleep(2 * freshFor)
			if r := n.Glance(t.Context()); len(r.Problems) > 0 {
				t.Fatal(r.Problems)
			}
		}
		if time.Sleep(watchEvery); len(n.Glance(t.Context()).Problems) == 0 {
			t.Error("after a minute it knows nothing of the outage")
		}
	})
}

func TestANodeLooksAtThePacksSeldomOnlyWhileItSavesNothing(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		n := w.nodes[0]
		time.Sleep(2 * restAfter)
		if looks := looksIn(n, 3*watchAtRestEvery, func() { n.Glance(t.Context()) }); looks != 3 {
			t.Errorf("at rest it looked %d times", looks)
		}
		w.write(g, 100)
		if looks := looksIn(n, restAfter, func() {}); looks < 2 {
			t.Errorf("after a write it looked %d times", looks)
		}
	})
}

func TestANodeWithManyDatabasesLooksForOneAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for count, want := range map[int]int{30: 30, 600: 60, 7 * 24 * 100: 100} {
			s := New(Options{})
			for group := range uint64(count) {
				s.databases[group] = new(database)
			}
			time.Sleep(time.Hour)
			s.planInTurn()
			wanted := 0
			for _, d := range s.databases {
				if !d.plan.wantedAt.IsZero() {
					wanted++
				}
			}
			if wanted != want {
				t.Errorf("of %d it looks for %d in an hour, want %d", count, wanted, want)
			}
		}
	})
}
