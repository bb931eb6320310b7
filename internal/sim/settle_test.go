package sim

import (
	"testing"
	"time"
)

// The last restart takes the answer of a write that then commits.
func TestAWriteThatCommitsAfterTheLastRestartIsExpectedInTheFiles(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.restUnder(s.a)
		acknowledged := s.db.tip
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = containing("MsgAppResp"), containing("MsgAppResp")
		answer := s.begin(s.a, s.db, call{write: true, size: stampOnly})
		s.run(100 * time.Millisecond)
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = nil, nil
		s.a.process.notePanic(s.db)
		s.conclude()
		s.expect(*answer, errUnanswered)
		s.check(s.db.tip.parent == acknowledged, "the write has not committed")
	})
}
