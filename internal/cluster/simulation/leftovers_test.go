package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// rescueLeavingACopy has a database lose its majority without losing a node, so that its rescue leaves a
// copy set aside on one of them.
func (w *world) rescueLeavingACopy(name string, keeper *machine) {
	w.t.Helper()
	p := w.running(keeper)
	r, err := p.node.Lookup(p.ctx, name)
	must(w.t, err)
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == keeper })
	w.placeOn(r.Group, keeper.name, others[0].name, others[1].name)
	w.locked(func() {
		w.setAside(keeper, keeper.replicas[r.Group], retirement)
		delete(others[1].replicas, r.Group)
	})
	_, err = p.node.Rescue(p.ctx, cluster.Ref{Name: name}, others[0].name, nil)
	must(w.t, err)
	w.eventually("it has three replicas again", w.replicated)
}

// The shard's survivors have missed all from the first rescue on. They have heard of the deletion, but that
// was of another group.
func TestACopyThatARescueLeftBehindBringsNoDeletedDatabaseBack(t *testing.T) {
	t.Parallel()
	for rescues := 1; rescues <= 2; rescues++ {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			left, shard := w.machines[3:], w.topology().ShardFor("acme").Group
			p := w.running(left[0])
			p.create("acme")
			time.Sleep(5 * time.Second)
			w.locked(func() { left[0].replicas[shard].slow, left[1].replicas[shard].slow = true, true })
			for range rescues {
				w.rescueLeavingACopy("acme", left[0])
			}
			must(t, p.node.Delete(p.ctx, acme))
			lost := w.killAllBut(left)
			time.Sleep(5 * time.Second)
			must(t, w.rescueAll(lost))
			if status := p.write("acme"); status != database.NoGroup {
				t.Errorf("after %d rescues and a deletion, a write got %v", rescues, status)
			}
		})
	}
}

// Nodes that could not be fenced serve on, and a node of another cell has a route to them. It does not
// watch them, and the part of the directory that gave it the route has not been replaced.
func TestNoOtherCellSendsCallsToNodesThatAreLost(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 14, func(w *world) {
		w.settle()
		top, name := w.topology(), ""
		for i := 0; name == "" || top.CellFor(name) != top.Root.Cell; i++ {
			name = fmt.Sprint("db-", i)
		}
		home := w.cell(top.Root.Cell)
		far := w.running(w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(home, m) })])
		group := far.create(name)
		w.settle()
		if far.write(name) != database.OK {
			t.Fatal("it takes no write")
		}
		nodes := w.config(group).Want
		via, lost := w.running(w.byName[nodes[2]]), nodes[:2]
		w.killNamed(lost)
		time.Sleep(5 * time.Second)
		_, err := via.node.Rescue(via.ctx, cluster.Ref{Name: name}, "", lost)
		must(t, err)

		w.kill(home...) // so that nobody tells the two
		before := read(far, func() int { return len(w.groups[group].log) })
		for _, node := range lost {
			w.locked(func() { w.byName[node].retired, w.unfenced = false, true })
			w.start(w.byName[node])
		}
		time.Sleep(5 * time.Second)
		if status := far.write(name); status == database.OK {
			t.Errorf("the old group has taken %d writes", read(far, func() int { return len(w.groups[group].log) })-before)
		}
	})
}

// The heir is lost once it has its rows, and the split's last commit arrives in the middle of the rescue.
func TestNoEmptyHeirTakesThePlaceOfOneWhoseSplitHasEnded(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		names := w.fill(100)
		s := w.awaitSplit()
		p := w.running(w.machines[0])
		w.killNamed(s.Heir.Nodes)
		var ended atomic.Bool
		w.slowSQL.Store(new(func(body []byte) time.Duration {
			replaces := bytes.Contains(body, []byte("UPDATE topology")) &&
				!bytes.Contains(body, fmt.Append(nil, s.Heir.Group))
			if replaces && !ended.Swap(true) {
				must(t, w.running(w.machines[1]).node.Fleet().Amend(p.ctx, func(t *topology.Topology) error {
					t.Inherit(s.Heir.Group)
					return nil
				}))
			}
			return 0
		}))
		p.rescueAll(s.Heir.Nodes, names)
		if !ended.Load() {
			t.Error("the split has not ended")
		}
	})
}

// An earlier release rescued groups in place, and so could undo a deletion that a node still remembers.
func TestARebuiltShardSparesADatabaseThatWasRescuedInPlaceSinceItsDeletion(t *testing.T) {
	t.Parallel()
	for rescuesByThen, want := range []database.Status{database.OK, database.NoGroup} {
		simulate(t, 1, 5, func(w *world) {
			group := w.any().create("acme")
			w.settle()
			w.locked(func() { w.groups[group].reconfigure(func(c *multiraft.Config) { c.Rescue.Count = 1 }) })
			left, lost := w.loseDirectory(group)
			w.kill(left[0])
			<-left[0].last.ended
			must(t, record.WriteDeletions(left[0].fs, []record.Deletion{{Group: group, Rescues: uint64(rescuesByThen)}}))
			w.start(left[0])
			time.Sleep(5 * time.Second)
			if status := w.rescueDirectory(left[1], lost).write("acme"); status != want {
				t.Errorf("deleted after %d rescues of 1, a write got %v", rescuesByThen, status)
			}
		})
	}
}

// The engine sets a replica aside to make way for another, and the group moves on before it has built that.
func TestACopyThatTheEngineAnnouncesGoesWithinSeconds(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		group, m := w.any().create("acme"), w.machines
		time.Sleep(5 * time.Minute)
		w.placeOn(group, m[0].name, m[1].name, m[2].name)
		var old *replica
		w.locked(func() { old = m[0].replicas[group] })
		w.placeOn(group, m[1].name, m[2].name, m[3].name)
		time.Sleep(20 * time.Second)
		w.locked(func() {
			w.setAside(m[0], old, "its group is building another replica on this node")
			m[0].process.events.SetAside()
		})
		time.Sleep(2 * time.Second)
		if left := w.running(m[0]).SetAsideCopies(); len(left) > 0 {
			t.Errorf("still set aside: %v", left)
		}
	})
}

// The creation gets as far as one founder, which sets its replicas aside before its janitor has looked.
func TestTheFileOfAFailedCreationIsPurged(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		const group = 77
		m, config := w.machines[0], multiraft.Config{Name: "acme"}
		for i, founder := range w.machines {
			config.Members = append(config.Members,
				multiraft.Member{Replica: uint64(i + 1), Node: founder.name, Incarnation: founder.incarnation})
		}
		p := w.running(m)
		must(t, p.Found(p.ctx, group, config, nil, false))
		w.locked(func() { w.setAside(m, m.replicas[group], retirement) })
		time.Sleep(5 * time.Minute)
		if copies := p.SetAsideCopies(); len(copies) > 0 {
			t.Errorf("it is still set aside, and a purge says: %v", p.node.Purge(p.ctx, m.name, copies[0].ID, false))
		}
	})
}
