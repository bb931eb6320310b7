package sim

import (
	"fmt"
	"testing"
	"time"
)

// The database is moving from a, b and c to c, d and e. c has been away and needs the file, and d
// dies as it becomes the fourth voter. So a, b and c are needed, and are up. a and b must not hand
// over to each other.
func TestVotersThatAreToLeaveDoNotHandOverToEachOther(t *testing.T) {
	perform(t, func(s *scene) {
		s.changeSingly()
		s.addNode("e")
		s.c.crash(false)
		s.turnLogOver(s.db)
		s.move(s.a, s.c, s.d, s.node("e"))
		s.until("a fourth voter", func() bool { return s.voters(s.a) == 4 })
		for _, m := range s.status(s.a).Config.Members {
			if m.Replica > 3 && !m.Learner {
				s.node(m.Node).crash(false)
			}
		}
		s.latency, s.diskLatency = 2*time.Millisecond, 200*time.Microsecond // quick disks leave luck little room
		s.run(2 * time.Second)
		s.c.boot()
		term, written := s.status(s.a).Term, false
		for end := s.now + 3*time.Second; s.now < end && !written; s.run(100 * time.Millisecond) {
			s.request(s.db, call{write: true, size: 1, done: func(err error) { written = written || err == nil }})
		}
		s.check(written, fmt.Sprint("no write in 3 s, and ", s.status(s.a).Term-term, " changes of leader"))
	})
}

// b is down. a is paused with a write that c has synced and a has not. When a wakes, the write's
// caller is given up, c seems out of reach, and the group falls asleep. c is back in reach before
// a's sync ends, and seems level. Then the write commits, and c must be told.
func TestLateCommitWakesItsLeader(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.b.crash(false)
		s.run(2 * time.Second)
		s.a.stalled = true
		s.grow(s.a, s.db, 10)
		s.run(20 * time.Millisecond)
		s.a.paused = true
		s.run(8 * time.Second)
		s.a.resume()
		s.run(200 * time.Millisecond)
		s.a.stalled = false
		s.run(time.Second)
		s.eventually("c stays behind", func() bool { return s.status(s.c).Applied == s.status(s.a).Applied })
	})
}
