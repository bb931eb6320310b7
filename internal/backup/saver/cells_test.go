package saver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestAVerificationReadsThePacksOfTheFormerCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		w.set(func() { w.cells = true })
		w.writeForGood(g)
		w.crash(0)
		w.writeForGood(g)
		time.Sleep(time.Minute)
		w.want(OK)
		storetest.Damages["corrupt"](t, w.objects("/packs/n0/")[0])
		w.nodes[1].Drill()
		time.Sleep(time.Minute)
		w.want(Failing)
		w.audit(g)
	})
}

// A node that does not regroup in time looks the same as any does to a steward whose clock is ahead.
func TestAStewardLeavesThePacksOfANodeThatIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 2)
		w.set(func() { w.seenUp = "n1" })
		w.writeForGood(w.groups[1])
		w.nodes[1].stop()
		if time.Sleep(abandonedAfter + 2*watchEvery); len(w.objects("/packs/")) != 1 {
			t.Error("the steward has taken the pack")
		}
	})
}

func TestAnErasureDoesNotWaitForARemovedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 2)
		w.writeForGood(w.groups[1])
		w.nodes[1].stop()
		w.set(func() { w.removed = "n1" })
		_, err := w.archive.Catalog().MarkErased(t.Context(), "db1", nil, new(backup.PackView), func(context.Context, backup.Database) (bool, error) {
			return true, nil
		})
		must(t, err)
		if time.Sleep(2 * watchEvery); len(w.objects("/packs/")) > 0 {
			t.Error("its pack is still there")
		}
	})
}
