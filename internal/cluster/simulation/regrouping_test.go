package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/activity"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// revokeBehindACut fails the test if a revocation succeeds while some of the nodes behind a cut go on taking its token.
func (w *world) revokeBehindACut(at *machine, behind []*machine) error {
	err := w.running(at).node.RevokeToken(w.t.Context(), leaked)
	time.Sleep(15 * time.Second)
	if takes := slices.ContainsFunc(behind, func(m *machine) bool { return w.running(m).takesLeaked() }); takes && !errors.Is(err, cluster.ErrUnknown) {
		w.t.Errorf("the token still works behind the cut, and its revocation says %v", err)
	}
	return err
}

func TestNoRevocationSucceedsWhileHalfOfAFormerCellMissesIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 12, func(w *world) {
		w.secure()
		v := w.topology()
		near, far := w.cell(v.Root.Cell), w.cell(3-v.Root.Cell)
		at, behind := w.running(near[0]), far[:3]
		w.cut(1, behind...)
		time.Sleep(5 * time.Second)
		must(t, at.node.Fleet().Members.Amend(at.ctx, func(t *topology.Topology) error {
			t.Node(behind[0].name).Cell = t.Root.Cell // as when that cell borrows a node
			return nil
		}))
		if w.revokeBehindACut(near[0], behind) == nil {
			t.Error("it succeeds")
		}
	})
}

func TestNorWhileHalfOfAClusterThatHasGrownSinceMissesIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 4, func(w *world) {
		w.secure()
		root := w.topology().Root.Nodes
		machines := slices.Clone(w.machines)
		slices.SortFunc(machines, func(a, b *machine) int { return slices.Index(root, b.name) - slices.Index(root, a.name) })
		w.cut(1, machines[2:]...)
		time.Sleep(5 * time.Second)
		w.seed = machines[0]
		w.add(1)
		w.eventually("a fifth has joined", func() error {
			if n := len(w.running(machines[0]).node.Fleet().View().Members()); n < 5 {
				return fmt.Errorf("there are %d", n)
			}
			return nil
		})
		time.Sleep(15 * time.Second)
		if err := w.revokeBehindACut(machines[0], machines[2:]); !errors.Is(err, cluster.ErrUnknown) {
			t.Errorf("it says %v", err)
		}
	})
}

func TestARevocationSucceedsWithTwoNodesOfEachCellDown(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 15} {
		simulate(t, 1, 3, func(w *world) {
			w.secure()
			w.add(nodes - 3)
			w.settle()
			v := w.topology()
			for _, cell := range v.Cells() {
				spare := slices.DeleteFunc(w.cell(cell), func(m *machine) bool { return slices.Contains(v.Root.Nodes, m.name) })
				w.kill(spare[:min(2, len(spare))]...)
			}
			w.revokeAt(w.byName[v.Root.Nodes[0]])
		})
	}
}

func TestAnEditThatFailsChangesNothing(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		p, refused := w.any(), errors.New("refused")
		members := p.node.Fleet().Members
		err := members.Amend(p.ctx, func(t *topology.Topology) error {
			t.Nodes[0].Zone = "edited"
			return refused
		})
		if _, unread := members.ReadRoot(p.ctx); err != refused || unread != nil || members.View().Nodes[0].Zone == "edited" {
			t.Errorf("it has %+v after %v, %v", members.View().Nodes[0], err, unread)
		}
	})
}

func TestEveryNodeMayBeRunningADatabasesRead(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		name := w.fill(1)[0]
		var told atomic.Int64
		for _, m := range w.machines[1:] {
			rpc.Method[tenants.End, rpc.None]("end-tokens").Handle(w.running(m).node.Fleet().Members.Peers,
				func(context.Context, tenants.End) (rpc.None, error) {
					told.Add(1)
					return rpc.None{}, nil
				})
		}
		p := w.running(w.machines[0])
		fleet := p.node.Fleet()
		activity.New(fleet.Members, fleet.Groups, new(database.Manager), p.router).EndTokens(tenants.End{Name: name, Epoch: 1})
		if time.Sleep(5 * time.Second); told.Load() != 9 {
			t.Errorf("%d of the other nodes have heard of a revocation", told.Load())
		}
	})
}

// stallSplit kills the root's cell while a shard of another is being split, and returns a node and the names of that one.
func (w *world) stallSplit() (p *process, names []string) {
	all, v := w.fill(60), w.topology()
	w.settle()
	far := 3 - v.Root.Cell
	names = slices.DeleteFunc(all, func(name string) bool { return v.CellFor(name) != far })
	copying, p := w.delaySQL("INSERT OR IGNORE INTO databases", 30*time.Second), w.running(w.cell(far)[0])
	must(w.t, p.node.MoveToCell(p.ctx, names[0], far)) // to pin a name splits its shard
	w.eventually("rows are being copied", func() error {
		if copying.Load() == 0 {
			return errors.New("none is")
		}
		return nil
	})
	w.kill(w.cell(v.Root.Cell)...)
	w.slowSQL.Store(nil)
	time.Sleep(time.Minute)
	return p, names
}

func TestACellMakesTokensWhileTheRootsCellDiesInASplit(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		p, names := w.stallSplit()
		for _, name := range names {
			if _, err := p.node.TokenEpoch(p.ctx, name); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestACellDeletesItsDatabasesWhileTheRootsCellDiesInASplit(t *testing.T) {
	t.Parallel()
	var refused error
	simulate(t, 1, 10, func(w *world) {
		p, names := w.stallSplit()
		for i := 0; i < len(names) && refused == nil; i++ {
			refused = p.node.Delete(p.ctx, cluster.Ref{Name: names[i]})
		}
	})
	knownbug.Expect(t, "split-stops-a-healthy-cell", refused)
}
