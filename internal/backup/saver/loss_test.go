package saver

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

// With no node left to notice, each object in turn is taken away. restorable fails the test on an earlier state.
func TestTheLossOfAnyOneObjectIsHarmlessOrShows(t *testing.T) {
	for _, markersLost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 5)
			w.write(w.groups[0], 100) // ends in a regrouped log
			time.Sleep(regroupAfter + 2*watchEvery)
			w.write(w.groups[1], 100) // in a log that mends its chain
			w.write(w.groups[2], 100) // in a base after a gap
			w.freeLog(w.groups[2])
			w.crash(0)
			time.Sleep(time.Minute)
			w.write(w.groups[3], 100) // in a run's first pack
			time.Sleep(2 * packEvery)
			w.write(w.groups[4], 100) // and in its last
			time.Sleep(2 * packEvery)
			if markersLost { // or written by a build that made none
				for _, path := range append(w.objects("/marker-"), w.objects("/footers/")...) {
					must(t, os.Remove(path))
				}
				w.nodes[0].Verify()
				time.Sleep(3 * watchEvery)
			}
			w.nodes[0].stop()

			for _, path := range w.objects("") {
				must(t, os.Rename(path, w.dir+"/aside"))
				for _, g := range w.groups {
					harmless := strings.Contains(path, "/marker-") || strings.Contains(path, "/footers/")
					if !w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) && harmless {
						t.Errorf("%s cannot be restored without %s", g.Name, path)
					}
					lives, err := w.archive.Catalog().Lives(t.Context(), g.Name, new(backup.PackView))
					if must(t, err); !lives[0].Described {
						t.Errorf("the settings of %s are lost without %s", g.Name, path)
					}
				}
				must(t, os.Rename(w.dir+"/aside", path))
			}
		})
	}
}

func TestMarkersThatAnEarlierBuildLeavesBehindAreNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		w.write(w.groups[0], 100)
		time.Sleep(2 * packEvery)
		path := w.objects("/footers/")[0]
		marker, err := os.ReadFile(path)
		must(t, errors.Join(err, os.WriteFile(path+".tmp", nil, 0o600))) // which keeps its directory
		time.Sleep(regroupAfter + 2*watchEvery)
		must(t, os.WriteFile(path, marker, 0o600))
		must(t, os.Chtimes(path, time.Now(), time.Now())) // the store's clock is not simulated
		time.Sleep(2 * watchEvery)
		if w.want(OK); w.audit(w.groups[0]) > 0 {
			t.Error("states are missing")
		}
		if time.Sleep(day); len(w.objects("/footers/")) > 0 {
			t.Error("the marker stays for ever")
		}
	})
}

func TestADeletedDatabaseIsVerifiedToo(t *testing.T) {
	for name, damage := range storetest.Damages {
		for _, asked := range []bool{true, false} {
			t.Run(fmt.Sprint(name, asked), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 0, 1, 1)
					g := w.groups[0]
					w.set(func() { w.groups, w.ended = nil, true })
					g.at.Time = time.Now().UnixMicro()
					must(t, w.archive.PutEnd(t.Context(), backup.Epitaph{Database: g.Database}, w.archive.Point(g.at)))
					w.nodes[0].Verify()
					time.Sleep(time.Minute)
					w.want(OK)
					if damage(t, w.objects(".base")[0]); asked {
						w.nodes[0].Verify()
					} else {
						time.Sleep(day)
					}
					time.Sleep(time.Minute)
					if r := w.want(Failing); !strings.Contains(r.Problems[0].Message, `deleted database "db0"`) {
						t.Errorf("the problem is %v", r.Problems)
					}
				})
			})
		}
	}
}

// The last leader has asked a follower to mend its chain, and that has sent the new leader's changes too.
func TestAFollowersMendIsNoConflictForANewLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 3, 1)
		g := w.groups[0]
		head := w.archive.Point(g.at)
		w.elect(g, 1)
		w.write(g, 100)
		if o, err := w.nodes[2].MendFrom(t.Context(), g.Group, head); o == nil || err != nil {
			t.Fatal("nothing was mended:", err)
		}
		time.Sleep(time.Minute)
		w.want(OK)
	})
}

func TestTheLossOfAnyPackWithItsMarkerShows(t *testing.T) {
	for lost := range 3 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 3)
			for _, g := range w.groups {
				w.writeForGood(g)
			}
			time.Sleep(3 * packEvery)
			w.nodes[0].stop()
			must(t, errors.Join(os.Remove(w.objects("/packs/")[lost]), os.Remove(w.objects("/footers/")[lost])))
			if g := w.groups[lost]; w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) {
				t.Errorf("pack %d was not needed", lost)
			}
		})
	}
}

func TestWitnessesGoWithTheirPacks(t *testing.T) {
	for _, adopted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 1, 1)
			w.writeForGood(w.groups[0])
			if time.Sleep(watchEvery); len(w.objects("/witnesses/")) != 1 {
				t.Fatal("the witnesses are", w.objects("/witnesses/"))
			} else if adopted {
				w.restart(0)
			}
			time.Sleep(abandonedAfter + 2*watchEvery)
			if w.wantWhole(); len(w.objects("/witnesses/")) > 0 {
				t.Error("a witness is left")
			}
		})
	}
}

func TestAReaderWaitsForANewLeadersMend(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		w.set(func() { w.stuck = true })
		w.crash(0)
		w.write(g, 100)
		time.Sleep(packEvery)
		time.AfterFunc(time.Second, func() { w.set(func() { w.stuck = false }) })
		lives, err := w.archive.Packs(nil).SettledLives(t.Context(), g.Name, backup.At{})
		if must(t, err); lives[0].Newest().Index != g.at.Index {
			t.Fatal("the new leader's pack is not there")
		} else if gap := lives[0].Lacks(backup.At{}); gap != nil {
			t.Error(gap)
		}
	})
}

func TestADeletedDatabaseIsVerifiedAcrossCells(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		w.set(func() { w.cells = true })
		g := w.groups[0]
		w.writeForGood(g)
		w.elect(g, 1)
		w.writeForGood(g)
		time.Sleep(time.Minute)
		w.set(func() { w.groups, w.ended = nil, true })
		must(t, w.archive.PutEnd(t.Context(), backup.Epitaph{Database: g.Database}, w.archive.Point(g.at)))
		path := w.objects("/packs/n1/")[0]
		pack, err := os.ReadFile(path)
		must(t, err)
		pack[0] ^= 1
		must(t, os.WriteFile(path, pack, 0o600))
		for _, n := range w.nodes {
			n.Verify()
		}
		time.Sleep(time.Minute)
		w.want(Failing)
	})
}
