package simulation

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/database"
)

func TestADeletionIsRememberedHoweverManyFollowIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 6, func(w *world) {
		w.settle()
		stale, witness, lost := w.survivors("acme")
		p := w.running(witness)
		w.placeOn(p.create("acme"), stale.name, lost[0], lost[1])
		w.kill(stale)
		time.Sleep(time.Second)
		must(t, p.node.Delete(p.ctx, acme))
		w.killNamed(lost)
		w.kill(witness)
		var later []record.Deletion
		for n := range uint64(2 * record.SpareDeletions) {
			later = append(later, record.Deletion{Number: n + 1, Group: n + 1})
		}
		must(t, record.WriteDeletions(witness.fs, later))
		w.start(stale, witness)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		time.Sleep(time.Minute)
		if status := w.any().write("acme"); status != database.NoGroup {
			t.Errorf("a write to a deleted database got %v", status)
		}
	})
}
