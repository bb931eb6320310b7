package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// detainNext keeps the next control call of a method on its way. The function that it returns
// delivers that, as soon as it has been made.
func (w *world) detainNext(method string) (deliver func()) {
	w.locked(func() {
		w.detained = nil
		w.detains = func(path string) bool {
			return len(w.detained) == 0 && strings.HasSuffix(path, "/"+method)
		}
	})
	return func() {
		w.t.Helper()
		var calls []func()
		w.eventually("the call is made", func() error {
			if w.locked(func() { calls = w.detained }); len(calls) == 0 {
				return errors.New("it is not")
			}
			return nil
		})
		calls[0]()
	}
}

func (w *world) config(group uint64) (c multiraft.Config) {
	w.locked(func() {
		if g := w.groups[group]; g != nil {
			c = g.config
		}
	})
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// background runs a call, and returns a function that waits for its error.
func background(call func() error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- call() }()
	return func() error { return <-done }
}

var acme = cluster.Ref{Name: "acme"}

func TestALateAttemptUndoesNoLimit(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.any()
		group, deliver := p.create("acme"), w.detainNext("configure")
		must(t, p.node.SetMaxSize(p.ctx, acme, 1<<20))
		must(t, p.node.SetMaxSize(p.ctx, acme, 0)) // as it was, which must not let the attempt in
		if deliver(); w.config(group).Settings.MaxSize != 0 {
			t.Error("the first limit is back")
		}
	})
}

func TestARetryUndoesNoLimit(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.any()
		group, deliver := p.create("acme"), w.detainNext("configure")
		first := background(func() error { return p.node.SetMaxSize(p.ctx, acme, 1<<20) })
		deliver() // its answer is lost
		must(t, p.node.SetMaxSize(p.ctx, acme, 2<<20))
		if err := first(); errors.Is(err, cluster.ErrNotApplied) {
			t.Errorf("the first was applied, and says: %v", err)
		}
		if w.config(group).Settings.MaxSize != 2<<20 {
			t.Error("the first limit is back")
		}
	})
}

// The model itself fails a rescue beside a majority.
func TestALateRescueSparesADatabaseThatWorksAgain(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"gather", "found-successor"} {
		simulate(t, 1, 7, func(w *world) {
			w.settle()
			group := w.any().create("acme")
			lost := w.config(group).Want[1:]
			p := w.killNamed(lost)
			time.Sleep(5 * time.Second)
			deliver := w.detainNext(call)
			if _, err := p.node.Rescue(p.ctx, acme, "", lost); !errors.Is(err, cluster.ErrUnknown) {
				t.Fatal(err)
			}
			_, err := p.node.Rescue(p.ctx, acme, "", lost)
			must(t, err)
			w.eventually("it has three replicas again", w.replicated)
			before, _ := p.node.Lookup(p.ctx, "acme")
			deliver()
			time.Sleep(time.Minute)
			if r, err := p.node.Lookup(p.ctx, "acme"); r.Group != before.Group || p.write("acme") != database.OK {
				t.Errorf("after a late %s the name leads to %+v: %v", call, r, err)
			}
		})
	}
}

// The model itself fails the giving up of a node that runs.
func TestARescueThatIsHeldUpSparesNodesThatHaveReturned(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 7, func(w *world) {
		w.settle()
		group := w.any().create("acme")
		want := w.config(group).Want
		w.killNamed(want[1:])
		time.Sleep(5 * time.Second)
		p := w.running(w.machines[slices.IndexFunc(w.machines, func(m *machine) bool {
			return !slices.Contains(want, m.name)
		})])
		rescue := background(func() error {
			_, err := p.node.Rescue(p.ctx, acme, "", want[1:])
			return err
		})
		time.Sleep(3 * latency) // it has just heard who is there
		w.cut(1, p.machine)
		w.start(w.byName[want[1]], w.byName[want[2]])
		time.Sleep(12 * time.Second)
		w.cut(0, p.machine)
		if rescue() == nil {
			t.Error("it was rescued")
		}
	})
}

func TestADrainThatIsHeldUpSparesANewNodeOfThatName(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, name := w.running(w.machines[0]), w.machines[4].name
		w.locked(func() { // it waits for one node's report, having read the list of nodes
			w.loses = func(from, to *machine) bool { return from == p.machine && to == w.machines[1] }
		})
		drain := background(func() error { return p.node.Drain(p.ctx, name) })
		time.Sleep(time.Second)
		other := w.running(w.machines[2])
		must(t, other.node.Fleet().Amend(other.ctx, func(t *topology.Topology) error {
			n := *t.Node(name)
			return errors.Join(t.Retire(name, topology.Removed), t.Join(n))
		}))
		if err := drain(); err == nil || w.topology().Node(name).State != topology.Active {
			t.Errorf("the new node is draining: %v", err)
		}
	})
}

func TestALateChangeOfAddressUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		moved := w.add(1)[0]
		w.settle()
		p := w.running(w.machines[0])
		w.kill(moved)
		w.locked(func() { moved.address, w.byName["elsewhere:1"] = "elsewhere:1", moved })
		deliver := w.detainNext("join")
		w.start(moved)
		time.Sleep(time.Second)
		w.kill(moved)
		w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, moved.name, nil) })
		time.Sleep(time.Minute)
		if deliver(); w.topology().Node(moved.name).State != topology.Removed {
			t.Error("it is a member again")
		}
	})
}

func TestADeletionWhoseAnswerIsLostDoesNotSayNotFound(t *testing.T) {
	t.Parallel()
	for _, reused := range []bool{false, true} {
		simulate(t, 1, 5, func(w *world) {
			p := w.any()
			p.create("acme")
			deliver := w.detainNext("tombstone")
			deleted := background(func() error { return p.node.Delete(p.ctx, acme) })
			deliver()
			if time.Sleep(3 * time.Second); reused { // the janitors have done the rest
				p.create("acme")
			}
			if err := deleted(); err != nil {
				t.Errorf("with the name reused: %v; the only deletion says: %v", reused, err)
			}
		})
	}
}

func TestOfTwoDeletionsOneSucceeds(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.any()
		group := p.create("acme")
		w.settle()
		gate := make(chan struct{})
		w.locked(func() { w.beforeTombstone = gate })
		first := background(func() error { return p.node.Delete(p.ctx, acme) })
		time.Sleep(time.Second)
		// The replicas do not hear that they may go, so that the first call still finds them.
		w.locked(func() {
			w.beforeTombstone = nil
			w.detains = func(path string) bool { return strings.HasSuffix(path, "/bury") }
			for _, node := range w.groups[group].config.Want {
				w.byName[node].process.events.Doubt = func(uint64) {}
			}
		})
		must(t, p.node.Delete(p.ctx, acme))
		p.create("acme")
		close(gate)
		if err := first(); !errors.Is(err, cluster.ErrNotFound) {
			t.Errorf("the other says: %v", err)
		}
	})
}

func TestALeaderThatWasDeposedUnawaresDropsItsReplica(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		away := w.byName[w.config(group).Want[0]]
		w.cut(1, away)
		w.eventually("the group goes on without it", func() error {
			if c := w.config(group); !c.Placed() || slices.Contains(c.Want, away.name) {
				return errors.New("it has not")
			}
			return nil
		})
		w.locked(func() { away.replicas[group].deposed = true })
		time.Sleep(time.Second)
		w.cut(0, away)
		w.rest()
	})
}

// The creation's caller has left, and the name's owner tidies up. A database that appeared after that would belong to
// nobody, and no rescue by name would think of it.
func TestNoCreationEndsAfterADeletionHasFoundItsNameFree(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		creator, p := w.running(w.machines[0]), w.running(w.machines[1])
		w.slowSQL.Store(new(func(body []byte) time.Duration {
			if bytes.Contains(body, []byte("SET state = 2")) {
				return 4 * time.Second
			}
			return 0
		}))
		createAndLeave := func() {
			ctx, leave := context.WithTimeout(creator.ctx, time.Second)
			defer leave()
			go creator.node.Create(ctx, acme, nil)
			<-ctx.Done()
		}
		requireFree := func() {
			time.Sleep(time.Minute)
			if _, err := p.node.Lookup(p.ctx, acme.Name); !errors.Is(err, route.ErrNotFound) {
				t.Fatalf("the name leads to a database: %v", err)
			}
		}
		createAndLeave()
		w.eventually("the name is free", func() error {
			if err := p.node.Delete(p.ctx, acme); !errors.Is(err, cluster.ErrNotFound) {
				return err
			}
			return nil
		})
		requireFree()

		createAndLeave()
		w.kill(creator.machine) // with its last statement on its way
		if err := p.node.Delete(p.ctx, acme); !errors.Is(err, cluster.ErrNotFound) {
			t.Errorf("the reservation of a dead node has a deletion answered with %v", err)
		}
		requireFree()
	})
}
