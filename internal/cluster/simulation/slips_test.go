package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
)

func (p *process) create(name string) (group uint64) {
	p.w.t.Helper()
	p.w.eventually("it is created", func() error {
		_, err := p.node.Create(p.ctx, cluster.Ref{Name: name}, nil)
		return err
	})
	r, err := p.node.Lookup(p.ctx, name)
	if err != nil {
		p.w.t.Fatal(err)
	}
	return r.Group
}

// createAndDelete returns a moment at which the database existed.
func (p *process) createAndDelete(name string) (during int64) {
	p.create(name)
	time.Sleep(time.Second)
	during = time.Now().UnixMicro()
	time.Sleep(time.Second)
	if err := p.node.Delete(p.ctx, cluster.Ref{Name: name}); err != nil {
		p.w.t.Fatal(err)
	}
	return during
}

// A lostCell is the second of two, which an operator has given up whole. Its part of the directory has
// started empty, so the name of a database that it still has is free.
type lostCell struct {
	machines, rest []*machine
	name           string
	group          uint64
}

func (w *world) loseCell() (c lostCell) {
	w.locked(func() { w.strangers = true })
	w.settle()
	t := w.topology()
	cell := t.Cells()[1]
	c.machines, c.rest = w.cell(cell), w.cell(t.Root.Cell)
	for i := 0; c.name == "" || t.CellFor(c.name) != cell; i++ {
		c.name = fmt.Sprint("db-", i)
	}
	p := w.running(c.rest[0])
	c.group = p.create(c.name)
	for _, m := range c.rest {
		if status := w.running(m).write(c.name); status != database.OK {
			w.t.Fatal(status)
		}
	}
	w.kill(c.machines...)
	var names []string
	for _, m := range c.machines {
		names = append(names, m.name)
	}
	w.eventually("the directory is rescued", func() error {
		page, err := p.node.RescueAll(p.ctx, "", names, lostAreOff)
		if err == nil && len(page.Databases) > 0 {
			return fmt.Errorf("%+v", page.Databases)
		}
		return err
	})
	return c
}

// So no token opens it, be that its own or a later tenant's of that name.
func TestADatabaseThatReturnsToARebuiltShardIsSetAside(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, time.Minute} {
		simulate(t, 1, 10, func(w *world) {
			c := w.loseCell()
			p := w.running(c.rest[0])
			p.createAndDelete(c.name)
			for _, m := range c.machines {
				w.start(m)
				time.Sleep(gap)
				if _, err := p.node.Rescue(p.ctx, cluster.Ref{Name: c.name}, "", nil); err == nil {
					t.Fatal("a name that is free was rescued")
				}
			}
			time.Sleep(time.Minute)
			for _, m := range w.machines {
				if status := w.running(m).write(c.name); status != database.NoGroup {
					t.Errorf("with nodes returning %v apart, a write at %s got %v", gap, m.name, status)
				}
			}
			list, err := p.node.SetAside(p.ctx)
			must(t, err)
			kept := slices.DeleteFunc(list.Copies, func(a cluster.SetAsideCopy) bool { return a.Name != c.name })
			if len(kept) < 3 {
				t.Errorf("of its replicas, these are set aside: %+v", kept)
			}
		})
	}
}

func TestNoOldRouteLeadsToADatabaseThatReturns(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.loseCell()
		later := w.running(c.rest[0]).create(c.name)
		w.start(c.machines...)
		time.Sleep(time.Second)
		for _, m := range c.rest {
			p := w.running(m)
			writes := func() int { return len(w.groups[later].log) }
			if before := read(p, writes); p.write(c.name) == database.OK && read(p, writes) == before {
				w.t.Errorf("%s confirmed a write that went to the earlier database", m.name)
			}
		}
	})
}

func TestANodeThatReturnsDuringItsRemovalStays(t *testing.T) {
	t.Parallel()
	for delay := latency / 2; delay < 8*latency; delay += latency {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			r, _ := w.any().node.Lookup(w.t.Context(), w.fill(1)[0])
			back := w.byName[r.Nodes[0]]
			w.kill(back, w.byName[r.Nodes[1]])
			time.Sleep(5 * time.Second)
			time.AfterFunc(delay, func() { w.start(back) })
			if p := w.running(w.byName[r.Nodes[2]]); p.node.Remove(p.ctx, back.name, nil) == nil {
				w.t.Errorf("%s started after %v and was removed, though a database has no majority "+
					"without it", back.name, delay)
			}
		})
	}
}

func TestADatabaseWithADamagedLeaderIsNotTakenToServe(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{true, false} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			name := w.fill(1)[0]
			r, _ := w.any().node.Lookup(w.t.Context(), name)
			gone, p := w.byName[r.Nodes[0]], w.running(w.byName[r.Nodes[1]])
			w.kill(gone)
			time.Sleep(5 * time.Second)
			p.write(name)
			w.locked(func() {
				for _, node := range r.Nodes[1:] {
					m := w.byName[node]
					m.replicas[r.Group].damaged = leads == (m == w.groups[r.Group].leader)
				}
			})
			_, err := p.node.Rescue(p.ctx, cluster.Ref{Name: name}, "", nil)
			if err == nil || strings.Contains(err.Error(), "needs no rescue") == leads {
				t.Errorf("the damaged replica leads: %v; the rescue: %v", leads, err)
			}
			// Beside a sound leader, the removal only waits for a second sound file.
			err = p.node.Remove(p.ctx, gone.name, nil)
			if err == nil || strings.Contains(err.Error(), "last writes") == leads {
				t.Errorf("the damaged replica leads: %v; the removal: %v", leads, err)
			}
			w.locked(func() {
				for _, node := range r.Nodes[1:] {
					w.byName[node].replicas[r.Group].damaged = false
				}
			})
			if err := p.node.Remove(p.ctx, gone.name, nil); err != nil {
				t.Errorf("the damaged replica led: %v; the removal after its repair: %v", leads, err)
			}
		})
	}
}

// The other replica that has the last writes may have rot that nothing has read yet.
func TestNoCopyIsGivenUpWhileOnlyOneOtherHasTheLastWrites(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"remove", "purge", "name as lost"} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			name := w.fill(1)[0]
			w.settle()
			r, _ := w.any().node.Lookup(w.t.Context(), name)
			g := w.groups[r.Group]
			var leader *machine
			w.locked(func() { leader = g.leader })
			others := slices.DeleteFunc(slices.Clone(r.Nodes), func(n string) bool { return n == leader.name })
			p, behind, third := w.running(leader), w.byName[others[0]], w.byName[others[1]]
			w.locked(func() { behind.replicas[r.Group].slow = true })
			p.write(name)
			giveUp := func() error { return p.node.Remove(p.ctx, third.name, nil) }
			if way == "purge" {
				w.locked(func() {
					g.due = true // so that the group does not replace it
					w.setAside(third, third.replicas[r.Group], "its log is gone")
					id := third.aside[0].ID
					giveUp = func() error { return p.node.Purge(p.ctx, third.name, id, false) }
				})
			} else {
				w.kill(third)
				time.Sleep(5 * time.Second)
			}
			if err := giveUp(); err == nil || !strings.Contains(err.Error(), "last writes") {
				t.Errorf("%s, while a replica is behind: %v", way, err)
			}
			catchUp := func() { w.locked(func() { behind.replicas[r.Group].slow = false; g.step() }) }
			defer catchUp()
			var err error
			switch way {
			case "remove":
				time.AfterFunc(2*time.Second, catchUp)
				err = giveUp()
			case "name as lost":
				err = p.node.Remove(p.ctx, third.name, []string{third.name})
			}
			if err != nil {
				t.Errorf("%s, at the second attempt: %v", way, err)
			}
		})
	}
}

// The one file that is left may have rot that nothing has read yet.
func TestNoCopyIsPurgedWhileOnlyOneOtherIsSound(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		g := w.groups[w.any().create("acme")]
		w.settle()
		var followers []*machine
		var id string
		w.locked(func() {
			for _, node := range g.config.Nodes() {
				if m := w.byName[node]; m != g.leader {
					followers = append(followers, m)
				}
			}
			followers[0].replicas[g.id].damaged = true
			g.due = true // so that the group does not replace the other
			w.setAside(followers[1], followers[1].replicas[g.id], "its log is gone")
			id = followers[1].aside[0].ID
		})
		p := w.any()
		if p.node.Purge(p.ctx, followers[1].name, id, false) == nil {
			w.t.Fatal("a copy was purged beside one sound replica and one damaged")
		}
		w.locked(func() { followers[0].replicas[g.id].damaged, followers[0].replicas[g.id].rotten = false, true })
		if p.node.Purge(p.ctx, followers[1].name, id, false) == nil {
			w.t.Fatal("a copy was purged beside rot that no read had met")
		}
		w.locked(func() { followers[0].replicas[g.id].rotten = false })
		if err := p.node.Purge(p.ctx, followers[1].name, id, false); err != nil {
			w.t.Errorf("once that one has been repaired: %v", err)
		}
	})
}

func TestNoCopyIsPurgedWhileARescuedReplicaIsAlone(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		var keeper *machine
		var id string
		w.locked(func() {
			g := w.groups[group]
			g.due = true // so that the group replaces neither
			for _, node := range g.config.Nodes()[1:] {
				keeper = w.byName[node]
				w.setAside(keeper, keeper.replicas[group], "its log is gone")
				id = keeper.aside[0].ID
			}
		})
		p := w.any()
		if _, err := p.node.Rescue(p.ctx, acme, w.config(group).Members[0].Node, nil); err != nil {
			w.t.Fatal(err)
		}
		var voters int
		w.locked(func() {
			g := w.latest(group)
			group = g.id
			g.due, voters = true, g.config.Voters()
		})
		if voters != 1 {
			w.t.Fatalf("the rescued database has %d voters", voters)
		}
		err := p.node.Purge(p.ctx, keeper.name, id, false)
		w.locked(func() { voters = w.groups[group].config.Voters() })
		if err == nil && voters == 1 {
			w.t.Error("a copy was purged while its database had one replica")
		}
	})
}

func TestADrainedNodeThatMissesACallKeepsWhatItSetAside(t *testing.T) {
	t.Parallel()
	for missed := range 4 {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			p := w.running(w.machines[0])
			r, _ := p.node.Lookup(p.ctx, w.fill(1)[0])
			leaver := w.byName[slices.Max(r.Nodes)]
			var kept *replica
			w.locked(func() { kept = leaver.replicas[r.Group] })
			if err := p.node.Drain(p.ctx, leaver.name); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Minute)
			calls := 0
			w.locked(func() {
				if len(leaver.replicas) > 0 {
					t.Fatal("it is not drained")
				}
				w.setAside(leaver, kept, "a rescue went on without this replica")
				w.loses = func(from, to *machine) bool {
					if from != p.machine || to != leaver {
						return false
					}
					calls++
					return calls == missed+1
				}
			})
			if p.node.Remove(p.ctx, leaver.name, nil) == nil {
				t.Errorf("it missed call %d, and was removed with a copy set aside", missed)
			}
		})
	}
}

// The engine tells nobody when it has finished a copy, which can be long after the last sweep.
func TestACopyThatIsFinishedLateGoesWithItsDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, name := w.running(w.machines[0]), w.fill(1)[0]
		r, _ := p.node.Lookup(p.ctx, name)
		holder := w.byName[r.Nodes[0]]
		kept := read(p, func() *replica { return holder.replicas[r.Group] })
		must(t, p.node.Delete(p.ctx, cluster.Ref{Name: name}))
		time.Sleep(3 * time.Minute)
		w.locked(func() { w.setAside(holder, kept, "its group went on without its last writes") })
		time.Sleep(2 * time.Minute)
		if read(p, func() int { return len(holder.aside) }) > 0 {
			t.Error("the copy has outlived its database")
		}
	})
}

// rescueAll runs 'flotilla db rescue --all' until it has covered every database, and then checks
// that the directory lists just those names.
func (p *process) rescueAll(lost, names []string) {
	p.w.t.Helper()
	p.w.eventually("everything is rescued", func() error {
		for after := ""; ; {
			page, err := p.node.RescueAll(p.ctx, after, lost, lostAreOff)
			for _, db := range page.Databases {
				if db.Error != "" && topology.IsSystem(db.Name) { // a tenant may have no replica left
					return fmt.Errorf("%+v", db)
				}
			}
			if after = page.Next; err != nil || after == "" {
				return err
			}
		}
	})
	entries, _, err := p.node.Fleet().Directory().List(p.ctx, "", 1000)
	var listed []string
	for _, e := range entries {
		listed = append(listed, e.Name)
	}
	if slices.Sort(names); !slices.Equal(listed, names) {
		p.w.t.Errorf("the directory lists %v, not %v: %v", listed, names, err)
	}
}

// awaitSplit adds a cell, and returns a shard as soon as it has an heir.
func (w *world) awaitSplit() topology.Shard {
	w.add(6)
	for range 120_000 {
		for _, s := range w.topology().Shards {
			if s.Heir != nil {
				return s
			}
		}
		time.Sleep(time.Millisecond)
	}
	w.t.Fatal("no shard is split")
	return topology.Shard{}
}

// killNamed kills nodes, and returns a process that is left.
func (w *world) killNamed(nodes []string) *process {
	for _, name := range nodes {
		w.kill(w.byName[name])
	}
	return w.any()
}

func TestAShardRescuedFromBeforeItsSplitListsOnlyItsOwn(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		names, before := w.fill(100), map[uint64]int{}
		w.locked(func() {
			for id, g := range w.groups {
				before[id] = len(g.log)
			}
		})
		s := w.awaitSplit()
		w.settle()
		nodes := w.topology().System(s.Group).Nodes
		left, lost := nodes[:len(nodes)/2], nodes[len(nodes)/2:]
		p := w.killNamed(lost)
		w.locked(func() {
			for _, node := range left { // as if they had lagged
				w.byName[node].replicas[s.Group].applied = before[s.Group]
			}
		})
		p.rescueAll(lost, names)
	})
}

func TestASplitWhoseHeirIsLostStartsAgain(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		names := w.fill(100)
		lost := w.awaitSplit().Heir.Nodes
		w.killNamed(lost).rescueAll(lost, names)
	})
}

func TestADeadNodeIsRemovedDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.fill(20)
		w.settle()
		p, dead := w.running(w.machines[0]), w.machines[4]
		w.locked(func() { w.unknownCall = "/scrub" })
		w.kill(dead)
		time.Sleep(5 * time.Second)
		must(t, p.node.Remove(p.ctx, dead.name, nil))
	})
}
