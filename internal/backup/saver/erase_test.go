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
