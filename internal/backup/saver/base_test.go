package saver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

func TestACrashJustAfterABaseLeavesNoGapBeforeIt(t *testing.T) {
	for name, unsaved := range map[string]func(*world, *group){
		"only in the buffer": func(w *world, g *group) {
			w.write(g, 100)
			w.write(g, 100)
			w.freeLog(g)
		},
		"only in the log": func(w *world, g *group) {
			w.write(g, 100)
			w.write(g, 100)
			w.nodes[0].Saver.buffer.Take()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0, 2, 1)
				g := w.groups[0]
				holdBases := func(hold bool) {
					w.mu.Lock()
					defer w.mu.Unlock()
					w.stuck = hold
				}
				holdBases(true)
				for range 15 {
					w.write(g, 100_000)
					time.Sleep(packEvery)
				}
				must(t, w.nodes[0].Flush(t.Context()))
				unsaved(w, g)
				synctest.Wait()
				holdBases(false)
				for began := time.Now(); len(w.objects(".base")) < 2; synctest.Wait() {
					if time.Sleep(100 * time.Millisecond); time.Since(began) > time.Minute {
						t.Fatal(w.state())
					}
				}
				w.crash(0)
				time.Sleep(time.Minute)
				if missing := w.audit(g); missing > 0 {
					t.Errorf("%d states cannot be restored", missing)
				}
				w.want(OK)
			})
		})
	}
}

func TestAViewFromBeforeABaseShowsNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g, packs := w.groups[0], w.archive.Packs(nil)
		w.writeForGood(g)
		view, err := packs.View(t.Context(), time.Now())
		must(t, err)
		for len(w.objects(".base")) < 2 {
			w.write(g, 100_000)
			time.Sleep(packEvery)
		}
		h, err := w.archive.History(t.Context(), g.Database, view)
		if must(t, err); len(h.Ranges()) != 1 {
			t.Errorf("it has the ranges %+v", h.Ranges())
		}
	})
}

// After a reboot of all machines one node ends its watch first, and its peers hear of that a moment later.
func TestALeaderThatIsAdmittedFirstWaitsForWhatOnlyItsFollowerHas(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		const watch = 35 * time.Second
		time.Sleep(packEvery)
		w.barred = true
		for i, n := range w.nodes {
			n.stop()
			w.start(i)
		}
		w.write(g, 100)
		w.write(g, 100)
		w.freeLog(g)
		w.set(func() { g.moved = true })
		w.crash(0)
		w.elect(g, 0)
		time.AfterFunc(watch, w.nodes[0].Admit)
		time.AfterFunc(watch+3*time.Second, w.nodes[1].Admit)
		time.Sleep(watch + time.Minute)
		w.wantWhole()
	})
}

func TestABaseThatIsDueWaitsUntilAHoleIsMendedOrGivenUp(t *testing.T) {
	d := &database{base: soundBase, logged: 2 * minLogs, head: backup.Point{Index: 5, Changed: 5}, documented: new(uint64)}
	d.Name, d.owed = "db", backup.Point{Index: 7, Changed: 7, Content: 1}
	if d.nextBaseJob(time.Now()) != nil {
		t.Error("a base would follow the hole")
	}
	givenUp, hopeless, mended := *d, *d, *d
	givenUp.base, hopeless.failedMends, mended.head = brokenOff, 100, d.owed
	for what, d := range map[string]*database{"given up": &givenUp, "tried for long": &hopeless, "mended": &mended} {
		if d.nextBaseJob(time.Now()) == nil {
			t.Errorf("no base is made once the hole has been %s", what)
		}
	}
}
