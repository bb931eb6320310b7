package saver

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func (w *world) objects(kind string) []string { return storetest.Files(w.t, w.dir, kind) }

// With the log at hand no state is lost. Without it each is restored rightly, or else a gap is reported.
func TestRandomFaults(t *testing.T) {
	for run := range uint64(15) {
		seed := run % 12
		freesLog := seed%2 == 1
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, 3, 4)
				w.mu.Lock()
				w.cells = run >= 12
				w.mu.Unlock()
				var endOutage func()
				for range 300 {
					switch g, dice := w.groups[w.rng.IntN(len(w.groups))], w.rng.IntN(100); {
					case dice < 50:
						w.write(g, 1+w.rng.IntN(3000))
					case dice < 55:
						w.write(g, 100_000)
					case dice < 65:
						w.elect(g, w.rng.IntN(len(w.nodes)))
					case dice < 70:
						w.crash(w.rng.IntN(len(w.nodes)))
					case dice < 75 && endOutage == nil:
						synctest.Wait()
						endOutage = w.outage()
					case dice < 80 && endOutage != nil:
						endOutage()
						endOutage = nil
					case dice < 84 && freesLog:
						w.freeLog(g)
					case dice == 99:
						time.Sleep(40 * time.Minute)
					default:
						time.Sleep(time.Duration(w.rng.IntN(8000)) * time.Millisecond)
					}
				}
				if endOutage != nil {
					endOutage()
				}
				for _, pause := range []time.Duration{time.Minute, 4 * time.Hour} {
					time.Sleep(pause)
					synctest.Wait()
					missing := 0
					for _, g := range w.groups {
						missing += w.audit(g)
					}
					if state, r := w.state(); missing > 0 && (!freesLog || r.Gaps == 0 || state != Failing) ||
						!freesLog && state != OK || r.Lag > packEvery {
						t.Fatalf("%d states are missing, and the backup is %s: %+v", missing, state, r)
					}
				}
				if packs := w.objects("/packs/"); len(packs) > 0 {
					t.Errorf("%d packs were never regrouped", len(packs))
				}
			})
		})
	}
}

func TestOneUploadForAllDatabasesAndOneLogForEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 20)
		for range 6 {
			for _, g := range w.groups[:10] {
				w.write(g, 100)
			}
			time.Sleep(packEvery)
		}
		count := func() [3]int {
			synctest.Wait()
			return [3]int{len(w.objects(".base")), len(w.objects("/packs/")), len(w.objects(".log"))}
		}
		if got := count(); got != [3]int{20, 6, 0} {
			t.Errorf("bases, packs and logs: %v", got)
		}
		for _, g := range w.groups {
			w.elect(g, 0)
		}
		time.Sleep(regroupAfter + 2*watchEvery)
		if got := count(); got != [3]int{20, 0, 10} || w.pins != 20 {
			t.Errorf("after an hour, bases, packs and logs: %v, from %d snapshots", got, w.pins)
		}
		if left, _ := filepath.Glob(w.nodes[0].spool + "/*-*-*"); len(left) > 0 {
			t.Errorf("%d packs are left in the spool", len(left))
		}
		time.Sleep(oldestChange)
		if got := count(); got != [3]int{30, 0, 10} {
			t.Errorf("after a week, bases, packs and logs: %v", got)
		}
		for range 15 {
			w.write(w.groups[0], 100_000)
			time.Sleep(packEvery)
		}
		if got := count(); got[0] != 31 {
			t.Errorf("after logs of %d bytes there are %d bases", minLogs, got[0])
		}
		if w.want(OK); w.audit(w.groups[0]) > 0 {
			t.Error("a new base has left a gap")
		}
	})
}

// afterOneWrite runs a scene on two nodes, whose only database has had a small write.
func afterOneWrite(t *testing.T, scene func(*testing.T, *world, *group)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		w.write(g, 100)
		scene(t, w, g)
	})
}

func TestWhatIsGoneFromTheLogIsAListedGapForADay(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		time.Sleep(packEvery)
		w.write(g, 100)
		w.write(g, 100)
		w.freeLog(g)
		w.crash(0)
		time.Sleep(time.Minute)
		if r := w.want(Failing); r.Gaps != 1 || w.audit(g) != 2 {
			t.Errorf("%+v, and %d states are missing", r, w.audit(g))
		}
		w.crash(1)
		time.Sleep(day - 2*time.Minute)
		w.want(Failing)
		time.Sleep(2 * time.Minute)
		if r := w.want(OK); r.Gaps != 1 {
			t.Errorf("%+v", r)
		}
	})
}

func TestAMoveToAnotherCellIsNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		w.mu.Lock()
		w.cells = true
		w.mu.Unlock()
		w.write(g, 100)
		w.freeLog(g)
		w.elect(g, 1)
		w.write(g, 100)
		time.Sleep(time.Minute)
		if w.want(OK); w.audit(g) > 0 || w.pins != 1 {
			t.Errorf("it took %d bases", w.pins)
		}
		w.nodes[1].Verify()
		time.Sleep(time.Minute)
		w.want(OK)
	})
}

func TestTheLagGrowsByItselfAndAFullSpoolLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g, end := w.groups[0], w.outage()
		for range 20 { // twice what the spool takes
			w.write(g, 100_000)
			time.Sleep(packEvery)
		}
		if r := w.want(Failing); r.Lag < 20*packEvery || w.nodes[0].spooled.bytes > 1<<20+110_000 {
			t.Errorf("%+v, with %d bytes spooled", r, w.nodes[0].spooled.bytes)
		}
		w.mu.Lock()
		w.stuck = true
		w.mu.Unlock()
		end()
		time.Sleep(MaxLag)
		if r := w.want(Behind); r.Lag < MaxLag {
			t.Errorf("%+v", r)
		}
	})
}

func TestAFullDiskIsLeftToTheTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.mu.Lock()
		w.spare = 0
		w.mu.Unlock()
		for range 3 {
			w.write(w.groups[0], 100)
			time.Sleep(packEvery)
		}
		spooled, _ := filepath.Glob(w.nodes[0].spool + "/*-*-*")
		if r := w.want(OK); len(spooled) > 0 || r.Lag > packEvery || w.audit(w.groups[0]) > 0 {
			t.Errorf("it should have saved all without the spool, which has %v: %+v", spooled, r)
		}
		time.Sleep(2 * regroupAfter)
		if w.wantWhole(); len(w.objects("/packs/")) > 0 {
			t.Error("its packs are not regrouped")
		}
	})
}

func TestDamageIsFoundUnasked(t *testing.T) {
	for name, damage := range storetest.Damages {
		for _, kind := range []string{".base", ".log", ".doc"} {
			t.Run(name+kind, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 0, 1, 1)
					g := w.groups[0]
					w.write(g, 3000)
					time.Sleep(2 * regroupAfter)
					w.want(OK)
					damage(t, w.objects(kind)[0])
					time.Sleep(day - 2*time.Minute) // a loss that is found at once counts for a day from then
					w.want(Failing)
					w.crash(0)
					time.Sleep(time.Minute)
					w.want(Failing)
					w.audit(g)
					lives, err := w.archive.Catalog().Lives(t.Context(), g.Name, new(backup.PackView))
					if must(t, err); !lives[0].Described {
						t.Fatal("its settings are lost")
					}
					time.Sleep(day)
					w.want(OK)
				})
			})
		}
	}
}

func TestADeadNodesDamagedPackIsNoticed(t *testing.T) {
	for name, damage := range storetest.Damages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0, 2, 1)
				g := w.groups[0]
				for range 3 {
					w.write(g, 3000)
					time.Sleep(packEvery)
				}
				w.freeLog(g)
				w.crash(0)
				time.Sleep(time.Minute)
				w.want(OK)
				if damage(t, w.objects("/packs/")[1]); name == "truncated" { // or the marker would stand in for the footer
					damage(t, w.objects("/footers/")[1])
				}
				if w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) {
					t.Error("a restore went past the damage")
				}
				time.Sleep(abandonedAfter + time.Hour)
				w.want(Failing)
				if missing := w.audit(g); missing != 2 {
					t.Errorf("%d states are missing", missing)
				}
			})
		})
	}
}

func TestADeadNodesPackThatHasLostOnlyItsFooterLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		for range 3 {
			w.writeForGood(g)
		}
		w.crash(0)
		time.Sleep(time.Minute)
		storetest.Damages["truncated"](t, w.objects("/packs/")[1])
		for _, wait := range []time.Duration{0, abandonedAfter + time.Hour} {
			time.Sleep(wait)
			if missing := w.audit(g); missing > 0 {
				t.Errorf("after %v, %d states are missing", wait, missing)
			}
		}
	})
}

func TestACloneIsAConflictForBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		original := w.nodes[0]
		w.start(0)
		time.Sleep(time.Minute)
		w.want(Conflict) // it finds a base of its own term that it has not written
		w.write(w.groups[0], 100)
		time.Sleep(time.Minute)
		if packs := w.objects("/packs/"); len(packs) > 0 {
			t.Errorf("it has written %v", packs)
		}

		// In a later term it is not told from a restart, until the two see each other's packs.
		w.elect(w.groups[0], 0)
		w.start(0)
		time.Sleep(time.Second)
		w.write(w.groups[0], 100)
		time.Sleep(2 * time.Minute)
		if !slices.ContainsFunc(original.Report(t.Context()).Problems, func(p Problem) bool { return p.State == Conflict }) {
			t.Error("the original has not noticed")
		}
	})
}

// By the time that it looks, the cluster is further than the archive, and in a later term.
func TestAnotherHistoryIsNotContinued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g := w.groups[0]
		w.write(g, 100)
		w.nodes[0].stop()
		w.write(g, 100)
		g.changes[0].File.Sum++
		w.elect(g, 0)
		w.start(0)
		time.Sleep(time.Minute)
		if w.want(Conflict); len(w.objects(".log")) > 0 {
			t.Error("it has mended the other history with its own changes")
		}
	})
}

func TestChangesThatUndoEachOtherAreNotPassedOver(t *testing.T) {
	for _, c := range []struct {
		logFreed, writtenAfter bool
	}{{false, false}, {false, true}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 2, 1)
			g := w.groups[0]
			w.writeAt(g, []byte("a"), 0)
			time.Sleep(packEvery)
			w.writeAt(g, []byte("b"), 0)
			w.writeAt(g, []byte("a"), 0)
			if c.logFreed {
				w.freeLog(g)
			}
			if w.crash(0); c.writtenAfter {
				w.write(g, 100)
			}
			time.Sleep(time.Minute)
			if _, r := w.state(); (w.audit(g) > 0) != c.logFreed || (r.Gaps > 0) != c.logFreed {
				t.Errorf("%+v: %d states are missing: %+v", c, w.audit(g), r)
			}
		})
	}
}

func TestAMoveDuringAnOutageIsMendedByAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 3, 1)
		g, end := w.groups[0], w.outage()
		w.write(g, 100)
		w.write(g, 100)
		w.mu.Lock()
		g.moved = true
		w.mu.Unlock()
		w.freeLog(g)
		w.crash(0)
		w.write(g, 100)
		time.Sleep(time.Minute)
		end()
		time.Sleep(2 * time.Minute)
		if w.want(OK); w.audit(g) > 0 {
			t.Error("states are missing")
		}
	})
}

func TestTheNextReportShowsThatEveryBaseIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 5*reportSample)
		w.want(OK)
		for _, base := range w.objects(".base") {
			must(t, os.Remove(base))
		}
		time.Sleep(freshFor + time.Second)
		w.want(Failing)
		time.Sleep(packEvery)
		for _, g := range w.groups {
			w.audit(g)
		}
	})
}

func TestAnyOneBaseIsMissedWithinAnHour(t *testing.T) {
	for _, which := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 100)
			for range 15 {
				w.write(w.groups[0], 100_000)
				time.Sleep(packEvery)
			}
			bases := slices.DeleteFunc(w.objects(".base"), func(path string) bool { return !strings.Contains(path, "/0000000000000001/") })
			for _, base := range bases[:which+1] {
				must(t, os.Remove(base))
			}
			if time.Sleep(planAgain); len(w.objects(".lost")) == 0 {
				t.Errorf("the loss of %d bases of %d is not noted", which+1, len(bases))
			}
		})
	}
}
