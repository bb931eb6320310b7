package saver

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// silentlyShort returns an error if the archive passes off an earlier state as a database's latest.
func (w *world) silentlyShort(g *group) error {
	f, err := disk.NewMem(nil).Open("file", disk.Create)
	must(w.t, err)
	reached, gap, err := w.archive.Packs(nil).RestoreNearest(w.t.Context(), g.Database, backup.At{}, time.Time{}, f)
	if must(w.t, err); gap == nil && reached.Index < g.at.Changed {
		return fmt.Errorf("it ends at entry %d of %d, and tells of no gap", reached.Index, g.at.Changed)
	}
	return nil
}

func TestTheArchiveAloneHasEveryAcknowledgedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.write(w.groups[0], 100)
		knownbug.Expect(t, "recovery-lacks-the-last-seconds", w.silentlyShort(w.groups[0]))
	})
}
