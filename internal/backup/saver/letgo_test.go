package saver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// urge repeats an urgent question until the node releases all of a database, and returns how long that took.
func (w *world) urge(n *node, g *group) time.Duration {
	began := time.Now()
	for n.Answer(Question{Groups: []uint64{g.Group}, Urgent: true})[g.Group] < g.at.Index {
		time.Sleep(askPause)
	}
	return time.Since(began)
}

func TestAnUrgentQuestionHasChangesSavedAtOnce(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		w.set(func() { w.spare = 0 })
		w.write(g, 100)
		if took := w.urge(w.nodes[0], g); took > retryAfter || w.audit(g) > 0 {
			t.Errorf("it was released after %v, with %d states unsaved", took, w.audit(g))
		}
	})
}

// It has no pack of its own whose upload could fail.
func TestANewLeaderThatSavesNothingDoesNotHoldTheLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 1)
		g := w.groups[0]
		w.writeForGood(g)
		w.write(g, 100)
		w.set(func() { w.stuck = true })
		w.crash(0)
		if took := w.urge(w.nodes[1], g); took < uploadPatience || took > uploadPatience+packEvery {
			t.Errorf("it gave up after %v", took)
		}
	})
}

// The logs have let go during an outage. The leader waits a while for its predecessor's packs, and no write should.
func TestAHoleThatNoLogFillsDoesNotHoldTheLogs(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		time.Sleep(packEvery)
		w.set(func() { w.spare = 0 })
		end := w.outage()
		for range 3 {
			w.write(g, 100)
			w.urge(w.nodes[0], g)
			time.Sleep(packEvery)
		}
		w.freeLog(g)
		end()
		time.Sleep(2 * retryAfter)
		w.write(g, 100)
		if took := w.urge(w.nodes[0], g); took > 2*retryAfter {
			t.Errorf("it was released after %v", took)
		}
	})
}

func TestChangesThatWaitForTheAdmissionAreNotGivenUp(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		const watch = 35 * time.Second
		time.Sleep(packEvery)
		w.nodes[0].stop()
		w.barred = true
		n := w.start(0)
		w.elect(g, 0)
		time.AfterFunc(watch, n.Admit)
		time.Sleep(time.Second)
		w.write(g, 100)
		if took := w.urge(n, g); took < watch-2*time.Second || took > watch+packEvery {
			t.Errorf("it was released after %v", took)
		}
	})
}

func TestPacksThatWaitForTheAdmissionLeaveTheReserveItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 2, 2)
		time.Sleep(packEvery)
		w.barred = true
		for i, g := range w.groups {
			w.nodes[i].stop()
			w.start(i)
			w.elect(g, i)
		}
		n, before := w.nodes[0], int64(0)
		for range 8 {
			time.Sleep(packEvery)
			w.write(w.groups[0], 200<<10)
			w.write(w.groups[1], 200<<10)
			if size := n.reserve.Size(); size < before {
				t.Fatalf("the reserve has shrunk from %d to %d", before, size)
			}
			before = n.reserve.Size()
		}
		if before == 0 {
			t.Error("nothing is reserved")
		}
	})
}

// retaining returns the holder of a follower that has no room for a reserve, and whose log keeps an unsaved change.
func (w *world) retaining(g *group) *holder {
	w.set(func() { w.spare = 0 })
	w.write(g, 100)
	f := &holder{Saver: w.nodes[1].Saver, holding: make(turn, 1)}
	w.retain(g, true)
	return f
}

func (w *world) retain(g *group, retains bool) {
	n := w.nodes[1]
	w.set(func() { n.believes = []Replica{{Database: g.Database, Applied: g.at.Index, Retains: retains}} })
	n.scan()
}

func awaits(t *testing.T, f *holder) bool {
	_, awaited := f.secureRetained(t.Context(), true)
	return len(awaited) > 0
}

func TestALogWithoutALeaderLetsGoOnceItsChangesAreSavedOrTheStoreIsAway(t *testing.T) {
	for _, away := range []bool{false, true} {
		afterOneWrite(t, func(t *testing.T, w *world, g *group) {
			time.Sleep(packEvery)
			f := w.retaining(g)
			if away {
				defer w.outage()()
			}
			f.unledNow = make(bell, 1)
			go f.saveUnled(t.Context())
			began := time.Now()
			for released := uint64(0); released < g.at.Index; w.set(func() { released = w.nodes[1].released }) {
				awaits(t, f)
				time.Sleep(askPause)
			}
			least, most := askPatience, 2*askPatience
			if away {
				least, most = uploadPatience, uploadPatience+packEvery
			}
			if took := time.Since(began); took < least || took > most {
				t.Errorf("the store is away: %v, and it let go after %v", away, took)
			}
			if !away && w.audit(g) > 0 {
				t.Error("the change is not saved")
			}
		})
	}
}

func TestALogWithoutALeaderWaitsForAnUploadAsLongAsALeaderWould(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		time.Sleep(packEvery)
		f := w.retaining(g)
		w.set(func() { w.mendTime = uploadPatience - time.Second })
		f.unledNow = make(bell, 1)
		go f.saveUnled(t.Context())
		for released := uint64(0); released < g.at.Index; w.set(func() { released = w.nodes[1].released }) {
			awaits(t, f)
			time.Sleep(askPause)
		}
		if !w.restorable(w.archive.Packs(nil), g, backup.At{}, g.at.File) {
			t.Error("the log let go of a change that was on its way")
		}
	})
}

func TestALogWithoutALeaderGivesNothingUpWhileItsUploadsGetOn(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		f := w.retaining(g)
		awaits(t, f)
		time.Sleep(2 * uploadPatience)
		partly := &unled{Database: g.Database, applied: g.at.Index, saved: g.at.Index - 1, mended: true}
		if released, again := f.settleUnled([]*unled{partly}); released[g.Group] != partly.saved || !again {
			t.Errorf("it released %v of %d, and tries again: %v", released, g.at.Index, again)
		}
		failed := &unled{Database: g.Database, applied: g.at.Index, saved: partly.saved}
		if _, again := f.settleUnled([]*unled{failed}); !again {
			t.Error("it gave up at the first failure after that")
		}
	})
}

func TestNoLogWaitsForALeaderThatCannotBeHurried(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		f := w.retaining(g)
		if !awaits(t, f) {
			t.Error("it waits for no leader")
		}
		if w.set(func() { w.oldLeaders = true }); awaits(t, f) {
			t.Error("it waits for an old leader")
		}
	})
}

func TestAnOldQuestionWithoutAnAnswerGivesNoLaterChangeUp(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		f := w.retaining(g)
		awaits(t, f)
		w.retain(g, false) // it was released in the ordinary way
		awaits(t, f)
		time.Sleep(time.Hour)
		w.write(g, 100)
		if w.retain(g, true); !awaits(t, f) {
			t.Error("it has asked no leader")
		}
	})
}

// A large mend keeps its turn while it uploads, and so for as long as the store hangs.
func TestALogDoesNotWaitBehindALargeMend(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		f := &holder{Saver: w.nodes[1].Saver, holding: make(turn, 1)}
		w.elect(g, 0) // after the last change, the first read finds nothing
		w.retain(g, true)
		f.largeMend.Lock()
		time.AfterFunc(time.Minute, f.largeMend.Unlock)
		began := time.Now()
		if awaits(t, f); time.Since(began) > askPatience {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}

// To a process that wakes, whatever was under way has taken long, and its followers' questions are waiting.
func TestAPauseOfTheLeaderIsNotTakenForAStoreThatHangs(t *testing.T) {
	afterOneWrite(t, func(t *testing.T, w *world, g *group) {
		time.Sleep(packEvery)
		n := w.nodes[0]
		w.write(g, 100)
		givesUp := func() bool {
			n.Saver.mu.Lock()
			defer n.Saver.mu.Unlock()
			before := n.chores[uploading]
			defer func() { n.chores[uploading] = before }()
			n.chores[uploading] = attempt{began: time.Now().Add(-2 * uploadPatience)}
			return n.stalled()
		}
		n.update(func() { n.awake.seenAt = time.Now().Add(-2 * uploadPatience) })
		if givesUp() {
			t.Error("it gives up as it wakes")
		}
		if time.Sleep(2 * releaseEvery); givesUp() {
			t.Error("it gives up just after it has woken")
		}
		if time.Sleep(uploadPatience); !givesUp() {
			t.Error("it waits for an upload that really hangs")
		}
	})
}
