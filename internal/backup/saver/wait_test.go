package saver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeposedLeaderDoesNotSayThatThePresentIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g, old := w.groups[0], w.nodes[0]
		stale := (*nodeSource)(old).Replicas()
		w.set(func() { old.believes = stale })
		w.elect(g, 1)
		w.write(g, 100)
		for _, upTo := range []time.Time{{}, time.Now()} {
			if saved, _ := old.Save(t.Context(), g.Group, upTo); saved.Enough {
				t.Errorf("the old leader says %+v, and the last write is at %d", saved, g.at.Index)
			}
			if saved, err := w.nodes[1].Save(t.Context(), g.Group, upTo); !saved.Enough || saved.Head.Index != g.at.Index {
				t.Errorf("the new leader says %+v: %v", saved, err)
			}
		}
	})
}

func TestTheClockOfTheLastLeaderMakesNothingCountAsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		head := w.archive.Point(g.at)
		w.write(g, 100)
		w.set(func() { g.changes[0].Time += 10e6 })
		_, err := w.nodes[0].MendFrom(t.Context(), g.Group, head)
		must(t, err)
		w.write(g, 100)
		w.set(func() { w.stuck = true })
		w.crash(0)
		for _, upTo := range []time.Time{time.Now(), {}} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if saved, _ := w.nodes[1].Save(ctx, g.Group, upTo); saved.Enough {
				t.Errorf("the new leader says %+v, and the last write is at %d", saved, g.at.Changed)
			}
		}
	})
}

func TestASaverThatIsStartingIsWaitedFor(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		w.nodes[0].stop()
		w.elect(g, 0)
		s := New(w.nodes[0].o)
		time.AfterFunc(time.Second, func() { s.Run(t.Context()) })
		if saved, err := s.Save(t.Context(), g.Group, time.Time{}); err != nil || !saved.Enough {
			t.Errorf("it has got to %+v: %v", saved, err)
		}
	})
}
