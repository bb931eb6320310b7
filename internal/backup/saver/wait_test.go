package saver

import (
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
