package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// copyUnderWrites gives d a replica over a link that carries a frame each way in 100 ms, while four writes of
// 4 KiB are made in each. It goes on until done.
func (s *scene) copyUnderWrites(limit time.Duration, done func() bool) {
	s.limits.Chunk = 1 << 10
	s.restart(s.nodes...)
	s.makeLeader(s.a)
	s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
	s.move(s.a, s.nodes...)
	for end := s.now + limit; !done() && s.err == nil; s.mend(s.d, s.a) {
		if s.now > end {
			s.failf("scenario: the new replica was sent %d KiB of a file of %d, and is not level",
				s.d.stats().RecoveredBytes>>10, s.fileSize>>10)
		}
		s.link(s.d, s.a).clogged = true
		for range 4 {
			s.grow(s.a, s.db, 4<<10)
			s.run(25 * time.Millisecond)
		}
	}
}

func (n *node) holdsWrites() bool {
	return slices.ContainsFunc(n.stats().Failures,
		func(line string) bool { return strings.Contains(line, "refuses some writes") })
}

// One copy takes about two seconds.
func TestADatabaseIsCopiedHoweverFastItIsWritten(t *testing.T) {
	perform(t, func(s *scene) {
		said := false
		s.copyUnderWrites(30*time.Second, func() bool {
			said = said || s.a.holdsWrites()
			return s.placed(s.db)
		})
		s.check(said, "status did not say that writes were refused")
		s.run(time.Second)
		s.check(!s.a.holdsWrites(), "writes are still held for a replica that is level")
		s.expect(s.finish(s.grow(s.a, s.db, 4<<10)), nil)
	})
}

// What is written during a copy would not fit in the leader's memory even at half the link's speed.
func TestALargeDatabaseIsCopiedHoweverFastItIsWritten(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 160 << 10
		s.copyUnderWrites(90*time.Second, func() bool { return s.placed(s.db) })
	})
}

func TestASlowVoterCostsNoWrites(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Chunk = 1 << 10
		s.restart(s.nodes...)
		s.makeLeader(s.a)
		s.c.crash(false)
		s.outrun(s.db)
		s.c.boot()
		said := false
		for end := s.now + 15*time.Second; s.now < end && s.err == nil; s.mend(s.c, s.a) {
			s.link(s.c, s.a).clogged = true
			s.grow(s.a, s.db, 16<<10)
			s.run(100 * time.Millisecond)
			s.check(!s.a.holdsWrites(), "writes are refused beside a sound majority")
			said = said || strings.Contains(strings.Join(s.a.stats().Failures, ""), "stays behind")
		}
		s.check(said, "status does not say that a replica is behind")
		level := func() bool { return s.status(s.c).Applied == s.status(s.a).Applied }
		s.check(s.runUntil(time.Minute, level), "c stays behind after the writes have ended")
	})
}

func TestWritesAreNotHeldForAReplicaThatGetsNowhere(t *testing.T) {
	for _, stop := range []func(*scene){
		func(s *scene) { s.d.crash(false) },
		func(s *scene) { s.d.stalled = true },
	} {
		perform(t, func(s *scene) {
			s.copyUnderWrites(30*time.Second, s.a.holdsWrites)
			s.check(s.a.holdsWrites(), "the replica was not outrun")
			stop(s)
			s.run(15 * time.Second)
			s.check(!s.a.holdsWrites(), "writes are still held")
			for range 3 {
				s.expect(s.finish(s.grow(s.a, s.db, 4<<10)), nil)
			}
			s.d.stalled = false
		})
	}
}

// a hears none of b's acknowledgements, so it sends again from before what b knows to be committed.
// A follower that pulls is ahead of what its leader sends in the same way.
func TestAnAppendFromBeforeTheCommitIsNotWasted(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Tail = 64
		s.restart(s.nodes...)
		s.makeLeader(s.a)
		s.awaitSilence()
		s.link(s.b, s.a).drops = func(frame string) bool { return strings.Contains(frame, "MsgAppResp") }
		for range 2 {
			s.expect(s.finish(s.grow(s.a, s.db, 1)), nil)
			s.run(10 * time.Millisecond)
		}
		had := s.status(s.b).LastIndex
		s.b.crash(false)
		for range 20 { // a keeps its entries in memory only while it is busy
			s.expect(s.finish(s.grow(s.a, s.db, 1)), nil)
			s.run(100 * time.Millisecond)
		}
		s.b.boot()
		s.run(2 * time.Second)
		s.check(s.status(s.b).LastIndex > had, "b ignored the new entries")
		s.link(s.b, s.a).drops = nil
	})
}

// A client that keeps trying keeps its proposer, and a write that is refused does not wake the group.
func TestWritesResumeThoughTheGroupSleptWhileTheyWereHeld(t *testing.T) {
	for _, cancel := range []bool{false, true} {
		perform(t, func(s *scene) {
			s.copyUnderWrites(30*time.Second, s.a.holdsWrites)
			s.grow(s.a, s.db, 16<<10)
			s.run(time.Millisecond)
			if s.d.stalled = true; cancel {
				s.move(s.a, s.a, s.b, s.c)
			}
			s.run(1500 * time.Millisecond)
			var proposer *multiraft.Proposer
			s.expect(s.operate(s.a, func(e *multiraft.Engine, done func(error)) {
				e.Lead(s.db.id, nil, func(t *multiraft.Proposer, err error) { proposer = t; done(err) })
			}), nil)
			s.run(15 * time.Second)
			if s.d.stalled = false; proposer != nil {
				s.expect(proposer.Admit(true), nil)
				proposer.Release()
			}
		})
	}
}

// A whole piece takes longer than a pull waits, and the leader's pings wait behind it.
func TestAReplicaIsRebuiltBehindAVerySlowLink(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Chunk, s.fileSize = 64<<10, 200<<10
		s.restart(s.nodes...)
		s.restUnder(s.a)
		for range 4 {
			err := s.finish(s.grow(s.a, s.db, 50<<10))
			if errors.Is(err, multiraft.ErrOverloaded) { // two such writes can fill the log until a checkpoint
				s.run(100 * time.Millisecond)
				err = s.finish(s.grow(s.a, s.db, 50<<10))
			}
			s.expect(err, nil)
		}
		for _, n := range s.nodes {
			s.link(n, s.d).rate = 12 << 10
		}
		s.move(s.a, s.a, s.b, s.d)
		s.awaitPlacement(s.db)
	})
}

// The leader's pings wait behind each entry that c lacks, or it takes longer than any pull waits.
func TestAFollowerCatchesUpOnEntriesThatAreLargeForItsLink(t *testing.T) {
	for _, rate := range []int{32 << 10, 6 << 10} {
		perform(t, func(s *scene) {
			s.limits.Log, s.limits.Chunk, s.limits.Piece, s.fileSize = 4<<20, 64<<10, 64<<10, 120<<10
			s.restart(s.nodes...)
			s.restUnder(s.a)
			s.c.crash(false)
			for range 2 {
				s.expect(s.finish(s.grow(s.a, s.db, 50<<10)), nil)
			}
			s.run(time.Minute)
			s.link(s.a, s.c).rate, s.link(s.b, s.c).rate = rate, rate
			s.c.boot()
			level := func() bool { return s.status(s.c).Applied == s.status(s.a).Applied }
			s.check(s.runUntil(3*time.Minute, level), "c stays behind")
		})
	}
}

func TestALargeWriteHoldsUpNoSmallOnesWhileAFollowerIsOutrun(t *testing.T) {
	held := 0
	perform(t, func(s *scene) {
		s.copyUnderWrites(30*time.Second, s.a.holdsWrites)
		taken := func(size, tries int) bool {
			for range tries {
				s.link(s.d, s.a).clogged = true
				answer := s.grow(s.a, s.db, size)
				s.run(100 * time.Millisecond)
				if s.mend(s.d, s.a); *answer == nil || *answer == errUnanswered {
					return true
				}
			}
			return false
		}
		s.check(taken(100<<10, 50), "the large write is not taken")
		for range 3 {
			s.check(taken(1, 3), "a small write waits for the follower")
		}
		if !taken(100<<10, 1) { // unless the follower was level before the first
			held++
		}
		s.awaitPlacement(s.db)
	})
	if held == 0 {
		t.Error("no second large write had to wait")
	}
}

// The log turns over with another database's writes just as c has begun to pull it.
func TestNoWriteWaitsForAFollowerThatHasYetToBeSentItsFile(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Chunk = 1 << 10
		s.restart(s.nodes...)
		s.makeLeader(s.a)
		other := s.create(s.b, s.d, s.a)
		s.fileSize = 100 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.awaitSilence()
		s.c.crash(false)
		for range 12 { // which are cheaper to send than the file
			s.expect(s.finish(s.begin(s.a, s.db, call{write: true})), nil)
		}
		s.run(3 * time.Second)
		pulls, turned := 0, false
		s.link(s.c, s.a).drops = func(frame string) bool {
			pulls += strings.Count(frame, "Pull")
			return pulls > 1 && !turned && strings.Contains(frame, "Pull")
		}
		s.c.boot()
		s.until("c to pull twice", func() bool { return pulls > 1 })
		s.turnLogOver(other)
		turned = true
		s.until("c to be level", func() bool {
			s.check(!s.a.holdsWrites(), "writes are held for it")
			return s.status(s.c).Applied == s.status(s.a).Applied
		})
		s.link(s.c, s.a).drops = nil
	})
}
