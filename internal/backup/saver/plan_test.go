package saver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPlanThatOutlastsItsLeadershipFindsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 2, 1)
		g, n := w.groups[0], w.nodes[1]
		w.set(func() { w.cells = true })
		writeAt := func(leader int) {
			w.elect(g, leader)
			time.Sleep(time.Minute) // so that only a pack has the write
			w.write(g, 100)
			time.Sleep(time.Minute)
			w.freeLog(g)
		}
		writeAt(0)
		writeAt(1)

		n.Saver.mu.Lock()
		d := n.databases[g.Group]
		was := *d
		n.Saver.mu.Unlock()
		was.wantPlan()
		writeAt(0)
		must(t, n.plan(t.Context(), d, was))

		writeAt(1)
		w.want(OK)
	})
}
