package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// forkAtTheLastMoment leaves a down with a write that b and c lack. Nothing on a's disk says that it
// was committed, or that b has ever been further than its snapshot.
func (s *scene) forkAtTheLastMoment(leader *node) (abandoned *version) {
	s.makeLeader(leader)
	s.c.crash(true)
	snapshot, from := s.b.disk.Clone(), s.db.tip
	s.expect(s.write(leader), nil)
	s.a.crash(true)
	return s.believeOldDisk(snapshot, from)
}

func (s *scene) leapAgain(times int) {
	for range times {
		s.restart(s.b)
		s.confirm(s.b)
		s.writeAtOneOf(s.b, s.c)
	}
}

func TestEveryForkIsNoticedAndKept(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"a is sent entries":        func(*scene) {},
		"a is sent the file":       (*scene).goOnWithoutA,
		"b is down":                func(s *scene) { s.makeLeader(s.c); s.b.crash(true) },
		"b has started five times": func(s *scene) { s.leapAgain(5) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, leads := range []bool{true, false} {
				enactAmongThree(t, false, func(s *scene) {
					abandoned := s.forkAtTheLastMoment(map[bool]*node{true: s.a, false: s.b}[leads])
					meanwhile(s)
					s.a.boot()
					s.confirm(s.a)
					s.run(20 * time.Second)
					s.check(s.a.stats().SetAside > 0, "no copy is shown")
					s.restart(s.a)
					s.run(5 * time.Second)
					s.checkKept(s.a, abandoned)
				})
			}
		})
	}
}

func TestLastWriteOfAReplicaThatWasReplacedIsKept(t *testing.T) {
	for seed := range *takes {
		err := cell(seed, 4, false).enact(func(s *scene) {
			d := s.nodes[3]
			d.crash(true) // or it would be a witness
			abandoned := s.forkAtTheLastMoment(s.a)
			d.boot()
			s.move(s.leaderOf(s.b, s.c), s.b, s.c, d)
			s.awaitPlacement(s.db)
			s.a.boot()
			s.confirm(s.a)
			s.run(30 * time.Second)
			s.checkKept(s.a, abandoned)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// a is back for long enough to say where its log ends, but not to be elected.
func TestLastWriteOfANodeThatCameAndWentIsKept(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		s.c.crash(true)
		snapshot, from := s.b.disk.Clone(), s.db.tip
		s.expect(s.write(s.a), nil)
		s.a.crash(true)
		abandoned := s.db.tip
		s.restore(s.b, snapshot)
		s.db.forked, s.db.history = true, s.db.newHistory(from)
		s.heal(s.a, s.b, s.c)
		toB, toC := s.link(s.a, s.b), s.link(s.a, s.c)
		toB.drops, toC.drops = containing("MsgPreVote"), containing("MsgPreVote")
		s.run(400 * time.Millisecond)
		s.a.crash(true)
		toB.drops, toC.drops = nil, nil
		for range 3 {
			s.written(s.db)
			s.confirm(s.b)
			s.confirm(s.c)
		}
		s.writeAtOneOf(s.b, s.c)
		s.a.boot()
		s.run(20 * time.Second)
		s.checkKept(s.a, abandoned)
	})
}

// a loses power at each step of the copy in turn.
func TestPowerLossWhileTheLastWriteIsCopied(t *testing.T) {
	for step, reached := 0, true; reached && !t.Failed(); step++ {
		reached = false
		err := cell(uint64(step%3), 3, false).enact(func(s *scene) {
			abandoned, calls := s.forkAtTheLastMoment(s.a), 0
			var wreck *disk.Mem
			s.a.trap = func(_ disk.Op, path string) error {
				if strings.HasPrefix(path, "set-aside/") {
					if calls++; calls == step+1 {
						wreck = s.a.disk.Clone()
					}
				}
				return nil
			}
			s.a.boot()
			s.run(5 * time.Second)
			if reached = wreck != nil; reached {
				wreck.PowerLoss()
				s.check(s.keepsOn(wreck, abandoned), "the write is lost")
			}
		})
		if err != nil {
			t.Errorf("step %d: %v", step, err)
		}
	}
}

// dangle leaves a down with a write that it has sent to nobody.
func (s *scene) dangle() {
	s.cut(s.a, s.b, s.c)
	s.begin(s.a, s.db, call{write: true, size: 10})
	s.run(50 * time.Millisecond)
	s.a.crash(true)
	s.mend(s.a, s.b, s.c)
}

func (s *scene) restartWithoutA() {
	s.restart(s.b, s.c)
	s.run(2 * time.Second)
	s.confirm(s.b)
	s.confirm(s.c)
	s.writeAtOneOf(s.b, s.c)
}

func TestOrdinaryElectionCostsNoCopy(t *testing.T) {
	for _, later := range []func(*scene){func(*scene) {}, (*scene).restartWithoutA, (*scene).goOnWithoutA} {
		performAmongThree(t, false, func(s *scene) {
			s.dangle()
			s.writeAtOneOf(s.b, s.c)
			later(s)
			s.a.boot()
			s.confirm(s.a)
			s.run(10 * time.Second)
			s.check(s.a.stats().SetAside == 0, "a has kept a copy")
		})
	}
}

// All three lose power, and a comes back late. That cannot be told from an old disk.
func TestReplicaThatIsDuplicatedStaysInService(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		replica := s.status(s.a).Replica
		s.dangle()
		s.restartWithoutA()
		s.makeLeader(s.c)
		s.b.crash(true)
		s.a.boot()
		s.confirm(s.a)
		s.writeAtOneOf(s.a, s.c)
		s.check(s.status(s.a).Replica == replica, "a has another replica")
		s.check(s.a.stats().SetAside == 1 && s.a.stats().Forked == 0, "a has not kept just a copy")
	})
}

func TestLastWriteIsKeptHoweverItsNodeReturns(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"with a full disk":   func(s *scene) { s.a.fill(s.limits.Reserve) },
		"after twenty leaps": func(s *scene) { s.leapAgain(20) },
	} {
		t.Run(name, func(t *testing.T) {
			var broken error
			enactAmongThree(t, false, func(s *scene) {
				abandoned := s.forkAtTheLastMoment(s.a)
				meanwhile(s)
				s.makeLeader(s.c)
				s.b.crash(true)
				s.a.boot()
				s.confirm(s.a)
				if s.run(20 * time.Second); !s.keeps(s.a, abandoned) {
					broken = errors.New("the last copy of a write is overwritten")
				}
			})
			knownbug.Expect(t, "some-forks-go-unnoticed", broken)
		})
	}
}
