package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func (s *scene) keeps(n *node, v *version) bool { return s.keepsOn(n.disk.Clone(), v) }

func (s *scene) keepsOn(mem *disk.Mem, v *version) bool {
	return slices.ContainsFunc(s.salvage(mem), func(f find) bool { return f.version.extends(v) })
}

func (s *scene) checkKept(n *node, v *version) {
	s.check(s.keeps(n, v), fmt.Sprint(n.name, " has lost ", v))
}

// vouchFor has an operator confirm disks, whether or not that is true.
func (s *scene) vouchFor(nodes ...*node) {
	for _, n := range nodes {
		n.call(func(p *process) { p.engine.ConfirmDisk() })
	}
}

// branch begins a second history, to which the checkers hold the group. It returns the end of the first.
func (s *scene) branch(from *version) (abandoned *version) {
	abandoned, s.db.forked = s.db.tip, true
	s.db.history = s.db.newHistory(from)
	return abandoned
}

// confirmOldDisk has b and c go on without the writes that a has, on an operator's word.
func (s *scene) confirmOldDisk(snapshot *disk.Mem, from *version) (abandoned *version) {
	s.restore(s.b, snapshot)
	abandoned, s.a.forgetful = s.branch(from), true
	s.heal(s.b, s.c)
	s.run(2 * time.Second)
	s.vouchFor(s.b, s.c)
	s.writeAtOneOf(s.b, s.c)
	return abandoned
}

// goOnWithoutA has b and c write so much that they free their logs, and then forget all that is
// only in memory.
func (s *scene) goOnWithoutA() {
	for range 300 {
		s.expect(s.finish(s.grow(s.leaderOf(s.b, s.c), s.db, 1<<10)), nil)
		s.run(10 * time.Millisecond)
	}
	s.restartConfirmed(s.b)
	s.restartConfirmed(s.c)
}

func (s *scene) restartConfirmed(n *node) {
	s.restart(n)
	s.vouchFor(n)
	s.writeAtOneOf(s.b, s.c)
}

// checkSetAside checks that a has given up its identity, and has kept the end of the first history.
// The second goes on being served.
func (s *scene) checkSetAside(abandoned *version) {
	s.run(20 * time.Second)
	s.check(len(s.a.identities) == 2 && s.a.stats().Forked > 0, "a has not set its replica aside")
	s.check(len(s.b.identities)+len(s.c.identities) == 2, "one of the others has retired")
	s.restart(s.a)
	s.run(5 * time.Second)
	s.checkKept(s.a, abandoned)
	s.checkKept(s.c, s.db.tip)
}

// a loses power as the write is acknowledged, so nothing on its disk says that it was committed.
func TestDiskThatFailsAMarkSetsItsReplicasAside(t *testing.T) {
	nothing := func(*scene) {}
	bIsDown := func(s *scene) { s.makeLeader(s.c); s.b.crash(true) }
	restartB := func(s *scene) {
		s.restart(s.b)
		s.vouchFor(s.b)
		s.run(3 * time.Second)
	}
	for name, c := range map[string]struct{ before, after func(*scene) }{
		"all are up":               {nothing, nothing},
		"the logs have been freed": {nothing, (*scene).goOnWithoutA},
		"b is down":                {nothing, bIsDown},
		"b is cut off from a":      {nothing, func(s *scene) { s.makeLeader(s.c); s.cut(s.a, s.b) }},
		"c is cut off from a":      {nothing, func(s *scene) { s.cut(s.a, s.c) }},
		"b is starting again":      {restartB, func(s *scene) { s.restart(s.b) }},
		"b is down, and c has restarted": {nothing, func(s *scene) {
			bIsDown(s)
			s.restart(s.c)
			s.vouchFor(s.c)
		}},
		"b was confirmed in both histories": {restartB, func(s *scene) { restartB(s); s.writeAtOneOf(s.b, s.c); bIsDown(s) }},
		"b was confirmed later in the first history": {
			func(s *scene) { s.writeAtOneOf(s.a, s.b); restartB(s) },
			func(s *scene) { s.keepWriting(s.db, 5*time.Second); bIsDown(s) },
		},
		"a's disk is full": {nothing, func(s *scene) { s.a.fill(s.limits.Reserve); bIsDown(s) }},
		"b has started twenty times": {nothing, func(s *scene) {
			for range 20 {
				s.restartConfirmed(s.b)
			}
			bIsDown(s)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, aLeads := range []bool{true, false} {
				enactAmong(t, 3, func(s *scene) {
					s.c.crash(true)
					snapshot, from := s.b.disk.Clone(), s.db.tip
					c.before(s)
					leader := map[bool]*node{true: s.a, false: s.b}[aLeads]
					s.makeLeader(leader)
					s.expect(s.write(leader), nil)
					s.a.crash(true)
					abandoned := s.confirmOldDisk(snapshot, from)
					c.after(s)
					s.a.boot()
					s.vouchFor(s.a)
					s.checkSetAside(abandoned)
				})
			}
		})
	}
}

// a has met c since it last started, and still takes itself for the leader.
func TestDiskThatKeptRunningFailsAMark(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.cut(s.c, s.a, s.b)
		snapshot, from := s.b.disk.Clone(), s.db.tip
		s.run(3 * time.Second)
		s.expect(s.write(s.a), nil)
		s.cut(s.a, s.b)
		s.b.crash(true)
		s.mend(s.b, s.c)
		abandoned := s.confirmOldDisk(snapshot, from)
		s.makeLeader(s.c)
		s.link(s.a, s.c).cut = false
		s.run(2 * time.Second)
		s.check(s.c.process.engine.Peer(s.a.name) != multiraft.PeerUp, "c listens to a")
		s.mend(s.a, s.c)
		s.checkSetAside(abandoned)
	})
}

// The group has replaced a's replica by the time that a returns, or its volume does.
func TestReplicaThatAnOldDiskHasReplacedIsKept(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.c.crash(true)
		s.run(2 * time.Second)
		snapshot, from := s.b.disk.Clone(), s.db.tip
		s.writeAtOneOf(s.a, s.b)
		s.run(time.Second)
		s.a.unmount(disk.NewMem(s.rng))
		s.a.boot()
		abandoned := s.confirmOldDisk(snapshot, from)
		s.eventually("a is not replaced", func() bool { return s.placed(s.db) })
		s.a.real.forgetful = true
		s.a.remount()
		s.run(20 * time.Second)
		s.checkKept(s.a, abandoned)
	})
}

// Nobody has gone on with b, so it is b that gives way.
func TestOldDiskThatIsConfirmedAloneCostsNoOther(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		defer s.keepIdentities(s.a, s.c)()
		snapshot := s.b.disk.Clone()
		s.expect(s.write(s.a), nil)
		s.run(time.Second)
		s.a.crash(true)
		s.c.crash(true)
		s.restore(s.b, snapshot)
		s.b.boot()
		s.vouchFor(s.b)
		s.run(3 * time.Second)
		s.restart(s.b)
		s.run(3 * time.Second)
		s.heal(s.a, s.c)
		s.until("b to retire", func() bool { return len(s.b.identities) == 2 })
	})
}

// b is confirmed in good faith, and only d hears of that. Then b is restored to before it, which loses nothing.
func TestMarkThatNeverCountedRetiresNobody(t *testing.T) {
	enactAmong(t, 5, func(s *scene) {
		d, e := s.nodes[3], s.nodes[4]
		s.restUnder(s.a)
		s.b.crash(true)
		snapshot := s.b.disk.Clone()
		s.cut(s.b, s.a, e)
		s.b.boot()
		s.run(3 * time.Second)
		s.cut(s.b, s.c)
		s.cut(d, s.a, s.c, e)
		s.vouchFor(s.b)
		s.run(300 * time.Millisecond)
		d.crash(true)
		s.restore(s.b, snapshot)
		s.heal(s.a, s.b, s.c, e)
		for _, n := range s.nodes {
			s.mend(n, s.nodes...)
		}
		s.run(3 * time.Second)
		for range 20 {
			s.writeAtOneOf(s.a, s.b, s.c)
		}
		s.run(time.Second)
		s.heal(s.nodes...)
		s.run(10 * time.Second)
		for _, n := range s.nodes {
			s.check(n == s.b || len(n.identities) == 1, n.name+" has retired")
		}
	})
}

// b is confirmed with nobody in reach, and snapshotted then.
func TestSnapshotOfADiskThatWasConfirmedAloneIsCaught(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.cut(s.c, s.a, s.b)
		s.a.crash(true)
		s.restart(s.b)
		s.run(2 * time.Second)
		s.vouchFor(s.b)
		s.run(time.Minute)
		snapshot := s.b.disk.Clone()
		s.a.boot()
		s.vouchFor(s.a)
		s.writeAtOneOf(s.a, s.b)
		s.run(time.Minute)
		s.writeAtOneOf(s.a, s.b)
		s.a.crash(true)
		s.restore(s.b, snapshot)
		s.heal(s.b, s.c)
		s.mend(s.b, s.c)
		s.staysUnavailable(s.b, s.c)
	})
}

// Three of five are away, and the operator confirms the other two, as they run or as they start. If that
// let them commit, a snapshot of b would later pass with the three, which know nothing.
func TestConfirmationLetsNoPairGoOn(t *testing.T) {
	for _, rule := range bothRules {
		for _, nodes := range []int{4, 5} {
			for _, restarted := range []bool{false, true} {
				enactAmong(t, nodes, rule(func(s *scene) {
					rest := s.nodes[2:]
					defer s.keepIdentities(rest...)()
					for _, n := range rest {
						n.crash(true)
					}
					snapshot := s.b.disk.Clone()
					if restarted {
						s.restart(s.a, s.b)
					}
					for range 2 {
						s.vouchFor(s.a, s.b)
						s.staysUnavailable(s.a, s.b)
					}
					s.expect(s.operate(s.a, func(e *multiraft.Engine, done func(error)) { done(e.ConfirmDisk()) }),
						multiraft.ErrUnkept)
					s.a.crash(true)
					s.restore(s.b, snapshot)
					s.heal(s.nodes[1:]...)
					s.writeAtOneOf(s.b, s.c)
					s.a.boot()
					s.run(10 * time.Second)
					s.check(len(s.a.identities) == 1, "a has retired")
				}))
			}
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
	s.vouchFor(s.b, s.c)
	s.writeAtOneOf(s.b, s.c)
}

// All three lose power, or only a does, and it comes back late. The operator's word was true.
func TestPowerCutsLeaveNothingToPurge(t *testing.T) {
	elect := func(s *scene) { s.writeAtOneOf(s.b, s.c) }
	for _, meanwhile := range [][]func(*scene){
		{elect}, {(*scene).restartWithoutA}, {elect, (*scene).restartWithoutA}, {elect, (*scene).goOnWithoutA},
	} {
		performAmongThree(t, false, func(s *scene) {
			replica := s.status(s.a).Replica
			s.dangle()
			for _, do := range meanwhile {
				do(s)
			}
			for range 2 { // a passes the marks before it has met b again, and after
				s.restart(s.c, s.a)
				s.run(10 * time.Second)
			}
			s.check(s.a.stats().SetAside == 0 && s.status(s.a).Replica == replica, "a has kept a copy")
		})
	}
}

// b's old disk is caught before it serves. a then loses an entry that nobody has acknowledged.
func TestOldDiskThatNeverServedCostsNoOtherReplica(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		snapshot := s.b.disk.Clone()
		s.run(3 * time.Second)
		s.cut(s.a, s.b, s.c)
		s.begin(s.a, s.db, call{write: true, size: 10})
		s.writeAtOneOf(s.b, s.c)
		s.a.crash(false)
		s.restore(s.b, snapshot)
		s.mend(s.a, s.b, s.c)
		s.heal(s.a, s.b)
		s.awaitPlacement(s.db)
		s.check(s.a.stats().SetAside == 0, "a's replica is set aside")
	})
}

// d's old disk has no replicas. It is caught before it has synced anything.
func TestOldDiskThatWasOnlyAdmittedCostsNoOtherReplica(t *testing.T) {
	for _, rule := range bothRules {
		performAmongFive(t, rule(func(s *scene) {
			snapshot := s.d.disk.Clone()
			s.move(s.a, s.a, s.b, s.d)
			s.awaitPlacement(s.db)
			s.run(3 * time.Second)
			s.c.crash(false)
			s.cut(s.a, s.b, s.d)
			s.begin(s.a, s.db, call{write: true, size: 10})
			s.writeAtOneOf(s.b, s.d)
			s.a.crash(false)
			s.restore(s.d, snapshot)
			s.mend(s.a, s.b, s.d)
			s.heal(s.a, s.d)
			s.run(5 * time.Second)
			s.c.boot()
			s.awaitPlacement(s.db)
			s.check(s.a.stats().SetAside == 0, "a's replica is set aside")
		}))
	}
}

// Beyond the budget: a and b, each the other's only keeper, are restored together. c has later writes,
// and never hears from either again. It finds out from the entries of a new replica.
func TestForkBeyondTheBudgetIsNoticedAndKept(t *testing.T) {
	enactAmong(t, 4, func(s *scene) {
		d := s.nodes[3]
		for _, n := range []*node{d, s.c} {
			n.crash(true)
			s.run(droppedAfter)
		}
		a, b, from := s.a.disk.Clone(), s.b.disk.Clone(), s.db.tip
		s.c.boot()
		s.vouchFor(s.c)
		s.run(3 * time.Second)
		s.expect(s.write(s.a), nil)
		s.run(time.Second)
		s.cut(s.c, s.nodes...)
		s.b.crash(true)
		s.restore(s.a, a)
		s.restore(s.b, b)
		abandoned := s.branch(from)
		s.heal(s.a, s.b, d)
		s.vouchFor(d)
		s.writeAtOneOf(s.a, s.b)
		s.move(s.leaderOf(s.a, s.b), s.nodes...)
		s.makeLeader(d)
		s.mend(s.c, d)
		s.fence(s.a, s.c)
		s.fence(s.b, s.c)
		s.begin(d, s.db, call{write: true})
		s.run(20 * time.Second)
		s.check(s.c.stats().Forked > 0, "c gives no warning")
		s.checkKept(s.c, abandoned)
	})
}
