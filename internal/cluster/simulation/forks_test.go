package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

func TestTheTopologyLeapsAfterAStartBesideASilentKeeper(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		for _, silent := range []bool{false, true} {
			w.settle()
			m, before := w.machines[0], w.topology().Version
			w.kill(m)
			w.locked(func() { m.keeperWasSilent = silent })
			w.start(m)
			time.Sleep(10 * time.Second)
			if leap := w.topology().Version - before; (leap > 100_000) != silent {
				t.Errorf("a keeper was silent: %v, and the version has risen by %d", silent, leap)
			}
		}
	})
}

func TestTheFirstChangeAfterAStartLeapsIfAMemberIsAway(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		w.kill(w.machines[:2]...)
		w.start(w.machines[0])
		time.Sleep(10 * time.Second)
		p := w.running(w.machines[0])
		for change := range uint64(3) {
			if leaps := len(w.topology().Leaps); leaps != min(int(change), 1) {
				t.Errorf("%d leaps after %d changes", leaps, change)
			}
			must(t, p.node.Fleet().Amend(p.ctx, func(t *topology.Topology) error { t.Migrations = change + 1; return nil }))
		}
	})
}

// Nobody whom the blank machine reaches knows of the removal.
func TestABlankMachineThatWasTakenForARemovedNodeJoinsAnew(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		simulate(t, 1, 4, func(w *world) {
			added := w.add(2)
			seed, m := added[0], added[1]
			w.settle()
			w.kill(m)
			time.Sleep(2 * deadAfter)
			w.cut(1, seed, m)
			p, old := w.running(w.machines[0]), w.topology().Node(m.name).Joined
			w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, m.name, nil) })
			w.locked(func() {
				w.seed = seed
				w.format(m)
			})
			w.start(m)
			if time.Sleep(20 * time.Second); w.running(m).node.Fleet().View() == nil {
				t.Fatal("it was not let in")
			}
			if restarts {
				w.kill(m)
				w.start(m)
			}
			w.cut(0, seed, m)
			time.Sleep(time.Minute)
			if n := w.topology().Node(m.name); n.State != topology.Active || n.Joined == old {
				t.Fatalf("it is listed as %+v", n)
			}
			w.awaitReady(w.machines)
		})
	}
}

// abandon has a machine return from a history that its groups have gone on without. In that one each took more
// writes than it ever will, in a later term, and some were deleted.
func (w *world) abandon(m *machine) {
	w.kill(m)
	w.locked(func() {
		for _, id := range slices.Sorted(maps.Keys(m.replicas)) {
			r := m.replicas[id]
			r.group.forked = true
			other := &group{w: w, id: id, forked: true, log: slices.Clone(r.group.log[:r.applied])}
			r.config.Terms = []membership.TermStart{{Index: uint64(r.applied + 1), Before: r.term, Term: r.term + 1000}}
			other.log = append(other.log, slices.Repeat([][]byte{[]byte("abandoned")}, 1000)...)
			r.group, r.applied, r.term = other, len(other.log), r.term+1000
			r.config.Deleted = !r.config.System() && w.rand.IntN(3) == 0
			w.setAside(m, r, datadir.Forked)
		}
		m.incarnation = w.rand.Uint64()
	})
	w.start(m)
}

// Two disks of three are lost twice over. The third has, or has not, a copy of everything from another history.
func TestTwoRescuesKeepTheLivingHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		simulate(t, seed, 3, func(w *world) {
			names, writes := w.fill(6), 0
			writeAll := func() {
				for _, name := range names {
					if status := w.any().write(name); status != database.OK {
						t.Fatalf("seed %d: a write to %s got %v", seed, name, status)
					}
				}
				writes++
			}
			w.settle()
			for round := range 2 {
				survivor := w.machines[int(seed/2)*round]
				if seed%2 == 0 || round == 1 {
					w.abandon(survivor)
				}
				time.Sleep(2 * time.Minute)
				writeAll()
				lost := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == survivor })
				w.kill(lost...)
				for _, m := range lost {
					w.locked(func() { w.format(m) })
				}
				w.start(lost...)
				time.Sleep(10 * time.Second)
				w.eventually("everything is rescued", func() error { return w.rescueAllVia(w.running(survivor), nil) })
				time.Sleep(2 * time.Minute)
				writeAll()
				for _, name := range names {
					p := w.running(survivor)
					r, err := p.node.Lookup(p.ctx, name)
					must(t, err)
					log := read(p, func() [][]byte { return slices.Clone(w.groups[r.Group].log) })
					if has := len(slices.DeleteFunc(log, func(entry []byte) bool { return entry == nil })); has != writes {
						t.Fatalf("seed %d: after rescue %d, %s has %d writes, not %d", seed, round+1, name, has, writes)
					}
				}
			}
		})
	}
}
