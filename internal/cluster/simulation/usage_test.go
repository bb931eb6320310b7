package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/migrate"
	"github.com/flotilla-db/flotilla/internal/route"
	"github.com/flotilla-db/flotilla/internal/route/billing"
)

func TestUsageHasWhatTheFormerCellHasCounted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		name, p := w.fill(1)[0], w.any()
		var before route.Route
		w.eventually("it is found", func() (err error) { before, err = p.node.Lookup(p.ctx, name); return err })
		var ledger *usage.Ledger
		for _, m := range w.machines {
			used := map[uint64]database.Usage{}
			if m.name == before.Nodes[0] {
				used = map[uint64]database.Usage{before.Group: {Calls: 7}}
			}
			ledger = usage.New(w.running(m).node.Fleet().Members, w.running(m).router, func() (taken map[uint64]database.Usage) {
				taken, used = used, map[uint64]database.Usage{}
				return taken
			})
			w.eventually("it has counted, and not written", func() error { return ledger.Flush(p.ctx, before.Group+1) })
		}

		other := 3 - w.topology().CellFor(name)
		w.eventually("it is sent away", func() error { return p.node.MoveToCell(p.ctx, name, other) })
		var report usage.Report
		w.eventually("it has left", func() error {
			now, err := p.node.Lookup(p.ctx, name)
			if err != nil || slices.Contains(now.Nodes, before.Nodes[0]) {
				return fmt.Errorf("it is on %v: %v", now.Nodes, err)
			}
			report, err = ledger.Of(p.ctx, name, usage.Range{})
			return err
		})
		if report.Calls != 7 {
			t.Errorf("it has %+v", report)
		}
	})
}

// metered is a database whose first node counts what is sent to used.
type metered struct {
	route.Route
	w      *world
	name   string
	used   chan database.Usage
	ledger *usage.Ledger
}

func (w *world) metered() *metered {
	d, p := &metered{w: w, name: w.fill(1)[0], used: make(chan database.Usage, 1)}, w.any()
	w.settle()
	w.eventually("it is found", func() (err error) { d.Route, err = p.node.Lookup(p.ctx, d.name); return err })
	for _, m := range w.machines {
		at := w.running(m)
		ledger := usage.New(at.node.Fleet().Members, at.router, func() map[uint64]database.Usage {
			if m.name == d.Nodes[0] && len(d.used) > 0 {
				return map[uint64]database.Usage{d.Group: <-d.used}
			}
			return map[uint64]database.Usage{}
		})
		if m.name == d.Nodes[1] {
			d.ledger = ledger
		}
	}
	return d
}

func (d *metered) expect(calls, rows int64) {
	d.w.t.Helper()
	var r usage.Report
	d.w.eventually("all report", func() (err error) {
		if r, err = d.ledger.Of(d.w.t.Context(), d.name, usage.Range{}); len(r.SilentNodes) > 0 {
			return fmt.Errorf("%v are silent", r.SilentNodes)
		}
		return err
	})
	if r.Calls != calls || r.RowsWritten != rows {
		d.w.t.Errorf("it has %+v, want %d calls and %d rows", r.Figures, calls, rows)
	}
}

func TestUsageHasTheLastCallsOfAReplicaThatHasLeft(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		d, p := w.metered(), w.any()
		other := 3 - w.topology().CellFor(d.name)
		w.eventually("it is sent away", func() error { return p.node.MoveToCell(p.ctx, d.name, other) })
		w.eventually("it has left", func() error {
			if _, here := w.running(w.byName[d.Nodes[0]]).Status(d.Group); here {
				return fmt.Errorf("it is on %s", d.Nodes[0])
			}
			return nil
		})
		d.used <- database.Usage{Calls: 7, RowsWritten: 14}
		d.expect(7, 14)
	})
}

func TestUsageHasWhatARemovedNodeHadCounted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		d := w.metered()
		leaving, p := d.Nodes[0], w.running(w.byName[d.Nodes[1]])
		d.used <- database.Usage{Calls: 7, RowsWritten: 14}
		w.eventually("it drains", func() error { return p.node.Drain(p.ctx, leaving) })
		w.eventually("it is removed", func() error { return p.node.Remove(p.ctx, leaving, nil) })
		d.expect(7, 14)
	})
}

func TestAVerdictCorrectsUsageThatHasBeenWritten(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		d := w.metered()
		leader, entry := w.running(w.byName[d.Nodes[0]]), w.running(w.byName[d.Nodes[1]])
		d.used <- database.Usage{Calls: 7, RowsWritten: 14}
		lost := database.Reply{Bill: database.Bill{Due: true, RowsWritten: 2}}
		leader.router.Book().Answered(database.Origin{Node: entry.name, Attempt: 1}, d.Group, &lost, 0)
		d.expect(7, 14)
		entry.router.Book().Owe(leader.name, billing.Verdict{Attempt: 1})
		d.expect(6, 12)
		d.used <- database.Usage{Calls: 1, RowsWritten: 2}
		d.expect(7, 14)
	})
}

func TestUsageKnowsItsGapsWhileTheRootsCellIsDown(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.migrateCell()
		name := c.newName()
		c.create(name, "ab")
		w.kill(c.root...)
		for crashes := range 2 {
			if crashes > 0 {
				w.kill(c.own[0])
				w.start(c.own[0])
				time.Sleep(5 * time.Second)
				c.p = w.running(c.own[0])
			}
			ledger := usage.New(c.p.node.Fleet().Members, c.p.router, func() map[uint64]database.Usage { return nil })
			r, err := ledger.Of(c.p.ctx, name, usage.Range{})
			if err != nil || r.Incomplete != (crashes > 0) || len(r.IncompleteDays) != crashes {
				t.Errorf("after %d crashes it has %+v: %v", crashes, r.Doubts, err)
			}
		}
	})
}

func TestARestoreLearnsOfMigrationsWhileTheRootsCellIsDown(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.migrateCell()
		w.kill(c.root...)
		empty, err := disk.NewTemp(t.TempDir())
		must(t, err)
		defer empty.Close()
		pending, err := migrate.New(c.p.node.Fleet(), slog.New(slog.DiscardHandler)).Pending(c.p.ctx, c.newName(), empty)
		if err != nil || !slices.Equal(pending, []string{"a", "b"}) {
			t.Errorf("it would get %v: %v", pending, err)
		}
	})
}

func TestALaterPageOfANodesDatabasesHasTheLatestCalls(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		d := w.metered()
		d.used <- database.Usage{Calls: 7}
		page, err := d.ledger.On(w.t.Context(), d.Nodes[0], "0", 10)
		if err != nil || len(page.Databases) != 1 || page.Databases[0].Calls != 7 {
			t.Errorf("it has %+v: %v", page, err)
		}
	})
}

func TestUsageNamesTheDaysOfADiskThatWasLostWhileItsMatesWereDown(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	simulate(t, 1, 3, func(w *world) {
		d := w.metered()
		midnight := time.Now().Truncate(day).Add(3 * day)
		setClocks(time.Until(midnight)+10*time.Second, w.machines...)
		d.expect(0, 0)
		w.kill(w.machines...)
		lost := w.machines[0]
		<-lost.last.ended
		w.locked(func() { w.format(lost) })
		setClocks(time.Until(midnight)+3*day, w.machines...)
		w.start(w.machines...)
		w.settle()
		for _, m := range w.machines {
			at := w.running(m)
			d.ledger = usage.New(at.node.Fleet().Members, at.router, func() map[uint64]database.Usage { return nil })
		}
		for offset, want := range map[time.Duration]bool{-2 * day: false, -day: true, 0: true, day: false} {
			date := midnight.Add(offset).UTC().Format(time.DateOnly)
			if r, err := d.ledger.Of(w.t.Context(), d.name, usage.Range{From: date, To: date}); err != nil || r.Incomplete != want {
				t.Errorf("for %s it has %+v: %v", date, r.Doubts, err)
			}
		}
	})
}

func TestUsageIsSplitAtMidnight(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		d := w.metered()
		d.used <- database.Usage{Calls: 7}
		d.expect(7, 0)
		setClocks(24*time.Hour, w.machines...)
		d.used <- database.Usage{Calls: 2}
		d.expect(9, 0)
		r, err := d.ledger.Of(w.t.Context(), d.name, usage.Range{From: "1999-01-01"})
		if err != nil || len(r.Days) != 2 || r.Days[0].Calls != 7 || r.Incomplete {
			t.Errorf("it has %+v: %v", r, err)
		}
	})
}

func TestALaterPageOfARankingNamesTheSilentNodes(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		d := w.metered()
		w.kill(w.byName[d.Nodes[0]])
		var page usage.Page
		w.eventually("it is ranked", func() (err error) {
			page, err = d.ledger.Rank(w.t.Context(), directory.ByCalls, usage.Range{}, "1.a", 10)
			return err
		})
		if len(page.Databases) != 1 || !slices.Equal(page.SilentNodes, d.Nodes[:1]) {
			t.Errorf("it has %+v", page)
		}
	})
}

func TestUsageNamesTheDaysThatARescuedDirectoryMayLack(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	simulate(t, 1, 3, func(w *world) {
		d, start := w.metered(), time.Now()
		stale := w.byName[d.Nodes[2]]
		setClocks(5*day, w.machines...)
		d.used <- database.Usage{Calls: 7}
		d.expect(7, 0)
		w.settle()
		w.kill(stale)
		setClocks(7*day, w.machines...)
		d.used <- database.Usage{Calls: 2}
		w.eventually("the others have more", func() error {
			if r, err := d.ledger.Of(w.t.Context(), d.name, usage.Range{}); err != nil || r.Calls != 9 {
				return fmt.Errorf("it has %+v: %v", r, err)
			}
			return nil
		})
		lost := w.killAllBut([]*machine{stale})
		setClocks(9*day, w.machines...)
		w.start(stale)
		w.eventually("it is rescued", func() error { return w.rescueAll(lost) })
		p := w.running(stale)
		ledger := usage.New(p.node.Fleet().Members, p.router, func() map[uint64]database.Usage { return nil })
		for offset, want := range map[time.Duration]bool{5 * day: true, 7 * day: true, 9 * day: true, 10 * day: false} {
			date := start.Add(offset).UTC().Format(time.DateOnly)
			if r, err := ledger.Of(w.t.Context(), d.name, usage.Range{From: date, To: date}); err != nil || r.Incomplete != want {
				t.Errorf("for %s it has %d calls and %+v: %v", date, r.Calls, r.Doubts, err)
			}
		}
	})
}

func TestUsageIsInDoubtWhileAWriteOfUnknownOutcomeIsUncounted(t *testing.T) {
	t.Parallel()
	for _, judged := range []bool{false, true} {
		simulate(t, 1, 3, func(w *world) {
			d := w.metered()
			leader, sender := w.running(w.byName[d.Nodes[0]]), w.running(w.byName[d.Nodes[1]])
			lost := database.Reply{Status: database.Unknown, Bill: database.Bill{Due: true, RowsWritten: 10}}
			leader.router.Book().Answered(database.Origin{Node: d.Nodes[1], Attempt: 7}, d.Group, &lost, 0)
			if r, err := d.ledger.Of(w.t.Context(), d.name, usage.Range{}); err != nil || len(r.SilentNodes) != 1 {
				t.Errorf("while a verdict may come it has %+v: %v", r.Doubts, err)
			}
			if judged {
				sender.router.Book().Owe(d.Nodes[0], billing.Verdict{Attempt: 7, Stands: true})
			}
			time.Sleep(10 * time.Second)
			r, err := d.ledger.Of(w.t.Context(), d.name, usage.Range{})
			if err != nil || r.Incomplete == judged || (r.RowsWritten == 10) != judged || len(r.SilentNodes) > 0 {
				t.Errorf("with a verdict: %v, it has %+v: %v", judged, r, err)
			}
		})
	}
}
