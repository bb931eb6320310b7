package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// bothRules are for a script in which nodes start together while a keeper is away. It is performed once by
// nodes that trust their disks, with no operator, and once by default, with one who ends only that wait.
var bothRules = []func(script func(*scene)) func(*scene){
	func(script func(*scene)) func(*scene) {
		return func(s *scene) { s.trusting = true; script(s) }
	},
	func(script func(*scene)) func(*scene) {
		return func(s *scene) { s.attend(); script(s) }
	},
}

func (s *scene) attend() { s.confirmCell(100*time.Millisecond, func() bool { return true }) }

// tempt calls all replicas that run for some time. The checkers judge the answers.
func (s *scene) tempt() {
	for range 10 {
		for _, n := range s.nodes[:3] {
			if n.process != nil {
				s.begin(n, s.db, call{write: s.oneIn(2)})
			}
		}
		s.run(time.Second)
	}
}

func TestNodesThatLostPowerWithADeadOneWaitForOneConfirmation(t *testing.T) {
	for _, nodes := range []int{4, 5} {
		enactAmong(t, nodes, func(s *scene) {
			defer s.keepIdentities(s.nodes...)()
			s.expect(s.write(s.a), nil)
			s.cutPower()
			rest := s.nodes[1:]
			s.heal(rest...)
			s.staysUnavailable(s.b, s.c)
			for _, n := range rest {
				s.checkWaitsFor(n, s.a)
				s.check(strings.Contains(n.stats().Wait, "'flotilla node confirm --all'"), n.stats().Wait)
			}
			s.vouchFor(rest...)
			s.writeAtOneOf(s.b, s.c)
			s.settle()
		})
	}
}

func TestNoWriteIsLostToTwoRestoresBesideADeadMachine(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"it stays off": func(*scene) {},
		"it runs on an empty directory": func(s *scene) {
			s.a.unmount(disk.NewMem(s.rng))
			s.a.boot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			enactAmong(t, 5, func(s *scene) {
				first := s.b.incarnation
				acknowledged := s.restoreTwoOfFive(s.a)
				meanwhile(s)
				s.check(!s.written(s.db), "the database goes on without a write")
				s.remountAll()
				s.a.boot()
				s.run(10 * time.Second)
				s.check(s.b.incarnation != first, "the restore is not caught")
				s.checkKept(s.a, acknowledged)
			})
		})
	}
}

// Any two disks are restored to a moment at which all were in touch. Any nodes have missed the write since, and
// any one is away now. The rest have kept running, or start in any order.
func TestTwoOldDisksAreNeverBelieved(t *testing.T) {
	inParallel(t)
	for seed := range *histories {
		err := cell(seed, 5, false).enact(func(s *scene) {
			s.restUnder(s.a)
			d, e := s.nodes[3], s.nodes[4]
			second, away := pick(s.rng, d, d, e, s.c), pick(s.rng, s.a, s.a, s.a, d, e)
			ofB, ofSecond := s.b.disk.Clone(), second.disk.Clone()
			for _, n := range []*node{s.c, e} {
				if s.oneIn(2) {
					n.crash(true)
				} else if !s.oneIn(4) {
					s.cut(n, s.nodes...)
				}
			}
			s.run(pick(s.rng, 0, steadyFor))
			s.writeAtOneOf(s.a, s.b)
			s.run(time.Second)
			for _, n := range []*node{away, s.b, second} {
				n.crash(true)
			}
			s.restore(s.b, ofB)
			s.restore(second, ofSecond)
			for _, n := range s.someNodes(5) {
				if s.mend(n, s.nodes...); n != away {
					n.boot()
					s.run(pick(s.rng, 0, 0, 3*time.Second))
				}
			}
			s.tempt()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// c and e know that d's snapshot is old, but not that b's is. d's successor is admitted at once, and answers with
// what the snapshot had seen.
func TestADiskThatWasFoundOldVouchesForNoOther(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.restUnder(s.a)
		d, e := s.nodes[3], s.nodes[4]
		ofD, first := d.disk.Clone(), d.incarnation
		s.create(s.c, e, d)
		s.run(time.Minute) // for the last checkpoint
		ofB := s.b.disk.Clone()
		s.cut(s.c, s.a, s.b)
		s.cut(e, s.a, s.b)
		s.writeAtOneOf(s.a, s.b)
		s.a.crash(true)
		s.b.crash(true)
		s.restore(d, ofD)
		s.restore(s.b, ofB)
		d.boot()
		s.until("d to be found old", func() bool { return d.incarnation != first })
		for _, n := range s.nodes {
			s.mend(n, s.nodes...)
		}
		s.b.boot()
		s.tempt()
		s.checkWaitsFor(s.b, s.a)
	})
}

// restoreAKeeperAndThenB has only a and d hear of a write of b's, and d promise nothing meanwhile. Both are restored.
// d passes its start with a's answer, which does not reach b.
func (s *scene) restoreAKeeperAndThenB() {
	s.restUnder(s.a)
	d := s.nodes[3]
	s.cut(s.c, s.a, s.b)
	s.cut(s.nodes[4], s.b)
	ofB, ofD, from := s.b.disk.Clone(), d.disk.Clone(), s.db.tip
	s.expect(s.write(s.a), nil)
	s.b.crash(true)
	s.restore(d, ofD)
	s.cut(s.b, s.a)
	s.restore(s.b, ofB)
	s.branch(from)
	s.mend(s.b, s.nodes[2:]...)
	s.heal(d, s.b)
	s.run(5 * time.Second)
}

func TestAStrictStartCatchesTwoRestoresInTurn(t *testing.T) {
	enactIn(t, 5, true, func(s *scene) {
		s.restoreAKeeperAndThenB()
		s.checkWaitsFor(s.b, s.a)
	})
}

func TestNoWriteIsLostToTwoRestoresInTurn(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		first := s.b.incarnation
		s.restoreAKeeperAndThenB()
		s.check(!s.b.stats().Checked, "identity: b serves from a disk that lacks a promise")
		s.checkWaitsFor(s.b, s.a)
		s.mend(s.b, s.a)
		s.until("b to be found old", func() bool { return s.b.incarnation != first })
	})
}

// By the time that b starts, a has long been dead, and d has restarted without it.
func TestARestoredKeeperRemembersWhatItWasTold(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.restUnder(s.a)
		d := s.nodes[3]
		s.cut(s.c, s.a, s.b)
		s.cut(s.nodes[4], s.b)
		ofB, ofD := s.b.disk.Clone(), d.disk.Clone()
		s.expect(s.write(s.a), nil)
		s.b.crash(true)
		s.restore(d, ofD)
		s.restore(s.b, ofB)
		d.boot()
		s.run(5 * time.Second)
		s.a.crash(true)
		s.run(2 * droppedAfter)
		d.crash(true)
		d.boot()
		s.run(5 * time.Second)
		s.mend(s.b, s.nodes...)
		s.b.boot()
		s.tempt()
		s.checkWaitsFor(s.b, s.a)
	})
}

// startAfterAKeeperThatWasNotTold has d go on without a, which is cut off from it. Only a and d then hear of a
// write of b's. a dies, b goes down, d starts again, and then b does. With restored, both have their disks from
// before the write. Nothing that runs can tell the two apart: see journal/decisions/hearsay.md.
func (s *scene) startAfterAKeeperThatWasNotTold(restored bool) {
	s.restUnder(s.a)
	d := s.nodes[3]
	s.cut(d, s.a)
	s.run(droppedAfter)
	s.cut(s.c, s.a, s.b)
	s.cut(s.nodes[4], s.b)
	ofB, ofD := s.b.disk.Clone(), d.disk.Clone()
	s.expect(s.write(s.a), nil)
	for _, n := range []*node{s.a, s.b, d} {
		n.crash(true)
	}
	if restored {
		s.restore(d, ofD)
		s.restore(s.b, ofB)
	}
	s.mend(s.b, s.nodes...)
	for _, n := range []*node{d, s.b} {
		n.boot()
		s.run(5 * time.Second)
	}
}

func TestRestartsInTurnBesideADeadMachineNeedNobody(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		s.startAfterAKeeperThatWasNotTold(false)
		s.writeAtOneOf(s.b, s.c)
	})
}

func TestAStrictStartCatchesWhatNoKeeperWasTold(t *testing.T) {
	enactIn(t, 5, true, func(s *scene) {
		s.startAfterAKeeperThatWasNotTold(true)
		s.checkWaitsFor(s.b, s.a)
	})
}
