package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A monthEnd is a scene in which a leads so many databases, and writes them so often, that a, b and c are busy.
type monthEnd struct {
	*scene
	busy []*database
	// heldUp are the nodes that get little of their CPU.
	heldUp []*node
}

func performAtMonthEnd(t *testing.T, script func(*monthEnd)) {
	t.Helper()
	eachTake(t, func(seed uint64) {
		if seed >= 2 && *traceTake < 0 { // each has thousands of writes
			return
		}
		performSeedAmong(t, seed, 5, func(s *scene) {
			m := &monthEnd{scene: s}
			s.fileSize, s.limits.Log = 1000, 16<<20
			s.restart(s.nodes...)
			s.awaitPeers()
			for range 17 {
				m.busy = append(m.busy, s.create(s.b, s.c, s.a))
			}
			script(m)
		})
	})
}

// work has every database written in each 150 ms, by whoever thinks that it leads, for a time or until done.
func (m *monthEnd) work(length time.Duration, done func() bool) {
	const step = 10 * time.Millisecond
	for i, end := 0, m.now+length; m.now < end && m.err == nil && (done == nil || !done()); i++ {
		for _, n := range m.nodes {
			if n.process == nil || n.paused {
				continue
			}
			if heldUp := slices.Contains(m.heldUp, n); i%5 == 0 && len(m.heldUp) > 0 {
				n.call(func(p *process) { p.engine.NoteHeldUp(heldUp) })
			}
			for _, db := range m.busy {
				if status, _ := n.status(db); status.Leading && i%15 == 0 {
					m.begin(n, db, call{write: true, size: stampOnly})
				}
			}
		}
		m.run(step)
	}
}

// ledBy counts the busy databases that some nodes think they lead.
func (m *monthEnd) ledBy(nodes ...*node) (count int) {
	for _, db := range m.busy {
		for _, n := range nodes {
			if status, _ := n.status(db); status.Leading {
				count++
			}
		}
	}
	return count
}

func (m *monthEnd) allHaveLeftA() bool { return m.ledBy(m.b, m.c) == len(m.busy) }

func (m *monthEnd) stall(n *node, length time.Duration) {
	n.paused = true
	m.work(length, nil)
	n.paused = false
	n.call(func(*process) {})
}

func TestBusyDatabasesSoonLeaveASilentLeader(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.work(16*time.Second, nil)
		m.a.paused = true
		m.work(300*time.Millisecond, m.allHaveLeftA)
		m.check(m.allHaveLeftA(), "they wait for the silent node")
		m.stall(m.a, 0)
	})
}

func TestAMachineThatStallsKeepsItsLeaders(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		for range 4 {
			m.work(7*time.Second, nil)
			m.stall(m.a, 250*time.Millisecond)
		}
		m.work(time.Second, nil)
		m.check(m.ledBy(m.a) == len(m.busy), "a stall has brought elections")
	})
}

func TestFalseAlarmsAndPowerLossesLoseNothing(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.work(16*time.Second, nil)
		for range 6 {
			m.heldUp = []*node{pick(m.rng, m.a, m.b, m.c)}
			m.stall(pick(m.rng, m.a, m.b, m.c), m.aroundMillis(200, 600))
			if m.work(m.aroundMillis(1, 30), nil); m.oneIn(2) {
				n := pick(m.rng, m.a, m.b, m.c)
				n.crash(true)
				n.boot()
			}
			m.work(time.Second, nil)
		}
	})
}

func TestStarvedNodeHandsOver(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.work(time.Second, nil)
		before := m.b.stats().Elections + m.c.stats().Elections
		m.heldUp = []*node{m.a}
		m.work(time.Second, m.allHaveLeftA)
		m.check(m.allHaveLeftA(), "the starved node still leads")
		m.check(m.b.stats().Elections+m.c.stats().Elections == before, "that took elections")
	})
}

func TestNoLeaderMovesBetweenCrowdedMachines(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		m.work(time.Second, nil)
		m.heldUp = []*node{m.a, m.b}
		m.work(3*time.Second, nil)
		m.check(m.ledBy(m.a) == len(m.busy) && !m.a.stats().Starved, "leaders have moved")
	})
}

func TestCallWithoutAMajorityIsRefusedAtOnce(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.run(2 * time.Second)
		s.a.crash(false)
		s.c.crash(false)
		s.run(time.Second)
		answer := s.begin(s.b, s.db, call{write: true})
		s.run(20 * time.Millisecond)
		s.expect(*answer, multiraft.ErrNoQuorum)
		s.a.boot()
		s.c.boot()
		s.writeAtOneOf(s.a, s.b, s.c)
	})
}

func TestLeaderThatCannotCommitKeepsNoCallWaiting(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.run(2 * time.Second)
		s.cut(s.a, s.b, s.c)
		s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: stampOnly})), multiraft.ErrUnknown)
		answer := s.begin(s.a, s.db, call{write: true})
		s.run(20 * time.Millisecond)
		s.expect(*answer, multiraft.ErrNoQuorum)
		s.mend(s.a, s.b, s.c)
		s.writeAtOneOf(s.a, s.b, s.c)
	})
}

func TestLeaderThatStillReplaysHandsOver(t *testing.T) {
	performAtMonthEnd(t, func(m *monthEnd) {
		e := m.nodes[4]
		m.db = m.create(e, m.d, m.c)
		e.crash(true)
		e.boot()
		e.trap = func(op disk.Op, path string) error {
			if op == disk.OpRead && strings.HasPrefix(path, "log/") {
				return syscall.EMFILE // which keeps it from replaying
			}
			return nil
		}
		m.work(time.Second, nil)
		m.transfer(m.c, e)
		m.work(200*time.Millisecond, nil)
		m.check(m.status(e).Leading, "it has not come to lead")
		answer := m.begin(e, m.db, call{})
		m.work(200*time.Millisecond, nil)
		m.check(*answer != errUnanswered && !m.status(e).Leading, "the call waits for the replay")
		e.trap = nil
	})
}
