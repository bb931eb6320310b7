package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A seed finds a bug only until the next change to the engine, so each is kept as a scenario.

func TestFailedTransferIsForgotten(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.a, s.b, s.c, s.d)
		s.cut(s.a, s.b)
		s.transfer(s.a, s.b)
		s.awaitPlacement(s.db)
	})
}

func TestNewLeaderSendsItsFileToTheFollowerItNeeds(t *testing.T) {
	perform(t, func(s *scene) {
		s.c.crash(true)
		s.outrun(s.db)
		s.b.crash(true)
		s.a.crash(true)
		s.a.boot()
		s.c.boot()
		s.writeAtOneOf(s.a, s.c)
	})
}

func TestFullLeaderHandsOver(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.fill(0)
		s.run(2 * time.Second)
		s.writeAtOneOf(s.a, s.b, s.c)
	})
}

func TestQuietGroupIsRepairedOnceItsQuorumReturns(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.mayLose(s.b, s.db)
		s.b.replaceDisk(disk.NewMem(s.rng))
		s.cut(s.c, s.nodes...)
		s.run(2 * time.Second)
		s.b.boot()
		s.run(5 * time.Second)
		s.mend(s.c, s.nodes...)
		s.awaitPlacement(s.db)
	})
}

func TestReadOutlivesTheVoterItWaitedFor(t *testing.T) {
	perform(t, func(s *scene) {
		s.db.hurt = true
		s.move(s.a, s.a, s.b)
		s.awaitPlacement(s.db)
		s.move(s.a, s.a)
		s.b.stalled = true // before it has acknowledged its own removal
		s.run(200 * time.Millisecond)
		s.link(s.a, s.b).cut = true
		read := s.begin(s.a, s.db, call{})
		s.run(20 * time.Millisecond)
		s.b.stalled = false
		s.expect(s.finish(read), nil)
	})
}

func TestUnfinishedUnitDoesNotHoldTheLog(t *testing.T) {
	perform(t, func(s *scene) {
		s.tearUnit()
		s.c.crash(true)
		s.run(100 * time.Millisecond)
		s.b.crash(false)
		s.b.boot()
		s.run(2 * time.Second)
		other := s.create(s.d, s.b)
		other.hurt = true
		for range 150 {
			s.expect(s.finish(s.begin(s.b, other, call{write: true})), nil)
			s.run(50 * time.Millisecond)
		}
	})
}

func TestRolledBackSoleVoterWaitsForWitnesses(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.a)
		s.run(5 * time.Second)
		s.db.doomed = true
		s.a.backup = s.a.disk.Clone()
		s.expect(s.write(s.a), nil)
		s.run(time.Second)
		s.a.replaceDisk(s.a.backup)
		s.latency = 50 * time.Millisecond
		s.a.boot()
		s.staysUnavailable(s.a)
	})
}

func TestStrandedLeaderReleasesItsFollower(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.nodes...)
		s.run(time.Second)
		s.awaitSilence()
		s.cut(s.a, s.c, s.d)
		s.writeAtOneOf(s.b, s.c, s.d)
	})
}

// The leader is gone although its node is healthy, and c has no reason to suspect it.
func TestFollowerOfARemovedLeaderVotes(t *testing.T) {
	perform(t, func(s *scene) {
		s.db.hurt = true
		s.cut(s.a, s.b)
		s.run(2 * time.Second)
		s.expect(s.operate(s.a, func(e *multiraft.Engine, done func(error)) {
			e.Destroy(s.db.id, multiraft.AnyReplica, done)
		}), nil)
		s.writeAtOneOf(s.b, s.c)
		s.mend(s.a, s.b)
	})
}

func TestLateDestroySparesTheNewReplica(t *testing.T) {
	perform(t, func(s *scene) {
		old := s.status(s.c).Replica
		for _, third := range []*node{s.d, s.c} {
			s.move(s.a, s.a, s.b, third)
			s.awaitPlacement(s.db)
		}
		s.expect(s.operate(s.c, func(e *multiraft.Engine, done func(error)) {
			e.Destroy(s.db.id, old, done)
		}), nil)
		s.check(s.placed(s.db), "the new replica was destroyed")
	})
}
