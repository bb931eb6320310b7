package sim

import (
	"errors"
	"testing"
	"time"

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
