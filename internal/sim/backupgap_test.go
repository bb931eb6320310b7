package sim

import (
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// In these scenes run is time that passes only for the nodes: their savers are as late as the scene likes.

func (s *backedScene) leader() *node {
	leads := func(n *node) bool { return s.status(n).Leading }
	s.insist("nobody leads", func() { s.request(s.db, call{}) }, func() bool { return slices.ContainsFunc(s.nodes, leads) })
	return s.nodes[max(slices.IndexFunc(s.nodes, leads), 0)]
}

func (s *backedScene) expectNoGap() {
	if err := s.findGap(); err != nil {
		s.failf("backup: %v", err)
	}
}

func (s *backedScene) findGap() error {
	s.awaitWrite(s.db)
	s.pass(40 * time.Second)
	h, err := s.archive.Packs(nil).History(s.t.Context(), backup.Database{Name: s.db.name, Group: s.db.id}, time.Time{})
	if s.expect(err, nil); s.err != nil {
		return nil
	}
	now, _ := s.leader().process.engine.Committed(s.db.id)
	if ranges := h.Ranges(); len(ranges) != 1 || ranges[0].To.Index < now.Changed {
		return fmt.Errorf("its last change is %d, and its history %+v", now.Changed, ranges)
	}
	return nil
}

// turnLogsOver writes more to another database than logs keep without a reason.
func (s *backedScene) turnLogsOver() {
	other := s.create(s.b, s.c, s.a)
	for range 600 {
		s.expect(s.finish(s.begin(s.a, other, call{write: true})), nil)
	}
	s.run(time.Minute)
}

func (s *backedScene) logsAreShort() bool {
	return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.stats().LogBytes > s.limits.Log/4 })
}

// The chain ends before the first entry of any replica, and the change after it is in their checkpoints.
func TestNoGapFromACheckpointAfterAMove(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		for i := range 3 {
			s.pass(15 * time.Second)
			s.move(s.leader(), slices.Delete(slices.Clone(s.nodes), i, i+1)...)
		}
		s.pass(15 * time.Second)
		s.awaitWrite(s.db)
		s.run(10 * time.Second)
		s.restart(s.nodes...)
		s.expectNoGap()
	})
}

func TestNoGapFromLogsThatTurnOver(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		s.awaitWrite(s.db)
		s.turnLogsOver()
		s.restart(s.nodes...)
		s.expectNoGap()
		s.check(s.logsAreShort(), "the logs are still held")
	})
}

func TestNoGapFromAPowerLossAfterABurstThatOverfillsTheLogs(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.pass(10 * time.Second)
		other := s.create(s.b, s.c, s.a)
		s.awaitWrite(s.db)
		for range 24 {
			s.finish(s.begin(s.a, other, call{write: true, size: int(s.limits.Log / 16)})) // some may be refused
		}
		for _, n := range s.nodes {
			n.crash(true)
			n.boot()
		}
		s.pass(3 * time.Second) // no write finds room before the savers have started
		s.expectNoGap()
	})
}

// neighbour makes a database for which no log keeps anything.
func (s *backedScene) neighbour() *database {
	db := s.create(s.b, s.c, s.a)
	for _, n := range s.nodes {
		n.process.engine.Retainer().Release(db.id, math.MaxUint64)
	}
	return db
}

// The burst ends before the next pack is due.
func TestALogThatNeedsItsRoomHasWhatIsUnsavedCopiedAndRefusesNoWrite(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.spools = map[*node]*disk.Mem{s.a: disk.NewMem(nil), s.b: disk.NewMem(nil), s.c: disk.NewMem(nil)}
		s.restart(s.nodes...)
		s.awaitWrite(s.db)
		s.pass(10*time.Second + 100*time.Millisecond)
		other := s.neighbour()
		s.awaitWrite(s.db)
		for range 40 {
			s.expect(s.finish(s.begin(s.a, other, call{write: true, size: int(s.limits.Log / 32)})), nil)
			s.pass(100 * time.Millisecond)
		}
		for _, n := range []*node{s.a, s.b, s.c} {
			s.spools[n] = s.spools[n].Synced()
			n.crash(true)
			n.boot()
		}
		s.expectNoGap()
	})
}

func TestASaverThatHangsStopsWritesOnlyOnce(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.pass(10 * time.Second)
		other, stalls := s.neighbour(), 0
		for range 22 {
			began := s.now
			s.awaitWrite(s.db)
			for s.err == nil && !slices.ContainsFunc(s.nodes[:3], func(n *node) bool {
				return s.finish(s.begin(n, other, call{write: true, size: int(s.limits.Log / 16)})) == nil
			}) {
				s.check(s.now < began+20*time.Second, "the log is held for good")
				s.run(time.Second)
			}
			if s.now > began+3*time.Second && began > 45*time.Second {
				stalls++
			}
		}
		s.check(stalls == 0, "writes wait again and again")
	})
}

func TestAStoreThatIsAwayHoldsNoLogAndNoMove(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		s.expect(os.RemoveAll(s.bucket), nil)
		s.awaitWrite(s.db)
		s.pass(70 * time.Second)
		s.turnLogsOver()
		s.check(s.logsAreShort(), "the logs are held")
		s.awaitWrite(s.db)
		s.move(s.leader(), s.a, s.b, s.d)
		s.until("the move", func() bool { _, stays := s.c.status(s.db); return !stays })
	})
}

func TestNoGapFromDisksThatFallBelowTheirReserve(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.limits.Reserve = s.limits.Log
		s.restart(s.nodes...)
		s.makeLeader(s.a)
		s.pass(10 * time.Second)
		s.awaitWrite(s.db)
		s.turnLogsOver()
		s.leave(-s.limits.Reserve/8, s.nodes...)
		s.check(s.a.stats().DiskFull, "the disk has room")
		for _, n := range s.nodes {
			n.makeRoom()
		}
		s.restart(s.nodes...)
		s.expectNoGap()
	})
}

// fillDisks leaves the database's nodes room for writes in place, and for no spool.
func (s *backedScene) fillDisks() {
	s.limits.Reserve = s.limits.Log
	s.restart(s.nodes...)
	s.makeLeader(s.a)
	s.expect(s.finish(s.restoreInPlace(s.a, rewritten, func() {})), nil)
	s.pass(15 * time.Second)
	s.leave(-s.limits.Reserve/8, s.nodes...)
	s.pass(time.Second)
	s.check(s.a.stats().DiskFull, "the disk has room")
}

const rewritten = 200 << 10

// rewrite changes every block of the database so often, and returns the longest wait for that.
func (s *backedScene) rewrite(times int) (longest time.Duration) {
	for range times {
		began := s.now
		for s.err == nil && !s.rewriteOnce() {
			s.check(s.now < began+time.Minute, "writes are refused for good")
		}
		longest = max(longest, s.now-began)
	}
	return longest
}

func (s *backedScene) rewriteOnce() bool {
	leader := s.leader()
	answer := s.restoreInPlace(leader, rewritten, func() {})
	for s.pass(50 * time.Millisecond); *answer == errUnanswered && s.err == nil; {
		s.pass(50 * time.Millisecond)
	}
	return *answer == nil
}

func TestNoGapFromHeavyWritesAndKillsOnFullDisks(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.fillDisks()
		before := s.a.stats().LogDiskBytes
		for range 2 {
			s.check(s.rewrite(60) < 2*time.Second, "a write has waited for longer than an upload")
			s.check(s.a.stats().LogDiskBytes <= before+s.limits.Segment, "the log has grown")
			leader := s.leader()
			leader.crash(false)
			leader.boot()
			s.pass(3 * time.Second)
		}
		for _, n := range s.nodes {
			n.makeRoom()
		}
		s.expectNoGap()
	})
}

func TestWritesGoOnOnFullDisksWhileTheStoreIsAway(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.fillDisks()
		s.expect(os.RemoveAll(s.bucket), nil)
		s.check(s.rewrite(100) < 2*time.Second, "a write has waited for the store")
	})
}

// Only the first three logs have had the change, and the leader that made it is lost for good.
func TestNoGapFromQuickMovesWhileTheStoreIsAway(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.asksFormer = true
		s.pass(10 * time.Second)
		s.expect(os.Rename(s.bucket, s.bucket+".away"), nil)
		s.awaitWrite(s.db)
		s.pass(75 * time.Second) // after which nothing is held for it
		s.makeLeader(s.a)
		s.awaitWrite(s.db)
		for _, to := range [][]*node{{s.a, s.c, s.d}, {s.a, s.d, s.b}} {
			s.move(s.a, to...)
			s.pass(300 * time.Millisecond)
		}
		s.a.crash(false)
		s.pass(5 * time.Second)
		s.expect(os.Rename(s.bucket+".away", s.bucket), nil)
		s.expectNoGap()
	})
}

func TestNoGapFromCleanStops(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		s.awaitWrite(s.db)
		for range 600 {
			s.expect(s.write(s.a), nil)
		}
		s.stopInTurn(0, s.nodes...)
		s.restart(s.nodes...)
		s.expectNoGap()
	})
}

func TestNoGapFromQuickMoves(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		s.awaitWrite(s.db)
		for i := range 3 {
			s.move(s.leader(), slices.Delete(slices.Clone(s.nodes), 2-i, 3-i)...)
			s.run(3 * time.Second)
		}
		s.restart(s.a)
		s.expectNoGap()
		_, stays := s.a.status(s.db)
		s.check(!stays, "the move has not ended")
	})
}

// Each follower in turn misses more than a copy of the file would cost. Then the leader is lost for good.
func TestNoGapFromCopies(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		for _, n := range []*node{s.b, s.c} {
			s.expect(s.write(s.a), nil)
			s.run(time.Second)
			n.crash(false)
			for range 20 {
				s.expect(s.finish(s.restoreInPlace(s.a, 40_000, func() {})), nil)
			}
			n.boot()
			s.run(5 * time.Second)
		}
		s.a.crash(false)
		s.expectNoGap()
	})
}

func TestNoGapFromKillsAndMovesAtRandom(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		for i := 0; i < 15 && s.err == nil; i++ {
			s.awaitWrite(s.db)
			s.pass(s.aroundMillis(100, 5000))
			leader := s.leader()
			if to := names(s.someNodes(3)); !s.oneIn(4) {
				s.operate(leader, func(e *multiraft.Engine, done func(error)) { e.Place(s.db.id, to, done) })
				s.pass(s.aroundMillis(100, 1000))
			}
			if leader.crash(s.oneIn(2)); s.oneIn(4) {
				s.pass(s.aroundMillis(100, 30_000))
			}
			if leader.boot(); s.oneIn(4) {
				s.restart(s.nodes...)
			}
			s.pass(s.aroundMillis(100, 3000))
		}
		s.expectNoGap()
	})
}

// Only b is left with the last changes, has no room to copy them, and for a while finds no leader to save them.
func TestNoGapFromFullDisksThatHaveNoLeader(t *testing.T) {
	inParallel(t)
	performBackedSeed(t, 0, func(s *backedScene) {
		s.fillDisks()
		s.rewrite(10)
		s.pass(10 * time.Second)
		s.makeLeader(s.a)
		s.c.crash(false)
		for s.err == nil && s.finish(s.restoreInPlace(s.a, rewritten, func() {})) == nil { // until the logs are full
		}
		s.run(time.Second) // in which b hears of the commits
		s.a.crash(false)
		s.pass(25 * time.Second)
		for _, n := range s.nodes {
			n.makeRoom()
		}
		s.c.boot()
		s.expectNoGap()
	})
}
