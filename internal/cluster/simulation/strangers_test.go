package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
)

func TestARescueNeedsNoNodeOfAnotherCell(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		mates, strangers int
		want             error
	}{{0, 1, nil}, {0, 2, cluster.ErrRefused}, {1, 0, cluster.ErrRefused}} {
		simulate(t, 1, 10, func(w *world) {
			w.settle()
			home := w.config(w.any().create("acme")).Want
			cell := w.cell(w.topology().CellFor("acme"))
			var mates, strangers []*machine
			for _, m := range w.machines {
				if !slices.Contains(cell, m) {
					strangers = append(strangers, m)
				} else if !slices.Contains(home, m.name) {
					mates = append(mates, m)
				}
			}
			silent := slices.Concat(mates[:c.mates], strangers[:c.strangers])
			w.kill(silent...)
			w.killNamed(home[1:])
			time.Sleep(5 * time.Second)
			p := w.running(w.byName[home[0]])
			if _, err := p.node.Rescue(p.ctx, acme, "", home[1:], lostAreOff); !errors.Is(err, c.want) {
				t.Fatalf("without %d of its cell and %d of another: %v", c.mates, c.strangers, err)
			} else if err != nil {
				return
			}
			w.start(silent...)
			w.awaitReady(silent)
			if status := w.running(silent[0]).write("acme"); status != database.OK {
				t.Errorf("a write through the node that was away got %v", status)
			}
		})
	}
}
