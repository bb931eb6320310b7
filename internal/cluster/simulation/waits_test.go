package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A restoration is a cluster of three. One node has missed a change to acme, one has been restored from
// before it and waits, and the third is lost.
type restoration struct {
	*world
	stale, restored *machine
	lost            []string
	group           uint64
	epoch           int64
}

func (w *world) restore(change func(*process)) restoration {
	x := restoration{world: w, stale: w.machines[0], restored: w.machines[1], lost: []string{w.machines[2].name}}
	p := w.running(w.machines[2])
	x.group = p.create("acme")
	x.epoch = p.cutoffOf(x.group)
	p.create("other")
	w.settle()
	w.kill(x.stale)
	time.Sleep(5 * time.Second)
	copied := map[uint64]*replica{}
	w.locked(func() {
		for id, r := range x.restored.replicas {
			copied[id] = new(*r)
		}
	})
	change(p)
	w.kill(x.restored, p.machine)
	<-x.restored.last.ended
	w.locked(func() {
		must(w.t, x.restored.fs.RemoveAll(record.DeletionsFile))
		x.restored.replicas = copied
		x.restored.awaited = []multiraft.PeerDisk{{Node: p.name, Incarnation: p.incarnation}}
	})
	return x
}

func (x restoration) startBoth() *process {
	x.start(x.stale, x.restored)
	time.Sleep(5 * time.Second)
	return x.running(x.stale)
}

func (w *world) waits(m *machine) (waits bool) {
	w.locked(func() { waits = len(m.awaited) > 0 && !m.retired })
	return waits
}

func TestARescueRetiresAWaitingNodeAndKeepsRevocations(t *testing.T) {
	t.Parallel()
	for _, throughIt := range []bool{false, true} {
		simulate(t, 1, 3, func(w *world) {
			var revoked int64
			x := w.restore(func(p *process) {
				must(t, p.node.Revoke(p.ctx, acme))
				revoked, _ = p.node.TokenEpoch(p.ctx, "acme")
			})
			p, old := x.startBoth(), topology.Identity{Node: x.restored.name, Incarnation: x.restored.incarnation}
			if throughIt {
				if err := w.rescueAllVia(w.running(x.restored), x.lost); !errors.Is(err, cluster.ErrRestarting) {
					t.Fatal(err)
				}
				time.Sleep(5 * time.Second)
				p = w.running(x.restored)
			}
			must(t, w.rescueAllVia(p, x.lost))
			epoch, err := p.node.TokenEpoch(p.ctx, "acme")
			if must(t, err); epoch == x.epoch || epoch == revoked {
				t.Error("an earlier token opens it")
			}
			if !w.topology().Disowns(old) || w.topology().Floor != 0 || p.write("acme") != database.OK {
				t.Errorf("the disk that waited is given up: %v", w.topology().Disowns(old))
			}
		})
	}
}

// Its command repeats the call as soon as that node is back, and must then find the others too.
func TestTheNodeThatServesARescueRetiresLast(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		x := w.restore(func(*process) {})
		w.locked(func() { x.stale.awaited, x.restored.startsIn = x.restored.awaited, 10*time.Second })
		if err := w.rescueAllVia(x.startBoth(), x.lost); !errors.Is(err, cluster.ErrRestarting) {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		if err := w.rescueAllVia(w.running(x.stale), x.lost); err != nil {
			t.Error(err)
		}
		time.Sleep(10 * time.Second)
	})
}

// Until it knows whether it must wait, its peers take it for down.
func TestANodeThatIsStartingIsNotTakenForSilent(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		x := w.restore(func(*process) {})
		p := x.startBoth()
		w.locked(func() { x.restored.asksUntil = time.Now().Add(1500 * time.Millisecond) })
		must(t, w.rescueAllVia(p, x.lost))
	})
}

// One node remembers a deletion that the directory and a majority of the replicas lack.
func TestADeletedDatabaseTakesNoWriteJustAfterARescueBesideAWait(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		x := w.restore(func(p *process) { must(t, p.node.Delete(p.ctx, acme)) })
		must(t, record.WriteDeletions(x.stale.fs, []record.Deletion{{Group: x.group}}))
		p, done := x.startBoth(), make(chan struct{})
		written := background(func() error {
			for ; ; time.Sleep(time.Millisecond) {
				select {
				case <-done:
					return nil
				default:
				}
				if p.write("acme") == database.OK {
					return errors.New("it took a write although a node remembers its deletion")
				}
			}
		})
		must(t, w.rescueAllVia(p, x.lost))
		if acme, other := p.write("acme"), p.write("other"); acme != database.NoGroup || other != database.OK {
			t.Errorf("a write to the deleted database got %v, and to another %v", acme, other)
		}
		close(done)
		must(t, written())
	})
}

// The node may not have been restored at all, and then its confirmation loses nothing.
func TestNoNodeIsRetiredByARescueThatIsRefused(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		x := w.restore(func(*process) {})
		w.locked(func() { x.restored.asksUntil = time.Now().Add(6 * time.Second) }) // it has yet to say so
		p := x.startBoth()
		refused := func(what string, err error, advice string) {
			if time.Sleep(time.Second); !errors.Is(err, cluster.ErrRefused) ||
				!strings.Contains(err.Error(), advice) || !w.waits(x.restored) || len(w.topology().Disowned) > 0 {
				t.Errorf("a rescue of %s got %v, and the node waits: %v", what, err, w.waits(x.restored))
			}
		}
		for _, name := range []string{"typo", "acme", topology.ShardName(0)} {
			_, err := p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", x.lost)
			refused(name, err, "node confirm "+x.restored.name)
		}
		_, err := p.node.Rescue(p.ctx, cluster.Ref{Name: topology.RootName}, "", nil)
		if all := w.rescueAllVia(p, nil); all == nil {
			t.Error("everything is rescued beside a silent node")
		}
		refused("the root", err, "--lost "+x.lost[0])

		must(t, p.node.ConfirmDisk(p.ctx, x.restored.name, false))
		time.Sleep(5 * time.Second)
		must(t, w.rescueAllVia(p, x.lost))
		if r, err := p.node.Lookup(p.ctx, "acme"); r.Group != x.group || p.cutoffOf(x.group) != x.epoch {
			t.Errorf("once it is confirmed, the name leads to %+v: %v", r, err)
		}
	})
}

func TestARemovalEndsNoWait(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, waiting, gone := w.running(w.machines[0]), w.machines[1], w.machines[4]
		w.kill(gone)
		w.locked(func() { waiting.awaited = []multiraft.PeerDisk{{Node: gone.name, Incarnation: gone.incarnation}} })
		time.Sleep(5 * time.Second)
		if err := p.node.Remove(p.ctx, gone.name, nil); !errors.Is(err, cluster.ErrRefused) {
			t.Fatalf("a node waits for it, and its removal says: %v", err)
		}
		must(t, p.node.Remove(p.ctx, gone.name, []string{gone.name}))
		if time.Sleep(time.Minute); !w.waits(waiting) {
			t.Error("the wait has ended")
		}
	})
}

// A bystander is a node of nine that has neither a database, nor its shard, nor the root.
func (w *world) bystander() (name string, nodes []string, m *machine) {
	names := w.fill(20)
	w.settle()
	top := w.topology()
	for _, name := range names {
		r, err := w.any().node.Lookup(w.t.Context(), name)
		must(w.t, err)
		busy := slices.Concat(top.Root.Nodes, top.ShardFor(name).Nodes, r.Nodes)
		for _, m := range w.machines {
			if !slices.Contains(busy, m.name) {
				return name, r.Nodes, m
			}
		}
	}
	w.t.Fatal("no database leaves a node to spare")
	return "", nil, nil
}

func TestNoDiskIsGivenUpWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		name, nodes, down := w.bystander()
		p, lost := w.running(w.byName[nodes[0]]), nodes[1:]
		w.kill(down)
		w.killNamed(lost)
		time.Sleep(10 * time.Second)
		_, err := p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", lost)
		if !errors.Is(err, cluster.ErrRefused) || !strings.Contains(err.Error(), "--lost "+down.name) ||
			len(w.topology().Disowned) > 0 {
			t.Fatalf("a disk was given up without asking %s: %v", down.name, err)
		}
		witness := w.byName[lost[0]]
		w.locked(func() { down.awaited = []multiraft.PeerDisk{{Node: witness.name, Incarnation: witness.incarnation}} })
		w.start(down)
		time.Sleep(10 * time.Second)
		_, err = p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", lost)
		if must(t, err); !w.waits(down) {
			t.Error("the rescue of another database has ended its wait")
		}
	})
}
