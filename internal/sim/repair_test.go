package sim

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// missLittle has c miss one small write to a large file, for longer than the log lasts. It leaves c down,
// and returns whether c has that write.
func (s *scene) missLittle() (level func() bool) {
	other := s.create(s.a, s.b, s.c)
	s.fileSize = 600 << 10
	s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
	s.run(10 * time.Second)
	s.c.crash(false)
	s.expect(s.finish(s.grow(s.a, s.db, stampOnly)), nil)
	missed := s.status(s.a).Applied
	s.fileSize = 200
	s.turnLogOver(other)
	return func() bool { return s.status(s.c).Applied >= missed }
}

// c has room for what it has missed many times over, but not for a second copy of the file.
func TestReplicaThatMissedLittleCatchesUpInLittleRoom(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		level := s.missLittle()
		s.c.fill(s.limits.Reserve + 200<<10)
		s.c.boot()
		s.run(time.Minute)
		s.check(level(), fmt.Sprint("c is still behind after a minute: ", s.c.stats().Failures))
		s.check(s.c.stats().RecoveredBytes < 60<<10, fmt.Sprint("c was sent ", s.c.stats().RecoveredBytes))
	})
}

// missMuch has c take some writes, and go down before its file has them or its log knows that it does. It then misses
// more than the log lasts, and the database stays busy.
func (s *scene) missMuch() (level func() bool) {
	other := s.create(s.a, s.b, s.c)
	s.fileSize = 200 << 10
	s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
	s.run(10 * time.Second)
	for range 10 {
		s.expect(s.finish(s.grow(s.a, s.db, stampOnly)), nil)
	}
	if s.oneIn(2) {
		down := false
		s.c.trap = func(op disk.Op, name string) error {
			if op == disk.OpSyncDir && strings.HasPrefix(name, s.db.dir()) && !down {
				down = true
				s.c.process.strike()
			}
			return nil
		}
		s.until("c's checkpoint", func() bool { return down })
		s.c.trap = nil
	}
	s.c.crash(false)
	s.expect(s.finish(s.grow(s.a, s.db, stampOnly)), nil)
	s.fileSize = 200
	s.turnLogOver(other)
	missed := s.status(s.a).Applied
	var use func()
	level = func() bool { return s.status(s.c).Applied >= missed }
	use = func() {
		if s.begin(s.a, s.db, call{}); !level() {
			s.after(500*time.Millisecond, use)
		}
	}
	use()
	return level
}

// The end of each scene compares all files with the committed history.
func TestARepairSurvivesACrashAtEachCallToTheDisk(t *testing.T) {
	interruptRepairs(t, (*scene).missLittle)
}

func TestARepairFromTheLastCheckpointSurvivesACrashAtEachCallToTheDisk(t *testing.T) {
	interruptRepairs(t, (*scene).missMuch)
}

func interruptRepairs(t *testing.T, miss func(*scene) (level func() bool)) {
	for call, struck := 0, true; struck && !t.Failed(); call++ {
		performSeed(t, uint64(call), func(s *scene) {
			level, left, begun := miss(s), call, false
			struck = false
			s.c.trap = func(op disk.Op, name string) error {
				begun = begun || op == disk.OpOpen && path.Base(name) == "checkpoint.tmp"
				if begun && !struck && !level() || begun && !struck && strings.HasSuffix(name, "/repair") {
					if left--; left < 0 {
						struck = true
						s.c.process.strike()
					}
				}
				return nil
			}
			s.c.boot()
			s.until("c to crash or catch up", func() bool { return struck || level() })
			s.run(time.Second)
			s.c.trap = nil
			s.c.crash(true)
			s.c.boot()
			s.until("c to catch up", level)
			s.check(!s.status(s.c).Damaged, "c's file is damaged")
			s.check(struck || call > 10, "no repair was interrupted")
		})
	}
}

func TestARottenPageIsRepairedInLittleRoom(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		s.fileSize = 600 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(10 * time.Second)
		s.mayLose(s.a, s.db)
		s.db.rotten[s.a.index] = true
		for _, name := range s.a.files(s.db.dir()) {
			if strings.HasSuffix(name, ".db") {
				s.expect(s.a.disk.FlipBit(name, 8*(300<<10)), nil)
			}
		}
		s.a.fill(s.limits.Reserve + 200<<10)
		s.move(s.a, s.nodes...) // the transfer to d meets the rot
		s.until("a to find the rot", func() bool { return s.status(s.a).Damaged })
		s.until("a to be repaired", func() bool { return !s.status(s.a).Damaged })
		s.check(s.a.stats().RecoveredBytes < 60<<10, fmt.Sprint("a was sent ", s.a.stats().RecoveredBytes))
	})
}

// What fills c's disk is a part of its file that the database no longer has.
func TestARepairThatFreesRoomNeedsNone(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		s.missLittle()
		for s.status(s.a).Size > 100<<10 && s.err == nil { // now and then a write cuts the file short
			s.check(s.written(s.db), "the database takes no write")
		}
		s.c.fill(s.limits.Reserve * 3 / 4)
		s.c.boot()
		for range 300 { // what its log gives back is taken too
			s.c.fill(s.limits.Reserve * 3 / 4)
			s.run(100 * time.Millisecond)
		}
		s.check(s.status(s.c).Size == s.status(s.a).Size, fmt.Sprint("c is stuck: ", s.c.stats().Failures))
	})
}
