package sim

import (
	"path"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// A replica without a usable file gives up old entries because the others have them.

// A write is acknowledged because a and c have synced it. b has it only in memory, since its disk
// hangs. c must not drop it on the word that b knows of its commit. Then b is power-cycled, and one
// disk is lost: a's.
func TestEntriesAreGivenUpOnlyOnceTwoOtherDisksHaveThem(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c, s.b, s.a)
		s.ruinFiles(s.c)
		s.b.stalled = true
		for range 2 { // the second tells b that the first is committed
			s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		}
		s.run(3 * time.Second)
		s.turnLogOver(other)
		s.turnLogOver(other)
		s.b.crash(true)
		s.b.stalled, s.db.hurt, other.hurt = false, true, true
		s.a.replaceDisk(disk.NewMem(s.rng))
		s.b.boot()
		s.awaitRead(s.b)
	})
}

// The same, but b's disk is sound and has every entry that c drops. b only goes down before it has
// saved the commit index. Later a is down instead. b and c are a majority, and have every write.
func TestMajorityGoesOnAfterEntriesWereGivenUp(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c, s.b, s.a)
		s.ruinFiles(s.c)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(500 * time.Millisecond)
		s.link(s.a, s.b).drops = func(frame string) bool { return strings.Contains(frame, "MsgApp{") }
		for range 2 {
			s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		}
		s.run(1100 * time.Millisecond) // a makes c an offer every second
		s.b.crash(false)
		s.link(s.a, s.b).drops = nil
		s.turnLogOver(other)
		s.turnLogOver(other)
		s.a.crash(false)
		s.b.boot()
		s.awaitRead(s.b)
	})
}

// TestFollowerThatHasSkippedEntriesCostsNoWrite, with ten seconds between its steps. No file fails
// and no disk is lost. c's disk is full, and a and b are down in turn.
func TestMajorityGoesOnAfterEntriesWereSkipped(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 60 << 10
		s.leave(-40<<10, s.c)
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.b.crash(false)
		s.run(10 * time.Second)
		s.restart(s.a)
		s.awaitRead(s.a) // c skips
		s.run(10 * time.Second)
		s.a.crash(false)
		s.c.makeRoom() // even that does not help
		s.b.boot()
		s.awaitRead(s.b)
	})
}

// c gives up entries that a and b have. Then d takes b's place, though it is a few entries behind.
func TestNewVoterHasWhatWasGivenUp(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c, s.b, s.a)
		s.fileSize = 200
		s.ruinFiles(s.c)
		s.link(s.d, s.a).drops = containing("MsgAppResp")
		s.move(s.a, s.a, s.c, s.d)
		s.until("d to be level", func() bool { return s.status(s.d).Applied == s.status(s.a).Applied })
		s.run(200 * time.Millisecond)
		withEntries := regexp.MustCompile(`filePiece|\+[1-9]\d*, commit`)
		s.link(s.a, s.d).drops = withEntries.MatchString
		for range 2 {
			s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		}
		s.run(2 * time.Second) // a makes c an offer every second
		s.link(s.d, s.a).drops = nil
		s.run(3 * time.Second)
		s.turnLogOver(other)
		s.turnLogOver(other)
		s.a.crash(false)
		s.link(s.a, s.d).drops = nil
		s.awaitWrite(s.db)
	})
}

// b's file is unusable, and b goes down with an entry still to commit. c has no room, but its file
// and b's log are all that is left without a. Those that restart forget what b has told them.
func TestNoFollowerSkipsWhileAnAbsentOneHasNoFile(t *testing.T) {
	for restarts := range 4 {
		perform(t, func(s *scene) {
			s.fileSize = 60 << 10
			s.leave(-40<<10, s.c)
			s.ruinFiles(s.b)
			s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
			s.b.stalled = true
			s.revoke(s.db)
			s.run(100 * time.Millisecond)
			s.b.crash(false)
			s.b.stalled = false
			s.restart([][]*node{{}, {s.a}, {s.c}, {s.a, s.c}}[restarts]...)
			for end := s.now + 30*time.Second; s.now < end && s.err == nil; s.run(time.Second) {
				s.revoke(s.db)
			}
			s.a.crash(false)
			s.c.makeRoom()
			s.b.boot()
			s.awaitWrite(s.db)
		})
	}
}

// A write is in b's log, which is destroyed with its acknowledgement under way, and in that of c, which
// has no file. The leader never syncs it. No one disk has it, but the group can join the two.
func TestWriteAcknowledgedByALostDiskAndOneWithoutAFile(t *testing.T) {
	withSpareKeepers(t, func(s *scene, resume func(...*node)) {
		s.restUnder(s.a)
		s.ruinFiles(s.c)
		failure := s.c.failure
		s.c.failure = nil
		s.expect(s.c.disk.RemoveAll(path.Dir(s.c.files(s.db.dir())[0])), nil)
		s.expect(s.c.disk.SyncDir(datadir.Replicas), nil)
		s.c.failure = failure
		s.run(time.Second)
		s.a.stalled, s.link(s.b, s.a).clogged = true, true
		written := s.begin(s.a, s.db, call{write: true, size: 1})
		s.run(150 * time.Millisecond) // for its keepers too
		s.lose(s.b, s.db)
		s.b.replaceDisk(disk.NewMem(s.rng))
		s.mendOneWay(s.b, s.a)
		s.expect(s.finish(written), nil)
		s.audit()
		s.a.crash(true)
		s.a.stalled = false
		s.a.boot()
		s.b.boot()
		resume(s.a)
		s.awaitRead(s.a)
	})
}

// b finds its file unusable when there is nobody to tell. What a and c heard before they went down
// is out of date, and they have no way to know that.
func TestNoFollowerSkipsOnWhatItHeardBeforeARestart(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log *= 2 // b must still have the write's entries. Without c, each batch takes it two blocks
		s.restart(s.b)
		s.restUnder(s.a)
		s.fileSize = 60 << 10
		s.leave(-40<<10, s.c)
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(time.Second)
		s.b.crash(false)
		s.run(2 * time.Second)
		s.a.crash(false)
		s.c.crash(false)
		s.b.failure = &failure{needMedium, s.db.dir(), syscall.EIO}
		s.b.boot()
		s.confirm(s.b)
		s.until("b to give its file up", func() bool { return s.status(s.b).Damaged })
		s.b.crash(false)
		s.a.boot()
		s.c.boot()
		for end := s.now + 30*time.Second; s.now < end && s.err == nil; s.run(time.Second) {
			s.revoke(s.db)
		}
		s.a.crash(false)
		s.c.makeRoom()
		s.b.boot()
		s.awaitWrite(s.db)
	})
}
