package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
)

// readsOneName is in the SQL of a router's lookup.
const readsOneName = "FROM databases WHERE name = ?"

func TestFirstCallsNeedNoDirectoryOnceTheJanitorsHaveChecked(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 7, func(w *world) {
		w.any().create("acme")
		for _, when := range []string{"after its creation", "after a start of all"} {
			w.settle()
			time.Sleep(time.Minute)
			if status := w.any().write("acme"); status != database.OK { // which elects its leader
				t.Fatalf("%s, a write got %v", when, status)
			}
			lookups := w.delaySQL(readsOneName, 0)
			for _, m := range w.machines {
				p := w.running(m)
				p.router.ForgetWhere(func(string) bool { return true })
				if status := p.write("acme"); status != database.OK || lookups.Load() > 0 {
					t.Fatalf("%s, a first write at %s got %v, after %d lookups", when, m.name, status, lookups.Load())
				}
			}
			w.kill(w.machines...)
			w.start(w.machines...)
		}
	})
}

// They have a majority of the database, and their janitors have seen it listed. They lack that of its shard.
func TestNodesThatWereGivenUpAndStillRunFindNoDatabaseByAPoll(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		p := w.any()
		p.create("acme")
		w.settle()
		time.Sleep(time.Minute)
		r, _ := p.node.Lookup(p.ctx, "acme")
		top, apart := w.topology(), r.Nodes[:2]
		var lost []*machine
		for _, m := range w.machines {
			if slices.Contains(apart, m.name) {
				lost = append(lost, m)
				w.running(m).write("acme")
			} else if slices.Contains(top.Root.Nodes, m.name) {
				p = w.running(m)
			}
		}
		w.locked(func() { w.unfenced, w.rescuesBehindACut = true, true })
		w.cut(1, lost...)
		time.Sleep(5 * time.Second)
		for _, m := range lost {
			if status := w.running(m).write("acme"); status != database.OK {
				t.Fatalf("behind the cut, a write at %s by a cached route got %v", m.name, status)
			}
			w.running(m).router.ForgetWhere(func(string) bool { return true })
		}
		w.eventually("it is rescued", func() error { return w.rescueAllVia(p, apart) })
		w.eventually("it is deleted", func() error { return p.node.Delete(p.ctx, cluster.Ref{Name: "acme"}) })
		for _, m := range lost {
			if status := w.running(m).write("acme"); status != database.NotApplied {
				t.Errorf("a first write at %s got %v", m.name, status)
			}
		}
		w.kill(lost...)
	})
}
