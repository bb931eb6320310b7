package simulation

import (
	"bytes"
	"errors"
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
	"github.com/flotilla-db/flotilla/internal/multiraft"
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

// A node that runs without its volume may have the only copy of writes that the waiting one lacks.
func TestARefusedRescueGivesUpNoAwaitedDisk(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p, silent := w.running(w.machines[0]), w.machines[2]
		p.create("acme")
		w.settle()
		volume := topology.Identity{Node: w.machines[1].name, Incarnation: 1}
		w.locked(func() { p.awaited = []multiraft.PeerDisk{multiraft.PeerDisk(volume)} })
		refused := func(what string, err error) {
			if gone := w.topology().Disowns(volume); err == nil || gone {
				t.Errorf("a rescue of %s got %v, and the disk is given up: %v", what, err, gone)
			}
		}
		for _, name := range []string{"typo", "acme", topology.RootName} {
			_, err := p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", nil)
			refused(name, err)
		}
		w.kill(silent)
		time.Sleep(10 * time.Second)
		_, err := p.node.RescueAll(p.ctx, "", nil)
		refused("everything", err)

		w.start(silent)
		w.settle()
		_, err = p.node.RescueAll(p.ctx, "", nil)
		if must(t, err); !w.topology().Disowns(volume) {
			t.Error("a rescue of everything has not ended the wait")
		}
	})
}

// Without the waiting node the root has no majority, and nothing could be looked up or recorded.
func TestARescueOfOneDatabaseEndsAWaitThatStopsTheRoot(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, lost := w.running(w.machines[0]), w.killAllBut(w.machines[:3])
		time.Sleep(10 * time.Second)
		volume := topology.Identity{Node: lost[0], Incarnation: 1}
		w.locked(func() { p.awaited = []multiraft.PeerDisk{multiraft.PeerDisk(volume)} })
		_, err := p.node.Rescue(p.ctx, acme, "", lost)
		if !w.topology().Disowns(volume) {
			t.Errorf("the wait goes on: %v", err)
		}
	})
}

// The root takes no record of its last rescue for as long as it waits.
func TestAnUnrecordedRescueOfTheRootDoesNotKeepAWaitFromEnding(t *testing.T) {
	t.Parallel()
	for _, all := range []bool{false, true} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			p := w.running(w.machines[0])
			must(t, p.node.Fleet().Amend(p.ctx, func(t *topology.Topology) error {
				t.RootRescues++
				return nil
			}))
			lost := w.killAllBut(w.machines[:3])
			time.Sleep(10 * time.Second)
			volume := topology.Identity{Node: lost[0], Incarnation: w.byName[lost[0]].incarnation}
			w.locked(func() { p.awaited = []multiraft.PeerDisk{multiraft.PeerDisk(volume)} })
			w.slowSQL.Store(new(func(body []byte) (delay time.Duration) {
				w.locked(func() {
					if bytes.Contains(body, []byte("UPDATE topology")) && !w.byName[volume.Node].retired {
						delay = time.Minute
					}
				})
				return delay
			}))
			var err error
			if all {
				_, err = p.node.RescueAll(p.ctx, "", lost)
			} else {
				_, err = p.node.Rescue(p.ctx, acme, "", lost)
			}
			if top := w.topology(); !top.Disowns(volume) || top.RootRescues != 0 || top.Rescues != 3 {
				// The end of a wait is counted before it and after it.
				t.Errorf("with all=%v, %v are given up and %d rescues counted: %v", all, top.Disowned,
					top.Rescues, err)
			}
			w.slowSQL.Store(nil)
			time.Sleep(time.Minute) // for the statements that are held up
		})
	}
}

// The root can record its own rescue only afterwards, and by then it needs none.
func TestARescueOfTheRootThatIsCutShortIsRecordedByTheNext(t *testing.T) {
	t.Parallel()
	cutRescueOfTheRootShort(t, 0)
}

// The survivor has heard of an earlier rescue, but its replica is from before that.
func TestARescueOfTheRootIsRecordedThoughItsCountIsNotNew(t *testing.T) {
	t.Parallel()
	cutRescueOfTheRootShort(t, 1)
}

func cutRescueOfTheRootShort(t *testing.T, recorded uint64) {
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		must(t, p.node.Fleet().Amend(p.ctx, func(t *topology.Topology) error {
			t.RootRescues = recorded
			return nil
		}))
		time.Sleep(5 * time.Second)
		m, root := w.machines[0], cluster.Ref{Name: topology.RootName}
		group, lost := w.topology().Root.Group, w.killAllBut(w.machines[:2])
		time.Sleep(5 * time.Second)
		w.slowSQL.Store(new(func(body []byte) time.Duration {
			if bytes.Contains(body, []byte("UPDATE topology")) {
				return 5 * time.Second
			}
			return 0
		}))
		rescue := func() error {
			p := w.running(m)
			_, err := p.node.Rescue(p.ctx, root, m.name, lost)
			return err
		}
		first := background(rescue)
		for w.config(group).Rescue.Count == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		w.kill(m)
		if w.slowSQL.Store(nil); first() == nil {
			t.Fatal("the rescue was not cut short")
		}
		w.start(m)
		time.Sleep(10 * time.Second)
		for i := range 2 {
			err := rescue()
			if (err == nil) != (i == 0) {
				t.Errorf("only the repeat that finishes it should succeed, but number %d got %v", i, err)
			}
			if top := w.topology(); top.Rescues != 1 || len(top.Disowned) != len(lost) {
				t.Errorf("%d rescues are counted, and %v given up: %v", top.Rescues, top.Disowned, err)
			}
		}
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

// rescueFirstPage loses the rest of a shard's nodes, and gets no further than the directory.
func (w *world) rescueFirstPage(stale *machine, lost []string) *process {
	w.killNamed(lost)
	w.start(stale)
	time.Sleep(time.Second)
	p := w.running(stale)
	page, err := p.node.RescueAll(p.ctx, "", lost)
	if err != nil || page.Next == "" {
		w.t.Fatalf("%+v: %v", page, err)
	}
	return p
}

// It has long found its own databases listed, and never had a replica of this one.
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
		p = w.rescueFirstPage(stale, lost)
		w.seed = stale
		w.add(2) // so that the directory can do without the witness
		time.Sleep(time.Minute)
		w.kill(witness)
		time.Sleep(10 * time.Second)
		if _, err := p.node.Rescue(p.ctx, acme, "", lost); err == nil ||
			!strings.Contains(err.Error(), "--lost "+witness.name) {
			t.Errorf("while the witness is down: %v", err)
		}
		w.start(witness)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost, stale) })
		if status := p.write("acme"); status != database.NoGroup {
			t.Errorf("a write to a deleted database got %v", status)
		}
	})
}

// Only that node would name the database, so nothing else on the page is left unrescued.
func TestARescueOfEverythingFailsWhileANodeMayHaveAForgottenDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, silent := w.running(w.machines[0]), w.machines[1]
		w.kill(silent)
		time.Sleep(10 * time.Second)
		_, err := p.node.RescueAll(p.ctx, "-", nil)
		must(t, err)
		must(t, p.node.Fleet().Amend(p.ctx, func(t *topology.Topology) error {
			t.CountRescue()
			return nil
		}))
		if page, err := p.node.RescueAll(p.ctx, "-", nil); !errors.Is(err, cluster.ErrRefused) {
			t.Errorf("it reports %+v: %v", page, err)
		}
		_, err = p.node.RescueAll(p.ctx, "-", []string{silent.name})
		must(t, err)
	})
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
