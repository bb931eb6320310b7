package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A commit index that came with a heartbeat is not worth a write, so a restart forgets it. The
// follower's question does not reach the leader, and the other follower tells it to stop asking.
func TestFollowerThatRestartsIsToldTheCommitIndexAgain(t *testing.T) {
	perform(t, func(s *scene) {
		s.link(s.c, s.a).drops = func(frame string) bool { return strings.Contains(frame, "MsgPreVote") }
		s.link(s.b, s.a).drops = func(frame string) bool { return strings.Contains(frame, "Probe") }
		level := func() bool { return s.status(s.c).Applied == s.status(s.a).Applied }
		for level() && s.err == nil { // now and then it has saved the index for some other reason
			s.awaitSilence()
			s.expect(s.write(s.a), nil)
			s.run(100 * time.Millisecond)
			s.until("c to hear of the commit", level)
			s.run(50 * time.Millisecond) // its answer arrives
			s.restart(s.c)
		}
		s.until("c to hear of it again", level)
		s.link(s.c, s.a).drops, s.link(s.b, s.a).drops = nil, nil
	})
}

// The learner becomes the fourth voter after its disk is gone, so the group has none to spare.
func TestLostLearnerCountsAsALostDisk(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.a, s.b, s.d)
		s.until("its promotion to be proposed", func() bool {
			status := s.status(s.a)
			return s.voters(s.d) == 3 && status.LastIndex > status.Applied
		})
		s.db.hurt = true
		s.d.replaceDisk(disk.NewMem(s.rng))
		s.d.boot()
		s.check(!s.survives(s.db, s.a), "the simulator would wipe a second disk, and demand progress")
		s.until("the promotion", func() bool { return s.voters(s.a) == 4 })
	})
}
