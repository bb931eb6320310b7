package saver

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// The archive has one write that the cluster has forgotten, and whose index has gone to an election.
func TestAClusterThatIsRolledBackByOneWriteIsInConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g := w.groups[0]
		w.saveAndForget(g, 1)
		w.write(g, 100)
		w.start(0)
		time.Sleep(time.Minute)
		if w.want(Conflict); len(w.objects(".log")) > 0 {
			t.Error("it has mended the other history with its own changes")
		}
	})
}

func TestAPackThatOvertakesAnotherHistoryIsAConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g := w.groups[0]
		last, end := w.saveAndForget(g, 3), w.outage()
		w.startWith(0, w.nodes[0].spool)
		for range 5 {
			w.write(g, 100)
		}
		w.freeLog(g)
		time.Sleep(packEvery)
		end()
		time.Sleep(packEvery)
		w.want(Conflict)

		f, _ := disk.NewMem(nil).Open("file", disk.Create)
		_, err := w.archive.Packs(nil).Restore(t.Context(), g.Database, backup.At{}, time.Time{}, f)
		if gap, ok := errors.AsType[*backup.Gap](err); !ok || gap.Before.Bookmark != last.String() {
			t.Errorf("a recovery should fall back to %s: %v", last, err)
		}
	})
}

// saveAndForget has some writes saved, stops the only node, and rolls it back. It returns the last one's bookmark.
func (w *world) saveAndForget(g *group, writes byte) backup.Bookmark {
	w.writeAt(g, []byte{0}, 0)
	before := g.at
	for i := range writes {
		w.writeAt(g, []byte{i + 1}, 0)
	}
	last := backup.Bookmark{Group: g.Group, Index: g.at.Index}
	w.nodes[0].stop()
	w.writeAt(g, []byte{0}, 0)
	g.forgotten, g.at, g.changes = g.at.Index-before.Index, before, g.changes[:1]
	w.elect(g, 0)
	return last
}

func TestARollbackOfTheStoreIsFoundWithinAMinute(t *testing.T) {
	for name, upload := range map[string]func(*world, *group){
		"a mended log": func(w *world, g *group) { w.write(g, 100); w.nodes[0].Saver.buffer.Take() },
		"a base":       func(w *world, g *group) { w.write(g, 100); w.nodes[0].Saver.buffer.Take(); w.freeLog(g) },
		"an old pack":  func(w *world, g *group) { w.write(g, 100); w.restart(0) },
	} {
		for _, age := range []time.Duration{30 * time.Second, 5 * time.Minute} {
			t.Run(fmt.Sprint(name, " of ", age), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 0, 1, 3)
					g, before := w.groups[0], w.objects("")
					for _, path := range before { // the store's clock is not the bubble's
						must(t, os.Chtimes(path, time.Time{}, time.Now()))
					}
					upload(w, g)
					time.Sleep(age)
					for _, path := range w.objects("") {
						if !slices.Contains(before, path) {
							must(t, os.Remove(path))
						}
					}
					w.write(g, 100)
					time.Sleep(watchEvery + 2*packEvery)
					w.audit(g)
				})
			})
		}
	}
}

func TestAnObjectThatComesBackIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g, base := w.groups[0], w.objects(".base")[0]
		w.writeForGood(g)
		w.writeForGood(g)
		must(t, os.Rename(base, w.dir+"/aside"))
		w.nodes[0].Verify()
		time.Sleep(time.Minute)
		w.want(Failing)
		must(t, os.Rename(w.dir+"/aside", base))
		if missing := w.audit(g); missing > 0 {
			t.Errorf("%d states are missing", missing)
		}
		w.nodes[0].Verify()
		if time.Sleep(time.Minute); len(w.objects(".lost")) > 0 {
			t.Error("a verification has left the note of its loss")
		}
	})
}
