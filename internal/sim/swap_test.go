package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
)

// Nodes i and i+3 are one zone, which fails at some step of a move of one replica, or of all.
func TestAZoneMayFailDuringAMove(t *testing.T) {
	eachTake(t, func(seed uint64) {
		for _, to := range [][]int{{0, 1, 5}, {3, 1, 2}, {3, 4, 5}} {
			for step := range 3 {
				zone := (int(seed) + step) % 3
				if err := cell(seed, 6, false).enact(func(s *scene) {
					s.move(s.a, s.nodes[to[0]], s.nodes[to[1]], s.nodes[to[2]])
					s.until("a newcomer to vote", func() bool { return s.voters(s.a) > 3 })
					for range step {
						config := s.latestConfig(s.db)
						s.until("the next step", func() bool { return s.latestConfig(s.db).Index > config.Index })
					}
					s.run(time.Duration(s.rng.IntN(3)) * time.Millisecond)
					s.nodes[zone].crash(true)
					s.nodes[zone+3].crash(true)
					s.check(s.written(s.db), "two zones of three take no write")
				}); err != nil {
					t.Errorf("seed %d, a move to %v, zone %d, step %d: %v", seed, to, zone, step, err)
				}
			}
		}
	})
}

func TestNoNewcomerIsPromotedAsItsZoneFails(t *testing.T) {
	if err := cell(0, 6, false).enact(func(s *scene) {
		d, e, f := s.nodes[3], s.nodes[4], s.nodes[5]
		s.link(s.a, d).drops, s.link(s.a, e).drops = containing("filePiece"), containing("filePiece")
		s.move(s.a, d, e, f)
		s.run(3 * time.Second)
		s.link(f, s.a).drops = containing("") // so a notices c's death first
		s.c.crash(false)
		s.begin(s.a, s.db, call{write: true})
		s.run(time.Second)
		f.crash(false)
		s.check(s.written(s.db), "two zones of three take no write")
	}); err != nil {
		t.Error(err)
	}
}

// One newcomer gets nowhere, so there will be no swap. The other can still take the place of a voter that logs nothing.
func TestAMoveDoesNotWaitForASwapBesideAHungVoter(t *testing.T) {
	eachTake(t, func(seed uint64) {
		if err := cell(seed, 6, false).enact(func(s *scene) {
			e, f := s.nodes[4], s.nodes[5]
			s.link(s.a, e).drops = containing("filePiece")
			s.move(s.a, s.a, e, f)
			s.run(3 * time.Second)
			s.c.stalled = true
			s.begin(s.a, s.db, call{write: true})
			s.run(30 * time.Second)
			s.b.crash(false)
			s.check(s.written(s.db), "two sound replicas that are level take no write")
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	})
}

func TestAChangeOfSettingsWaitsForASwap(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.a, s.b, s.d)
		s.until("the swap", func() bool { return s.voters(s.a) > 3 })
		s.move(s.a, s.a, s.b, s.c)
		s.check(slices.Contains(s.status(s.a).Config.Want, s.c.name), "Raft has dropped the change")
	})
}

// changeSingly is for scripts about the steps that a cluster takes until it is upgraded.
func (s *scene) changeSingly() {
	s.singly = true
	for _, n := range s.nodes {
		n.process.engine.Allow(format.Second)
	}
}
