package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// loseDirectory kills three of five nodes, but not the two that it returns. Those have a majority of
// a database, and the only replicas of the directory that are left.
func (w *world) loseDirectory(group uint64) (left []*machine, lost []string) {
	w.locked(func() {
		for _, m := range w.groups[group].config.Members[:2] {
			left = append(left, w.byName[m.Node])
		}
	})
	return left, w.killAllBut(left)
}

func (w *world) killAllBut(left []*machine) (killed []string) {
	for _, m := range w.machines {
		if !slices.Contains(left, m) {
			killed = append(killed, m.name)
			w.kill(m)
		}
	}
	return killed
}

func TestADatabaseWithAMajorityNeedsNoDirectory(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		left, _ := w.loseDirectory(group)
		w.kill(left...)
		w.start(left...)
		time.Sleep(20 * time.Second)
		var broken error
		if status := w.running(left[0]).write("acme"); status != database.OK {
			broken = fmt.Errorf("a write at one of two live replicas got %v", status)
		}
		knownbug.Expect(w.t, "database-waits-for-the-directory", broken)
	})
}
