package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// restoreTwoOfFive has a, b and d take a write while the others are down. Then a loses power, so that nothing on its
// disk says that the write was committed, and b and d are restored. All but a run again.
func (s *scene) restoreTwoOfFive(first *node) (abandoned *version) {
	d, e := s.nodes[3], s.nodes[4]
	s.restUnder(first)
	s.run(steadyFor)
	ofB, ofD, from := s.b.disk.Clone(), d.disk.Clone(), s.db.tip
	s.c.crash(true)
	e.crash(true)
	s.run(steadyFor) // until d has dropped a keeper, or nobody could tell that it is restored
	s.writeAtOneOf(s.a, s.b)
	s.cutPower()
	s.restore(s.b, ofB)
	s.restore(d, ofD)
	abandoned = s.branch(from)
	s.heal(s.b, s.c, d, e)
	return abandoned
}

// If c has led, both histories hold one election and take one write.
func TestLastCopyOutlivesTwoRestores(t *testing.T) {
	for _, first := range []int{0, 2} {
		enactAmong(t, 5, func(s *scene) {
			s.trusting = true
			abandoned := s.restoreTwoOfFive(s.nodes[first])
			s.writeAtOneOf(s.b, s.c)
			s.makeLeader(s.c)
			s.run(time.Second)
			s.a.boot()
			s.run(5 * time.Second)
			s.begin(s.c, s.db, call{write: true})
			s.run(20 * time.Second)
			s.check(s.a.stats().Contradicted == 1, "a does not say that it has writes which its database lacks")
			s.checkKept(s.a, abandoned)
			s.checkKept(s.c, s.db.tip)
		})
	}
}

func TestTwoHistoriesShareNoTerm(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.trusting = true
		s.restoreTwoOfFive(s.c)
		s.writeAtOneOf(s.b, s.c)
		s.cut(s.a, s.nodes...)
		s.a.boot()
		s.run(time.Second)
		s.check(s.status(s.a).LastTerm != s.status(s.c).LastTerm, "two different entries pass for one")
	})
}

func TestVolumeThatReturnsAfterTwoRestoresKeepsItsWrites(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.trusting = true
		abandoned := s.restoreTwoOfFive(s.a)
		s.a.unmount(disk.NewMem(s.rng))
		s.a.boot()
		s.writeAtOneOf(s.b, s.c)
		s.run(3 * time.Second)
		s.awaitPlacement(s.db)
		s.a.remount()
		s.run(5 * time.Second)
		s.begin(s.a, s.db, call{write: true})
		s.run(20 * time.Second)
		s.check(s.a.stats().Contradicted == 1, "a does not say that it has writes which its database lacks")
		s.checkKept(s.a, abandoned)
	})
}

// The volume's objection retires nobody, since its groups have gone on without it. But it has the last copy of a write.
func TestLastCopyOutlivesTwoRestoresBesideAStandIn(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.trusting = true
		abandoned := s.restoreTwoOfFive(s.a)
		s.writeAtOneOf(s.b, s.c)
		s.a.unmount(disk.NewMem(s.rng))
		s.a.boot()
		s.move(s.leaderOf(s.b, s.c), s.a, s.b, s.c)
		s.until("the stand-in to get a replica", func() bool { return s.a.stats().Replicas == 1 })
		s.run(20 * time.Second)
		s.a.remount()
		s.a.boot()
		s.until("a to say that it has writes which its database lacks", func() bool { return s.a.stats().Contradicted == 1 })
		s.checkKept(s.a, abandoned)
	})
}
