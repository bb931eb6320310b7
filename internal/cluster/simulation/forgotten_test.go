package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// survivors divides a cluster of six into a node that has the shard of a name, the one that has not,
// and the others.
func (w *world) survivors(name string) (stale, other *machine, rest []string) {
	holders := w.topology().ShardFor(name).Nodes
	for _, m := range w.machines {
		if !slices.Contains(holders, m.name) {
			other = m
		}
	}
	return w.byName[holders[0]], other, holders[1:]
}

// placeOn moves a group to some nodes.
func (w *world) placeOn(group uint64, nodes ...string) {
	w.locked(func() { w.groups[group].reconfigure(func(c *multiraft.Config) { c.Want = nodes }) })
	time.Sleep(2 * time.Second)
}

func TestARescueKeepsTheLaterOfTwoDatabasesOfOneName(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Minute} { // ahead of the janitors, or not
		simulate(t, 1, 6, func(w *world) {
			w.settle()
			stale, other, lost := w.survivors("acme")
			p := w.running(other)
			w.placeOn(p.create("acme"), stale.name, lost[0], lost[1])
			w.kill(stale)
			time.Sleep(time.Second)
			must(t, p.node.Delete(p.ctx, acme))
			live := p.create("acme")
			w.placeOn(live, other.name, lost[0], lost[1])
			w.killNamed(lost)
			w.start(stale)
			time.Sleep(time.Second)
			_, err := p.node.RescueAll(p.ctx, "", lost, lostAreOff)
			must(t, err)
			time.Sleep(wait)
			w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
			if r, err := p.node.Lookup(p.ctx, "acme"); w.config(r.Group).Settings.Origin.Group != live {
				t.Errorf("the name leads to %+v: %v", r, err)
			}
		})
	}
}

// The survivor has the reservation, and has missed the rest of the creation.
func TestANameThatIsOnlyReservedIsListedByItsReplicas(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		group, fleet := p.create("acme"), p.node.Fleet()
		time.Sleep(time.Minute)
		_, err := fleet.Open(fleet.View().ShardFor("acme").System).Steps(p.ctx,
			hrana.SQL(`UPDATE databases SET state = 1, owner = ?`, p.name))
		must(t, err)
		left, lost := w.loseDirectory(group)
		time.Sleep(5 * time.Second)
		p = w.rescueDirectory(left[0], lost)
		if _, err := p.node.Create(p.ctx, acme, nil); !errors.Is(err, cluster.ErrExists) {
			t.Fatalf("a creation of its name says: %v", err)
		}
		if r, err := p.node.Lookup(p.ctx, "acme"); r.Group != group {
			t.Errorf("the name leads to %+v: %v", r, err)
		}
	})
}

func TestARescuedDirectoryDeniesNoDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		shard := w.topology().ShardFor("acme").Group
		var before int
		w.locked(func() { before = len(w.groups[shard].log) })
		group := w.any().create("acme")
		time.Sleep(5 * time.Second)
		left, lost := w.loseDirectory(group)
		w.locked(func() {
			for _, m := range left { // as if they had lagged
				m.replicas[shard].applied = before
			}
		})
		p := w.running(left[0])
		p.router.ForgetWhere(func(string) bool { return true })
		w.eventually("the directory is rescued", func() error {
			page, err := p.node.RescueAll(p.ctx, "", lost, lostAreOff) // the first page has the system's databases
			for _, db := range page.Databases {
				if db.Error != "" {
					return fmt.Errorf("%+v", db)
				}
			}
			return err
		})
		if _, err := p.node.Describe(p.ctx, "acme"); errors.Is(err, cluster.ErrNotFound) {
			t.Error(err)
		}
		if status := p.write("acme"); status == database.NoGroup {
			t.Error("a database that has a majority is not found")
		}
		if _, err := p.node.Describe(p.ctx, "other"); !errors.Is(err, cluster.ErrNotFound) {
			t.Errorf("a name that is free: %v", err)
		}
	})
}

// level scrapes a node's metrics, and returns -1 if they have no verdict.
func level(t *testing.T, metrics prometheus.Gatherer) int {
	families, err := metrics.Gather()
	must(t, err)
	for _, f := range families {
		if f.GetName() == "flotilla_status_level" {
			return int(f.Metric[0].Gauge.GetValue())
		}
	}
	return -1
}

func TestASilentCellIsSoonShown(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{15 * time.Second, time.Minute} { // between scrapes
		simulate(t, 1, 18, func(w *world) {
			w.settle()
			w.fill(40)
			top, metrics := w.topology(), prometheus.NewRegistry()
			p := w.running(w.byName[top.Root.Nodes[0]])
			metrics.MustRegister(p.node.Metrics())
			if got := level(t, metrics); got != 0 {
				t.Fatalf("the level is %d", got)
			}
			others := slices.DeleteFunc(top.Cells(), func(cell int) bool { return cell == top.Root.Cell })
			w.cut(1, w.cell(others[0])...)
			for scrape := range 5 {
				time.Sleep(gap)
				if got := level(t, metrics); got != 2 && (got != -1 || scrape > 0) {
					t.Errorf("%v apart, scrape %d has the level %d", gap, scrape, got)
				}
			}
			began := time.Now()
			o, err := p.node.Overview(p.ctx)
			if took := time.Since(began); err != nil || o.State != health.Unavailable ||
				took > 10*time.Second {
				t.Errorf("after %v, the status is %q: %v", took, o.State, err)
			}
		})
	}
}

func TestAScrapeHardlyWaitsWhileItHasARecentVerdict(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 18, func(w *world) {
		w.settle()
		top, metrics := w.topology(), prometheus.NewRegistry()
		metrics.MustRegister(w.running(w.byName[top.Root.Nodes[0]]).node.Metrics())
		level(t, metrics)
		others := slices.DeleteFunc(top.Cells(), func(cell int) bool { return cell == top.Root.Cell })
		w.cut(1, w.cell(others[0])...)
		for range 4 {
			time.Sleep(time.Second)
			began := time.Now()
			if got := level(t, metrics); got < 0 || time.Since(began) > time.Second/2 {
				t.Errorf("a scrape took %v, and has the level %d", time.Since(began), got)
			}
		}
	})
}

func TestARememberedDeletionRevokesNoTokenOfTheNextDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 7, func(w *world) {
		w.settle()
		stale, other, lost := w.survivors("acme")
		third := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool {
			return m != stale && m != other && !slices.Contains(lost, m.name)
		})]
		p := w.running(other)
		w.placeOn(p.create("acme"), stale.name, lost[0], lost[1])
		w.kill(stale)
		time.Sleep(time.Second)
		must(t, p.node.Delete(p.ctx, acme))
		live := p.create("acme")
		w.placeOn(live, other.name, third.name, lost[0])
		cutoff := p.cutoffOf(live)
		w.killNamed(lost)
		w.start(stale)
		time.Sleep(time.Second)
		for _, page := range []string{"", "-"} { // ahead of the janitors
			_, err := p.node.RescueAll(p.ctx, page, lost, lostAreOff)
			must(t, err)
		}
		time.Sleep(time.Minute)
		if r, err := p.node.Lookup(p.ctx, "acme"); r.Group != live || p.cutoffOf(live) != cutoff {
			t.Errorf("the name leads to %+v (%v), and the cut-off has risen by %d", r, err,
				p.cutoffOf(live)-cutoff)
		}
	})
}

func TestASurvivingTombstoneRevokesNoTokenOfTheNextDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 7, func(w *world) {
		w.settle()
		stale, other, lost := w.survivors("acme")
		third := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool {
			return m != stale && m != other && !slices.Contains(lost, m.name)
		})]
		p := w.running(other)
		deleted := p.create("acme")
		w.placeOn(deleted, stale.name, lost[0], lost[1])
		w.locked(func() { w.groups[deleted].reconfigure(func(c *multiraft.Config) { c.Deleted = true }) })
		w.kill(stale)
		time.Sleep(5 * time.Second) // the other replicas' janitors free the name
		live := p.create("acme")
		w.placeOn(live, other.name, third.name, lost[0])
		cutoff := p.cutoffOf(live)
		w.killNamed(lost)
		w.start(stale)
		time.Sleep(time.Second)
		_, err := p.node.RescueAll(p.ctx, "", lost, lostAreOff)
		must(t, err)
		p.node.Describe(p.ctx, "acme") // it comes upon the tombstone, ahead of the janitors
		time.Sleep(time.Minute)
		if r, err := p.node.Lookup(p.ctx, "acme"); r.Group != live || p.cutoffOf(live) != cutoff {
			t.Errorf("the name leads to %+v (%v), and the cut-off has risen by %d", r, err,
				p.cutoffOf(live)-cutoff)
		}
	})
}

// The two nodes that are left were away during the deletion, so nothing tells this from a database that
// was never deleted.
func TestADeletionThatOnlyLostDisksKnewOpensNoOldIDOrToken(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		epoch := w.any().cutoffOf(group)
		w.settle()
		var left []*machine
		w.locked(func() {
			config := w.groups[group].config
			other := slices.IndexFunc(w.machines, func(m *machine) bool {
				return config.MemberAt(m.name) == nil
			})
			left = []*machine{w.byName[config.Members[0].Node], w.machines[other]}
		})
		w.kill(left...)
		time.Sleep(5 * time.Second)
		p := w.any()
		if err := p.node.Delete(p.ctx, cluster.Ref{Name: "acme"}); err != nil {
			w.t.Fatal(err)
		}
		lost := w.killAllBut(left)
		w.start(left...)
		time.Sleep(time.Second)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		time.Sleep(time.Minute)
		p = w.any()
		r, err := p.node.Lookup(p.ctx, "acme")
		if must(t, err); r.Group == group || p.cutoffOf(r.Group) <= epoch {
			t.Error("the deleted database is back with its id, or takes its tokens")
		}
	})
}
