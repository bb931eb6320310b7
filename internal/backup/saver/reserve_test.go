package saver

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestFollowersKeepWhatALeaderThatDiesDuringAnOutageHasNotSaved(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 2, 1)
			g, end := w.groups[0], w.outage()
			for range 8 {
				w.write(g, 100)
				w.write(g, 100)
				time.Sleep(3 * packEvery)
				w.freeLog(g)
			}
			w.write(g, 100)
			w.crash(0)
			time.Sleep(2 * packEvery)
			if w.freeLog(g); restarted {
				w.restart(1)
			}
			w.write(g, 100)
			end()
			time.Sleep(2 * watchEvery)
			w.wantWhole()
			time.Sleep(reserveLasts)
			if left, _ := filepath.Glob(w.nodes[1].spool + "/reserve*"); len(left) > 0 {
				t.Errorf("the reserve still has %v", left)
			}
		})
	}
}
