package saver

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestFollowersKeepWhatALeaderThatDiesDuringAnOutageHasNotSaved(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, 2, 1)
			g, end := w.groups[0], w.outage()
			for range 8 {
				w.write(g, 100)
				w.write(g, 100)
				time.Sleep(3 * packEvery)
				w.freeLog(g)
			}
			w.write(g, 100)
			w.crash(0)
			time.Sleep(2 * packEvery)
			if w.freeLog(g); restarted {
				w.restart(1)
			}
			w.write(g, 100)
			end()
			time.Sleep(2 * watchEvery)
			w.wantWhole()
			time.Sleep(reserveLasts)
			if left, _ := filepath.Glob(w.nodes[1].spool + "/reserve*"); len(left) > 0 {
				t.Errorf("the reserve still has %v", left)
			}
		})
	}
}

func TestANodeThatADatabaseHasLeftMendsItsChain(t *testing.T) {
	for name, baseDue := range map[string]bool{"as a last resort": false, "before a base": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0, 3, 1)
				g, end := w.groups[0], w.outage()
				w.write(g, 100)
				w.crash(0)
				time.Sleep(4 * packEvery)
				w.freeLog(g)
				w.mu.Lock()
				w.nodes[1].left = true
				w.mu.Unlock()
				w.elect(g, 0)
				w.crash(2) // so that only the node that it has left has a reserve
				w.write(g, 100)
				time.Sleep(2 * packEvery)
				if end(); baseDue {
					leader := w.nodes[0].Saver
					d, was := leader.sight(g.Group)
					for ; was.base != soundBase; d, was = leader.sight(g.Group) {
						time.Sleep(10 * time.Millisecond)
					}
					must(t, leader.saveBase(t.Context(), d, was))
				}
				time.Sleep(2 * watchEvery)
				w.wantWhole()
			})
		})
	}
}

func TestFollowersKeepWhatALeaderThatAloneLacksTheStoreHasNotSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, route := newWorld(t, 0, 2, 1), t.TempDir()+"/route"
		g := w.groups[0]
		must(t, os.Symlink(w.dir, route))
		w.routes = map[int]string{0: route}
		w.restart(0)
		w.writeForGood(g)
		must(t, os.Remove(route))
		for range 8 {
			w.write(g, 100)
			time.Sleep(3 * packEvery)
			w.freeLog(g)
		}
		w.crash(0)
		must(t, os.Symlink(w.dir, route))
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}

// An election takes an index after the chain's last, and says nothing of the file.
func TestAReserveJoinsAChainThatEndsBeforeAnElection(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		time.Sleep(2 * packEvery)
		w.elect(g, 0)
		time.Sleep(4 * packEvery)
		end := w.outage()
		w.write(g, 100)
		time.Sleep(4 * packEvery)
		w.freeLog(g)
		w.crash(0)
		end()
		time.Sleep(2 * watchEvery)
		w.wantWhole()
	})
}

func TestAReserveHasOnlyWhatIsUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g, follower := w.groups[0], w.nodes[1].Saver
		for range 60 {
			w.write(g, 100)
			if time.Sleep(time.Second); follower.reserve.Size() > 0 {
				t.Fatal("a change is copied although its leader is in time")
			}
		}
		end := w.outage()
		w.write(g, 100)
		if time.Sleep(4 * packEvery); follower.reserve.Size() == 0 {
			t.Fatal("nothing is copied during an outage")
		}
		end()
		if time.Sleep(3 * packEvery); follower.reserve.Size() > 0 {
			t.Error("what is saved is still kept")
		}
	})
}
