package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// A commit index that came with a heartbeat is not worth a write, so a restart forgets it. The
// follower's question does not reach the leader, and the other follower tells it to stop asking.
func TestFollowerThatRestartsIsToldTheCommitIndexAgain(t *testing.T) {
	perform(t, func(s *scene) {
		s.link(s.c, s.a).drops = func(frame string) bool { return strings.Contains(frame, "MsgPreVote") }
		s.link(s.b, s.a).drops = func(frame string) bool { return strings.Contains(frame, "Probe") }
		level := func() bool { return s.status(s.c).Applied == s.status(s.a).Applied }
		for level() && s.err == nil { // now and then it has saved the index for some other reason
			s.awaitSilence()
			s.expect(s.write(s.a), nil)
			s.run(100 * time.Millisecond)
			s.until("c to hear of the commit", level)
			s.run(50 * time.Millisecond) // its answer arrives
			s.restart(s.c)
		}
		s.until("c to hear of it again", level)
		s.link(s.c, s.a).drops, s.link(s.b, s.a).drops = nil, nil
	})
}

// The learner becomes the fourth voter after its disk is gone, so the group has none to spare.
func TestLostLearnerCountsAsALostDisk(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.a, s.b, s.d)
		s.until("its promotion to be proposed", func() bool {
			status := s.status(s.a)
			return s.voters(s.d) == 3 && status.LastIndex > status.Applied
		})
		s.db.hurt = true
		s.d.replaceDisk(disk.NewMem(s.rng))
		s.d.boot()
		s.check(!s.survives(s.db, s.a), "the simulator would wipe a second disk, and demand progress")
		s.until("the promotion", func() bool { return s.voters(s.a) == 4 })
	})
}

// strandBehindAFullDisk leaves the database to a and c, of which c has no room for what it has
// missed. After a restart, a can answer nothing until it has committed an entry.
func (s *scene) strandBehindAFullDisk(missed int) {
	s.fileSize = missed // so that no later write makes the file small again
	s.leave(-40<<10, s.c)
	s.expect(s.finish(s.grow(s.a, s.db, missed)), nil)
	s.awaitStranded()
}

func (s *scene) awaitStranded() {
	s.b.crash(false)
	s.restart(s.a)
	s.run(3 * time.Second)
	s.check(s.read(s.a) != nil && !s.status(s.c).Damaged, "c did not wait for b to return")
}

func TestDatabaseIsReadAndDeletedThoughItsFollowerHasNoRoom(t *testing.T) {
	// The leader's log has the smaller write, and only its file has the larger.
	for _, missed := range []int{60 << 10, 600 << 10} {
		perform(t, func(s *scene) {
			s.strandBehindAFullDisk(missed)
			s.awaitRead(s.a)
			s.expect(s.finish(s.grow(s.a, s.db, 2*missed)), multiraft.ErrDiskFull)
			s.audit()
			if s.oneIn(2) {
				s.restart(s.a)
				s.c.crash(true)
				s.c.boot()
				s.awaitRead(s.a)
			}
			if s.oneIn(2) { // or else c gets a file again once it has room
				s.insist("it is not deleted", func() { s.tombstone(s.db) }, func() bool { return s.db.gone })
			}
		})
	}
}

func TestFollowerThatHasSkippedEntriesSaysSoAgain(t *testing.T) {
	perform(t, func(s *scene) {
		s.strandBehindAFullDisk(60 << 10)
		s.link(s.c, s.a).drops = func(frame string) bool {
			return s.status(s.c).Damaged && strings.Contains(frame, "MsgAppResp")
		}
		s.insist("c does not skip", func() { s.read(s.a) }, func() bool { return s.status(s.c).Damaged })
		s.run(time.Second)
		s.link(s.c, s.a).drops = nil
		s.awaitRead(s.a)
	})
}

// c has skipped entries and logged later ones, and then a is lost. The write is on b alone.
func TestFollowerThatHasSkippedEntriesCostsNoWrite(t *testing.T) {
	perform(t, func(s *scene) {
		s.strandBehindAFullDisk(60 << 10)
		s.awaitRead(s.a)
		s.a.crash(true)
		s.b.boot()
		s.awaitRead(s.b)
	})
}

// c has missed nothing that is committed, but has no room for a's latest write, and gives up its file.
// Then a dies as b returns, whose file is older than c's log. c need not have room again.
func TestMajorityGoesOnAfterALevelFollowerHasSkipped(t *testing.T) {
	for seed := range *takes {
		s := cell(seed, 3, false)
		s.limits.Piece = 64 << 10 // so that the whole write is proposed at once
		err := s.enact(func(s *scene) {
			s.restUnder(s.a)
			s.b.crash(false)
			s.outrun(s.db)
			s.run(20 * time.Second)
			s.link(s.a, s.c).drops = containing("MsgApp")
			s.fileSize = 60 << 10
			s.grow(s.a, s.db, s.fileSize)
			s.run(time.Second)
			for range 3 { // its log gives some space back
				s.c.fill(24 << 10)
				s.run(time.Second)
			}
			s.link(s.a, s.c).drops = nil
			s.awaitRead(s.a)
			s.check(s.status(s.c).Damaged, "c has not skipped")
			if seed%2 == 1 {
				s.c.crash(true)
				s.c.boot()
				s.awaitRead(s.a)
			}

			s.a.crash(true)
			if s.heal(s.b); seed%4 < 2 {
				s.heal(s.c)
			}
			s.confirm(s.b)
			s.fence(s.a, s.b, s.c) // it was c's only keeper
			s.awaitRead(s.b)
			s.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The second follower to be needed in that way is the one that has given up its file already.
func TestOnlyOneFollowerGivesUpItsFile(t *testing.T) {
	perform(t, func(s *scene) {
		s.strandBehindAFullDisk(60 << 10)
		s.awaitRead(s.a)
		s.b.boot()
		s.writeAtOneOf(s.a, s.b)
		s.makeLeader(s.a)
		s.turnLogOver(s.db)
		s.run(3 * time.Second)
		s.b.crash(false)
		s.restart(s.a)
		s.awaitRead(s.a)
		s.b.boot()
		s.check(!s.status(s.b).Damaged, "b has given up its file too")
	})
}

func (s *scene) awaitRead(n *node) {
	read := errUnanswered
	s.insist(s.db.name+" cannot be read", func() { read = s.read(n) }, func() bool { return read == nil })
}

// ruinFiles makes the nodes' files of the database unusable, until their failure is taken away.
func (s *scene) ruinFiles(nodes ...*node) {
	s.expect(s.write(s.a), nil)
	for _, n := range nodes {
		n.failure = &failure{needMedium, s.db.dir(), syscall.EIO}
	}
	for _, n := range nodes {
		s.insist(n.name+"'s file is still in use", func() {
			s.request(s.db, call{write: true, size: 1})
			s.run(3 * time.Second) // an idle file is flushed
		}, func() bool { return s.status(n).Damaged })
	}
}

func TestLeadershipRestsWhileNoFileIsUsable(t *testing.T) {
	perform(t, func(s *scene) {
		s.ruinFiles(s.a, s.b, s.c)
		handovers := func() uint64 { return s.a.stats().Handovers + s.b.stats().Handovers + s.c.stats().Handovers }
		s.run(time.Second)
		before := handovers()
		for range 5 { // a new leader does not know yet whose files are usable
			s.until("a leader", func() bool { return s.status(s.a).Leader != "" })
			leader := s.node(s.status(s.a).Leader)
			s.cut(leader, s.nodes...)
			s.staysAsItIs(3 * time.Second)
			s.mend(leader, s.nodes...)
			s.staysAsItIs(3 * time.Second)
		}
		s.check(handovers() == before, "the leadership went round")
		// A file that failed well before the others has given its entries up, and cannot come back.
		for _, n := range []*node{s.c, s.b, s.a} {
			if base, _ := datadir.DecodeBase(n.syncedStream(s.db).Base().Data); !base.Damaged {
				n.failure = nil
				break
			}
		}
		s.awaitWrite(s.db)
	})
}

// An entry that needs no file puts all three in the way of their logs, after each has become unusable.
func TestUnusableFilesKeepTheirEntriesUnderPressure(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c, s.b, s.a)
		s.ruinFiles(s.a, s.b, s.c)
		applied := s.status(s.a).Applied
		s.insist("nothing commits", func() { s.revoke(s.db) }, func() bool { return s.status(s.a).Applied > applied })
		s.run(time.Second)
		s.turnLogOver(other)
		s.audit()
	})
}

func TestSpillsOfUnusableFilesAreBounded(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c, s.b, s.a)
		s.ruinFiles(s.b, s.c)
		var err error
		for written := int64(0); written < 8*s.limits.Log && s.err == nil; written += 4 << 10 {
			err = s.finish(s.grow(s.a, s.db, 4<<10))
			s.run(100 * time.Millisecond)
		}
		for _, n := range []*node{s.b, s.c} {
			s.check(n.stats().SpilledBytes < 2*s.limits.Log, n.name+"'s spills have no bound")
		}
		s.expect(err, multiraft.ErrTooFewFiles)
		s.expect(s.read(s.a), nil)
		s.awaitWrite(other)
		s.audit()
		s.c.failure = nil
		s.awaitWrite(s.db)
	})
}

func TestNodeRetiresAlthoughADirectoryCannotBeMoved(t *testing.T) {
	for _, forget := range []func(*scene){
		func(s *scene) { s.c.removeLog() },
		func(s *scene) {
			s.c.forgetful = true
			s.expect(disk.WriteFile(s.c.disk, datadir.Retiring, []byte("a test")), nil)
		},
	} {
		perform(t, func(s *scene) {
			s.awaitSilence()
			s.lose(s.c, s.db)
			s.c.crash(false)
			forget(s)
			s.c.failure = &failure{needMedium, s.db.dir(), syscall.EIO}
			s.c.boot()
			s.check(s.c.process != nil, "c does not start")
			s.check(s.err != nil || s.c.stats().SetAside == 1, "c has not kept its copy")
		})
	}
}

// c has logged a write for whose checkpoint it then has no room, and misses the next.
func TestDatabaseIsReadThoughItsFollowerCanNeitherCheckpointNorCatchUp(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 60 << 10
		s.awaitSilence()
		s.expect(s.finish(s.grow(s.a, s.db, 30<<10)), nil)
		s.until("c to apply it", func() bool { return s.status(s.c).Applied == s.status(s.a).Applied })
		s.c.fill(0)
		s.run(2 * time.Second)
		s.expect(s.finish(s.grow(s.a, s.db, 60<<10)), nil)
		s.run(3 * time.Second)
		s.b.crash(false)
		s.restart(s.a)
		s.awaitRead(s.a)
		s.c.makeRoom()
	})
}

// The move was planned before d was drained.
func TestADrainedNodeTakesNoReplicaAndItsGroupGoesOn(t *testing.T) {
	perform(t, func(s *scene) {
		setDraining := func(draining bool) { s.d.call(func(p *process) { p.engine.SetDraining(draining) }) }
		s.check(s.d.stats().Replicas == 0, "d is not empty")
		setDraining(true)
		s.move(s.a, s.a, s.b, s.d)
		for range 10 {
			s.run(time.Second)
			s.expect(s.write(s.a), nil)
			s.check(s.d.stats().Replicas+s.d.stats().Recovering == 0, "a replica has reached d")
		}
		s.move(s.a, s.a, s.b, s.c)
		s.until("the group to drop its learner", func() bool { return len(s.status(s.a).Config.Members) == 3 })
		setDraining(false)
		s.move(s.a, s.a, s.b, s.d)
		s.until("d to get it after all", func() bool { return s.d.stats().Replicas == 1 })
	})
}
