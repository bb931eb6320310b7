package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// rescueDirectory runs the first page of a rescue of everything, which has Flotilla's own databases.
func (w *world) rescueDirectory(via *machine, lost []string) *process {
	w.t.Helper()
	p := w.running(via)
	if page, err := p.node.RescueAll(p.ctx, "", lost, lostAreOff); err != nil || page.Next == "" {
		w.t.Fatalf("%+v: %v", page, err)
	}
	return p
}

// A wreck is a cluster of five of which two are left. Each of its databases has taken one write.
type wreck struct {
	*world
	left   []*machine
	lost   []string
	groups map[string]uint64 // of those that have a replica left
}

func (w *world) wreck() wreck {
	names := w.fill(12)
	w.settle()
	x := wreck{world: w, left: w.machines[:2], groups: map[string]uint64{}}
	for _, name := range names {
		p := w.any()
		r, err := p.node.Lookup(p.ctx, name)
		if must(w.t, err); p.write(name) != database.OK {
			w.t.Fatal("it takes no write")
		}
		if slices.ContainsFunc(x.left, func(m *machine) bool { return slices.Contains(r.Nodes, m.name) }) {
			x.groups[name] = r.Group
		}
	}
	x.lost = w.killAllBut(x.left)
	time.Sleep(5 * time.Second)
	return x
}

// requireWhole checks that each name leads to its database or to its one successor, with a number of writes
// besides the first, and that no other group is in service once the cluster has five nodes again.
func (x wreck) requireWhole(writes func(name string) int) {
	x.t.Helper()
	for _, node := range x.lost {
		x.start(x.byName[node])
	}
	x.rest()
	p := x.any()
	for name, group := range x.groups {
		r, err := p.node.Lookup(p.ctx, name)
		must(x.t, err)
		x.locked(func() {
			g := x.world.groups[r.Group]
			has := len(slices.DeleteFunc(slices.Clone(g.log), func(entry []byte) bool { return entry == nil }))
			if g.id != group && g.config.Settings.Origin.Group != group || has != 1+writes(name) {
				x.t.Errorf("%s was group %d, and has %d writes in %+v", name, group, has, g.config)
			}
		})
	}
}

func TestARescueMayBeCutShortAtAnyCall(t *testing.T) {
	t.Parallel()
	for finished, step := false, 0; !finished; step++ {
		for _, crash := range []bool{false, true} {
			simulate(t, 1, 5, func(w *world) {
				x, calls := w.wreck(), 0
				via, struck := x.left[step%2], make(chan struct{})
				w.locked(func() {
					w.detains = func(path string) bool {
						if !slices.ContainsFunc([]string{
							"/fence", "/gather", "/found-successor", "/change-root", "/follow", "/recall",
							"/publish", "/settle-successor",
						}, func(method string) bool { return strings.HasSuffix(path, method) }) {
							return false
						}
						if calls++; calls != step+1 {
							return false
						}
						if close(struck); crash {
							go w.kill(x.left...)
						}
						return true
					}
				})
				w.rescueAllVia(w.running(via), x.lost)
				var late []func()
				w.locked(func() { w.detains, late = nil, w.detained })
				select {
				case <-struck:
				default:
					finished = true
					return
				}
				if crash {
					time.Sleep(time.Second)
					w.start(x.left...)
					time.Sleep(time.Duration(step%3) * 20 * time.Second) // the janitors may go first
				}
				w.eventually("everything is rescued", func() error { return w.rescueAll(x.lost) })
				late[0]()
				x.requireWhole(func(string) int { return 0 })
				if t.Failed() {
					t.Fatalf("that was at call %d; with a crash: %v", step, crash)
				}
			})
		}
	}
}

// Clients write all the while, so a second successor that served for a moment would lose some of that.
func TestRescuesAtOnceMakeOneSuccessor(t *testing.T) {
	t.Parallel()
	for lag := range 20 {
		simulate(t, 1, 5, func(w *world) {
			x := w.wreck()
			var rescues, clients sync.WaitGroup
			var mu sync.Mutex
			writes, done := map[string]int{}, make(chan struct{})
			for name := range x.groups {
				for _, m := range x.left {
					clients.Go(func() {
						for p := w.running(m); ; time.Sleep(5 * time.Millisecond) {
							select {
							case <-done:
								return
							default:
							}
							if p.write(name) == database.OK {
								mu.Lock()
								writes[name]++
								mu.Unlock()
							}
						}
					})
				}
			}
			for i, m := range x.left {
				rescues.Go(func() {
					time.Sleep(time.Duration(i*lag*lag) * latency)
					for try := 0; w.rescueAllVia(w.running(m), x.lost) != nil && try < 10; try++ {
						time.Sleep(time.Second)
					}
				})
			}
			rescues.Wait()
			time.Sleep(time.Second)
			close(done)
			clients.Wait()
			x.requireWhole(func(name string) int { return writes[name] })
		})
	}
}

func TestARescueKeepsLimitsAndTokensAndLeavesNoCopy(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		group := p.create("acme")
		must(t, p.node.SetMaxSize(p.ctx, acme, 1<<20))
		nodes := w.config(group).Want
		p, survivor := w.running(w.byName[nodes[1]]), w.byName[nodes[0]]
		time.Sleep(5 * time.Second)
		w.kill(survivor)
		time.Sleep(5 * time.Second)
		must(t, p.node.Revoke(p.ctx, acme)) // which only the directory will remember
		before := w.config(group).Settings
		w.start(survivor)
		w.locked(func() { survivor.replicas[group].slow = true })
		p = w.killNamed(nodes[1:])
		time.Sleep(5 * time.Second)
		_, err := p.node.Rescue(p.ctx, cluster.Ref{Name: "acme", ID: group}, "", nodes[1:])
		must(t, err)
		r, err := p.node.Lookup(p.ctx, "acme")
		must(t, err)
		if now := w.config(r.Group).Settings; r.Group == group || now.Origin.Group != group ||
			now.MaxSize != 1<<20 || now.NotBefore != before.NotBefore || now.Serial <= before.Serial {
			t.Errorf("group %d had %+v, and group %d has %+v", group, before, r.Group, now)
		}
		if copies := w.running(survivor).SetAsideCopies(); len(copies) > 0 {
			t.Errorf("the survivor holds it twice: %+v", copies)
		}
		if err := p.node.Delete(p.ctx, cluster.Ref{Name: "acme", ID: group}); !errors.Is(err, cluster.ErrRefused) {
			t.Errorf("a deletion of the old id says: %v", err)
		}
	})
}

func TestARescueGoesOnFromTheFurthestCopy(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		group := p.create("acme")
		time.Sleep(5 * time.Second)
		nodes := w.config(group).Want
		behind, ahead := w.byName[nodes[2]], w.byName[nodes[1]]
		w.locked(func() { behind.replicas[group].slow = true })
		if p.write("acme") != database.OK {
			t.Fatal("it takes no write")
		}
		w.kill(w.byName[nodes[0]])
		w.locked(func() { w.setAside(ahead, ahead.replicas[group], retirement) })
		time.Sleep(5 * time.Second)
		p = w.running(behind)
		if from, err := p.node.Rescue(p.ctx, acme, "", nodes[:1]); from.Node != ahead.name {
			t.Errorf("it goes on from %q: %v", from.Node, err)
		}
		if len(p.SetAsideCopies()) != 1 {
			t.Error("the replica that was left behind is not set aside")
		}
	})
}

// The directory has forgotten two databases of one name. The earlier has a majority, of replicas that missed
// its deletion, and the higher epoch. The later has so many replicas left.
func TestARebuiltShardLeavesANameToItsLaterDatabase(t *testing.T) {
	t.Parallel()
	for _, remain := range []int{2, 1} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			p, left := w.running(w.machines[0]), w.machines[:2]
			found := func(group uint64, settings multiraft.Settings, on []*machine) {
				config := multiraft.Config{Name: "acme", Settings: settings}
				for i, m := range on {
					config.Members = append(config.Members,
						multiraft.Member{Replica: uint64(i + 1), Node: m.name, Incarnation: m.incarnation})
				}
				for _, m := range on {
					if slices.Contains(left, m) {
						must(t, w.running(m).Found(p.ctx, group, config, nil, true))
						must(t, w.running(m).Publish(p.ctx, group))
					}
				}
			}
			lost := w.killAllBut(left)
			time.Sleep(5 * time.Second)
			const earlier, later = 1, 2
			found(earlier, multiraft.Settings{Serial: 100, NotBefore: 9}, w.machines[:3])
			found(later, multiraft.Settings{Serial: 101, NotBefore: 5}, w.machines[2-remain:][:3])
			w.rescueDirectory(left[0], lost)
			for range 2 { // at once, and when the janitors have had their say
				if r, err := p.node.Lookup(p.ctx, "acme"); r.Group != later {
					t.Fatalf("with %d replicas left, the name leads to %+v: %v", remain, r, err)
				}
				time.Sleep(time.Minute)
			}
			must(t, w.rescueAll(lost))
			if p.write("acme") != database.OK || read(p, func() bool { return w.groups[earlier].used }) {
				t.Errorf("with %d replicas left, the later database does not take the write", remain)
			}
		})
	}
}

// Its creator is held up after the directory has listed it, and before its nodes have heard of that.
func TestNoCreationSucceedsThatARebuiltShardLacks(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		w.settle()
		shard := w.topology().ShardFor("acme")
		stale, other, lost := w.survivors("acme")
		w.locked(func() {
			stale.replicas[shard.Group].slow = true
			w.detains = func(path string) bool { return strings.HasSuffix(path, "/publish") }
		})
		p := w.running(other)
		created := background(func() error { _, err := p.node.Create(p.ctx, acme, nil); return err })
		time.Sleep(100 * time.Millisecond)
		w.locked(func() { w.detains = nil })
		w.killNamed(lost)
		time.Sleep(time.Second)
		w.rescueDirectory(other, lost)
		err := created()
		if _, missing := p.node.Lookup(p.ctx, "acme"); missing != nil && !errors.Is(err, cluster.ErrUnknown) {
			t.Error(fmt.Errorf("the creation says %v, and then: %w", err, missing))
		}
	})
}

// lostAreOff is true of every node that these tests name as lost.
const lostAreOff = rescue.LostAreOff

// withTwoOrThreeOfFiveLost runs a scene for each count. p has survived.
func withTwoOrThreeOfFiveLost(t *testing.T, scene func(w *world, p *process, lost []string, count int)) {
	t.Parallel()
	for _, count := range []int{2, 3} {
		simulate(t, 1, 5, func(w *world) {
			w.fill(20)
			w.settle()
			p, lost := w.running(w.machines[0]), w.killAllBut(w.machines[:5-count])
			time.Sleep(5 * time.Second)
			scene(w, p, lost, count)
		})
	}
}

func TestARescueThatCannotFenceChangesNothing(t *testing.T) {
	withTwoOrThreeOfFiveLost(t, func(w *world, p *process, lost []string, count int) {
		_, err := p.node.RescueAll(p.ctx, "", lost)
		if count == 2 {
			must(t, err)
			return
		}
		_, one := p.node.Rescue(p.ctx, cluster.Ref{Name: "_root"}, "", lost)
		for _, err := range []error{err, one, p.node.Remove(p.ctx, lost[0], lost)} {
			if !errors.Is(err, cluster.ErrRefused) || !strings.Contains(err.Error(), "--lost-are-off") {
				t.Errorf("with three of five lost, it says %v", err)
			}
		}
		w.locked(func() {
			if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.retired }) {
				t.Error("a disk was given up")
			}
		})
	})
}

func TestARescueSaysWhomItCouldNotFence(t *testing.T) {
	withTwoOrThreeOfFiveLost(t, func(w *world, p *process, lost []string, count int) {
		must(t, w.rescueAll(lost))
		time.Sleep(5 * time.Second)
		warning := p.node.Unfenced(p.ctx, lost)
		if strings.Contains(warning, strings.Join(lost, ", ")) != (count == 3) || count == 2 && warning != "" {
			t.Errorf("with %d of five lost, it says %q", count, warning)
		}
	})
}

// Two of its nodes are lost after it has been founded, and the directory hears of it after the rescue.
func TestNoCreationLeavesADatabaseWithoutAMajorityAfterARescue(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		w.slowSQL.Store(new(func(body []byte) time.Duration {
			if bytes.Contains(body, []byte("SET state = 2, nodes")) {
				return 4 * time.Second
			}
			return 0
		}))
		p := w.running(w.machines[0])
		created := background(func() error { _, err := p.node.Create(p.ctx, acme, nil); return err })
		time.Sleep(100 * time.Millisecond)
		e, err := p.node.Fleet().Directory().Get(p.ctx, "acme")
		must(t, err)
		lost := slices.DeleteFunc(slices.Clone(w.config(e.Group).Want), func(n string) bool { return n == p.name })[:2]
		w.killNamed(lost)
		time.Sleep(time.Second)
		must(t, w.rescueAllVia(p, lost))
		if err := created(); !errors.Is(err, cluster.ErrUnknown) {
			t.Errorf("the creation says: %v", err)
		}
		time.Sleep(time.Minute)
		if status := p.write("acme"); status != database.NoGroup {
			t.Errorf("a write got %v", status)
		}
	})
}
