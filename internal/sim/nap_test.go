package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Most databases of a busy node are written only now and then. Each write of those is one append and one
// acknowledgement for each follower, and its entry does not stay in memory.
func TestLoneWritesOnABusyNodeNeedNoHeartbeats(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log, s.fileSize = 16<<20, 200
		s.restart(s.nodes...)
		_, _, stop := s.monthEnd()
		defer stop()
		s.makeLeader(s.a)
		s.expect(s.write(s.a), nil)
		s.run(200 * time.Millisecond)
		heartbeats := 0
		s.link(s.a, s.b).watch = func(frame string) {
			for _, item := range strings.Split(frame, fmt.Sprintf(" g%d:", s.db.id))[1:] {
				if _, body, _ := strings.Cut(item, " "); strings.HasPrefix(body, "MsgHeartbeat") {
					heartbeats++
				}
			}
		}
		for i := range time.Duration(8) {
			s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: 1})), nil)
			s.run((200 + 110*i) * time.Millisecond)
		}
		s.check(heartbeats == 0, "a write was followed by a heartbeat")
		s.check(s.c.process.engine.Stats().KeptBytes < 4<<10, "a follower keeps entries that all replicas have")
		s.until("the followers to hear of the last commit", func() bool {
			return s.status(s.b).Applied == s.status(s.a).Applied && s.status(s.c).Applied == s.status(s.a).Applied
		})
		s.check(heartbeats > 0, "the heartbeats were not counted")

		// A nap must not keep what was lost from being sent again.
		s.expect(s.write(s.a), nil)
		s.run(200 * time.Millisecond)
		began := s.now
		for _, follower := range []*node{s.b, s.c} {
			s.link(s.a, follower).drops = func(string) bool { return s.now-began < 20*time.Millisecond }
		}
		s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: 1})), nil)
		s.check(s.now-began > 20*time.Millisecond, "the append was not lost")
		s.check(s.now-began < 250*time.Millisecond, "a lost append waited for the end of the nap")
	})
}
