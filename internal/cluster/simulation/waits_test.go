package simulation

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// awaitLost kills the last machine, and has the first wait for its disk.
func (w *world) awaitLost() (lost []string, volume topology.Identity) {
	m := w.machines[len(w.machines)-1]
	w.kill(m)
	time.Sleep(5 * time.Second)
	w.locked(func() {
		volume = topology.Identity{Node: m.name, Incarnation: m.incarnation}
		w.machines[0].awaited = []multiraft.PeerDisk{multiraft.PeerDisk(volume)}
	})
	return []string{m.name}, volume
}

var waysToEndAWait = map[string]func(p *process, lost []string) error{
	"rescue": func(p *process, lost []string) error {
		_, err := p.node.RescueAll(p.ctx, "", lost)
		return err
	},
	"removal": func(p *process, lost []string) error { return p.node.Remove(p.ctx, lost[0], lost) },
}

func TestNoWaitEndsUntilEveryDiskHasTheRevocation(t *testing.T) {
	t.Parallel()
	for way, end := range waysToEndAWait {
		simulate(t, 1, 5, func(w *world) {
			p, failing := w.running(w.machines[0]), w.machines[2].fs.(*disk.Mem)
			cutoff := p.cutoffOf(p.create("acme"))
			w.settle()
			lost, volume := w.awaitLost()
			failing.SetFault(func(disk.Op, string) error { return syscall.EIO })
			err := end(p, lost)
			if err == nil || w.topology().Disowns(volume) ||
				read(p, func() bool { return w.byName[lost[0]].retired }) {
				t.Errorf("a %s has given the disk up, though a node could record nothing: %v", way, err)
			}
			failing.SetFault(nil)

			must(t, end(p, lost))
			floor, err := p.node.TokenEpoch(p.ctx, "acme")
			if must(t, err); floor <= cutoff {
				t.Errorf("a %s has revoked no token", way)
			}
			for _, m := range w.machines[:4] {
				r, err := record.Read(m.fs, m.name, slog.New(slog.DiscardHandler))
				if must(t, err); r.Topology.Floor != floor || r.Topology.Rescues == 0 {
					t.Errorf("after a %s, %s would forget it in a crash", way, m.name)
				}
			}
		})
	}
}

// The rescue gets no further than the nodes' own records.
func TestARevocationOfAllTokensOutlivesItsRescue(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.running(w.machines[0])
		cutoff := p.cutoffOf(p.create("acme"))
		w.settle()
		lost, _ := w.awaitLost()
		w.locked(func() { w.detains = func(path string) bool { return strings.HasSuffix(path, "/disown") } })
		rescued := background(func() error { return waysToEndAWait["rescue"](p, lost) })
		time.Sleep(500 * time.Millisecond)
		w.restartSome(true, w.machines[:4])
		if rescued() == nil {
			t.Fatal("the rescue was not cut short")
		}
		floor := w.running(w.machines[0]).revoked.Floor()
		w.start(w.machines[4])
		w.awaitReady(w.add(1))
		time.Sleep(time.Minute)
		for _, m := range w.machines {
			if got := w.running(m).revoked.Floor(); got != floor || got <= cutoff {
				t.Errorf("%s has the floor %d, not %d, for the cut-off %d", m.name, got, floor, cutoff)
			}
		}
	})
}

// One node remembers a deletion that the directory and a majority of the replicas lack.
func TestTheEndOfAWaitBringsNoRememberedDeletionBack(t *testing.T) {
	t.Parallel()
	for way, end := range waysToEndAWait {
		simulate(t, 1, 5, func(w *world) {
			p, witness := w.running(w.machines[0]), w.machines[1]
			group := p.create("acme")
			p.create("other")
			w.settle()
			must(t, record.WriteDeletions(witness.fs, []record.Deletion{{Group: group}}))
			w.restartSome(false, []*machine{witness})
			lost, _ := w.awaitLost()
			must(t, end(p, lost))
			time.Sleep(10 * time.Second)
			if acme, other := p.write("acme"), p.write("other"); acme != database.NoGroup ||
				other != database.OK {
				t.Errorf("after a %s, a write to the deleted database got %v, and to another %v", way, acme,
					other)
			}
			if time.Sleep(time.Minute); len(w.topology().Recalling) > 0 && way == "rescue" {
				t.Errorf("%v never finish", w.topology().Recalling)
			}
		})
	}
}

// The same, but a client writes as soon as the rescue has answered. The janitor's next round may
// be sooner, so there are several tries.
func TestADeletedDatabaseTakesNoWriteJustAfterTheEndOfAWait(t *testing.T) {
	t.Parallel()
	var broken error
	for try := 0; try < 20 && broken == nil; try++ {
		simulate(t, 1, 5, func(w *world) {
			p, witness := w.running(w.machines[0]), w.machines[1]
			group := p.create("acme")
			w.settle()
			must(t, record.WriteDeletions(witness.fs, []record.Deletion{{Group: group}}))
			w.restartSome(false, []*machine{witness})
			lost, _ := w.awaitLost()
			must(t, waysToEndAWait["rescue"](p, lost))
			if p.write("acme") == database.OK {
				broken = errors.New("a database took a write although a node remembers its deletion")
			}
		})
	}
	knownbug.Expect(t, "revived-database-serves-for-some-seconds", broken)
}

// New tokens are refused for as long as the lost node may have a database that the directory forgot.
func TestARepeatFinishesARescueThatHasEndedAWait(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.running(w.machines[0])
		p.create("acme")
		w.settle()
		lost, volume := w.awaitLost()
		w.locked(func() { w.detains = func(path string) bool { return strings.HasSuffix(path, "/disown") } })
		if waysToEndAWait["rescue"](p, lost) == nil {
			t.Fatal("the rescue was not cut short")
		}
		w.locked(func() { w.detains, p.awaited = nil, nil })
		must(t, waysToEndAWait["rescue"](p, lost))
		if _, err := p.node.TokenEpoch(p.ctx, "acme"); err != nil || !w.topology().Disowns(volume) {
			t.Errorf("the lost node is still counted on: %v", err)
		}
	})
}

func TestANodeThatHasJustStartedCountsAsWaiting(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.running(w.machines[0])
		lost, _ := w.awaitLost()
		w.locked(func() { p.asksUntil = time.Now().Add(1500 * time.Millisecond) })
		if must(t, waysToEndAWait["removal"](p, lost)); p.revoked.Floor() == 0 {
			t.Error("the disk is given up, and no token revoked")
		}
	})
}

// The directory and a majority of a database's replicas lack its deletion, and the name's next database
// has so many replicas left.
func TestTheEndOfAWaitLeavesANameToItsLaterDatabase(t *testing.T) {
	t.Parallel()
	for _, left := range []int{3, 1} {
		simulate(t, 1, 5, func(w *world) {
			p := w.running(w.machines[0])
			first := p.create("acme")
			w.settle()
			lost, _ := w.awaitLost()
			later, config := first+1, multiraft.Config{Name: "acme"}
			config.Settings.NotBefore = p.cutoffOf(first) + 1
			for i, m := range w.machines[1:4] {
				config.Members = append(config.Members,
					multiraft.Member{Replica: uint64(i + 1), Node: m.name, Incarnation: m.incarnation})
			}
			for i := range config.Members[left:] {
				config.Members[left+i].Incarnation++ // a disk that has been replaced
			}
			for _, m := range w.machines[1 : 1+left] {
				must(t, w.running(m).Found(p.ctx, later, config, nil, true))
				must(t, w.running(m).Publish(p.ctx, later))
			}
			for after := "-"; after != ""; {
				page, err := p.node.RescueAll(p.ctx, after, lost)
				must(t, err)
				after = page.Next
			}
			time.Sleep(time.Minute)
			db, err := p.node.Identify(p.ctx, "acme")
			if must(t, err); db.ID != later || p.write("acme") != database.OK {
				t.Errorf("with %d replicas left, the later database has lost its name", left)
			}
			if epoch, err := p.node.TokenEpoch(p.ctx, "acme"); err != nil || epoch <= p.revoked.Floor() {
				t.Errorf("with %d replicas left, its tokens would open the earlier one: %v", left, err)
			}
		})
	}
}

// A node is down, perhaps to be restored, while a tenant's rescue would give up disks that it then waits for.
func TestNoRescueEndsAWaitBeforeItBegins(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		names := w.fill(20)
		w.settle()
		top := w.topology()
		for _, name := range names {
			r, err := w.any().node.Lookup(w.t.Context(), name)
			must(t, err)
			lost, systems := r.Nodes[1:], topology.Union(top.Root.Nodes, top.ShardFor(name).Nodes)
			i := slices.IndexFunc(w.machines, func(m *machine) bool {
				return !slices.Contains(systems, m.name) && !slices.Contains(r.Nodes, m.name)
			})
			if i < 0 {
				continue
			}
			p, down, witness := w.running(w.byName[r.Nodes[0]]), w.machines[i], w.byName[lost[0]]
			w.kill(down, witness, w.byName[lost[1]])
			time.Sleep(10 * time.Second)
			volume := topology.Identity{Node: witness.name, Incarnation: witness.incarnation}
			_, err = p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", lost)
			if !errors.Is(err, outcome.ErrRefused) || !strings.Contains(err.Error(), "--lost "+down.name) ||
				w.topology().Disowns(volume) {
				t.Fatalf("a disk was given up without asking %s: %v", down.name, err)
			}
			w.locked(func() { down.awaited = []multiraft.PeerDisk{multiraft.PeerDisk(volume)} })
			w.start(down)
			time.Sleep(10 * time.Second)
			_, err = p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", lost)
			if must(t, err); w.running(down).revoked.Floor() == 0 {
				t.Error("the disk that a node waits for is given up, and no token revoked")
			}
			return
		}
		t.Fatal("no database leaves a node to spare")
	})
}

// The same node runs on an empty directory during the rescue, and then gets its volume back.
func TestNoRescueEndsTheWaitOfAVolumeThatIsAway(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		names := w.fill(20)
		w.settle()
		top := w.topology()
		for _, name := range names {
			r, err := w.any().node.Lookup(w.t.Context(), name)
			must(t, err)
			lost, systems := r.Nodes[1:], topology.Union(top.Root.Nodes, top.ShardFor(name).Nodes)
			i := slices.IndexFunc(w.machines, func(m *machine) bool {
				return !slices.Contains(systems, m.name) && !slices.Contains(r.Nodes, m.name)
			})
			if i < 0 {
				continue
			}
			p, m, witness := w.running(w.byName[r.Nodes[0]]), w.machines[i], w.byName[lost[0]]
			w.kill(m, witness, w.byName[lost[1]])
			<-m.last.ended
			fs, of, incarnation, replicas := m.fs, m.cluster, m.incarnation, m.replicas
			w.locked(func() { w.format(m) })
			w.start(m)
			time.Sleep(10 * time.Second)
			_, err = p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", lost)
			w.kill(m)
			<-m.last.ended
			volume := topology.Identity{Node: witness.name, Incarnation: witness.incarnation}
			w.locked(func() {
				m.fs, m.cluster, m.incarnation, m.replicas = fs, of, incarnation, replicas
				m.awaited = []multiraft.PeerDisk{multiraft.PeerDisk(volume)}
			})
			w.start(m)
			time.Sleep(10 * time.Second)
			var broken error
			if top = w.topology(); err == nil && top.Disowns(volume) && w.running(m).revoked.Floor() == 0 &&
				!top.Disowns(topology.Identity{Node: m.name, Incarnation: incarnation}) {
				broken = errors.New("the disk that a volume waits for is given up, and no token revoked")
			}
			knownbug.Expect(t, "restored-volume-is-away-during-a-rescue", broken)
			return
		}
		t.Fatal("no database leaves a node to spare")
	})
}
