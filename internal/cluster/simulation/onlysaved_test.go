package simulation

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// fullArchive has an empty file for every group.
type fullArchive struct{ rescue.Archive }

func (fullArchive) Consult() func(context.Context, string, uint64) (rescue.Saved, error) {
	return func(_ context.Context, _ string, group uint64) (rescue.Saved, error) {
		return rescue.Saved{At: membership.Origin{Group: group, Term: 1, Index: 1}}, nil
	}
}

func (fullArchive) Fetch(_ context.Context, _ string, at membership.Origin, use func(*io.SectionReader, membership.Origin) error) error {
	return use(io.NewSectionReader(strings.NewReader("[]"), 0, 2), at)
}

func TestARescueReadsTheBackupOfADatabaseThatHasJustMoved(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stale     int  // of the nodes that the directory names
		unmounted bool // one of those
	}{{1, false}, {1, true}, {3, false}, {3, true}} {
		simulate(t, 1, 9, func(w *world) {
			names := w.fill(60)
			w.settle()
			top, p := w.topology(), w.any()
			var lost []string
			name := names[slices.IndexFunc(names, func(name string) bool {
				r, _ := p.node.Lookup(p.ctx, name)
				spares := func(system []string) bool {
					return slices.ContainsFunc(r.Nodes, func(node string) bool { return !slices.Contains(system, node) })
				}
				lost = r.Nodes
				return spares(top.Root.Nodes) && spares(top.ShardFor(name).Nodes)
			})]
			left := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(lost, m.name) })
			if test.unmounted {
				w.locked(func() { left[0].earlier = []uint64{7} })
			}
			w.killAllBut(left)
			time.Sleep(5 * time.Second)
			hint := slices.Clone(lost)
			for i, m := range left {
				if w.running(m).node.UseArchive(fullArchive{}); i < test.stale {
					hint[i] = m.name
				}
			}
			p = w.any()
			_, err := p.node.Fleet().Directory().OnShard(p.ctx, top.ShardFor(name),
				hrana.SQL(`UPDATE databases SET nodes = ? WHERE name = ?`, strings.Join(hint, " "), name))
			must(t, err)
			got, err := p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", lost, lostAreOff)
			if test.unmounted && !errors.Is(err, cluster.ErrRefused) || !test.unmounted && err != nil || got.TokensRevoked {
				t.Errorf("%+v: %+v, %v", test, got, err)
			}
		})
	}
}

func TestARescueSaysWhoseTokensItHasRevoked(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		p := w.running(w.machines[0])
		p.create("acme")
		w.settle()
		lost := w.killAllBut(w.machines[:1])
		time.Sleep(5 * time.Second)
		_, err := p.node.RescueAll(p.ctx, "", lost, lostAreOff)
		must(t, err)
		if got, err := p.node.Rescue(p.ctx, acme, "", lost, lostAreOff); err != nil || !got.TokensRevoked {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

func TestARescueReadsTheBackupBesideADamagedCopyThatIsSetAside(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		p, emptied := w.running(w.machines[0]), w.machines[1:]
		group := p.create("acme")
		p.write("acme")
		w.settle()
		w.kill(emptied...)
		for _, m := range emptied {
			<-m.last.ended
			w.locked(func() { w.format(m) })
		}
		w.locked(func() {
			p.replicas[group].damaged, p.replicas[group].term = true, 2 // the backup ends in term 1
			w.setAside(p.machine, p.replicas[group], retirement)
		})
		w.start(emptied...)
		time.Sleep(time.Minute)
		_, err := p.node.RescueAll(p.ctx, "", nil, lostAreOff) // Flotilla's own
		must(t, err)
		for _, m := range w.machines {
			w.running(m).node.UseArchive(fullArchive{})
		}
		_, err = p.node.Rescue(p.ctx, acme, "", nil, lostAreOff)
		if !errors.Is(err, cluster.ErrRefused) || !strings.Contains(err.Error(), "--without-damaged") {
			t.Fatalf("the damaged copy is further than the backup, and a rescue gives %v", err)
		}
		_, err = p.node.Rescue(p.ctx, acme, "", nil, lostAreOff, rescue.WithoutDamaged)
		must(t, err)
	})
}
