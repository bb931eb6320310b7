package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// forgetAcme creates acme, and has the directory lose its majority and with it that creation. It
// returns a node that is left, and the function that rescues the directory.
func (w *world) forgetAcme(meanwhile func()) (_ *process, rescue func()) {
	shard := w.topology().ShardFor("acme").Group
	var before int
	w.locked(func() { before = len(w.groups[shard].log) })
	group := w.any().create("acme")
	meanwhile()
	left, lost := w.loseDirectory(group)
	w.locked(func() {
		for _, m := range left { // as if they had lagged
			m.replicas[shard].applied = before
		}
	})
	p := w.running(left[0])
	p.router.ForgetWhere(func(string) bool { return true })
	time.Sleep(5 * time.Second)
	return p, func() { w.rescueDirectory(left[0], lost) }
}

func TestNoListLeavesOutAForgottenDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, rescue := w.forgetAcme(func() { time.Sleep(5 * time.Second) })
		whole := func(page cluster.DatabasePage, err error) error {
			if err == nil && page.Incomplete {
				return errors.New("it is incomplete")
			}
			if err == nil && len(page.Databases) != 1 {
				t.Errorf("the whole list is %+v", page)
			}
			return err
		}
		early := background(func() error { return whole(p.node.List(p.ctx, "", 10)) })
		rescue()
		whole(p.node.List(p.ctx, "", 10))
		whole(p.node.ListAvailable(p.ctx, "", 10))
		early()
		w.eventually("there is a list again", func() error {
			return errors.Join(whole(p.node.List(p.ctx, "", 10)),
				whole(p.node.ListAvailable(p.ctx, "", 10)))
		})
	})
}

func TestNoMigrationIsDoneWithoutAForgottenDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.locked(func() { w.tenantsRunSQL = true })
		w.settle()
		migrator := func(p *process) *migrate.Migrator {
			return migrate.New(p.node.Fleet(), slog.New(slog.DiscardHandler))
		}
		first := w.any()
		must(t, migrator(first).Hold(first.ctx, "acme", ""))
		must(t, migrator(first).Submit(first.ctx, migrate.Submission{
			Migration: migrate.Migration{Name: "1", SQL: "CREATE TABLE t(a)"}}))
		time.Sleep(time.Minute)
		p, rescue := w.forgetAcme(func() { time.Sleep(5 * time.Second) })
		rescue()
		if _, err := migrator(p).Applied(p.ctx, "acme"); errors.Is(err, cluster.ErrNotFound) {
			t.Errorf("its migrations: %v", err)
		}
		w.eventually("the migration has a status", func() error {
			_, body, err := migrator(p).Routes()["GET /v1/migrations"](
				httptest.NewRequestWithContext(p.ctx, "GET", "/", nil))
			if err == nil && body.(migrate.Listing).Status("1").Held != 1 {
				t.Errorf("acme lacks it, and the listing is %+v", body)
			}
			return err
		})
	})
}

func TestALateJoinUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	for _, reused := range []bool{false, true} { // the name was a removed node's to begin with
		simulate(t, 1, 5, func(w *world) {
			p := w.running(w.machines[0])
			// The first try of each step is kept on its way, and the node's next one gets through.
			detainJoins := func() {
				w.locked(func() {
					calls := 0
					w.detains = func(path string) bool {
						if strings.HasSuffix(path, "/join") {
							calls++
						}
						return strings.HasSuffix(path, "/join") && (calls == 1 || reused && calls == 3)
					}
				})
			}
			remove := func(m *machine) {
				w.awaitReady([]*machine{m})
				w.settle()
				w.kill(m)
				w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, m.name, nil) })
				time.Sleep(time.Minute)
			}
			if !reused {
				detainJoins()
			}
			m := w.add(1)[0]
			if remove(m); reused {
				detainJoins()
				w.locked(func() { w.format(m) })
				w.start(m)
				remove(m)
			}
			var late []func()
			if w.locked(func() { late = slices.Clone(w.detained) }); len(late) == 0 {
				t.Fatal("no call was kept")
			}
			for _, deliver := range late {
				if deliver(); w.topology().Node(m.name).State != topology.Removed {
					t.Fatal("it is a member again")
				}
			}
		})
	}
}

func TestARemovalThatHasGivenNodesUpIsNotSaidToBeUnapplied(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p, gone := w.running(w.machines[0]), w.machines[4]
		w.kill(gone)
		time.Sleep(5 * time.Second)
		w.locked(func() { // the root loses its majority between the two changes
			w.detains = func(path string) bool { return strings.HasSuffix(path, "/fence") }
		})
		removed := background(func() error {
			return p.node.Remove(p.ctx, gone.name, []string{gone.name})
		})
		w.eventually("it is given up", func() error {
			if !w.topology().GivenUp(gone.name) {
				return fmt.Errorf("%s is not", gone.name)
			}
			return nil
		})
		w.kill(w.machines[1:4]...)
		if err := removed(); !errors.Is(err, cluster.ErrUnknown) ||
			errors.Is(err, cluster.ErrNotApplied) {
			t.Error(err)
		}
	})
}

// namesakes is a cluster in which acme was deleted and made again while stale was down. Then the
// other holders of its shard were lost, and the live acme has its last replica on other.
type namesakes struct {
	*world
	stale, other *machine
	lost         []string
	live         uint64
}

// loseNamesakes leaves a replica of the deleted one on stale if keepCopy is set. It calls before
// just ahead of the deletion.
func (w *world) loseNamesakes(keepCopy bool, before func(*process)) *namesakes {
	w.settle()
	n := &namesakes{world: w}
	n.stale, n.other, n.lost = w.survivors("acme")
	p, first := w.running(n.other), n.lost[2]
	if keepCopy {
		first = n.stale.name
	}
	w.placeOn(p.create("acme"), first, n.lost[0], n.lost[1])
	before(p)
	time.Sleep(10 * time.Second)
	p = w.running(n.other)
	w.kill(n.stale)
	time.Sleep(time.Second)
	must(w.t, p.node.Delete(p.ctx, acme))
	n.live = p.create("acme")
	w.placeOn(n.live, n.other.name, n.lost[0], n.lost[1])
	w.killNamed(n.lost)
	w.start(n.stale)
	time.Sleep(time.Second)
	return n
}

// rescueDirectory does so, and has it repaired, while the janitor of the live one gets nowhere.
func (n *namesakes) rescueDirectory() *process {
	p := n.world.rescueDirectory(n.stale, n.lost)
	n.locked(func() {
		n.detains = func(path string) bool { return strings.HasSuffix(path, "/holdings") }
	})
	time.Sleep(time.Minute)
	n.locked(func() {
		n.detains, n.loses = nil, func(from, _ *machine) bool { return from == n.other }
	})
	return p
}

func (n *namesakes) requireLive() {
	n.locked(func() { n.loses = nil })
	n.eventually("everything is rescued", func() error { return n.rescueAll(n.lost) })
	time.Sleep(time.Minute)
	p := n.running(n.stale)
	if r, err := p.node.Lookup(p.ctx, "acme"); n.config(r.Group).Settings.Origin.Group != n.live {
		n.t.Errorf("the name leads to %+v: %v", r, err)
	}
}

func TestNoRescueRevivesADeletedDatabaseWhileItsSuccessorIsAway(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		n := w.loseNamesakes(true, func(*process) {})
		p := n.rescueDirectory()
		w.kill(n.other)
		time.Sleep(5 * time.Second)
		if _, err := p.node.Rescue(p.ctx, acme, "", n.lost, lostAreOff); err == nil ||
			!strings.Contains(err.Error(), "--lost "+n.other.name) {
			t.Errorf("the rescue says: %v", err)
		}
		w.start(n.other)
		time.Sleep(5 * time.Second)
		n.requireLive()
	})
}

func TestANodeThatMayHaveAForgottenDatabaseIsRemovedOnlyAsLost(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		n := w.loseNamesakes(true, func(*process) {})
		p, name := n.rescueDirectory(), n.other.name
		w.kill(n.other)
		time.Sleep(5 * time.Second)
		if err := p.node.Remove(p.ctx, name, nil); !errors.Is(err, cluster.ErrRefused) ||
			!strings.Contains(err.Error(), "--lost "+name) {
			t.Fatalf("it has the last replica of acme, and its removal says: %v", err)
		}
		w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, name, []string{name}, lostAreOff) })
		w.eventually("there is a list again", func() error {
			_, err := p.node.List(p.ctx, "", 10)
			return err
		})
	})
}

func TestNoDeletionSucceedsOnTheRowOfAnEarlierDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		n := w.loseNamesakes(false, func(*process) {})
		p := n.rescueDirectory()
		if err := p.node.Delete(p.ctx, acme); !errors.Is(err, cluster.ErrNotApplied) {
			t.Errorf("the deletion says: %v", err)
		}
		n.requireLive()
	})
}

func TestTheLaterNamesakeIsKeptThoughAClockWasAhead(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 6, func(w *world) {
		w.loseNamesakes(true, func(p *process) {
			p.ahead.Store((1000 * time.Hour).Microseconds())
			must(t, p.node.Revoke(p.ctx, acme))
			p.ahead.Store(0)
			fleet := p.node.Fleet() // as if an earlier rescue had lost that revocation
			_, err := fleet.Open(fleet.View().ShardFor("acme").System).Steps(p.ctx,
				hrana.SQL(`UPDATE databases SET not_before = 1`))
			must(t, err)
			w.kill(w.machines...)
			w.start(w.machines...)
		}).requireLive()
	})
}
