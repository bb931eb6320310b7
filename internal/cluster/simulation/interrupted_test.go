package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A power cut that takes most nodes for good may take the survivors for a while.
func TestADeletionIsOnEveryDiskWhenItIsAnswered(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		for i := range 3 {
			name := fmt.Sprint("db-", i)
			group := p.create(name)
			must(t, p.node.Delete(p.ctx, cluster.Ref{Name: name}))
			for _, m := range w.machines {
				saved, err := record.ReadDeletions(m.fs)
				if !slices.ContainsFunc(saved, func(d record.Deletion) bool { return d.Group == group }) {
					t.Errorf("%s would forget the deletion of %s: %v", m.name, name, err)
				}
			}
		}
	})
}

func TestADeletionIsRecordedDespiteADiskFault(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, full, failing := w.any(), w.machines[0].fs.(*disk.Mem), w.machines[1].fs.(*disk.Mem)
		group := p.create("acme")
		check := func(what string, fs disk.FS) {
			if saved, err := record.ReadDeletions(fs); len(saved) != 1 || saved[0].Group != group {
				t.Errorf("the disk that %s has %v: %v", what, saved, err)
			}
		}
		full.SetCapacity(0)
		failing.SetFault(func(_ disk.Op, path string) error {
			if path == record.DeletionsFile {
				return syscall.EIO
			}
			return nil
		})
		must(t, p.node.Delete(p.ctx, acme))
		check("is full", full)
		time.Sleep(time.Minute) // until nobody tells of it any more
		failing.SetFault(nil)
		time.Sleep(2 * time.Second)
		check("failed for a while", failing)
	})
}

// replaceMachine adds a node, removes it, and has a blank one join under its name. It returns the
// record that the removed one had.
func (w *world) replaceMachine() (m *machine, old []byte) {
	m = w.add(1)[0]
	w.settle()
	w.kill(m)
	<-m.last.ended
	old, err := disk.ReadFile(m.fs, record.File)
	must(w.t, err)
	p := w.running(w.machines[0])
	w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, m.name, nil) })
	w.locked(func() { w.format(m) })
	w.start(m)
	w.awaitReady(w.machines)
	return m, old
}

func TestARemovedMachineDoesNotTakeItsNameBack(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		m, old := w.replaceMachine()
		w.kill(m)
		<-m.last.ended
		w.locked(func() { w.format(m) })
		must(t, disk.WriteFile(m.fs, record.File, old))
		for range 2 { // what it learns must not make the next start pass for the new node's
			w.start(m)
			time.Sleep(10 * time.Second)
			select {
			case <-m.last.ended:
			default:
				t.Error("it runs as the node that was given its name")
			}
			w.kill(m)
		}
	})
}

// It keeps its old view, and finishes the requests that it has taken.
func TestARemovedMachineDoesNotOverwriteTheTopology(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		m, old := w.replaceMachine()
		w.kill(m)
		<-m.last.ended
		time.Sleep(time.Minute)
		w.locked(func() { w.format(m) })
		must(t, disk.WriteFile(m.fs, record.File, old))
		before := w.topology().Version
		w.cut(1, m)
		w.start(m)
		time.Sleep(5 * time.Second)
		removed, p := w.running(m), w.running(w.machines[0])
		w.cut(0, m)
		err := removed.node.Fleet().Amend(removed.ctx, func(top *topology.Topology) error {
			if top.Migrations++; top.Version < before {
				t.Errorf("it edits version %d", top.Version)
			}
			return nil
		})
		if after, _ := p.node.Fleet().ReadRoot(p.ctx); err == nil || after < before {
			t.Errorf("the root has gone from version %d to %d: %v", before, after, err)
		}
	})
}

// Its name is another's, which is down, and the news of that is slow to reach it.
func TestARemovedMachineIsSentNoReplica(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		m, old := w.replaceMachine()
		w.settle()
		w.placeOn(w.any().create("acme"), m.name, w.machines[0].name, w.machines[1].name)
		w.kill(m)
		<-m.last.ended
		w.locked(func() {
			w.format(m)
			w.detains = func(path string) bool { return strings.HasSuffix(path, "/topology") }
		})
		must(t, disk.WriteFile(m.fs, record.File, old))
		w.slowSQL.Store(new(func(body []byte) time.Duration {
			if bytes.Contains(body, []byte("FROM topology")) {
				return 20 * time.Second
			}
			return 0
		}))
		w.start(m)
		time.Sleep(15 * time.Second)
		w.locked(func() {
			if w.detains = nil; len(m.replicas) > 0 {
				t.Errorf("it has been sent %d", len(m.replicas))
			}
		})
		w.slowSQL.Store(nil)
		w.kill(m)
		time.Sleep(time.Minute) // for the calls that were held up
	})
}

// The one seed that it reaches has missed the removal.
func TestABlankMachineIsNotTakenForTheRemovedNode(t *testing.T) {
	t.Parallel()
	for name, rootAnswers := range map[string]bool{"the root knows": true, "a cell mate knows": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 3, func(w *world) {
				added := w.add(3)
				seed, mate, m := added[0], added[1], added[2]
				w.settle()
				w.kill(m)
				time.Sleep(2 * deadAfter)
				w.locked(func() {
					w.seed = seed
					w.loses = func(from, to *machine) bool {
						if from == m || to == m {
							return from != m || to != seed && (to != mate || rootAnswers)
						}
						return from == seed || to == seed
					}
				})
				p, old := w.running(w.machines[0]), w.topology().Node(m.name).Joined
				w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, m.name, nil) })
				must(t, p.node.Fleet().Spread(p.ctx, []string{mate.name}))
				if !rootAnswers {
					w.slowSQL.Store(new(func([]byte) time.Duration { return 3 * time.Second }))
				}
				w.locked(func() { w.format(m) })
				w.start(m)
				time.Sleep(20 * time.Second)
				w.slowSQL.Store(nil)
				w.locked(func() { w.loses = nil })
				w.awaitReady(w.machines)
				time.Sleep(time.Minute)
				if n := w.topology().Node(m.name); n.State != topology.Active || n.Joined == old {
					t.Errorf("it is listed as %+v", n)
				}
			})
		})
	}
}

// It never had a replica of the database, or of its shard.
func TestARescueWaitsForANodeThatMayRememberADeletion(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 6, func(w *world) {
		w.settle()
		stale, witness, lost := w.survivors("acme")
		p := w.running(witness)
		w.placeOn(p.create("acme"), stale.name, lost[0], lost[1])
		w.kill(stale)
		time.Sleep(time.Second)
		must(t, p.node.Delete(p.ctx, acme))
		w.kill(witness)
		w.killNamed(lost)
		w.start(stale)
		time.Sleep(10 * time.Second)
		if err := w.rescueAll(lost); err == nil || !strings.Contains(err.Error(), "--lost "+witness.name) {
			t.Errorf("while the witness is down: %v", err)
		}
		w.start(witness)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		if status := w.any().write("acme"); status != database.NoGroup {
			t.Errorf("a write to a deleted database got %v", status)
		}
	})
}

// Only that node would name the database, so the rebuilt shard would never list it.
func TestNoShardIsRebuiltWithoutANodeThatFallsSilent(t *testing.T) {
	t.Parallel()
	for missed := range 12 {
		simulate(t, 1, 9, func(w *world) {
			n := w.loseNamesakes(true, func(*process) {})
			p, calls := w.running(n.stale), 0
			if _, err := p.node.Rescue(p.ctx, cluster.Ref{Name: topology.RootName}, "", n.lost, lostAreOff); err != nil &&
				!strings.Contains(err.Error(), "needs no rescue") {
				t.Fatal(err)
			}
			w.locked(func() {
				w.loses = func(from, to *machine) bool {
					if from == n.stale && to == n.other {
						calls++
						return calls > missed
					}
					return false
				}
			})
			p.node.RescueAll(p.ctx, "", n.lost, lostAreOff)
			n.requireLive()
		})
	}
}

// It holds nothing, so it is drained at once, while its disk keeps it from following the topology.
func TestADrainedNodeWithASlowDiskCanFinishItsRequests(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		m := w.add(1)[0]
		w.settle()
		p, leaver := w.running(w.machines[0]), w.running(m)
		synced := make(chan struct{})
		defer close(synced)
		m.fs.(*disk.Mem).SetFault(func(op disk.Op, _ string) error {
			if op == disk.OpSync {
				<-synced
			}
			return nil
		})
		fleet := p.node.Fleet()
		must(t, fleet.Amend(p.ctx, func(t *topology.Topology) error { t.Migrations++; return nil }))
		must(t, fleet.Spread(p.ctx, []string{m.name}))
		time.Sleep(100 * time.Millisecond)

		must(t, p.node.Drain(p.ctx, m.name))
		must(t, p.node.Remove(p.ctx, m.name, nil))
		if !read(p, func() bool { return leaver.meets(p) }) {
			t.Error("it has fallen silent")
		}
	})
}
