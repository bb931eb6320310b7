package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// believeOldDisk starts b and c without the writes that a has. They begin a second history, to which
// the checkers hold them. It returns the end of the first.
func (s *scene) believeOldDisk(snapshot *disk.Mem, from *version) (abandoned *version) {
	abandoned, s.db.forked = s.db.tip, true
	s.restore(s.b, snapshot)
	s.db.history = s.db.newHistory(from)
	s.heal(s.b, s.c)
	s.run(2 * time.Second)
	for _, n := range []*node{s.b, s.c} {
		n.call(func(p *process) { p.engine.ConfirmDisk() })
	}
	s.writeAtOneOf(s.b, s.c)
	return abandoned
}

func (s *scene) keeps(n *node, v *version) bool { return s.keepsOn(n.disk.Clone(), v) }

func (s *scene) keepsOn(mem *disk.Mem, v *version) bool {
	return slices.ContainsFunc(s.salvage(mem), func(f find) bool { return f.version.extends(v) })
}

func (s *scene) checkKept(n *node, v *version) {
	s.check(s.keeps(n, v), fmt.Sprint(n.name, " has lost ", v))
}

func TestForkedHistoriesAreBothKept(t *testing.T) {
	for _, writes := range [][2]int{{2, 0}, {2, 1}, {2, 2}, {9, 0}, {2, 9}, {2, 40}} {
		for _, restarted := range []bool{false, true} { // if so, both sides hold an election
			t.Run(fmt.Sprint(writes, restarted), func(t *testing.T) {
				enactAmongThree(t, false, func(s *scene) { s.fork(writes, restarted) })
			})
		}
	}
}

func (s *scene) fork(writes [2]int, restarted bool) {
	s.limits.Log *= 16 // a leader that has freed the entries at the fork cannot compare them
	s.restart(s.nodes...)
	s.writeAtOneOf(s.nodes...)
	s.run(2 * time.Second)
	s.c.crash(true)
	snapshot, from := s.b.disk.Clone(), s.db.tip
	if restarted {
		s.restart(s.a, s.b)
	}
	for range writes[0] {
		s.writeAtOneOf(s.a, s.b)
	}
	s.run(time.Second)
	s.a.crash(false)
	first := s.db.history
	abandoned := s.believeOldDisk(snapshot, from)
	for range writes[1] {
		s.writeAtOneOf(s.b, s.c)
	}
	s.a.boot()
	s.until("the fork to be noticed", func() bool { return s.a.stats().Forked+s.c.stats().Forked > 0 })
	winner, loser := s.c, s.a
	if s.c.stats().Forked > 0 {
		winner, loser, abandoned, s.db.history = s.a, s.c, s.db.tip, first
	}
	s.run(20 * time.Second)
	sent := s.link(s.c, s.a).bytes + s.link(s.a, s.c).bytes
	s.run(time.Second)
	s.check(s.link(s.c, s.a).bytes+s.link(s.a, s.c).bytes < sent+4<<10, "a and c spin")
	s.checkKept(winner, s.db.tip)

	if !s.written(s.db) {
		winner.rescue(s.db)
	}
	s.awaitPlacement(s.db)
	s.awaitWrite(s.db)
	s.checkKept(loser, abandoned)
}

// While a runs without its volume, an old disk helps to replace the replica that is on it.
func TestReplicaThatAnOldDiskHasReplacedIsKept(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		s.c.crash(true)
		s.run(2 * time.Second)
		snapshot, from := s.b.disk.Clone(), s.db.tip
		s.writeAtOneOf(s.a, s.b)
		s.run(time.Second)
		s.a.unmount(disk.NewMem(s.rng))
		s.a.boot()
		abandoned := s.believeOldDisk(snapshot, from)
		s.eventually("a is not replaced", func() bool { return s.placed(s.db) })
		s.a.remount()
		s.run(20 * time.Second)
		s.checkKept(s.a, abandoned)
	})
}

// goOnWithoutA has b and c write so much that they free their logs, and then forget all that is
// only in memory.
func (s *scene) goOnWithoutA() {
	for range 300 {
		s.expect(s.finish(s.grow(s.leaderOf(s.b, s.c), s.db, 1<<10)), nil)
		s.run(10 * time.Millisecond)
	}
	for _, n := range []*node{s.b, s.c} {
		s.restart(n)
		s.confirm(n)
		s.writeAtOneOf(s.b, s.c)
	}
}

func (s *scene) checkForkKept(n *node, v *version) {
	s.run(20 * time.Second)
	s.check(n.stats().Forked > 0, n.name+" gives no warning")
	s.checkKept(n, v)
}

// forkAndRest leaves a down with a write that it knows to be committed, and that b and c lack.
func (s *scene) forkAndRest() (abandoned *version) {
	s.c.crash(true)
	snapshot, from := s.b.disk.Clone(), s.db.tip
	s.expect(s.write(s.a), nil)
	s.run(time.Second)
	s.a.crash(true)
	return s.believeOldDisk(snapshot, from)
}

func TestForkIsNoticedAfterTheLeaderHasFreedItsLog(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		abandoned := s.forkAndRest()
		s.goOnWithoutA()
		s.b.crash(false) // so that it cannot be found out
		s.a.boot()
		s.confirm(s.a)
		s.checkForkKept(s.a, abandoned)
	})
}

// The node that had the old disk is still believed when a learns that it has been replaced.
func TestForkedReplicaIsKeptWhenItsGroupHasMoved(t *testing.T) {
	for seed := range *takes {
		err := cell(seed, 4, false).enact(func(s *scene) {
			s.nodes[3].crash(true) // or it would be a witness
			abandoned := s.forkAndRest()
			s.nodes[3].boot()
			s.move(s.leaderOf(s.b, s.c), s.b, s.c, s.nodes[3])
			s.awaitPlacement(s.db)
			s.cut(s.a, s.b)
			s.a.boot()
			s.confirm(s.a)
			s.checkForkKept(s.a, abandoned)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// a never records that the write is committed, but has seen b further on than its snapshot.
func TestWriteThatAnOldDiskMayHaveCommittedIsKept(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"b serves":            func(*scene) {},
		"b is starting again": func(s *scene) { s.restart(s.b) },
		"b has retired already": func(s *scene) {
			s.cut(s.a, s.c)
			s.a.boot()
			was := s.b.incarnation
			s.until("b to retire", func() bool { return s.b.incarnation != was })
			s.a.crash(false)
			s.run(time.Second)
			s.mend(s.a, s.c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			enactAmongThree(t, false, func(s *scene) {
				s.c.crash(true)
				snapshot, from := s.b.disk.Clone(), s.db.tip
				s.run(3 * time.Second)
				s.expect(s.write(s.a), nil)
				s.a.crash(true)
				abandoned := s.believeOldDisk(snapshot, from)
				meanwhile(s)
				s.a.boot()
				s.checkForkKept(s.a, abandoned)
			})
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

// The same, but b never says so: only c can tell a which way b's log has gone.
func TestOldDiskIsFoundOutWithoutItsOwnWord(t *testing.T) {
	restartB := func(s *scene) {
		s.restart(s.b)
		s.confirm(s.b)
		s.run(3 * time.Second)
	}
	nothing := func(*scene) {}
	for name, c := range map[string]struct{ before, after func(*scene) }{
		"b is down": {nothing, func(s *scene) { s.b.crash(true) }},
		"b is cut off from a": {nothing, func(s *scene) {
			s.makeLeader(s.c) // or nobody would reach a
			s.cut(s.a, s.b)
		}},
		"b is down, and c has restarted": {nothing, func(s *scene) {
			s.b.crash(true)
			s.restart(s.c)
			s.confirm(s.c)
		}},
		"b restarted before and after, and is down": {restartB, func(s *scene) {
			restartB(s)
			s.b.crash(true)
		}},
		"b restarted before, and is starting again": {restartB, func(s *scene) { s.restart(s.b) }},
	} {
		t.Run(name, func(t *testing.T) {
			enactAmongThree(t, false, func(s *scene) {
				s.c.crash(true)
				snapshot, from := s.b.disk.Clone(), s.db.tip
				s.run(3 * time.Second)
				c.before(s)
				s.makeLeader(s.a)
				s.expect(s.write(s.a), nil)
				s.a.crash(true)
				abandoned := s.believeOldDisk(snapshot, from)
				c.after(s)
				s.a.boot()
				s.confirm(s.a)
				s.run(20 * time.Second)
				s.check(s.a.stats().Forked+s.c.stats().Forked > 0, "there is no warning") // either may win
				s.checkKept(s.a, abandoned)
				s.checkKept(s.c, s.db.tip)
			})
		})
	}
}

// a is a follower, and has met c since it last started. So it asks c nothing when the two meet again.
func TestOldDiskIsFoundOutByANodeThatKeptRunning(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		s.makeLeader(s.b)
		s.run(time.Second)
		s.cut(s.c, s.a, s.b)
		snapshot, from := s.b.disk.Clone(), s.db.tip
		s.run(3 * time.Second)
		s.expect(s.write(s.b), nil)
		s.cut(s.a, s.b)
		s.b.crash(true)
		s.c.crash(true)
		s.mend(s.b, s.c)
		abandoned := s.believeOldDisk(snapshot, from)
		s.makeLeader(s.c)
		s.mend(s.a, s.c)
		s.checkForkKept(s.a, abandoned)
	})
}

// d's old disk has no replicas, so it waits for nobody. It is caught before it has synced anything.
func TestOldDiskThatWasOnlyAdmittedCostsNoOtherReplica(t *testing.T) {
	perform(t, func(s *scene) {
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
	})
}
