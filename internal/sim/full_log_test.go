package sim

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// fillLog has a write until n's log is full, and keeps n from freeing it.
func (s *scene) fillLog(n *node) {
	n.trap = func(op disk.Op, name string) error {
		return cmp.Or(failWritesToFiles(op, name), failSpills(op, name))
	}
	s.insist(n.name+"'s log does not fill", func() {
		s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: 8 << 10})), nil)
	}, func() bool { return n.stats().LogBytes > s.limits.Log-2*s.limits.Segment })
}

// All lose power while b's log is full, and c stays away.
func TestFullLogAndOneDeadMachineNeedNoOperator(t *testing.T) {
	for _, fullFor := range []time.Duration{time.Second, 10 * time.Second} {
		performAmongThree(t, false, func(s *scene) {
			s.fillLog(s.b)
			s.run(fullFor)
			for _, n := range s.nodes {
				n.crash(true)
			}
			s.b.trap = nil
			s.heal(s.a, s.b)
			s.run(3 * time.Second)
			s.check(s.b.stats().Wait == "", s.b.stats().Wait)
			s.writeAtOneOf(s.a, s.b)
		})
	}
}

// b's snapshot is from when its log was full. It goes on to take a write with a alone.
func TestOldDiskWithAFullLogIsNotBelieved(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		s.fillLog(s.b)
		s.run(2 * time.Second)
		snapshot := s.b.disk.Clone()
		s.run(2 * time.Second)
		s.c.crash(true)
		s.b.trap = nil
		s.writeAtOneOf(s.a, s.b)
		s.a.crash(true)
		s.restore(s.b, snapshot)
		s.heal(s.b, s.c)
		s.staysUnavailable(s.b, s.c)
	})
}

// b can free nothing while it waits for c, and a's standing goes on moving.
func TestLogOfAWaitingNodeStaysWithinItsLimit(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		s.expect(s.write(s.a), nil)
		s.b.crash(true)
		s.run(2 * time.Second)
		s.c.crash(true)
		s.b.boot()
		s.run(2 * time.Minute)
		s.checkWaitsFor(s.b, s.c)
		stats := s.b.stats()
		s.check(stats.LogDiskBytes <= stats.LogLimit, fmt.Sprint("b's log takes ", stats.LogDiskBytes))
		s.b.crash(true)
		s.heal(s.b, s.c)
		s.run(3 * time.Second)
		s.a.crash(true)
		s.writeAtOneOf(s.b, s.c)
	})
}

// b can write to its log, but to no other file. No client writes once that log is full.
func TestLogThatCannotBeFreedStaysWithinItsLimit(t *testing.T) {
	var broken error
	enactAmongThree(t, false, func(s *scene) {
		s.fillLog(s.b)
		s.run(20 * time.Second)
		if stats := s.b.stats(); stats.LogDiskBytes > 2*stats.LogLimit {
			broken = fmt.Errorf("b's log takes %d bytes, under a limit of %d", stats.LogDiskBytes, stats.LogLimit)
		}
	})
	knownbug.Expect(t, "log-that-cannot-be-freed-keeps-growing", broken)
}

// All lose power after b's disk has had no free block for a minute, and c stays away.
func TestFullDiskAndOneDeadMachineNeedNoOperator(t *testing.T) {
	var broken error
	enactAmongThree(t, false, func(s *scene) {
		s.takeEveryBlock(s.b)
		s.run(time.Minute)
		for _, n := range s.nodes {
			n.crash(true)
		}
		s.a.boot()
		s.b.boot()
		if s.run(8 * time.Second); s.b.stats().Wait != "" {
			broken = errors.New(s.b.stats().Wait)
		}
	})
	knownbug.Expect(t, "full-disk-leaves-no-witness", broken)
}

// b waits for c, and an entry that it still needs has rotted.
func TestRottedLogOfAWaitingNodeStaysWithinItsLimit(t *testing.T) {
	var broken error
	performAmongThree(t, false, func(s *scene) {
		s.fileSize = 4 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(500 * time.Millisecond) // or the rot may pass for a torn write
		s.b.crash(false)
		s.rotEntry(s.b, s.db)
		s.run(2 * time.Second)
		s.c.crash(true)
		s.b.boot()
		s.run(time.Minute)
		s.checkWaitsFor(s.b, s.c)
		if stats := s.b.stats(); stats.LogDiskBytes > stats.LogLimit {
			broken = fmt.Errorf("b's log takes %d bytes of %d", stats.LogDiskBytes, stats.LogLimit)
		}
		s.c.boot()
		s.until("b's log to shrink", func() bool { return s.b.stats().LogBytes <= s.limits.Log })
	})
	knownbug.Expect(t, "waiting-node-outgrows-a-rotted-log", broken)
}

// A deletion gives its space back only once the directory, a system database, has taken a write.
func TestFullDisksWithFullLogsTakeTheDirectorysWrite(t *testing.T) {
	var broken error
	performAmongThree(t, false, func(s *scene) {
		directory := s.foundAs("_db", s.nodes)
		s.until("the founding", func() bool { return directory.founded })
		s.check(s.written(directory), "the directory takes no write")
		for _, n := range s.nodes {
			n.trap = func(op disk.Op, name string) error {
				return cmp.Or(failWritesToFiles(op, name), failSpills(op, name))
			}
		}
		s.insist("the log does not fill", func() {
			s.finish(s.begin(s.a, s.db, call{write: true, size: 8 << 10}))
		}, func() bool { return s.a.stats().Admitted == 0 })
		for _, n := range s.nodes {
			s.keepFull(n)
		}
		s.run(30 * time.Second)
		for _, n := range s.nodes {
			err := s.finish(s.begin(n, directory, call{write: true, size: 1}))
			if errors.Is(err, multiraft.ErrOverloaded) {
				broken = err
			}
		}
		for _, n := range s.nodes {
			n.trap = nil
			n.makeRoom()
		}
	})
	knownbug.Expect(t, "full-log-keeps-a-deletion-from-making-room", broken)
}
