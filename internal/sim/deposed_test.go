package sim

import (
	"testing"
	"time"
)

// In these histories a is cut off from the other voters alone. d and e still echo its reads, so only the
// quorum check can stop them.

func TestDeposedLeaderWithKeepersShowsNothing(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.restUnder(s.a)
		s.cut(s.a, s.b, s.c)
		s.writeAtOneOf(s.b, s.c)
		s.check(s.read(s.a) != nil, "a deposed leader answered")
	})
}

func TestLateAnswersConfirmNoLaterReadThatKeepersEcho(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.restUnder(s.a)
		s.link(s.b, s.a).clogged, s.link(s.c, s.a).cut = true, true
		s.begin(s.a, s.db, call{})
		s.run(20 * time.Millisecond)
		late := s.link(s.b, s.a).held
		s.link(s.b, s.a).held = nil
		s.cut(s.a, s.b, s.c)
		s.resetLink(s.b, s.a) // so that they elect before a has missed them, and refuses the read at once
		s.resetLink(s.c, s.a)
		s.writeAtOneOf(s.b, s.c)
		read := s.begin(s.a, s.db, call{})
		s.run(5 * time.Millisecond)
		for _, frame := range late {
			s.transmit(s.b, s.a, frame)
		}
		s.check(s.finish(read) != nil, "a deposed leader answered")
	})
}
