package saver

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func (n *node) spoolFiles() []string {
	paths, err := filepath.Glob(n.spool + "/*-*-*")
	must(n.t, err)
	return paths
}

// restart keeps a node's spool, and its databases.
func (w *world) restart(number int) {
	w.nodes[number].stop()
	for _, g := range w.groups {
		w.elect(g, g.leader)
	}
	w.startWith(number, w.nodes[number].spool)
	time.Sleep(time.Second)
}

func withEachDamage(t *testing.T, test func(w *world, damage func(path string))) {
	for name, damage := range storetest.Damages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(newWorld(t, 0, 1, 2), func(path string) { damage(t, path) })
			})
		})
	}
}

// wantWhole fails the test unless every state of every database can be restored, and the backup says so.
func (w *world) wantWhole() {
	w.t.Helper()
	for _, g := range w.groups {
		if missing := w.audit(g); missing > 0 {
			w.t.Errorf("%d states of %s are missing", missing, g.Name)
		}
	}
	w.want(OK)
}

// writeForGood leaves a write to the next pack alone, and waits for that.
func (w *world) writeForGood(g *group) {
	w.write(g, 3000)
	w.freeLog(g)
	time.Sleep(packEvery)
}

func TestARegroupingTakesFromTheArchiveWhatHasRottedInTheSpool(t *testing.T) {
	withEachDamage(t, func(w *world, damage func(string)) {
		w.writeForGood(w.groups[0])
		damage(w.nodes[0].spoolFiles()[0])
		time.Sleep(regroupAfter + 2*watchEvery)
		if w.wantWhole(); len(w.objects("/packs/")) > 0 {
			w.t.Error("the pack has not been regrouped")
		}
	})
}

// damageAWaitingPack begins an outage, in which two packs are made and the first is damaged.
func (w *world) damageAWaitingPack(damage func(string)) (endOutage func()) {
	w.writeForGood(w.groups[1])
	endOutage = w.outage()
	w.write(w.groups[0], 3000)
	time.Sleep(packEvery)
	w.writeForGood(w.groups[1])
	damage(w.nodes[0].spoolFiles()[1])
	return endOutage
}

func TestAPackThatRotsWhileItWaitsIsMendedFromTheLog(t *testing.T) {
	withEachDamage(t, func(w *world, damage func(string)) {
		end := w.damageAWaitingPack(damage)
		end()
		time.Sleep(2 * watchEvery)
		w.wantWhole()
		time.Sleep(regroupAfter)
		w.wantWhole()
	})
}

func TestARepeatedUploadDoesNotReplaceASoundPack(t *testing.T) {
	withEachDamage(t, func(w *world, damage func(string)) {
		inTheWay := w.archive.Location().Directory() + "/footers"
		must(w.t, os.WriteFile(inTheWay, nil, 0o600))
		w.writeForGood(w.groups[0])
		synctest.Wait()
		damage(w.nodes[0].spoolFiles()[0])
		must(w.t, os.Remove(inTheWay))
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}

func TestARottenLeftoverCostsNoOtherPack(t *testing.T) {
	withEachDamage(t, func(w *world, damage func(string)) {
		end := w.damageAWaitingPack(damage)
		w.restart(0)
		end()
		time.Sleep(2 * watchEvery)
		w.wantWhole()
		time.Sleep(abandonedAfter)
		w.wantWhole()
	})
}

func TestRestartsDoNotRaiseTheSpoolsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		end := w.outage()
		for range 3 {
			for range 8 {
				w.write(w.groups[0], 100_000)
				time.Sleep(packEvery)
			}
			w.restart(0)
		}
		if files := len(w.nodes[0].spoolFiles()); files > 11 {
			t.Errorf("a spool of 1 MiB has %d packs of 100 kB", files)
		}
		end()
		time.Sleep(2 * watchEvery)
		w.writeForGood(w.groups[0])
		w.wantWhole()
	})
}

func TestANodeThatHasNeverReachedTheStoreEmptiesItsBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		defer w.outage()()
		w.crash(0)
		w.write(w.groups[0], bufferSize/2)
		if w.nodes[0].Saver.buffer.HalfFull() {
			t.Error("large writes have to wait for the store")
		}
	})
}

// A link to nowhere is listed, and is not found when it is read.
func TestAListedPackThatIsNotFoundIsNotPassedOver(t *testing.T) {
	for _, marked := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 1)
			g := w.groups[0]
			w.writeForGood(g)
			w.nodes[0].stop()
			pack := w.objects("/packs/")[0]
			if !marked {
				must(t, os.Remove(w.objects("/footers/")[0]))
			}
			must(t, errors.Join(os.Remove(pack), os.Symlink("nowhere", pack)))
			if w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) {
				t.Error("it was restored without its pack")
			}
		})
	}
}

func TestAPacksMarkerStandsInForItsFooter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		w.writeForGood(w.groups[0])
		w.crash(0)
		storetest.Damages["truncated"](t, w.objects("/packs/")[0])
		for _, pause := range []time.Duration{0, abandonedAfter + time.Hour} {
			if time.Sleep(pause); w.audit(w.groups[0]) > 0 {
				t.Errorf("after %v its write is missing", pause)
			}
		}
	})
}

// A directory that is not empty stands for an object that the store fails to delete.
func TestARegroupingThatFailsHalfwayIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		for range 3 {
			w.writeForGood(w.groups[0])
		}
		time.Sleep(3 * packEvery)
		synctest.Wait()
		witness := w.objects("/witnesses/")[1]
		must(t, errors.Join(os.Remove(witness), os.MkdirAll(witness+"/stuck", 0o700)))
		w.set(func() { w.spare = 20_000 }) // which makes a regrouping due
		w.writeForGood(w.groups[0])
		if synctest.Wait(); len(w.objects("/packs/")) != 2 {
			t.Fatal("it has left", w.objects("/packs/"))
		}
		w.set(func() { w.spare = 1 << 40 })
		w.writeForGood(w.groups[0])
		time.Sleep(2 * watchEvery)
		w.want(Behind)

		must(t, os.Remove(witness+"/stuck"))
		time.Sleep(2 * watchEvery)
		if w.wantWhole(); len(w.objects("/packs/")) != 1 || len(w.objects(".log")) != 1 {
			t.Error("the archive has", w.objects("/packs/"), w.objects(".log"))
		}
	})
}
