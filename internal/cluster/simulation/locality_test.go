package simulation

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// delaySQL holds up the calls that have some text in them, and counts them.
func (w *world) delaySQL(text string, by time.Duration) *atomic.Int64 {
	calls := new(atomic.Int64)
	w.slowSQL.Store(new(func(body []byte) time.Duration {
		if !bytes.Contains(body, []byte(text)) {
			return 0
		}
		calls.Add(1)
		return by
	}))
	return calls
}

func TestNoCallWaitsForASplit(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		names := w.fill(100)
		w.kill(w.machines...) // so that none has a route
		w.start(w.machines...)
		w.settle()
		copying, p := w.delaySQL("INSERT OR IGNORE INTO databases", 30*time.Second), w.any()
		must(t, p.node.WeighCell(p.ctx, 1, 0.6))
		w.eventually("rows are being copied", func() error {
			if copying.Load() == 0 {
				return errors.New("none is")
			}
			return nil
		})
		for _, name := range names {
			if status := p.write(name); status != database.OK {
				t.Fatalf("a write to %s: %v", name, status)
			}
		}
		w.slowSQL.Store(nil)
		w.settle()
	})
}

func TestANewDatabaseGetsEveryReleasedMigrationWithoutTheRoot(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.migrateCell()
		readings := w.delaySQL("FROM catalog_version", 0)
		for range 20 {
			c.create(c.newName(), "ab")
		}
		if readings.Load() >= 10 { // the coordinator has a few of its own
			t.Errorf("the root's catalog was read %d times", readings.Load())
		}

		// The copies are slow to hear of the next.
		must(t, c.Withdraw(c.p.ctx, "b"))
		w.delaySQL("INSERT INTO catalog_copy", 2*time.Second)
		must(t, c.Submit(c.p.ctx, migrate.Submission{Migration: migrate.Migration{Name: "c", SQL: "CREATE TABLE IF NOT EXISTS b(n)"}}))
		for ; ; time.Sleep(10 * time.Millisecond) {
			rows, err := c.p.node.Fleet().Root(c.p.ctx, hrana.SQL(`SELECT 1 FROM migrations WHERE name = 'c' AND stage = 'released'`))
			if must(t, err); len(rows[0].Rows) > 0 {
				break
			}
		}
		c.create(c.newName(), "ab")

		name := c.newName()
		w.eventually("it is held", func() error { return c.Hold(c.p.ctx, name, "") })
		must(t, c.Release(c.p.ctx, name, ""))
		c.create(name, "ab")
	})
}

func TestAVersionSpreadsThoughItsAuthorDiedWithIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 21, func(w *world) {
		w.settle()
		author := w.cell(3)[0]
		w.locked(func() { w.loses = func(from, to *machine) bool { return from == author || to == author } })
		p := w.running(author)
		must(t, p.node.Fleet().Amend(p.ctx, func(t *topology.Topology) error { return t.Weigh(2, 1.01) }))
		w.kill(author)
		time.Sleep(20 * time.Second)
		for _, m := range w.machines {
			if w.running(m).node.Fleet().View().TuningOf(2).Weight == 1 {
				t.Errorf("%s has not heard", m.name)
			}
		}
	})
}

func TestTroubleInOneCellCostsTheOthersOneQuestion(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 21, func(w *world) {
		w.fill(200)
		w.settle()
		w.kill(w.cell(2)[:2]...)
		time.Sleep(2 * time.Second)
		asker, spared, questions := w.cell(1)[0], w.cell(3), 0
		w.locked(func() {
			w.observes = func(from, to *machine, path string) {
				if from == asker && slices.Contains(spared, to) && strings.HasSuffix(path, "/cell") {
					questions++
				}
			}
		})
		p := w.running(asker)
		o, err := p.node.Overview(p.ctx)
		if err != nil || o.State != health.Unavailable || o.Databases != 200 || read(p, func() int { return questions }) != 1 {
			t.Errorf("after %d questions: %v, %d databases, %v", questions, o.State, o.Databases, err)
		}
	})
}
