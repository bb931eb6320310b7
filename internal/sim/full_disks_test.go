package sim

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// c has some room, but is too far behind to catch up in it. b lacks nothing but the first entry of a
// new term, and is full. Neither may be passed over for the other's sake.
func TestFullFollowerStandsInForOneThatCannotCatchUp(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 150 << 10
		s.leave(40<<10, s.c)
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(10 * time.Second)
		for range 3000 { // again and again, since a log gives its segments back
			s.b.fill(s.limits.Reserve - 20<<10)
			s.run(time.Millisecond)
		}
		s.link(s.b, s.a).drops = containing("MsgPreVote{")
		s.link(s.b, s.c).drops = containing("MsgPreVote{")
		s.restart(s.a)
		s.awaitRead(s.a)
		s.link(s.b, s.a).drops, s.link(s.b, s.c).drops = nil, nil
	})
}

// The same, but b's disk is taken by something else just as a write is on its way.
func TestOneOfTwoFollowersWithoutRoomSkips(t *testing.T) {
	for _, free := range []int64{0, 20 << 10, 70 << 10} {
		t.Run(fmt.Sprint(free), func(t *testing.T) {
			perform(t, func(s *scene) {
				s.fileSize = 150 << 10
				s.leave(40<<10, s.c)
				s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
				s.run(10 * time.Second)
				s.fileSize = 200 << 10
				s.link(s.a, s.b).drops = containing("MsgApp")
				answer := s.grow(s.a, s.db, 40<<10)
				s.run(200 * time.Millisecond)
				s.b.fill(free)
				s.run(2 * time.Second)
				s.link(s.a, s.b).drops = nil
				s.finish(answer)
				s.awaitRead(s.a)
				s.check(!s.status(s.b).Damaged, "b has given up the newer file")
			})
		})
	}
}

// c is further behind than b, but has a write that it cannot checkpoint, and so keeps its file.
func TestFollowerSkipsIfTheOneFurtherBehindCannot(t *testing.T) {
	perform(t, func(s *scene) {
		s.leave(40<<10, s.c)
		s.c.failure = &failure{[]disk.Op{disk.OpWrite, disk.OpAllocate}, s.db.dir(), syscall.ENOSPC}
		s.expect(s.write(s.a), nil)
		s.run(time.Second)
		s.fileSize = 110 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(10 * time.Second)
		s.fileSize = 150 << 10
		s.link(s.a, s.b).drops = containing("MsgApp")
		answer := s.grow(s.a, s.db, s.fileSize)
		s.run(200 * time.Millisecond)
		for range 3 { // its log gives some space back
			s.b.fill(20 << 10)
			s.run(time.Second)
		}
		s.link(s.a, s.b).drops = nil
		s.finish(answer)
		s.awaitRead(s.a)
		s.check(s.status(s.b).Damaged && !s.status(s.c).Damaged, "it is not b that has skipped")
		s.c.failure = nil
	})
}

// Another program takes every block that is left, the reserve included, and again after each crash.
func TestNodesRestartAndReadWithNoFreeBlock(t *testing.T) {
	perform(t, func(s *scene) {
		s.takeEveryBlock(s.nodes...)
		s.run(5 * time.Second)
		s.restartWithNoFreeBlock(s.nodes...)
	})
}

// Idle nodes write too: to move their own standing, and to keep their peers'.
func TestIdleNodesKeepRoomForARestart(t *testing.T) {
	for full := 2; full <= 3; full++ {
		performAmongThree(t, false, func(s *scene) {
			s.takeEveryBlock(s.nodes[:full]...)
			s.run(time.Minute)
			s.restartWithNoFreeBlock(s.nodes[:full]...)
		})
	}
}

// c is needed for a majority, and has missed more writes in place than its log has files for.
func TestCatchingUpLeavesRoomForARestart(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.awaitSilence()
		other := s.create(s.c)
		other.hurt = true // it cannot do without c
		s.limits.Log *= 8
		s.restart(s.a, s.b)
		s.makeLeader(s.a)
		s.link(s.a, s.c).drops = containing("g1:")
		for range 100 {
			s.finish(s.grow(s.a, s.db, 1<<10))
		}
		s.b.crash(false)
		s.keepFull(s.c)
		for range 10 {
			s.grow(s.c, other, 1<<10)
			s.run(20 * time.Millisecond)
		}
		s.link(s.a, s.c).drops = nil
		s.run(5 * time.Second)
		s.c.crash(false)
		s.keepFull(s.c)
		s.c.boot()
		s.confirm(s.c) // b is down
		read := errUnanswered
		s.insist("c serves nothing", func() { read = s.finish(s.begin(s.c, other, call{})) },
			func() bool { return read == nil })
		s.c.trap = nil
	})
}

// c no longer writes down how far b has got, so b's old disk must not be believed on its word.
func TestNodeWithNoFreeBlockIsNoWitness(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		s.keepFull(s.c)
		s.expect(s.write(s.a), nil)
		s.run(10 * time.Second)
		s.link(s.a, s.c).drops = containing("MsgApp")
		snapshot := s.b.disk.Clone()
		s.expect(s.write(s.a), nil)
		s.run(2 * time.Second)
		s.a.crash(true)
		s.c.crash(true)
		s.restore(s.b, snapshot)
		s.c.trap = nil
		s.heal(s.b, s.c)
		s.confirm(s.c)
		s.staysUnavailable(s.b, s.c)
	})
}

// keepFull has another program take each block as soon as the node frees it, until the trap is removed.
func (s *scene) keepFull(n *node) {
	n.fill(0)
	n.trap = func(op disk.Op, path string) error {
		grows := strings.HasPrefix(path, "db/") || strings.HasPrefix(path, "log/spill")
		if op == disk.OpAllocate || op == disk.OpWrite && grows {
			return syscall.ENOSPC
		}
		return nil
	}
}

func (s *scene) takeEveryBlock(nodes ...*node) {
	for _, n := range nodes {
		n.fill(0)
	}
	for range 30 { // they measure the disk only every second
		s.grow(s.a, s.db, 4<<10)
		s.run(5 * time.Millisecond)
	}
}

func (s *scene) restartWithNoFreeBlock(nodes ...*node) {
	for _, n := range nodes {
		n.crash(false)
		n.fill(0)
		n.boot()
	}
	served := false
	for end := s.now + 20*time.Second; s.now < end && !served && s.err == nil; s.run(time.Second) {
		s.request(s.db, call{done: func(err error) { served = served || err == nil }})
	}
	s.check(served && s.marks["start cut short"] == 0, "a node does not start, or nothing is read")
}

// c has room for the next write, but not for the one that it has missed. b has room for neither.
func TestWriteIsNotProposedOnTheRoomOfOneThatCannotCatchUp(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 150 << 10
		s.leave(40<<10, s.c)
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(10 * time.Second)
		for range 3 { // its log gives some space back
			s.b.fill(20 << 10)
			s.run(time.Second)
		}
		size := s.status(s.a).Size
		s.fileSize += 30 << 10
		for range 20 { // some make the file larger
			if err := s.finish(s.grow(s.a, s.db, 100)); err != nil {
				s.expectNoRoom(err)
			}
			s.check(s.status(s.a).Size <= size, "a write was taken that no follower has room for")
		}
	})
}
