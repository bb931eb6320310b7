package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/route"
)

func TestUsageHasWhatTheFormerCellHasCounted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		name, p := w.fill(1)[0], w.any()
		var before route.Route
		w.eventually("it is found", func() (err error) { before, err = p.node.Lookup(p.ctx, name); return err })
		var ledger *usage.Ledger
		for _, m := range w.machines {
			var used map[uint64]database.Usage
			if m.name == before.Nodes[0] {
				used = map[uint64]database.Usage{before.Group: {Calls: 7}}
			}
			ledger = usage.New(w.running(m).node.Fleet().Members, func() (taken map[uint64]database.Usage) {
				taken, used = used, nil
				return taken
			})
			w.eventually("it has counted, and not written", func() error { return ledger.Flush(p.ctx, before.Group+1) })
		}

		other := 3 - w.topology().CellFor(name)
		w.eventually("it is sent away", func() error { return p.node.MoveToCell(p.ctx, name, other) })
		var report usage.Report
		w.eventually("it has left", func() error {
			now, err := p.node.Lookup(p.ctx, name)
			if err != nil || slices.Contains(now.Nodes, before.Nodes[0]) {
				return fmt.Errorf("it is on %v: %v", now.Nodes, err)
			}
			report, err = ledger.Of(p.ctx, name, usage.Range{})
			return err
		})
		if report.Calls != 7 {
			t.Errorf("it has %+v", report)
		}
	})
}
