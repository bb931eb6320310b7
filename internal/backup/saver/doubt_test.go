package saver

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

func TestAFastLeaderHidesNoLostPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		g, other := w.groups[0], w.groups[1]
		w.set(func() { w.ahead = time.Hour })
		w.writeForGood(g)
		w.set(func() { w.ahead = 0 })
		w.writeForGood(g)
		w.writeForGood(other)
		w.nodes[0].stop()
		synctest.Wait()
		for _, path := range w.objects("") {
			if strings.Contains(path, "-0000000002-") {
				must(t, os.Remove(path))
			} else if !strings.Contains(path, "-0000000003-") {
				must(t, os.Chtimes(path, time.Now(), time.Now())) // which is decades before the store's clock
			}
		}
		must(t, w.silentlyShort(g))
	})
}

func TestARegroupingOfAFastLeadersPacksHidesNoLostPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 2)
		g, other := w.groups[0], w.groups[1]
		w.set(func() { w.ahead = regroupAfter / 2 })
		w.writeForGood(g)
		w.set(func() { w.ahead = 0 })
		w.elect(g, 1)
		time.Sleep(regroupAfter / 4)
		for _, written := range []*group{other, g, other, other} {
			w.writeForGood(written)
		}
		time.Sleep(regroupAfter*3/4 + 2*watchEvery)
		for _, n := range w.nodes {
			n.stop()
		}
		if synctest.Wait(); len(w.objects("/packs/n0/")) > 0 || len(w.objects("/packs/n1/")) != 4 {
			t.Fatal("the packs are", w.objects("/packs/"))
		}
		for _, path := range w.objects("-0000000002-") {
			must(t, os.Remove(path))
		}
		must(t, w.silentlyShort(g))
		if !w.restorable(w.archive.Packs(nil), other, backup.At{}, other.at.File) {
			t.Error("a database with a later pack is in doubt too")
		}
	})
}

// The last leader has learned of its last commit only after its successor had acknowledged the next.
func TestATimeHasEveryWriteThatASuccessorAcknowledgedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		w.set(func() { w.ahead = commit.LatestStamp })
		w.write(g, 100)
		w.set(func() { w.ahead = 0 })
		w.elect(g, 1)
		w.write(g, 100)
		at, want := backup.At{Time: time.Now()}, g.at.File
		w.write(g, 100)
		time.Sleep(time.Minute)
		if !w.restorable(w.archive.Packs(nil), g, at, want) {
			t.Error("that time is refused")
		}
	})
}

// Only the nodes' clock is simulated, so to the store they are a day ahead.
func TestAFastStewardKeepsTheProofOfALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.writeForGood(w.groups[0])
		w.nodes[0].stop()
		must(t, os.Remove(w.objects("/packs/")[0]))
		time.Sleep(2 * day)
		for _, left := range []int{1, 0} {
			view, err := w.archive.Packs(nil).View(t.Context(), time.Now())
			must(t, err)
			must(t, w.archive.ForgetMissing(t.Context(), view))
			markers := w.objects("/footers/")
			if len(markers) != left {
				t.Fatalf("%d markers are left, want %d", len(markers), left)
			}
			for _, path := range markers {
				must(t, os.Chtimes(path, time.Now(), time.Now()))
			}
		}
	})
}

func TestDamageAtTheEndOfALogCostsOnlyThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g := w.groups[0]
		w.writeForGood(g)
		sound := g.at
		w.write(g, 15000)
		time.Sleep(regroupAfter + 2*watchEvery)
		w.nodes[0].stop()
		storetest.Damages["corrupt"](t, w.objects(".log")[0])
		f, _ := disk.NewMem(nil).Open("file", disk.Create)
		reached, gap, err := w.archive.Packs(nil).RestoreNearest(t.Context(), g.Database, backup.At{}, time.Time{}, f)
		if got, _ := pages.Measure(f); err != nil || gap == nil || got != sound.File {
			t.Errorf("it reaches entry %d, and %d is sound: %v, %v", reached.Index, sound.Index, gap, err)
		}
	})
}

func TestAHandoverIsNotCalledBehindAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		time.Sleep(2 * MaxLag)
		w.write(w.groups[0], 100)
		w.set(func() { w.stuck = true })
		w.crash(0)
		if _, r := w.state(); w.nodes[1].Report(t.Context()).Behind > 0 || r.Lag < MaxLag {
			t.Errorf("%+v", r)
		}
		time.Sleep(handoverTime)
		w.want(Behind)
	})
}

func TestARestartedNodeReadsTheArchiveBeforeItRaisesAnAlarm(t *testing.T) {
	const slow = 4 * reportWait
	for name, c := range map[string]struct {
		planTime      time.Duration
		before        func(*world)
		atOnce, later State
	}{
		"all is saved":         {slow, func(*world) {}, OK, OK},
		"the store refuses":    {slow, func(w *world) { w.outage() }, Failing, Failing},
		"the reading is stuck": {time.Hour, func(*world) {}, OK, Behind},
		"it never had the key": {slow, func(w *world) { w.nodes[0].spool = w.t.TempDir() }, Behind, OK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0, 1, 1)
				time.Sleep(2 * MaxLag)
				w.nodes[0].stop()
				c.before(w)
				w.set(func() { w.planTime = c.planTime })
				w.restart(0)
				if r := w.want(c.atOnce); r.Lag < MaxLag {
					t.Errorf("the lag is %v before the archive has been read", r.Lag)
				}
				time.Sleep(handoverTime)
				w.want(c.later)
			})
		})
	}
}

func TestARestartedNodeRaisesAnAlarmAsSoonAsItFindsAWriteUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.nodes[0].stop()
		w.write(w.groups[0], 100)
		time.Sleep(2 * MaxLag)
		w.set(func() { w.stuck = true })
		w.restart(0)
		if r := w.nodes[0].Glance(t.Context()); r.Behind != 1 {
			t.Errorf("%+v", r)
		}
	})
}
