package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// In these scenarios a move is under way, and the replicas disagree on who votes.

// Only the leader knows that c has lost its vote. If c went now, and the leader failed, the other
// two would be waiting for a third vote of four.
func TestReplicaStaysUntilAMajorityKnowsThatItIsNotNeeded(t *testing.T) {
	perform(t, func(s *scene) {
		s.hideDemotion(s.b, s.d)
		s.c.crash(false)
		s.c.boot() // it asks who leads, and so may hear that it is removed
		s.run(500 * time.Millisecond)
		s.a.crash(false)
		s.writeAtOneOf(s.b, s.d)
	})
}

// Only a and c know that c has lost its vote, and a reaches nobody else. The others need that vote.
func TestStrandedLeaderReleasesItsLearner(t *testing.T) {
	perform(t, func(s *scene) {
		s.hideDemotion(s.b, s.d)
		s.cut(s.a, s.b, s.d)
		s.writeAtOneOf(s.b, s.d)
	})
}

// The only voter that a reaches is the one that is to leave.
func TestFullLeaderHandsOverToAVoterThatIsToLeave(t *testing.T) {
	perform(t, func(s *scene) {
		s.d.crash(false)
		s.run(time.Second)
		s.move(s.a, s.a, s.b, s.d)
		s.cut(s.a, s.b)
		s.run(10 * time.Second)
		s.a.fill(32 << 10)
		s.run(2 * time.Second)
		s.writeAtOneOf(s.a, s.b, s.c)
	})
}

// hideDemotion moves c's replica to d. The entry that takes c's vote reaches all and
// commits, but from then on the given nodes hear nothing from a.
func (s *scene) hideDemotion(from ...*node) {
	for _, n := range from {
		l := s.link(s.a, n)
		l.watch = func(frame string) {
			config := s.status(s.a).Config
			if config.Voters() == 4 && strings.Contains(frame, fmt.Sprintf("/%d+1", config.Index)) {
				l.cut, l.watch = true, nil
			}
		}
	}
	s.move(s.a, s.a, s.b, s.d)
	for _, voters := range []int{4, 3} {
		s.until("the next step", func() bool { return s.voters(s.a) == voters })
	}
}

// splitKnowledge moves c's replica to d. Only a and d know that c's demotion has committed, and b
// has a longer log than d or c.
func (s *scene) splitKnowledge() {
	s.move(s.a, s.a, s.b, s.d)
	s.until("d's promotion", func() bool { return s.voters(s.a) == 4 })
	s.d.stalled, s.link(s.a, s.c).cut = true, true
	s.run(100 * time.Millisecond) // the demotion waits for d's disk
	s.link(s.a, s.d).drops = func(frame string) bool { return strings.Contains(frame, "MsgApp") }
	s.begin(s.a, s.db, call{write: true, size: 1})
	s.run(50 * time.Millisecond)
	s.d.stalled, s.link(s.a, s.b).cut = false, true
	s.until("d to learn of the commit", func() bool {
		config := s.status(s.d).Config
		return config.Index == s.status(s.a).Config.Index && s.voters(s.a) == 3
	})
	s.link(s.a, s.d).drops = nil
	s.check(s.voters(s.b) == 4, "b knows of the commit")
}

// d cannot win, and b will not stand while it counts on c.
func TestLosingCandidateTellsOfTheCommit(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.changeSingly()
		s.splitKnowledge()
		s.a.crash(false)
		s.c.crash(false)
		s.writeAtOneOf(s.b, s.d)
	})
}

// b is elected with c's vote, and still counts on c once that is gone.
func TestStrandedLeaderGivesWay(t *testing.T) {
	perform(t, func(s *scene) {
		s.splitKnowledge()
		s.a.crash(false)
		s.insist("b is not elected", func() { s.begin(s.b, s.db, call{}) },
			func() bool { return s.status(s.b).Leading })
		s.c.crash(false)
		s.writeAtOneOf(s.b, s.d)
	})
}

// So goes a part of the directory that is handed to another cell before it has grown to five.
func TestALearnerThatIsDroppedFromAGrowingGroupLeavesNothingToPurge(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.link(s.d, s.a).drops = containing("MsgAppResp")
		s.move(s.a, s.a, s.b, s.c, s.d)
		s.until("d to learn", func() bool { return s.status(s.d).Applied > 0 })
		e := s.nodes[4]
		e.crash(true)
		s.run(time.Second)
		s.move(s.a, s.a, s.b, s.c, e)
		s.until("d to be dropped", func() bool { return s.status(s.d).Replica == 0 })
		s.run(time.Second)
		s.link(s.d, s.a).drops = nil
		s.check(s.voters(s.a) == 3, "the group has grown")
		s.check(len(s.d.process.engine.SetAsideCopies()) == 0, "d has set its replica aside")
	})
}

// c has missed its removal, and is given another replica.
func TestTheEngineAnnouncesAReplicaThatItSetsAside(t *testing.T) {
	perform(t, func(s *scene) {
		announced := 0
		s.c.process.engine.Subscribe(multiraft.Events{SetAside: func() { announced++ }})
		s.cut(s.c, s.nodes...)
		s.move(s.a, s.a, s.b, s.d)
		s.awaitPlacement(s.db)
		s.move(s.a, s.a, s.b, s.c)
		for _, n := range []*node{s.a, s.b, s.d} {
			// The offer of the new replica may share every frame with that news.
			s.link(n, s.c).strips = func(it wire.Item) bool {
				_, removed := it.Body.(wire.Removed)
				return removed
			}
		}
		s.mend(s.c, s.nodes...)
		s.until("c to announce a copy", func() bool { return announced == 1 })
		for _, n := range []*node{s.a, s.b, s.d} {
			s.link(n, s.c).strips = nil
		}
	})
}
