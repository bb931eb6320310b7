package sim

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// The limit is on the directory, spare files included: while the log is kept for a peer that is
// away, and while no checkpoint can free it.
func TestLogFilesStayWithinTheLimit(t *testing.T) {
	perform(t, func(s *scene) {
		writeUntilRefused := func() (refused bool) {
			for i := 0; i < 300 && !refused; i++ {
				answer := s.begin(s.a, s.db, call{write: true})
				s.until("an answer", func() bool {
					for _, n := range []*node{s.a, s.b} {
						size := int64(len(n.files("log/"))-len(n.files("log/slots"))) * s.limits.Segment
						s.check(size <= s.limits.Log, n.name+"'s log is over its limit")
					}
					return *answer != errUnanswered
				})
				refused = *answer != nil
				s.run(20 * time.Millisecond)
			}
			return refused
		}
		s.c.crash(false)
		s.check(!writeUntilRefused(), "an absent peer stopped the writes")
		s.b.trap = func(op disk.Op, name string) error {
			if op == disk.OpWrite && strings.HasPrefix(name, "db/") {
				return syscall.ENOSPC
			}
			return nil
		}
		s.check(writeUntilRefused(), "a log that cannot be freed took every write")
		s.b.trap = nil
	})
}

// monthEnd founds enough databases on a, b and c for the nodes to count as busy, led by a and b in
// turn, and writes to each until stopped. It returns the first failure so far when asked.
func (s *scene) monthEnd() (databases []*database, failure func() error, stop func()) {
	s.awaitPeers()
	for i := range 20 {
		databases = append(databases, s.create(s.c, s.nodes[1-i%2], s.nodes[i%2]))
	}
	var failed error
	stopped := false
	var write func()
	write = func() {
		for _, db := range databases {
			for _, n := range s.nodes {
				if status, _ := n.status(db); status.Leading {
					n.submit(db, call{write: true, size: 1, done: func(err error) {
						if errors.Is(err, multiraft.ErrUnknown) {
							failed = err
						}
					}})
				}
			}
		}
		if !stopped {
			s.after(50*time.Millisecond, write)
		}
	}
	write()
	s.run(time.Second)
	return databases, func() error { return failed }, func() { stopped = true }
}

// Catching up yields to clients, and ends all the same.
func TestReturningNodeCatchesUpAtAPace(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log, s.limits.Chunk, s.fileSize = 16<<20, 4<<10, 200
		s.restart(s.nodes...)
		databases, _, stop := s.monthEnd()
		defer stop()
		s.c.crash(false)
		s.run(10 * time.Second)
		s.c.boot()
		began := s.now
		s.until("c to be level", func() bool {
			// Two peers supply less than 64 chunks a second each, and ten may be under way.
			allowed := (10 + 128*(s.now-began).Seconds()) * float64(s.limits.Chunk)
			pulled := s.c.process.engine.Stats().RecoveredBytes
			s.check(float64(pulled) <= allowed, "c pulls too fast")
			return !slices.ContainsFunc(databases, func(db *database) bool {
				ahead, _ := s.a.status(db)
				behind, _ := s.c.status(db)
				return behind.Applied+4 < ahead.Applied
			})
		})
		s.check(s.c.process.engine.Stats().RecoveredBytes > 32*uint64(s.limits.Chunk),
			"c had little to catch up on")
	})
}

func TestBusyNodeLeavesAFewGroupsAtATime(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 200
		_, failure, stop := s.monthEnd()
		defer stop()
		e := s.a.process.engine
		s.a.call(func(*process) { e.Leave() })
		for left := true; left && s.err == nil; {
			leaders := e.Stats().Leaders
			s.a.call(func(*process) { left = e.HandOver() })
			s.run(25 * time.Millisecond)
			s.check(leaders-e.Stats().Leaders < 6, "a handed its groups over in a burst")
			s.check(s.now < time.Minute, "a keeps some group")
		}
		s.run(time.Second)
		s.check(e.Stats().Leaders == 0, "a still leads")
		s.expect(failure(), nil)
		s.a.crash(false)
	})
}

// What is kept for a peer can go at any time, so it is no reason to hurry the files. And it goes
// little by little once the peer is back.
func TestLogKeptForAPeerHurriesNothing(t *testing.T) {
	performSeed(t, 0, func(s *scene) {
		s.limits.Log, s.limits.Segment, s.fileSize = 4<<20, 64<<10, 200
		s.restart(s.nodes...)
		_, _, stop := s.monthEnd()
		s.c.crash(false)
		e := s.a.process.engine
		for range 120 {
			s.run(time.Second)
			s.check(e.Patience() > 0, "a hurries its files")
		}
		size := e.Stats().LogBytes
		s.check(size > s.limits.Log*5/8, "a keeps little for c")
		stop()
		s.c.boot()
		for size > s.limits.Log/4 && s.err == nil {
			s.run(time.Second)
			s.check(size-e.Stats().LogBytes < s.limits.Log/8, "a frees its log in a burst")
			s.check(s.now < 5*time.Minute, "a keeps its log")
			size = e.Stats().LogBytes
		}
	})
}

// c lacks only the beginning of a unit, which is far larger than the file, and a needs c to end it.
func TestFollowerThatLacksOnlyAnUnfinishedUnitIsSentTheLog(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log, s.limits.Segment, s.limits.Piece = 8<<20, 256<<10, 64<<10
		s.restart(s.nodes...)
		s.writeAtOneOf(s.a, s.b, s.c)
		s.makeLeader(s.a)
		s.run(time.Second)
		s.cut(s.c, s.nodes...)
		before := s.status(s.a).Applied
		s.begin(s.a, s.db, call{write: true, size: 2 << 20})
		s.until("half of it", func() bool { return s.status(s.a).Applied > before+16 })
		s.a.crash(false)
		s.b.crash(false)
		s.a.boot()
		s.mend(s.c, s.nodes...)
		s.writeAtOneOf(s.a, s.c)
	})
}
