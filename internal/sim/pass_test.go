package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// level reports whether c is within a few entries of the furthest replica of each database.
func (s *scene) level(databases []*database) bool {
	return !slices.ContainsFunc(databases, func(db *database) bool {
		ofA, _ := s.a.status(db)
		ofB, _ := s.b.status(db)
		ofC, _ := s.c.status(db)
		return ofC.Applied+4 < max(ofA.Applied, ofB.Applied)
	})
}

// The end of each scene compares all files with the committed history.
func TestAPassSurvivesPowerLossesAtBothEnds(t *testing.T) {
	performAmongFive(t, func(s *scene) {
		s.limits.Log, s.limits.Chunk, s.fileSize = 16<<20, 4<<10, 30<<10
		s.restart(s.nodes...)
		databases, _, stop := s.monthEnd()
		defer stop()
		s.c.crash(true)
		s.run(5 * time.Second)
		s.c.boot()
		for _, n := range []*node{s.c, pick(s.rng, s.a, s.b), s.c} {
			pulled := s.c.stats().RecoveredBytes + uint64(s.limits.Chunk*(1+s.rng.IntN(8)))
			s.until("c to pull", func() bool { return s.c.stats().RecoveredBytes > pulled || s.level(databases) })
			s.check(n != s.c || !s.level(databases), "c was level before the power failed")
			s.run(time.Duration(s.rng.IntN(5000)) * time.Microsecond)
			n.crash(true)
			n.boot()
		}
		s.until("c to be level", func() bool { return s.level(databases) })
		s.check(s.c.stats().DamageFound == 0, fmt.Sprint("c has found damage: ", s.c.stats().Failures))
	})
}
