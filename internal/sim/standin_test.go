package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// restoreBesideAStandIn has only b see a beyond its snapshot, in positions that never count. Then a is
// restored, b runs on an empty directory, and the database heals.
func (s *scene) restoreBesideAStandIn(uncounted int) {
	s.restUnder(s.a)
	for _, n := range s.nodes[2:] {
		n.crash(false)
	}
	snapshot, first := s.a.disk.Clone(), s.a.incarnation
	for range uncounted {
		s.begin(s.a, s.db, call{write: true, size: 1})
		s.run(5 * time.Millisecond)
	}
	s.run(time.Second)
	s.b.unmount(disk.NewMem(s.rng))
	s.restore(s.a, snapshot)
	s.heal(s.nodes...)
	s.run(3 * time.Second)
	s.awaitPlacement(s.db)
	s.check(s.written(s.db) && s.a.incarnation == first, "the database does not go on with a's snapshot")
	s.run(time.Second)
}

// healsAfterAll checks that the database needs no operator, whatever the checkers have excused it from.
func (s *scene) healsAfterAll() {
	s.run(3 * time.Second)
	s.check(s.written(s.db), "the database has lost its majority")
	s.awaitPlacement(s.db)
	s.awaitPeers()
	s.db.doomed = false
}

func TestAVolumeThatReturnsDoesNotRetireASecondDisk(t *testing.T) {
	for _, rule := range bothRules {
		for _, uncounted := range []int{1, 60} {
			enactAmong(t, 5, rule(func(s *scene) {
				s.restoreBesideAStandIn(uncounted)
				first := s.a.incarnation
				s.b.remount()
				s.healsAfterAll()
				s.restart(s.a, s.b)
				s.healsAfterAll()
				s.check(s.a.incarnation == first, "the objection has outlived its answer")
				s.settle()
			}))
		}
	}
}

func TestAVolumeThatReturnsAsAllStartDoesNotRetireASecondDisk(t *testing.T) {
	always := func() bool { return true }
	for _, prepare := range []func(*scene){
		func(s *scene) { s.trusting = true },
		func(s *scene) { s.confirmCell(100*time.Millisecond, always, s.a) }, // since a was restored
		// If a is confirmed too, the volume may fail its mark. Its replica has been replaced.
		func(s *scene) { s.attend(); s.b.forgetful = true },
	} {
		enactAmong(t, 5, func(s *scene) {
			s.trusting = true
			s.restoreBesideAStandIn(60)
			s.cutPower()
			s.b.remount()
			s.trusting = false
			prepare(s)
			s.a.boot()
			s.run(pick(s.rng, 0, 5*time.Second))
			s.heal(s.nodes...)
			s.healsAfterAll()
			s.settle()
		})
	}
}

// The snapshot is from the time of the stand-in, and the volume has since seen a write that it lacks.
func TestAVolumeThatHasReturnedObjectsToALaterRestore(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.b.unmount(disk.NewMem(s.rng))
		s.b.boot()
		s.healsAfterAll()
		s.run(time.Second)
		snapshot, first := s.a.disk.Clone(), s.a.incarnation
		s.b.remount()
		s.healsAfterAll()
		s.run(time.Second)
		s.cutPower()
		s.restore(s.a, snapshot)
		s.heal(s.a, s.b)
		s.run(3 * time.Second)
		s.check(s.a.incarnation != first, "the restore is not caught")
		s.settle()
	})
}
