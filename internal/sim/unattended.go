package sim

import (
	"slices"
	"time"
)

// outlastOneUnattended checks that a majority is enough, with no operator and no excuse. Whatever a storm
// has done to a cluster, once it has healed it must be as ready for a failure as a new one. The one
// exception is that nodes which restart together are confirmed, unless they trust their disks.
func (w *world) outlastOneUnattended() {
	if w.replicas < 3 || w.strangers || w.anyDoomed() || !w.oneIn(3) {
		return
	}
	w.eventually("a removed replica stays", func() bool { return !w.sweep(w.databases) })
	w.eventually("a node waits, or is out of touch", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool {
			apart := func(peer *node) bool { return peer != n && !n.steadyWith(peer, steadyFor) }
			return n.process == nil || n.stats().Wait != "" || slices.ContainsFunc(w.nodes, apart)
		})
	})
	w.run(steadyFor)
	w.unattended = true
	sick, era := w.victim(), w.era
	w.afflict(sick)
	w.tracef("the operator has left, and all are well but %s", sick.name)
	if len(w.nodes) >= 5 && sick.process == nil && !w.strict {
		w.run(pick(w.rng, 0, 100*time.Millisecond, steadyFor, droppedAfter))
		restarted := w.someNodes(1 + w.rng.IntN(len(w.nodes)))
		if len(restarted) > 1 && !w.trusting {
			w.confirmCell(10*time.Second, func() bool { return w.era == era })
		}
		for _, n := range restarted {
			if n != sick {
				n.crash(w.oneIn(2))
				w.after(w.around(time.Second), func() {
					if w.era == era {
						n.boot()
					}
				})
			}
		}
		w.mark("restarts beside a dead node, unattended")
	}
	w.eachLiving(func(db *database) {
		if len(w.latestConfig(db).Want) >= 3 { // progressBeside founds one on a single node
			w.awaitWrite(db)
		}
	})
	w.mark("progress with a node left sick, unattended")
	w.healAllBut(nil)
	w.eachLiving(w.awaitWrite)
	w.eachLiving(w.awaitAgreement)
}
