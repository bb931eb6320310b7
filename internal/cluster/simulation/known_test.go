package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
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

// The two nodes that are left were away during the deletion.
func TestARescueBringsNoDeletedDatabaseBack(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		var left []*machine
		w.locked(func() {
			config := w.groups[group].config
			other := slices.IndexFunc(w.machines, func(m *machine) bool {
				return config.MemberAt(m.name) == nil
			})
			left = []*machine{w.byName[config.Members[0].Node], w.machines[other]}
		})
		w.kill(left...)
		time.Sleep(5 * time.Second)
		p := w.any()
		if err := p.node.Delete(p.ctx, cluster.Ref{Name: "acme"}); err != nil {
			w.t.Fatal(err)
		}
		lost := w.killAllBut(left)
		w.start(left...)
		time.Sleep(time.Second)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost, left[0]) })
		time.Sleep(time.Minute)
		var broken error
		if w.any().write("acme") == database.OK {
			broken = errors.New("a deleted database takes writes again")
		}
		knownbug.Expect(w.t, "rescued-directory-forgets", broken)
	})
}
