package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// firstBreach performs a script that checks a promise, until one take breaks it.
func firstBreach(t *testing.T, script func(*scene) error) (broken error) {
	t.Helper()
	for seed := uint64(0); seed < *takes && broken == nil && !t.Failed(); seed++ {
		performSeed(t, seed, func(s *scene) { broken = script(s) })
	}
	return broken
}

// written tries for a while to have some node take a write.
func (s *scene) written(db *database) bool {
	taken := false
	for end := s.now + 20*time.Second; s.now < end && !taken && s.err == nil; s.run(time.Second / 4) {
		s.request(db, call{write: true, size: 1, done: func(err error) { taken = taken || err == nil }})
	}
	return taken
}

func (s *scene) leaderOf(first, second *node) *node {
	if s.status(first).Leading {
		return first
	}
	return second
}

// b is down, and its file is sound. But both a and c have restarted since they heard so.
func TestADatabaseIsReadAfterRestartsBesideAFullDisk(t *testing.T) {
	knownbug.Expect(t, "full-follower-waits-for-an-absent-one", firstBreach(t, func(s *scene) error {
		s.strandBehindAFullDisk(60 << 10)
		s.run(2 * time.Second)
		s.restart(s.c)
		for end := s.now + time.Minute; s.now < end && s.err == nil; s.run(time.Second) {
			if s.read(s.a) == nil {
				return nil
			}
		}
		s.check(s.a.stats().Wait == "" && s.c.stats().Wait == "", "a node waits for a witness instead")
		s.c.makeRoom()
		s.awaitRead(s.a)
		return errors.New("a database with a majority cannot be read until its follower has room")
	}))
}

// breachAmong is firstBreach for one take in a cell, which need not settle afterwards.
func breachAmong(t *testing.T, nodes int, script func(*scene) error) (broken error) {
	t.Helper()
	if err := cell(0, nodes, false).enact(func(s *scene) { broken = script(s) }); err != nil {
		t.Fatal(err)
	}
	return broken
}

func breach(broken bool, how string) error {
	if broken {
		return errors.New(how)
	}
	return nil
}

func TestNoWriteIsLostToAKeeperThatWasNotTold(t *testing.T) {
	knownbug.Expect(t, "restored-keeper-that-was-not-told", breachAmong(t, 5, func(s *scene) error {
		s.startAfterAKeeperThatWasNotTold(true)
		return breach(s.b.stats().Checked, "b serves from a disk that lacks a write")
	}))
}

func TestAMajorityGoesOnAsAPairAmongFive(t *testing.T) {
	knownbug.Expect(t, "a-majority-of-two-among-five-stops", breachAmong(t, 5, func(s *scene) error {
		for _, n := range s.nodes[2:] {
			n.crash(true)
		}
		return breach(!s.written(s.db), "two replicas of three take no write")
	}))
}

func TestANodeOfThreeRestartsJustAfterAnotherDied(t *testing.T) {
	knownbug.Expect(t, "one-dead-machine-of-three-stops-a-restart", breachAmong(t, 3, func(s *scene) error {
		s.c.crash(true)
		s.writeAtOneOf(s.a, s.b)
		s.b.crash(false)
		s.b.boot()
		return breach(!s.written(s.db), "two replicas of three wait for an operator")
	}))
}

func TestTwoOfThreeGoOnAfterAPowerLoss(t *testing.T) {
	knownbug.Expect(t, "one-dead-machine-of-three-stops-a-restart", breachAmong(t, 3, func(s *scene) error {
		return s.losePowerAndStart(func() {})
	}))
}

func TestThreeGoOnAfterAPowerLossThatCostsOneDisk(t *testing.T) {
	knownbug.Expect(t, "one-dead-machine-of-three-stops-a-restart", breachAmong(t, 3, func(s *scene) error {
		return s.losePowerAndStart(func() {
			s.lose(s.c, s.db)
			s.c.replaceDisk(disk.NewMem(s.rng))
			s.c.boot()
		})
	}))
}

func TestThreeGoOnAfterAPowerLossThatCostsNothing(t *testing.T) {
	if err := breachAmong(t, 3, func(s *scene) error { return s.losePowerAndStart(s.c.boot) }); err != nil {
		t.Error(err)
	}
}

// losePowerAndStart cuts the power of all three, starts a and b, and leaves c to the caller.
func (s *scene) losePowerAndStart(third func()) error {
	for _, n := range s.nodes {
		n.crash(true)
	}
	s.a.boot()
	s.b.boot()
	third()
	return breach(!s.written(s.db), "two sound replicas of three wait for an operator")
}

func TestASlowReplicaCostsNoWrites(t *testing.T) {
	knownbug.Expect(t, "slow-learner-has-writes-refused", firstBreach(t, func(s *scene) error {
		s.copyUnderWrites(30*time.Second, func() bool { return s.a.holdsWrites() || s.placed(s.db) })
		return breach(s.a.holdsWrites(), "writes are refused beside a sound majority")
	}))
}
