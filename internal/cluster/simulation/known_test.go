package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestARescueKeepsADeletionThatOnlyTheLostKnew(t *testing.T) {
	t.Parallel()
	var broken error
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		w.any().create("acme")
		time.Sleep(5 * time.Second)
		stale, p := w.machines[0], w.running(w.machines[1])
		w.kill(stale)
		w.eventually("it is deleted", func() error { return p.node.Delete(p.ctx, acme) })
		lost := []string{w.machines[1].name, w.machines[2].name}
		w.kill(w.machines[1:]...)
		w.start(stale)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		if _, err := w.running(stale).node.Lookup(w.running(stale).ctx, "acme"); !errors.Is(err, cluster.ErrNotFound) {
			broken = fmt.Errorf("the deleted name leads somewhere again: %v", err)
		}
	})
	knownbug.Expect(t, "rescue-revives-a-deleted-database", broken)
}
