package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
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

// The other three may have rescued or deleted it, and only the directory's majority can show that they have not.
func TestADatabaseWithAMajorityWaitsForTheDirectory(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		left, lost := w.loseDirectory(group)
		w.kill(left...)
		w.start(left...)
		time.Sleep(20 * time.Second)
		if status := w.running(left[0]).write("acme"); status != database.NotApplied {
			w.t.Errorf("a write at one of two live replicas got %v", status)
		}
		w.start(w.byName[lost[0]])
		time.Sleep(20 * time.Second)
		if status := w.running(left[0]).write("acme"); status != database.OK {
			w.t.Errorf("once the directory had a majority, a write got %v", status)
		}
	})
}
