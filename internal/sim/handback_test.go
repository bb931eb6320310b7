package sim

import (
	"testing"
	"time"
)

func (s *scene) handovers() (n uint64) {
	for _, node := range []*node{s.a, s.b, s.c} {
		n += node.stats().Handovers
	}
	return n
}

func TestLeadersStayWhileDisksFillTogether(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 200
		s.restart(s.nodes...)
		s.restUnder(s.a)
		before := s.handovers()
		inTurn := func(free int64, nodes ...*node) {
			for _, n := range nodes {
				n.fill(free)
				for range 4 {
					s.begin(s.a, s.db, call{write: true, size: 1})
					s.run(25 * time.Millisecond)
				}
			}
		}
		inTurn(1<<20, s.a, s.b, s.c)
		for range 4 {
			inTurn(s.limits.Reserve*3/4, s.a, s.b, s.c)
		}
		s.check(s.a.stats().DiskFull, "a is not full")
		for range 4 {
			inTurn(1<<20, s.c, s.b, s.a)
		}
		s.check(s.handovers() == before, "the leader has moved")

		for range 15 {
			inTurn(s.limits.Reserve*3/4, s.a)
		}
		s.check(!s.status(s.a).Leading, "a leads on although only it is full")
		inTurn(1<<20, s.a)
	})
}

// c is asked to take everything back as soon as it is up, long before it could lead.
func TestAReturnedNodeTakesItsLeadersBackAtItsOwnPace(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log, s.fileSize = 16<<20, 200
		s.restart(s.nodes...)
		databases, failure, stop := s.monthEnd()
		defer stop()
		s.c.crash(true)
		s.run(2 * time.Second)
		s.c.boot()
		for began, led := s.now, 0; led < len(databases) && s.err == nil; led = s.c.stats().Leaders {
			for _, n := range []*node{s.a, s.b} {
				n.call(func(p *process) {
					for _, db := range databases {
						p.engine.HandBack(db.id, s.c.name)
					}
				})
			}
			s.run(250 * time.Millisecond)
			s.check(s.c.stats().Leaders-led <= 2, "c was handed its groups in a burst")
			s.check(s.now-began < time.Minute, "c takes no more")
		}
		s.expect(failure(), nil)
	})
}

func TestANodeThatIsShortOfCPUAcceptsNoBusyLeader(t *testing.T) {
	performSeed(t, 0, func(s *scene) {
		s.limits.Log, s.fileSize = 16<<20, 200
		s.restart(s.nodes...)
		databases, _, stop := s.monthEnd()
		defer stop()
		invite := func() { s.a.call(func(p *process) { p.engine.HandBack(databases[0].id, s.c.name) }) }
		leads := func() bool { status, _ := s.c.status(databases[0]); return status.Leading }
		s.c.overloaded = true
		invite()
		s.run(time.Second)
		s.check(s.a.stats().Invited == 1, "a has not invited c")
		s.until("the invitation to lapse", func() bool { return s.a.stats().Invited == 0 })
		s.run(time.Second)
		s.check(!leads(), "c has accepted")
		s.c.overloaded = false
		invite()
		s.until("c to lead", leads)
	})
}
