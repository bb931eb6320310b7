package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// fence has some nodes refuse the disk that another runs on, and reports whether that stops it for good.
func (s *scene) fence(lost *node, by ...*node) bool {
	var refusals []multiraft.Refusal
	lost.forgetful, s.db.hurt = true, true // named as lost, it has to take a new identity
	for _, n := range by {
		s.expect(s.operate(n, func(e *multiraft.Engine, done func(error)) {
			e.Fence(multiraft.PeerDisk{Node: lost.name, Incarnation: lost.incarnation},
				func(r multiraft.Refusal, err error) {
					refusals = append(refusals, r)
					done(err)
				})
		}), nil)
	}
	named := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.forgetful })
	return multiraft.Fenced(refusals, len(named))
}

// a and b are a majority of their group, and run all along. What the others say to them is lost, or
// they would retire.
func TestTwoOfFiveThatAreFencedAnswerNothing(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.restUnder(s.a)
		rest := s.nodes[2:]
		s.cut(s.a, rest...)
		s.cut(s.b, rest...)
		s.check(!s.fence(s.a, rest[1:]...), "a is called fenced, although b and c could keep it")
		s.check(s.fence(s.a, rest...) && s.fence(s.b, rest...), "they are not called fenced")
		s.staysUnavailable(s.a, s.b)
		s.restart(rest...)
		s.run(time.Minute)
		s.restart(s.a)
		s.staysUnavailable(s.a, s.b)
		s.mend(s.a, rest...)
		s.mend(s.b, rest...)
		s.until("both to retire", func() bool { return len(s.a.identities)+len(s.b.identities) == 4 })
		s.audit()
	})
}

// The list that counts is the newest, which has only those that were left.
func TestNodesThatWereDownToAPairAreNotCalledFenced(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		rest := s.nodes[2:]
		for _, n := range rest {
			s.cut(n, s.a, s.b)
			s.run(droppedAfter)
		}
		s.check(!s.fence(s.a, rest...), "a is called fenced")
		s.writeAtOneOf(s.a, s.b)
	})
}

// c is told that a and b are lost, but they are only cut off from it, and keep each other. What they
// acknowledge is not served afterwards, and is not destroyed either.
func TestTwoOfThreeThatNeverStoppedKeepWhatTheyAcknowledge(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.writeWithout(s.c)
		s.check(!s.fence(s.a, s.c) && !s.fence(s.b, s.c), "they are called fenced")
		s.expect(s.write(s.a), nil)
		s.mend(s.c, s.nodes...)
		s.until("both to retire", func() bool { return len(s.a.identities)+len(s.b.identities) == 4 })
		s.run(10 * time.Second)
		s.audit()
		s.checkKept(s.a, s.db.tip)
	})
}

// Three of five die at once. The pair could be restored unnoticed if it went on by itself.
func TestPairGoesOnOnceTheOthersAreNamedAsLost(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		rest := s.nodes[2:]
		for _, n := range rest {
			n.crash(true)
		}
		s.staysUnavailable(s.a, s.b)
		stats := s.a.stats()
		s.check(len(stats.Awaited) == 3 && !stats.Unchecked, "a does not say whom it lacks")
		for _, n := range rest {
			s.fence(n, s.a, s.b)
		}
		s.writeAtOneOf(s.a, s.b)
		s.run(time.Second)
		s.restart(s.a, s.b)
		s.writeAtOneOf(s.a, s.b)
	})
}

// What the lost disk alone knew was promised all the same.
func TestNamingAKeeperAsLostEndsNoWaitAtAStart(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.outliveC()
		s.heal(s.b, s.c)
		s.fence(s.a, s.b, s.c)
		s.b.call(func(p *process) { p.engine.Forgo([]string{s.a.name}) })
		s.staysUnavailable(s.b, s.c)
		s.checkWaitsFor(s.b, s.a)
	})
}

// overwrite cuts a off with a write that only it has, and has the others go on without it. It
// returns where the write's answer will be, and its version.
func (s *scene) overwrite() (*error, *version) {
	s.fileSize = 200 // after a large write a would be sent the file, which tells it nothing
	s.cut(s.a, s.nodes...)
	answer := s.begin(s.a, s.db, call{write: true})
	s.run(50 * time.Millisecond)
	v := s.db.versions[len(s.db.versions)-1]
	s.writeAtOneOf(s.b, s.c)
	return answer, v
}

// checkNotToBeRescued fails if a write was refused that a rescue from the node's disk would bring back.
func (s *scene) checkNotToBeRescued(n *node, v *version) {
	s.check(!v.refused || !s.keepsOn(n.disk.Synced(), v), n.name+" still has a write that was refused")
}

// a hears that its write was overwritten, but its own disk still has it. Then only that disk is left.
func TestRefusedWriteIsNotRescuedFromItsOwnLeader(t *testing.T) {
	perform(t, func(s *scene) {
		answer, v := s.overwrite()
		s.a.stalled = true
		s.mend(s.a, s.nodes...)
		s.finish(answer)
		s.a.crash(true)
		s.checkNotToBeRescued(s.a, v)
	})
}

// With five replicas a follower can hold the write, and hear nothing more, while it is overwritten.
func TestRefusedWriteIsNotRescuedFromAFollower(t *testing.T) {
	perform(t, func(s *scene) {
		s.addNode("e")
		s.run(time.Second)
		e := s.node("e")
		s.db = s.create(s.b, s.c, s.nodes[3], e, s.a)
		s.fileSize = 200
		s.cut(s.a, s.b, s.c, s.nodes[3])
		s.cut(e, s.b, s.c, s.nodes[3])
		answer := s.begin(s.a, s.db, call{write: true})
		s.run(50 * time.Millisecond)
		v := s.db.versions[len(s.db.versions)-1]
		s.cut(e, s.a)
		s.writeAtOneOf(s.b, s.c, s.nodes[3])
		s.mend(s.a, s.b, s.c, s.nodes[3])
		s.finish(answer)
		s.checkKept(e, v)
		s.checkNotToBeRescued(e, v)
		s.mend(e, s.nodes...)
	})
}

// fenceAAndB cuts those two off, has all others refuse them, and reports whether both are called fenced.
// c then forgets that: it is restored, and reaches only them.
func (s *scene) fenceAAndB(beforeRestore time.Duration) (fenced bool) {
	rest := s.nodes[2:]
	s.cut(s.a, rest...)
	s.cut(s.b, rest...)
	snapshot := s.c.disk.Clone()
	fenced = s.fence(s.a, rest...)
	fenced = s.fence(s.b, rest...) && fenced
	s.run(beforeRestore)
	s.restoreCBesideThem(snapshot)
	return fenced
}

func (s *scene) restoreCBesideThem(snapshot *disk.Mem) {
	s.c.crash(true)
	s.restore(s.c, snapshot)
	s.cut(s.c, s.nodes[3:]...)
	s.mend(s.c, s.a, s.b)
}

// The lost pair lacks one keeper, and the restored disk has forgotten that it refused them.
func TestARestoredKeeperDoesNotEndAFence(t *testing.T) {
	for _, after := range []time.Duration{0, 5 * time.Second} {
		enactAmong(t, 5, func(s *scene) {
			s.restUnder(s.a)
			s.check(s.fenceAAndB(after), "they are not called fenced")
			s.c.boot()
			s.staysUnavailable(s.a, s.b)
			s.staysUnavailable(s.a, s.b)
		})
	}
}

// Only d could object to a restore of c, and a start goes on with one keeper silent.
func TestTwoOfFourAreNotCalledFenced(t *testing.T) {
	enactAmong(t, 4, func(s *scene) {
		s.restUnder(s.a)
		s.cut(s.a, s.b, s.c, s.nodes[3])
		s.check(!s.fence(s.a, s.c, s.nodes[3]), "a is called fenced, although b and a restored c could keep it")
		s.check(s.fence(s.a, s.b, s.c, s.nodes[3]), "a is not called fenced")
	})
}

// Nobody could tell c's disk from one that has never refused a.
func TestARefusalThatIsNotKeptFencesNobody(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.restUnder(s.a)
		s.cut(s.a, s.nodes[1:]...)
		s.cut(s.c, s.b, s.nodes[3], s.nodes[4])
		s.check(!s.fence(s.a, s.nodes[2:]...), "a is called fenced")
		s.mend(s.c, s.nodes[3:]...)
		s.run(time.Second)
		s.check(s.fence(s.a, s.nodes[2:]...), "a is not called fenced")
	})
}

// Among three, a and a restored c are a majority, and keep each other.
func TestOneOfThreeIsNotFencedByRefusalsThatAreNotKept(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.restUnder(s.a)
		s.cut(s.a, s.b, s.c)
		s.cut(s.b, s.c)
		s.check(!s.fence(s.a, s.b, s.c), "a is called fenced")
		s.mend(s.b, s.c)
		s.run(time.Second)
		s.check(s.fence(s.a, s.b, s.c), "a is not called fenced")
	})
}

// c had dropped e, so only d could object to its restore. a and b have not, and would take c's word.
func TestARefusalThatOneKeeperHasFencesNoPair(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		rest, e := s.nodes[2:], s.nodes[4]
		s.restUnder(s.a)
		s.cut(s.c, e)
		s.run(droppedAfter)
		s.cut(s.a, rest...)
		s.cut(s.b, rest...)
		snapshot := s.c.disk.Clone()
		s.fence(s.a, rest...)
		s.fence(s.b, rest...)
		s.mend(s.c, e)
		s.run(droppedAfter)
		s.restart(s.c)
		s.run(droppedAfter)
		s.holdsIfFenced(snapshot)
	})
}

// a and b had dropped each other, so each needs one keeper, which may be a disk that is not checked.
func TestAPairWithShortListsIsNotFenced(t *testing.T) {
	enactAmong(t, 4, func(s *scene) {
		rest := s.nodes[2:]
		s.restUnder(s.a)
		s.cut(s.a, s.b)
		s.run(droppedAfter)
		s.cut(s.a, rest...)
		s.cut(s.b, rest...)
		snapshot := s.c.disk.Clone()
		s.fence(s.a, rest...)
		s.fence(s.b, rest...)
		s.mend(s.a, s.b)
		s.holdsIfFenced(snapshot)
	})
}

// holdsIfFenced asks the others about a and b again. If they are called fenced, a restore of c must not change that.
func (s *scene) holdsIfFenced(snapshot *disk.Mem) {
	if rest := s.nodes[2:]; s.fence(s.a, rest...) || s.fence(s.b, rest...) {
		s.restoreCBesideThem(snapshot)
		s.c.boot()
		s.staysUnavailable(s.a, s.b)
	}
}
