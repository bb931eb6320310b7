package saver

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/commit"
)

// age makes every object older by the store's clock, which a bubble does not move.
func (w *world) age(by time.Duration) {
	synctest.Wait()
	for _, path := range w.objects("") {
		info, err := os.Stat(path)
		must(w.t, err)
		must(w.t, os.Chtimes(path, time.Time{}, info.ModTime().Add(-by)))
	}
}

func (w *world) set(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func TestASweepKeepsEveryStateWithinTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keep, step = 10 * time.Hour, 3 * time.Hour
		w := newWorld(t, 0, 2, 2)
		w.set(func() { w.keep = keep })
		g, idle := w.groups[0], w.groups[1]
		work := func() {
			for range 8 {
				w.write(g, 100_000)
				time.Sleep(packEvery)
			}
			w.elect(g, w.rng.IntN(2))
			time.Sleep(step)
		}
		for range 6 {
			work()
		}
		if w.audit(g) > 0 {
			t.Fatal("states have expired by the node's clock alone")
		}
		w.age(6 * step)
		for range 8 {
			work()
			w.age(step)
		}
		if w.want(OK); w.audit(g) < 6*8 || len(w.objects(".base")) > 6 {
			t.Errorf("%d states have expired, and %d bases are left", w.audit(g), len(w.objects(".base")))
		}
		w.set(func() {
			g.changes = slices.DeleteFunc(g.changes, func(c commit.Change) bool { return time.Since(time.UnixMicro(c.Time)) > keep+step })
		})
		if len(g.changes) == 0 || w.audit(g)+w.audit(idle) > 0 {
			t.Errorf("%d of the %d states that must be kept are gone", w.audit(g), len(g.changes))
		}
	})
}

func TestADeletedDatabaseExpiresOnlyIfTheDirectoryAgrees(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		g := w.groups[1]
		must(t, w.archive.PutEnd(t.Context(), backup.Epitaph{Database: g.Database}, backup.Point{Time: time.Now().UnixMicro()}))
		w.set(func() { w.keep = 2 * time.Hour })
		w.age(day)
		time.Sleep(4 * time.Hour)
		w.audit(g)
		w.set(func() { w.groups, w.ended = w.groups[:1], true })
		time.Sleep(time.Minute)
		w.age(day)
		time.Sleep(4 * time.Hour)
		if w.want(OK); len(w.objects("0000000000000002")) > 0 {
			t.Errorf("left: %v", w.objects("0000000000000002"))
		}
		w.audit(w.groups[0])
	})
}

func TestDrillsComeUnaskedAndAFailureOutlastsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.write(w.groups[0], 100)
		w.nodes[0].stop()
		time.Sleep(drillOverdue + day)
		w.crash(0)
		time.Sleep(time.Minute)
		w.want(Failing)
		time.Sleep(2 * time.Hour)
		if w.want(OK); w.nodes[0].Report(t.Context()).Drills != 1 {
			t.Error("it has not been drilled")
		}
		w.set(func() { w.unsound, w.pins = true, 0 })
		w.nodes[0].Drill()
		time.Sleep(time.Minute)
		w.crash(0)
		w.set(func() { w.unsound = false })
		time.Sleep(time.Minute)
		if w.want(Failing); w.pins != 1 {
			t.Errorf("the failure has brought %d bases", w.pins)
		}
		time.Sleep(day + time.Hour)
		w.want(OK)
	})
}
