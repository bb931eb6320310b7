package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// leave gives the nodes' disks so much beyond the reserve, and waits until they know.
func (s *scene) leave(room int64, nodes ...*node) {
	s.awaitSilence()
	for range 2 { // its log gives some space back
		for _, n := range nodes {
			n.fill(s.limits.Reserve + room)
		}
		s.run(2 * time.Second)
	}
}

func (s *scene) grow(n *node, db *database, size int) *error {
	return s.begin(n, db, call{write: true, size: size})
}

func (s *scene) expectNoRoom(err error) {
	s.expect(err, multiraft.ErrDiskFull)
	s.expect(err, multiraft.ErrNotApplied)
}

func TestWriteThatDoesNotFitIsNotProposed(t *testing.T) {
	for _, lowOnSpace := range []func(*scene) []*node{
		func(s *scene) []*node { return []*node{s.a} },
		func(s *scene) []*node { return []*node{s.b, s.c} },
	} {
		perform(t, func(s *scene) {
			s.leave(40<<10, lowOnSpace(s)...)
			applied := s.status(s.a).Applied
			s.expectNoRoom(s.finish(s.grow(s.a, s.db, 150<<10)))
			s.expect(s.read(s.a), nil)
			s.check(s.status(s.a).Applied == applied, "the write was proposed")
			s.expect(s.finish(s.grow(s.a, s.db, 100)), nil)
		})
	}
}

func TestARefusalForRoomShowsInStatus(t *testing.T) {
	perform(t, func(s *scene) {
		s.leave(40<<10, s.b, s.c)
		s.expectNoRoom(s.finish(s.grow(s.a, s.db, 150<<10)))
		s.check(!s.b.stats().DiskFull && len(s.a.stats().Failures) > 0, "nothing tells of the refusal")
		s.run(11 * time.Second)
		s.check(len(s.a.stats().Failures) == 0, "the refusal is never forgotten")
	})
}

func TestFollowerWithoutRoomDoesNotAcknowledge(t *testing.T) {
	perform(t, func(s *scene) {
		s.leave(20<<10, s.c)
		applied := s.status(s.c).Applied
		s.expect(s.finish(s.grow(s.a, s.db, 150<<10)), nil)
		s.run(3 * time.Second)
		stats := s.c.process.engine.Stats()
		s.check(s.status(s.c).Applied == applied, "c took what it has no room for")
		s.check(!stats.DiskFull, "c has filled its disk")
		s.check(len(stats.Failures) > 0, "c does not say why it is behind")
	})
}

// Each write would fit alone, and each leader knows only of its own.
func TestLeadersDoNotPromiseTheSameSpace(t *testing.T) {
	perform(t, func(s *scene) {
		leaders := []*node{s.a, s.b, s.c}
		dbs := []*database{s.db, s.create(s.a, s.c, s.b), s.create(s.a, s.b, s.c)}
		s.leave(260<<10, leaders...)
		var answers []*error
		for i, db := range dbs {
			answers = append(answers, s.grow(leaders[i], db, 120<<10))
		}
		taken := 0
		for i, answer := range answers {
			if err := s.finish(answer); err == nil {
				taken++
			} else {
				s.expectNoRoom(err)
			}
			// A leader that the write has filled hands over. No read may fail for another reason.
			read, via := errUnanswered, leaders[i]
			s.insist(dbs[i].name+" cannot be read", func() {
				read, via = s.finish(s.begin(via, dbs[i], call{})), pick(s.rng, leaders...)
				if !errors.As(read, new(*multiraft.NotLeaderError)) {
					s.expect(read, nil)
				}
			}, func() bool { return read == nil })
		}
		s.check(taken < 3, "more was acknowledged than fits")
	})
}

func TestPromisedSpaceIsKnownAfterARestart(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.expect(s.finish(s.grow(s.a, s.db, 100<<10)), nil)
		s.run(100 * time.Millisecond)
		owed := 100<<10 - s.status(s.b).Size
		s.restart(s.b)
		s.check(s.b.process.engine.Stats().DiskPromised >= owed-s.limits.Reserve/8, "b has forgotten")
		s.until("b to settle its books", func() bool {
			return s.b.process.engine.Stats().DiskPromised == 0
		})
	})
}

func TestRecoveryDoesNotFillTheDisk(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.finish(s.grow(s.a, s.db, 100<<10)), nil)
		s.leave(80<<10, s.d)
		s.move(s.a, s.a, s.b, s.d)
		for range 500 { // its log gives space back, with which the copy would fit
			s.d.fill(s.limits.Reserve + 80<<10)
			s.run(10 * time.Millisecond)
		}
		stats := s.d.process.engine.Stats()
		s.check(stats.RecoveredBytes == 0 && !stats.DiskFull, "d began a copy that does not fit")
		s.check(slices.ContainsFunc(stats.Failures, func(line string) bool {
			return strings.Contains(line, "room for a recovery")
		}), "d does not say so")
		s.d.makeRoom()
		s.awaitPlacement(s.db)
	})
}

func TestFullFollowerCatchesUpOnlyIfItIsNeeded(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Piece, s.limits.Tail = 64<<10, 64 // so that what c lacks stays in memory
		s.fileSize = 15 << 10                      // and is no more than it may overdraw
		s.restart(s.nodes...)
		s.makeLeader(s.a)
		keepFull := func(nodes ...*node) {
			for range 3000 { // again and again, since a log gives its segments back
				for _, n := range nodes {
					n.fill(48 << 10)
				}
				s.run(time.Millisecond)
			}
		}
		keepFull(s.c)
		applied := s.status(s.c).Applied
		s.expect(s.finish(s.grow(s.a, s.db, 15<<10)), nil)
		keepFull(s.b, s.c)
		s.check(s.status(s.c).Applied == applied, "c has used its reserve for nothing")
		s.b.crash(false)
		s.insist("c does not stand in", func() {
			s.operate(pick(s.rng, s.a, s.c), func(e *multiraft.Engine, done func(error)) {
				e.Configure(s.db.id, func(c *multiraft.Settings) { c.MaxSize++ }, done)
			})
		}, func() bool { return s.status(s.c).Applied > applied })
	})
}

func TestNewDatabaseThatDoesNotFitIsRefused(t *testing.T) {
	perform(t, func(s *scene) {
		s.leave(80<<10, s.d)
		config := multiraft.Config{Name: "large", Members: []multiraft.Member{
			{Replica: 1, Node: s.d.name, Incarnation: s.d.incarnation},
		}}
		err := s.operate(s.d, func(e *multiraft.Engine, done func(error)) {
			e.Found(99, config, strings.NewReader(strings.Repeat("x", 100<<10)), false, done)
		})
		s.check(errors.Is(err, multiraft.ErrDiskFull), "d took a file that does not fit")
	})
}

// c's disk is not full, but has no room for what c has missed. So the group needs b, whose disk is.
func TestAFullFollowerIsNotSparedForOneThatIsBehind(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 600 << 10
		s.leave(40<<10, s.c)
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		for range 3 { // checkpoints and folds give some space back
			s.run(10 * time.Second)
			s.a.fill(s.limits.Reserve - 16<<10)
			s.b.fill(s.limits.Reserve - 16<<10)
			s.c.fill(s.limits.Reserve + 40<<10)
		}
		s.run(2 * time.Second)
		s.check(s.b.stats().DiskFull && !s.c.stats().DiskFull, "the disks are not as they should be")
		s.restart(s.a, s.b, s.c)
		s.insist("it cannot be read", func() {}, func() bool {
			return s.read(s.a) == nil || s.read(s.b) == nil
		})
	})
}

func TestALeaderWithoutRoomForADeletionGivesWayToFullDisksThatHaveIt(t *testing.T) {
	perform(t, func(s *scene) {
		s.leave(-s.limits.Reserve/8, s.a, s.b, s.c)
		s.leave(-s.limits.Reserve*3/4, s.a)
		s.insist("a goes on leading", func() { s.read(s.a) }, func() bool { return s.status(s.b).Leading || s.status(s.c).Leading })
		for range 30 {
			s.read(s.leaderOf(s.b, s.c))
			s.run(time.Second)
			s.check(!s.status(s.a).Leading, "a leads again")
		}
	})
}
