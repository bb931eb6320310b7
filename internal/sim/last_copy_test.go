package sim

import (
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
