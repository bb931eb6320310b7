package sim

import (
	"testing"
	"time"
)

// c has heard that a's log is longer when an operator confirms c's disk. a stays in touch with c,
// but cannot win an election.
func TestConfirmedNodeDoesNotWaitForALongerLogAgain(t *testing.T) {
	perform(t, func(s *scene) {
		s.cut(s.a, s.nodes...)
		s.begin(s.a, s.db, call{write: true, size: 10})
		s.run(20 * time.Millisecond)
		s.a.crash(false)
		s.c.crash(false)
		s.link(s.a, s.c).drops = containing("Vote")
		s.mend(s.a, s.c)
		s.strict = true
		s.a.boot()
		s.c.boot()
		s.run(5 * time.Second)
		s.read(s.c) // so that it is looking for a leader
		s.link(s.b, s.c).drops = containing("Vote")
		for _, n := range []*node{s.c, s.a} {
			n.call(func(p *process) { p.engine.ConfirmDisk() })
		}
		s.run(2 * time.Second)
		s.link(s.b, s.c).drops = nil
		s.writeAtOneOf(s.b, s.c)
		s.link(s.a, s.c).drops = nil
	})
}

// c restarts while a has a longer log. a stays in touch, but its calls for votes are lost.
func TestAMajorityDoesNotWaitForALongerLog(t *testing.T) {
	perform(t, func(s *scene) {
		s.cut(s.a, s.nodes...)
		s.begin(s.a, s.db, call{write: true, size: 10})
		s.run(20 * time.Millisecond)
		s.a.crash(false)
		s.c.crash(false)
		s.link(s.a, s.b).drops, s.link(s.a, s.c).drops = containing("Vote"), containing("Vote")
		s.mend(s.a, s.nodes...)
		s.a.boot()
		s.c.boot()
		s.check(s.written(s.db), "b and c take no write")
		s.link(s.a, s.b).drops, s.link(s.a, s.c).drops = nil, nil
	})
}
