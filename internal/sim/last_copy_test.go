package sim

import (
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// One bad setting reaches the nodes in turn, and the leader last. It loses power with a write that only
// its followers have synced. That write was made from a sound file, and yet theirs are the only copies.
func TestFollowersKeepWhatTheirLeaderHasNotSynced(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c, s.b, s.a)
		s.expect(s.write(s.a), nil)
		afflict := func(n *node) {
			n.failure = &failure{append([]disk.Op{disk.OpOpen}, needMedium...), s.db.dir(), syscall.EIO}
			n.boot()
		}
		for _, n := range []*node{s.b, s.c} {
			n.crash(false)
			afflict(n)
			s.expect(s.write(s.a), nil)
			s.until(n.name+"'s file to fail", func() bool { return s.status(n).Damaged })
		}
		for range 2 { // so that it will have something to replay
			s.expect(s.write(s.a), nil)
		}
		s.a.stalled = true
		s.begin(s.a, s.db, call{write: true})
		s.run(50 * time.Millisecond)
		s.a.crash(true)
		s.a.stalled = false
		s.cut(s.a, s.nodes...)
		afflict(s.a)
		s.run(2500 * time.Millisecond) // for its file to fail, unless it has just been checkpointed
		s.mend(s.a, s.nodes...)
		s.staysAsItIs(5 * time.Second)
		s.turnLogOver(other)
	})
}

// Two files are out of use for a while, and cannot be replaced. Then the third disk is lost. It had the
// only usable file, but never the only copy of a write.
func TestTwoUnusableFilesDoNotBothLetGo(t *testing.T) {
	perform(t, func(s *scene) {
		for _, n := range []*node{s.b, s.c} {
			n.crash(false)
			n.failure = &failure{append([]disk.Op{disk.OpOpen}, needMedium...), s.db.dir(), syscall.EIO}
			n.boot()
			s.writeAtOneOf(s.a)
			s.until(n.name+"'s file to fail", func() bool { return s.status(n).Damaged })
		}
		for range 60 {
			s.writeAtOneOf(s.a)
			s.run(50 * time.Millisecond)
		}
		s.db.hurt = true
		s.a.replaceDisk(disk.NewMem(s.rng))
		s.audit()
	})
}

// bringBack has c lose a replica's directory and its log, and start under a new identity. Then these
// files of the directory return, as they can at a power loss if their removal was never synced.
func (s *scene) bringBack(names ...string) (dir string) {
	s.run(10 * time.Second)
	s.c.crash(false)
	s.cut(s.c, s.nodes...)
	s.d.crash(false) // so that nothing replaces c's replica
	before := s.c.disk.Clone()
	dir = path.Dir(s.c.files(s.db.dir())[0])
	s.lose(s.c, s.db)
	s.expect(s.c.rob(dir), nil)
	s.c.removeLog()
	s.c.boot()
	s.run(time.Second)
	s.c.crash(true)
	s.expect(s.c.disk.RemoveAll(dir), nil)
	s.expect(s.c.disk.MkdirAll(dir), nil)
	for _, name := range names {
		content, err := disk.ReadFile(before, path.Join(dir, name))
		s.expect(err, nil)
		s.expect(disk.WriteFile(s.c.disk, path.Join(dir, name), content), nil)
	}
	s.c.boot()
	return dir
}

func TestOfADirectoryThatReturnsOnlyLoneHashesAreDeleted(t *testing.T) {
	for _, names := range [][]string{{"hashes"}, {"db1.db"}, {"db1.db", "hashes"}} {
		perform(t, func(s *scene) {
			dir := s.bringBack(names...)
			s.mend(s.c, s.nodes...)
			s.cut(s.a, s.nodes...)
			s.cut(s.b, s.a)
			s.until("c to tidy up", func() bool { return len(s.c.files(dir)) == 0 })
			s.check(len(s.c.files("set-aside/")) > 0 == (names[0] != "hashes"), "the wrong thing is set aside")
			s.mend(s.a, s.nodes...)
		})
	}
}

// The check of removals excuses only hashes that a fault has left alone.
func TestCheckOfRemovalsExcusesNothingElse(t *testing.T) {
	both := []string{"db1.db", "hashes"}
	for _, c := range []struct {
		back, removed []string
		unrobbed      bool
	}{
		{back: both, removed: []string{"."}},
		{back: both, removed: both},
		{back: both, removed: []string{"hashes", "db1.db"}},
		{back: []string{"db1.db"}, removed: []string{"."}},
		{back: []string{"hashes"}, removed: []string{"."}, unrobbed: true},
	} {
		performSeed(t, 0, func(s *scene) {
			dir := s.bringBack(c.back...)
			if c.unrobbed {
				s.c.robbed = nil
			}
			s.check(len(s.c.files(dir)) == len(c.back), "c has tidied up already")
			if s.err != nil {
				return
			}
			for _, name := range c.removed {
				s.expect(s.c.process.disk.RemoveAll(path.Join(dir, name)), nil)
			}
			if s.err == nil || !strings.HasPrefix(s.err.Error(), "proof: c removes") {
				t.Errorf("%+v: got %v", c, s.err)
			}
			s.err = nil
			s.mend(s.c, s.nodes...)
		})
	}
}
