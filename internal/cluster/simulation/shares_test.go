package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

func TestCreationsInACellThatIsDownHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		w.settle()
		top := w.topology()
		healthy := top.Node(top.Root.Nodes[0]).Cell
		p, names := w.running(w.cell(healthy)[0]), map[bool][]string{}
		for i := range 500 {
			name := fmt.Sprint("db", i)
			isFar := top.HomeOf(name) != healthy
			names[isFar] = append(names[isFar], name)
		}
		w.kill(w.cell(top.HomeOf(names[true][0]))...)
		began := time.Now()
		var doomed sync.WaitGroup
		for _, name := range names[true] {
			doomed.Go(func() {
				if _, err := p.node.Create(p.ctx, cluster.Ref{Name: name}, nil); !errors.Is(err, outcome.ErrNotApplied) {
					w.t.Errorf("a creation in the dead cell got %v", err)
				}
			})
		}
		time.Sleep(time.Second)
		if p.create(names[false][0]); time.Since(began) >= env.Patience {
			w.t.Errorf("a creation in the healthy cell took %v", time.Since(began))
		}
		if doomed.Wait(); time.Since(began) > 2*env.Patience {
			w.t.Errorf("the last refusal came after %v", time.Since(began))
		}
	})
}

func TestSlowExportsOfOneTokenLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 1, func(w *world) {
		p := w.any()
		as := func(token auth.Digest, patience time.Duration) (context.Context, func()) {
			return context.WithTimeout(auth.WithStanding(p.ctx, auth.Identity{Digest: token}, func() error { return nil }), patience)
		}
		var slow sync.WaitGroup
		defer slow.Wait()
		customers, leave := as(1, time.Hour)
		defer leave()
		for _, name := range w.fill(40) {
			r, _ := p.node.Lookup(p.ctx, name)
			w.slowExports.Store(r.Group, nil)
			slow.Go(func() { _, _, _ = p.node.Export(customers, cluster.Ref{Name: name}) })
		}
		p.create("other")
		time.Sleep(time.Second)
		admins, cancel := as(2, time.Minute)
		defer cancel()
		// The simulated engine has no files.
		if _, _, err := p.node.Export(admins, cluster.Ref{Name: "other"}); !strings.Contains(err.Error(), errors.ErrUnsupported.Error()) {
			w.t.Errorf("the export has not reached the engine: %v", err)
		}
	})
}
