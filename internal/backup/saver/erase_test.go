package saver

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

func TestAnErasureLeavesNoUnfinishedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.nodes[0].stop()
		unfinished := w.objects(".base")[0] + ".tmp"
		must(t, os.WriteFile(unfinished, []byte("pages"), 0o600))
		all, view := w.archive.Catalog(), new(backup.PackView)
		groups, err := all.MarkErased(t.Context(), "db0", nil, view, func(context.Context, backup.Database) (bool, error) { return true, nil })
		must(t, err)
		_, err = all.Erase(t.Context(), "db0", groups, view)
		must(t, err)
		if _, err := os.Stat(unfinished); err == nil {
			t.Error("it is still there")
		}
	})
}

func TestAStartDropsThePackThatACrashHasInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.writeForGood(w.groups[0])
		unfinished := w.objects("/packs/")[0] + ".tmp"
		must(t, os.WriteFile(unfinished, []byte("changes"), 0o600))
		w.crash(0)
		time.Sleep(packEvery)
		if _, err := os.Stat(unfinished); err == nil {
			t.Error("it is still there")
		}
	})
}

func TestANodeThatReturnsUploadsNothingThatWasErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		end := w.outage()
		w.write(w.groups[0], 100)
		w.writeForGood(w.groups[1])
		w.nodes[0].stop()
		synctest.Wait()
		end()
		_, err := w.archive.Catalog().MarkErased(t.Context(), "db0", nil, new(backup.PackView),
			func(context.Context, backup.Database) (bool, error) { return true, nil })
		must(t, err)
		must(t, w.archive.Spool("n0", w.nodes[0].o.Spool).SendLeftovers(t.Context()))
		packs := w.archive.Packs(nil)
		view, err := packs.View(t.Context(), time.Now())
		if must(t, err); view.Packs[0].Sections() != 1 || !w.restorable(packs, w.groups[1], backup.At{}, w.groups[1].at.File) {
			t.Errorf("its pack has %d sections, and not just the neighbour's", view.Packs[0].Sections())
		}
	})
}
