package saver

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatRestartsWithASlowClockIsNotItsOwnClone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.writeForGood(w.groups[0])
		w.restart(0)
		n := w.nodes[0]
		n.update(func() { n.started = n.started.Add(-30 * time.Second) })
		w.writeForGood(w.groups[0])
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}

func TestAnUploadThatLandsAfterItsRegroupingIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		w.writeForGood(w.groups[0])
		w.writeForGood(w.groups[0])
		path := w.objects("/packs/")[0]
		late, err := os.ReadFile(path)
		must(t, err)
		time.Sleep(regroupAfter + 2*watchEvery)
		w.writeForGood(w.groups[0])
		must(t, os.WriteFile(path, late, 0o600))
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}
