package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// fillLog has a write until n's log is full, and keeps n from freeing it.
func (s *scene) fillLog(n *node) {
	n.trap = func(op disk.Op, name string) error {
		return cmp.Or(failWritesToFiles(op, name), failSpills(op, name))
	}
	s.insist(n.name+"'s log does not fill", func() {
		s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: 8 << 10})), nil)
	}, func() bool { return n.stats().LogStuck && n.stats().LogBytes > s.limits.Log-4*s.limits.Segment })
}

// keepWriting moves the positions of the database's nodes all the time.
func (s *scene) keepWriting(db *database, d time.Duration) {
	db.hurt = true
	for end := s.now + d; s.now < end && s.err == nil; s.run(50 * time.Millisecond) {
		s.request(db, call{write: true, size: 1})
	}
}

// All lose power while b's log is full, and c stays away.
func TestFullLogAndOneDeadMachine(t *testing.T) {
	for _, fullFor := range []time.Duration{time.Second, 10 * time.Second} {
		withSpareKeepers(t, func(s *scene, resume func(...*node)) {
			s.fillLog(s.b)
			s.run(fullFor)
			for _, n := range s.nodes {
				n.crash(true)
			}
			s.b.trap = nil
			s.heal(s.a, s.b)
			resume(s.a, s.b)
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

// b can write to its log, but to no other file. Once that log is full, clients write only to a database that
// b does not have.
func TestLogThatCannotBeFreedStaysWithinItsLimit(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		other := s.create(s.c, s.a)
		s.fillLog(s.b)
		s.keepWriting(other, 20*time.Second)
		stats := s.b.stats()
		s.check(stats.LogDiskBytes <= 2*stats.LogLimit, fmt.Sprint("b's log takes ", stats.LogDiskBytes))
	})
}

// b waits for c, and an entry that it still needs has rotted.
func TestRottedLogOfAWaitingNodeStaysWithinItsLimit(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		other := s.create(s.a)
		s.fileSize = 4 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(500 * time.Millisecond) // or the rot may pass for a torn write
		s.b.crash(false)
		s.rotEntry(s.b, s.db)
		s.run(2 * time.Second)
		s.c.crash(true)
		s.b.boot()
		s.keepWriting(other, time.Minute)
		s.checkWaitsFor(s.b, s.c)
		stats := s.b.stats()
		s.check(stats.LogDiskBytes <= stats.LogLimit, fmt.Sprint("b's log takes ", stats.LogDiskBytes))
		s.c.boot()
		s.until("b's log to shrink", func() bool { return s.b.stats().LogBytes <= s.limits.Log })
	})
}

// A deletion gives its space back only once the directory, a system database, has taken a write.
func TestFullDisksWithFullLogsTakeTheDirectorysWrite(t *testing.T) {
	performAmongThree(t, false, func(s *scene) {
		directory := s.foundAs("_db", s.nodes)
		s.until("the founding", func() bool { return directory.founded })
		s.check(s.written(directory), "the directory takes no write")
		for _, n := range s.nodes {
			n.trap = func(op disk.Op, name string) error {
				return cmp.Or(failWritesToFiles(op, name), failSpills(op, name))
			}
		}
		var last error
		s.insist("the logs do not fill", func() {
			last = s.finish(s.begin(s.a, s.db, call{write: true, size: 8 << 10}))
		}, func() bool { return errors.Is(last, multiraft.ErrOverloaded) })
		for _, n := range s.nodes {
			s.keepFull(n)
		}
		s.run(30 * time.Second)
		for range 5 { // a deletion takes several
			s.check(slices.ContainsFunc(s.nodes, func(n *node) bool {
				return s.finish(s.begin(n, directory, call{write: true, size: 1})) == nil
			}), "the directory takes no write")
		}
		for _, n := range s.nodes {
			n.trap = nil
			n.makeRoom()
		}
	})
}
