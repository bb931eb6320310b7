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

// Only c has seen b beyond its snapshot. All are in touch for half a minute between one restore and the next.
func TestASnapshotThatWasFoundOldStaysRetired(t *testing.T) {
	var broken error
	enactAmong(t, 3, func(s *scene) {
		s.restUnder(s.b)
		s.cut(s.a, s.b, s.c)
		snapshots := map[*node]*disk.Mem{s.b: s.b.disk.Clone(), s.c: s.c.disk.Clone()}
		s.writeAtOneOf(s.b, s.c)
		retired := s.b.incarnation
		for i, n := range []*node{s.b, s.c, s.b} {
			s.check(i == 0 || s.b.incarnation != retired, "the first restore is not caught")
			n.crash(true)
			s.restore(n, snapshots[n].Clone())
			s.mend(s.a, s.b, s.c)
			n.boot()
			s.run(30 * time.Second)
		}
		if s.b.incarnation == retired && s.b.stats().Wait == "" {
			broken = errors.New("b runs under the identity that it had retired")
		}
		s.settle()
	})
	knownbug.Expect(t, "retired-snapshot-returns", broken)
}
