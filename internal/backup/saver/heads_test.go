package saver

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// cover saves what the nodes report, as their cluster would. A database's hash is its group.
func (w *world) cover() {
	asked := time.Now()
	c := backup.Coverage{Time: asked.UnixMicro()}
	for _, n := range w.nodes {
		r := n.Glance(w.t.Context())
		if c.Time = min(c.Time, asked.Add(-r.Usual).UnixMicro()); r.HasHeads {
			c.Heads = append(c.Heads, n.o.Node)
		}
		for _, db := range r.Late {
			c.Late = append(c.Late, backup.Span{From: db.Group, To: db.Group + 1, Time: asked.Add(-db.Lag).UnixMicro()})
		}
	}
	must(w.t, w.archive.Catalog().PutCoverage(w.t.Context(), c, 0))
}

// givesPresent reports whether the archive alone claims to have a database at a time after its last write. It fails the
// test if that is another state.
func (w *world) givesPresent(g *group, t time.Time) bool {
	packs, at := w.archive.Packs(nil), backup.At{Time: t}
	found, err := packs.Find(w.t.Context(), g.Name, g.Group, at)
	if errors.Is(err, backup.ErrNotRestorable) || errors.Is(err, backup.ErrNoDatabase) {
		return false
	}
	must(w.t, err)
	return found.Record.Unread == nil && w.restorable(packs, g, at, g.at.File)
}

func TestWhateverObjectsAreLostAStateIsExactOrRefused(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, 2, 4)
				w.set(func() { w.fifth = true })
				for step := range 12 {
					w.write(w.groups[w.rng.IntN(len(w.groups))], 100)
					switch time.Sleep(packEvery); step {
					case 4:
						w.crash(0)
					case 9:
						time.Sleep(regroupAfter + 2*watchEvery)
					}
				}
				end := time.Now()
				time.Sleep(time.Minute)
				w.cover()
				for _, n := range w.nodes {
					n.stop()
				}
				time.Sleep(time.Minute)
				all := slices.DeleteFunc(w.objects(""), func(path string) bool { return strings.Contains(path, "/key-") })
				for round := range 40 {
					lost := map[string][]byte{}
					for _, path := range all {
						if w.rng.IntN(100) < 2*round {
							data, err := os.ReadFile(path)
							must(t, errors.Join(err, os.Remove(path)))
							lost[path] = data
						}
					}
					for _, g := range w.groups {
						if !w.givesPresent(g, end) && len(lost) == 0 {
							t.Errorf("%s is refused in a sound archive", g.Name)
						}
					}
					for path, data := range lost {
						must(t, os.WriteFile(path, data, 0o600))
					}
				}
			})
		})
	}
}

func TestANodeThatCannotSaveLeavesOnlyItsOwnDatabasesUncovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 2)
		w.set(func() { w.fifth = true })
		time.Sleep(time.Minute)
		w.nodes[1].update(func() { w.nodes[1].Saver.barred = true })
		for _, g := range w.groups {
			w.write(g, 100)
		}
		end := time.Now()
		time.Sleep(time.Minute)
		if w.cover(); !w.givesPresent(w.groups[0], end) || w.givesPresent(w.groups[1], end) {
			t.Error("the wrong databases are covered")
		}
	})
}

func TestAnUploadThatLandsAfterItsRegroupingAndARestartIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		w.set(func() { w.fifth = true })
		w.writeForGood(w.groups[0])
		w.writeForGood(w.groups[0])
		path := w.objects("/packs/")[0]
		late, err := os.ReadFile(path)
		must(t, err)
		time.Sleep(regroupAfter + 2*watchEvery)
		w.writeForGood(w.groups[0])
		w.restart(0)
		must(t, os.WriteFile(path, late, 0o600))
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}

func TestWhatHasRottedUnseenIsSavedAnewBeforeItsReplicaIsGivenUp(t *testing.T) {
	withEachDamage(t, func(w *world, damage func(string)) {
		g, n, ctx := w.groups[0], w.nodes[0], w.t.Context()
		w.writeForGood(g)
		time.Sleep(regroupAfter + 2*watchEvery)
		damage(w.objects(".log")[0])
		if n.SaveEnd(ctx, backup.Epitaph{Database: g.Database}, g.at) == nil {
			w.t.Fatal("a deletion may destroy the replicas")
		}
		if must(w.t, n.Secure(ctx, g.Group)); !w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) {
			w.t.Error("its present cannot be restored")
		}
	})
}

func TestTheHistoryOfADeletedDatabaseGoesOnExpiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keep = 8 * time.Hour
		w := newWorld(t, 0, 1, 2)
		g := w.groups[1]
		w.set(func() { w.keep = keep })
		for len(w.objects(".base")) < 3 {
			w.write(g, 100_000)
			time.Sleep(packEvery)
		}
		time.Sleep(keep - time.Hour)
		must(t, w.nodes[0].SaveEnd(t.Context(), backup.Epitaph{Database: g.Database}, g.at))
		w.set(func() { w.groups = w.groups[:1] })
		w.age(day)
		time.Sleep(keep / 2)
		if len(w.objects(".base")) != 2 || !w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) {
			t.Errorf("left: %v", w.objects(".base"))
		}
	})
}

func TestManyJobsTakeFewWalks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const databases = 2000
		s, looks := New(Options{}), 0
		for group := range uint64(databases) {
			s.databases[group] = &database{Replica: Replica{Database: backup.Database{Group: group}}}
		}
		list := worklist{order: jobOrder, due: func(d *database, _ time.Time) bool { looks++; return !d.busy }}
		for range databases {
			time.Sleep(time.Millisecond)
			s.update(func() {})
			s.await(t.Context(), func() bool {
				list.take(s, time.Now()).busy = true
				return true
			})
		}
		if time.Sleep(time.Second); looks > 50*databases {
			t.Errorf("%d jobs took %d looks", databases, looks)
		}
	})
}

func TestAfterADoubtNothingIsCoveredUntilItsChainIsLookedFor(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, _ *group) {
		n := w.nodes[0]
		w.set(func() { w.fifth = true })
		time.Sleep(2 * watchEvery)
		w.set(func() { w.planTime = packEvery })
		if n.Doubt(); len(n.Glance(t.Context()).Late) != 1 {
			t.Error("it is covered at once")
		}
		if time.Sleep(2 * watchEvery); len(n.Glance(t.Context()).Late) != 0 {
			t.Error("it stays late")
		}
	})
}

func TestAnIdleNodeSavesItsHeadsAgainIfTheyAreLost(t *testing.T) {
	withEachDamage(t, func(w *world, damage func(string)) {
		w.set(func() { w.fifth = true })
		time.Sleep(time.Minute)
		damage(w.objects("/heads/")[0])
		time.Sleep(watchAtRestEvery + time.Minute)
		if heads, err := w.archive.Catalog().HeadsOf(w.t.Context(), "n0"); len(heads) != len(w.groups) {
			w.t.Errorf("it has %v: %v", heads, err)
		}
	})
}

func TestARestartLeavesTheTraceOfALostLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 1)
		g := w.groups[0]
		w.set(func() { w.fifth = true })
		w.writeForGood(g)
		time.Sleep(regroupAfter + 2*watchEvery)
		end := time.Now()
		w.cover()
		for _, path := range append(w.objects(".log"), w.objects("/marker-log")...) {
			must(t, os.Remove(path))
		}
		w.set(func() { w.stuck = true })
		w.restart(0)
		if time.Sleep(time.Minute); w.givesPresent(g, end) {
			t.Error("it has been mended")
		}
	})
}
