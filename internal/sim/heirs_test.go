package sim

import (
	"testing"
	"time"
)

// While c is away, b is every database's heir, and the only one to hold its pages.

func TestANodeThatHasJustReturnedInheritsLittle(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.c.crash(true)
		m.work(3*time.Second, nil)
		m.c.boot()
		m.work(5*time.Second, nil)
		m.a.crash(true)
		m.work(2*time.Second, m.allHaveLeftA)
		m.check(m.allHaveLeftA(), "some have no leader")
		m.check(m.ledBy(m.c) <= 6, "the node that has just returned has taken over its full share")
		m.a.boot()
	})
}

func TestAHandOverKeepsTheHeir(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.c.crash(true)
		m.work(3*time.Second, nil)
		m.c.boot()
		m.work(5*time.Second, nil)
		for tries := 0; tries < 20 && m.ledBy(m.c) < len(m.busy); tries++ {
			for _, db := range m.busy {
				m.a.call(func(p *process) { p.engine.Transfer(db.id, m.c.name) })
			}
			m.work(time.Second/4, nil)
		}
		m.work(time.Second, nil)
		m.check(m.ledBy(m.c) == len(m.busy), "some have not been handed over")
		m.c.crash(true)
		m.work(2*time.Second, func() bool { return m.ledBy(m.a, m.b) == len(m.busy) })
		m.check(m.ledBy(m.b) >= len(m.busy)-6, "their heir has been replaced")
		m.c.boot()
	})
}

// a's groups take c back one by one. Those whose turn has yet to come need it as soon as b is lost.
func TestAFollowerThatIsPutOffIsCalledOnWhenItIsNeeded(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.c.crash(true)
		m.work(2*time.Second, nil)
		m.c.boot()
		m.work(5*time.Second, func() bool { return m.c.process != nil && m.c.stats().Checked })
		m.work(m.aroundMillis(1, 60), nil)
		m.b.crash(true)
		for _, m.db = range m.busy {
			m.writeAtOneOf(m.a, m.c)
		}
		m.b.boot()
	})
}
