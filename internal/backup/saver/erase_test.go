package saver

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/commit"
)

func TestAnErasureLeavesNoUnfinishedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.nodes[0].stop()
		unfinished := w.objects(".base")[0] + ".tmp"
		must(t, os.WriteFile(unfinished, []byte("pages"), 0o600))
		all, view := w.archive.Catalog(), new(backup.PackView)
		groups, err := all.MarkErased(t.Context(), "db0", nil, view, func(context.Context, backup.Database) (bool, error) { return true, nil })
		must(t, err)
		_, err = all.Erase(t.Context(), "db0", groups, view)
		must(t, err)
		if _, err := os.Stat(unfinished); err == nil {
			t.Error("it is still there")
		}
	})
}

func TestAStartDropsThePackThatACrashHasInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.writeForGood(w.groups[0])
		unfinished := w.objects("/packs/")[0] + ".tmp"
		must(t, os.WriteFile(unfinished, []byte("changes"), 0o600))
		w.crash(0)
		time.Sleep(packEvery)
		if _, err := os.Stat(unfinished); err == nil {
			t.Error("it is still there")
		}
	})
}

func TestANodeThatReturnsUploadsNothingThatWasErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		end := w.outage()
		w.write(w.groups[0], 100)
		w.writeForGood(w.groups[1])
		w.nodes[0].stop()
		synctest.Wait()
		end()
		_, err := w.archive.Catalog().MarkErased(t.Context(), "db0", nil, new(backup.PackView),
			func(context.Context, backup.Database) (bool, error) { return true, nil })
		must(t, err)
		must(t, w.archive.Spool("n0", w.nodes[0].o.Spool).SendLeftovers(t.Context()))
		packs := w.archive.Packs(nil)
		view, err := packs.View(t.Context(), time.Now())
		if must(t, err); view.Packs[0].Sections() != 1 || !w.restorable(packs, w.groups[1], backup.At{}, w.groups[1].at.File) {
			t.Errorf("its pack has %d sections, and not just the neighbour's", view.Packs[0].Sections())
		}
	})
}

// erase is done by another node, which takes the saver's for dead.
func (w *world) erase(g *group) {
	all, view := w.archive.Catalog(), new(backup.PackView)
	groups, err := all.MarkErased(w.t.Context(), g.Name, nil, view, func(context.Context, backup.Database) (bool, error) { return true, nil })
	if err == nil {
		_, err = all.Erase(w.t.Context(), g.Name, groups, view)
	}
	if err != nil {
		w.t.Error(err)
	}
}

// objectsOf counts those that are a group's own, and its sections of packs.
func (w *world) objectsOf(g *group) int {
	view, err := w.archive.Packs(nil).View(w.t.Context(), time.Now())
	must(w.t, err)
	h, err := w.archive.History(w.t.Context(), g.Database, view)
	must(w.t, err)
	return len(h.All())
}

// uploads are the ways in which rows get into a group's own objects. A regrouping and the reserve make logs as a mend does.
var uploads = map[string]func(w *world, g *group) error{
	"base": func(w *world, g *group) error {
		file, a := g.store.Pin(), w.nodes[0].Archive()
		defer file.Close()
		_, err := a.PutBase(w.t.Context(), g.Database, backup.Point{}, a.Point(g.at), file)
		return err
	},
	"log": func(w *world, g *group) error {
		run := commit.NewRun(g.Group, g.Name, commit.Position{Term: 1, Index: 1})
		run.Add(g.changes[0])
		_, err := w.nodes[0].Archive().PutLog(w.t.Context(), w.archive.Point(run.From), run)
		return err
	},
}

func TestANodeThatWakesAfterAnErasureUploadsNoneOfIt(t *testing.T) {
	for kind, upload := range uploads {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 1)
			g := w.groups[0]
			w.write(g, 100)
			w.erase(g)
			time.Sleep(3 * time.Second)
			if must(t, upload(w, g)); len(w.objects("."+kind)) > 0 {
				t.Errorf("it has uploaded a %s", kind)
			}
		})
	}
}

func TestAnUploadThatAnErasureHasOvertakenIsTakenBack(t *testing.T) {
	for kind, upload := range uploads {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 2)
			g, neighbour := w.groups[0], w.groups[1]
			w.write(g, 100)
			w.write(neighbour, 100)
			must(t, upload(w, neighbour))
			synctest.Wait() // the node has just seen no mark
			w.erase(g)
			if must(t, upload(w, g)); w.objectsOf(g) == 0 {
				t.Fatalf("no %s has passed", kind)
			}
			time.Sleep(2 * packEvery)
			if left := w.objectsOf(g); left > 0 || !w.restorable(w.archive.Packs(nil), neighbour, backup.At{}, neighbour.at.File) {
				t.Errorf("a late %s has left %d objects, or the neighbour is gone", kind, left)
			}
		})
	}
}

// midway is a Pacer that interrupts the upload of the first pack, which must be written and read in a slice each.
type midway struct {
	slices    int
	interrupt func()
}

func (m *midway) Occupy(work func() error) error {
	if m.slices++; m.slices == 2 {
		m.interrupt()
	}
	return work()
}

func TestAPackThatAnErasureHasOvertakenIsRegroupedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		g, neighbour := w.groups[0], w.groups[1]
		synctest.Wait()
		w.nodes[0].Saver.spool.Pacer = &midway{interrupt: func() { w.erase(g) }}
		w.write(g, 100)
		w.write(neighbour, 100)
		time.Sleep(2 * packEvery)
		if left := w.objectsOf(g); left > 0 || !w.restorable(w.archive.Packs(nil), neighbour, backup.At{}, neighbour.at.File) {
			t.Errorf("%d objects are left, or the neighbour is gone", left)
		}
	})
}

func TestTheMarkOfAnErasureStaysWhileANodeIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.nodes[0].stop()
		w.erase(w.groups[0])
		const longAfter = -100 * 365 * day // the files have real times
		for _, allKnow := range []bool{false, true} {
			must(t, w.archive.Catalog().SweepErased(t.Context(), longAfter, func(context.Context, []uint64) bool { return allKnow }))
			if gone := len(w.objects("/erased/")) == 0; gone != allKnow {
				t.Errorf("all nodes know: %v; the mark is gone: %v", allKnow, gone)
			}
		}
	})
}
