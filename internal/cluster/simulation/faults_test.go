package simulation

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 12, "how many seeds to run")
)

// A client creates, writes and deletes under one name, and remembers what it was promised.
type client struct {
	w    *world
	name string

	exists, gone bool   // for sure; neither after an unknown outcome
	group        uint64 // of the database that exists
	writes       int    // that were confirmed
}

func (c *client) run(stop *atomic.Bool, rng *rand.Rand) {
	for c.gone = true; !stop.Load(); c.pause(rng) {
		switch p := c.w.any(); {
		case !c.exists && !c.gone || c.exists && rng.IntN(6) == 0:
			c.delete(p)
		case c.gone:
			c.create(p)
		case rng.IntN(4) == 0:
			// An application that makes sure of its database must never be given an empty one.
			if _, err := p.node.Create(p.ctx, cluster.Ref{Name: c.name}, nil); err == nil &&
				!c.lost() {
				c.w.t.Errorf("%s exists, and was created again", c.name)
			} else if err == nil || errors.Is(err, cluster.ErrUnknown) && c.lost() {
				c.exists = false
			}
		default:
			if p.write(c.name) == database.OK {
				c.writes++
			}
		}
	}
}

func (c *client) pause(rng *rand.Rand) {
	for left := rng.IntN(80); left > 0; left-- {
		if time.Sleep(100 * time.Millisecond); c.w.hurry.Load() {
			left -= 9
		}
	}
}

func (c *client) create(p *process) {
	_, err := p.node.Create(p.ctx, cluster.Ref{Name: c.name}, nil)
	if c.gone = errors.Is(err, cluster.ErrNotApplied); err != nil {
		return
	}
	if r, err := p.node.Lookup(p.ctx, c.name); err == nil {
		c.exists, c.group, c.writes = true, r.Group, 0
		c.w.locked(func() { c.w.groups[r.Group].used = true })
	}
}

func (c *client) delete(p *process) {
	err := p.node.Delete(p.ctx, cluster.Ref{Name: c.name})
	if !errors.Is(err, cluster.ErrNotApplied) {
		c.exists, c.gone = false, err == nil || errors.Is(err, cluster.ErrNotFound) && !c.exists
	}
}

// lost reports whether every copy of the database was on a disk that has been given up.
func (c *client) lost() (lost bool) {
	c.w.locked(func() {
		group := c.w.latest(c.group).id
		lost = !slices.ContainsFunc(c.w.machines, func(m *machine) bool {
			return !m.retired && (m.replicas[group] != nil ||
				slices.ContainsFunc(m.aside, func(a asideCopy) bool {
					return a.Group == group && a.Reason != retirement
				}))
		})
	})
	return lost
}

func (c *client) check() error {
	if !c.exists || c.lost() {
		return nil
	}
	p := c.w.any()
	g := read(p, func() *group { return c.w.latest(c.group) })
	if r, err := p.node.Lookup(p.ctx, c.name); err != nil || r.Group != g.id {
		return fmt.Errorf("%s was group %d, and is %+v: %v", c.name, g.id, r, err)
	}
	if status := p.write(c.name); status != database.OK {
		return fmt.Errorf("a write to %s through %s: %v", c.name, p.name, status)
	}
	return read(p, func() error {
		writes := slices.DeleteFunc(slices.Clone(g.log),
			func(entry []byte) bool { return entry == nil })
		if g.id == c.group && len(writes) <= c.writes {
			return fmt.Errorf("%s has %d writes of %d", c.name, len(writes)-1, c.writes)
		}
		return nil
	})
}

// The model fails a test whenever a replica is destroyed that its group has not replaced or deleted.
func TestFaultsWhileTheClusterChanges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			simulate(t, seed, 5+rng.IntN(7), func(w *world) {
				finish := w.startClients(24, rng)
				for range 5 {
					time.Sleep(time.Duration(rng.IntN(8000)) * time.Millisecond)
					w.fault(rng)
				}
				finish()
			})
		})
	}
}

// startClients returns a function that stops them, and checks the cluster once it has come to rest.
func (w *world) startClients(count int, rng *rand.Rand) (finish func()) {
	var stop atomic.Bool
	var wg sync.WaitGroup
	w.t.Cleanup(func() { stop.Store(true); wg.Wait() })
	clients := make([]*client, count)
	for i := range clients {
		clients[i] = &client{w: w, name: fmt.Sprint("db-", rng.Uint32())}
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		wg.Go(func() { clients[i].run(&stop, own) })
	}
	return func() {
		w.t.Helper()
		stop.Store(true)
		wg.Wait()
		w.rest()
		for _, c := range clients {
			w.eventually("what was confirmed holds", c.check)
		}
	}
}

// fault does harm for a while, and then ends it.
func (w *world) fault(rng *rand.Rand) {
	w.awaitReady(w.machines)
	cells := w.topology().Cells()
	cell := w.cell(cells[rng.IntN(len(cells))])
	rng.Shuffle(len(cell), func(i, j int) { cell[i], cell[j] = cell[j], cell[i] })
	some := cell[:1+rng.IntN(len(cell))]
	pause := time.Duration(rng.ExpFloat64() * float64(deadAfter) / 2)
	switch rng.IntN(8) {
	case 0:
		w.kill(some...)
		time.Sleep(pause)
		w.start(some...)
	case 1:
		w.cut(1, some...)
		time.Sleep(pause)
		w.cut(0, some...)
	case 2: // the next fault meets the handovers and moves
		w.add(1 + rng.IntN(5))
	case 3:
		w.rest()
		w.kill(cell[0])
		w.locked(func() { w.note("%s loses its disk", cell[0].name); w.format(cell[0]) })
		time.Sleep(pause / 8)
		w.start(cell[0])
		w.rest()
	case 4:
		w.rest()
		w.lose(cell[0], cell[1:min(len(cell), 3+rng.IntN(4))], pause/4)
	case 5: // a shard goes back in time, and in a large cell some of its databases do not
		w.rest()
		shards := w.topology().Shards
		var holders []*machine
		for _, node := range shards[rng.IntN(len(shards))].Nodes {
			holders = append(holders, w.byName[node])
		}
		w.lose(holders[0], holders[1:], pause/4)
	case 6:
		w.kill(w.machines...)
		w.start(w.machines...)
	case 7:
		for _, m := range some[:min(len(some), 3)] {
			if slices.Index(w.machines, m) >= w.founders { // new nodes join through those
				w.remove(m, rng.IntN(2) == 0)
			}
		}
	}
}

// remove takes a node out for good, after a drain or else after its death.
func (w *world) remove(m *machine, drain bool) {
	w.rest()
	via := w.running(w.machines[0])
	if !drain {
		w.kill(m)
	} else {
		w.eventually("it is draining", func() error { return via.node.Drain(via.ctx, m.name) })
	}
	needed := false
	w.eventually("it is removed", func() error {
		copies, _ := via.node.SetAside(via.ctx)
		if drain && slices.ContainsFunc(copies.Copies, func(c cluster.SetAsideCopy) bool {
			return c.Node == m.name
		}) {
			w.kill(m) // rather than purge them
		}
		err := via.node.Remove(via.ctx, m.name, nil)
		if needed = err != nil && strings.Contains(err.Error(), "no majority without"); needed {
			return nil // an earlier loss has left a name without a database
		}
		return err
	})
	if w.kill(m); needed {
		w.start(m)
		return
	}
	w.locked(func() {
		w.note("%s is removed", m.name)
		w.machines = slices.DeleteFunc(slices.Clone(w.machines),
			func(other *machine) bool { return other == m })
	})
}

// lose has an operator give up some nodes, and rescue everything with the help of one that has been
// away for a while. The lost ones then turn up after all.
func (w *world) lose(stale *machine, lost []*machine, away time.Duration) {
	w.hurry.Store(true)
	defer w.hurry.Store(false)
	w.kill(stale)
	time.Sleep(away)
	w.kill(lost...)
	w.start(stale)
	time.Sleep(time.Second)
	var names []string
	for _, m := range lost {
		names = append(names, m.name)
	}
	hadRoot := w.rootSurvives() // a rescue that itself loses the root is no excuse
	w.eventually("everything is rescued", func() error { return w.rescueAll(names) })
	if len(w.machines)-len(lost) >= 3 && away < deadAfter/8 && (hadRoot || w.rootSurvives()) {
		w.eventually("what was rescued is copied without the lost nodes", w.replicated)
	}
	time.Sleep(2 * away)
	w.start(lost...)
}

// rootSurvives reports whether a running node has the root. Without it, nothing can be rescued.
func (w *world) rootSurvives() bool {
	root := w.topology().Root.Group
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.process != nil && m.replicas[root] != nil
	})
}

// replicated checks that each database which is served has three voters in reach.
func (w *world) replicated() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, g := range w.groups {
		if g.canLead(g.leader) && !g.config.Deleted && len(g.reachable(g.leader)) < 3 {
			return fmt.Errorf("it is not: %+v", g.config)
		}
	}
	return nil
}

// rescueAll is 'flotilla db rescue --all'. It fails unless all that is left is what has no copy.
func (w *world) rescueAll(lost []string) error { return w.rescueAllVia(w.any(), lost) }

func (w *world) rescueAllVia(p *process, lost []string) error {
	for after := ""; ; {
		page, err := p.node.RescueAll(p.ctx, after, lost, lostAreOff)
		if err != nil {
			return err
		}
		for _, o := range page.Databases {
			if o.Error != "" && !strings.Contains(o.Error, "no node has a sound replica") &&
				!strings.Contains(o.Error, "started empty") {
				return fmt.Errorf("%s: %s", o.Name, o.Error)
			}
		}
		if after = page.Next; after == "" {
			return nil
		}
		time.Sleep(2 * time.Second) // clients meet the rescued directory first
	}
}

// rest waits for the cluster to come to rest.
func (w *world) rest() {
	w.t.Helper()
	w.eventually("the cluster comes to rest", w.atRest)
}

// The deleter knows where the group was before a move, and the tombstone where it is after the next.
func TestADeletionReachesANodeThatTheGroupHasPassedThrough(t *testing.T) {
	simulate(t, 1, 5, func(w *world) {
		name := w.fill(1)[0]
		w.settle()
		via := w.any()
		r, _ := via.node.Lookup(via.ctx, name)
		passed := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool {
			return !slices.Contains(r.Nodes, m.name)
		})]
		g, gate := w.groups[r.Group], make(chan struct{})
		w.locked(func() { w.beforeTombstone = gate })
		deleted := make(chan error)
		go func() { deleted <- via.node.Delete(via.ctx, cluster.Ref{Name: name}) }()
		time.Sleep(100 * time.Millisecond)

		hint := directory.Entry{Name: name, Group: g.id,
			Nodes: append(slices.Clone(r.Nodes), passed.name)}
		via.node.Fleet().Directory().Hint(via.ctx, []directory.Entry{hint})
		w.locked(func() {
			g.addLearner(passed)
			g.reconfigure(func(c *multiraft.Config) { c.Members = c.Members[:3] })
		})
		close(gate)
		if err := <-deleted; err != nil {
			t.Fatal(err)
		}
		w.rest()
	})
}

func TestEveryNodeKnowsOfARebuiltShardWhenItsRescueAnswers(t *testing.T) {
	simulate(t, 1, 5, func(w *world) {
		via, other := w.running(w.machines[0]), w.running(w.machines[1])
		lost := []string{"n0002", "n0003", "n0004"}
		w.kill(w.machines[2:]...)
		time.Sleep(time.Second)
		for _, name := range []string{"_root", "_shard-0"} {
			if _, err := via.node.Rescue(via.ctx, cluster.Ref{Name: name}, "", lost, lostAreOff); err != nil {
				t.Fatal(err)
			}
		}
		if got, want := other.node.Fleet().View().Rescues, via.node.Fleet().View().Rescues; got != want {
			t.Errorf("the shard answers again, and %s knows of %d rescues of %d", other.name, got, want)
		}
	})
}
