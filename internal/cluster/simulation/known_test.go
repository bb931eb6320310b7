package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/multiraft"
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

func TestARescueNeedsNoNodeOfAnotherCell(t *testing.T) {
	t.Parallel()
	var broken error
	simulate(t, 1, 10, func(w *world) {
		w.settle()
		home := w.config(w.any().create("acme")).Want
		cell := w.cell(w.topology().CellFor("acme"))
		stranger := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(cell, m) })]
		w.kill(stranger, w.byName[home[1]], w.byName[home[2]])
		time.Sleep(5 * time.Second)
		p := w.running(w.byName[home[0]])
		if _, broken = p.node.Rescue(p.ctx, acme, "", home[1:], lostAreOff); broken != nil && !errors.Is(broken, cluster.ErrRefused) {
			t.Fatal(broken)
		}
	})
	knownbug.Expect(t, "rescue-waits-for-an-unrelated-node", broken)
}

// The creation gets as far as one founder, which sets its replicas aside before its janitor has looked.
func TestTheFileOfAFailedCreationIsPurged(t *testing.T) {
	t.Parallel()
	var broken error
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		const group = 77
		m, config := w.machines[0], multiraft.Config{Name: "acme"}
		for i, founder := range w.machines {
			config.Members = append(config.Members,
				multiraft.Member{Replica: uint64(i + 1), Node: founder.name, Incarnation: founder.incarnation})
		}
		p := w.running(m)
		must(t, p.Found(p.ctx, group, config, nil, false))
		w.locked(func() { w.setAside(m, m.replicas[group], retirement) })
		time.Sleep(5 * time.Minute)
		if copies := p.SetAsideCopies(); len(copies) > 0 {
			broken = fmt.Errorf("it is still set aside, and a purge says: %v", p.node.Purge(p.ctx, m.name, copies[0].ID, false))
		}
	})
	knownbug.Expect(t, "first-file-of-a-failed-creation-stays-set-aside", broken)
}
