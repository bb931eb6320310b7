package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
)

func TestADeadNodeIsNotRemovedWhileTheOtherRootsHaveRotted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		dead, p, root := w.machines[4], w.running(w.machines[0]), w.topology().Root.Group
		w.kill(dead)
		time.Sleep(5 * time.Second)
		for _, rotten := range []bool{true, false} {
			w.locked(func() {
				for _, m := range w.machines[:4] {
					m.replicas[root].rotten = rotten
				}
			})
			if err := p.node.Remove(p.ctx, dead.name, nil); (err != nil) != rotten {
				t.Fatalf("the others have rotted: %v, and the removal gives: %v", rotten, err)
			}
		}
	})
}

func TestARescueTellsOfAFurtherCopyThatIsDamaged(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		simulate(t, 1, 5, func(w *world) {
			g := w.groups[w.any().create("acme")]
			w.settle()
			leader := read(w.any(), func() *machine { return g.leader })
			others := slices.DeleteFunc(slices.Clone(w.config(g.id).Want), func(n string) bool { return n == leader.name })
			p := w.running(leader)
			w.locked(func() { w.byName[others[0]].replicas[g.id].slow = true })
			p.write("acme")
			w.killNamed(others[1:])
			w.locked(func() {
				leader.replicas[g.id].damaged = damaged
				w.setAside(leader, leader.replicas[g.id], retirement)
			})
			time.Sleep(5 * time.Second)
			result, err := p.node.Rescue(p.ctx, acme, "", others[1:], lostAreOff)
			if damaged {
				if !errors.Is(err, cluster.ErrRefused) || !strings.Contains(err.Error(), leader.name) {
					t.Fatalf("a rescue that would pass over the furthest copy gives %+v, %v", result, err)
				}
				result, err = p.node.Rescue(p.ctx, acme, "", others[1:], lostAreOff, rescue.WithoutDamaged)
			}
			if must(t, err); strings.Contains(result.Warning, leader.name) != damaged {
				t.Errorf("the furthest copy is damaged: %v, and the rescue gives %+v", damaged, result)
			}
		})
	}
}
