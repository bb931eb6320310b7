package sim

import (
	"testing"
	"time"
)

// rescueAt gives up on a and b.
func (s *scene) rescueAt(n *node) {
	s.run(2 * time.Second)
	s.a.forgetful, s.b.forgetful, s.rescued = true, true, true
	s.db.hurt, s.db.doomed = true, true
	n.rescue(s.db)
	s.until("the rescue", func() bool { return !s.db.doomed })
	s.expect(s.write(n), nil)
}

// Both sides take writes. Those of the majority are not served any more, but they are kept.
func TestRescueBesideALiveMajority(t *testing.T) {
	perform(t, func(s *scene) {
		s.writeWithout(s.c)
		s.rescueAt(s.c)
		s.expect(s.write(s.a), nil)
		s.mend(s.c, s.nodes...)
	})
}

// The majority has even replaced the replica that was rescued. That is no proof against it.
func TestRescuedReplicaIsNotDestroyedByItsFormerGroup(t *testing.T) {
	perform(t, func(s *scene) {
		s.writeWithout(s.c)
		s.move(s.a, s.a, s.b, s.d)
		s.eventually("c is not replaced", func() bool { return s.placed(s.db) })
		s.d.forgetful = true
		s.rescueAt(s.c)
		s.mend(s.c, s.nodes...)
	})
}

// The two are a majority of the old configuration, with a write that the survivor lacks.
func TestLostNodesReturnTogether(t *testing.T) {
	perform(t, func(s *scene) {
		s.writeWithout(s.c)
		s.a.crash(true)
		s.b.crash(true)
		s.mend(s.c, s.nodes...)
		s.rescueAt(s.c)
		s.heal(s.a, s.b)
		for end := s.now + 10*time.Second; s.now < end && s.err == nil; s.run(100 * time.Millisecond) {
			s.begin(pick(s.rng, s.a, s.b), s.db, call{write: true})
		}
		s.check(s.db.former.tip.stamp < s.db.tip.stamp, "the lost nodes have voted as before")
	})
}

// Nobody is disowned, so a and b keep their identities. They set only this replica aside.
func TestRescueWithTheOthersInReach(t *testing.T) {
	perform(t, func(s *scene) {
		defer s.keepIdentities(s.a, s.b)()
		s.link(s.a, s.c).drops = containing("MsgApp", "Offer")
		s.expect(s.write(s.a), nil)
		s.db.hurt, s.db.doomed = true, true
		s.c.rescue(s.db)
		s.until("the rescue", func() bool { return !s.db.doomed })
		s.link(s.a, s.c).drops = nil
		s.awaitPlacement(s.db)
		s.audit()
		s.check(s.a.stats().SetAside == 1 && s.b.stats().SetAside == 1, "a copy is not shown")
	})
}

// a and b remember their hashes at indexes that the rescued group then uses again.
func TestHashesFromBeforeARescueAreNotCompared(t *testing.T) {
	perform(t, func(s *scene) {
		verify := func() {
			for range 20 {
				s.verify(s.db, func(*node, checksum) {})
				s.run(30 * time.Millisecond)
			}
		}
		s.link(s.a, s.c).drops = containing("MsgApp", "Offer")
		s.expect(s.write(s.a), nil)
		verify()
		s.db.hurt, s.db.doomed = true, true
		s.c.rescue(s.db)
		s.until("the rescue", func() bool { return !s.db.doomed })
		s.link(s.a, s.c).drops = nil
		s.awaitPlacement(s.db)
		verify()
	})
}
