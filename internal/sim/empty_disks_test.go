package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// startOnEmptyDisks is what a container does that keeps restarting without its volume.
func (s *scene) startOnEmptyDisks(n *node, times int) {
	s.lose(n, s.db)
	for range times {
		n.replaceDisk(disk.NewMem(s.rng))
		n.boot()
		s.run(2 * time.Second)
	}
}

// d and e have kept b's position, and share no group with it. They then meet b on many empty disks: at
// first fewer than they can remember, then more.
func TestOldDiskIsNotBelievedAfterManyEmptyOnes(t *testing.T) {
	for _, times := range []int{20, 70} {
		for _, rule := range bothRules {
			enactAmong(t, 5, rule(func(s *scene) {
				s.restUnder(s.a)
				s.cut(s.c, s.a, s.b)
				s.run(time.Second)
				snapshot := s.b.disk.Clone()
				s.expect(s.write(s.a), nil)
				s.a.crash(true)
				s.startOnEmptyDisks(s.b, times)
				s.restoreB(snapshot, s.a)
			}))
		}
	}
}

func TestNodeThatHasHadManyDisksStartsUnaided(t *testing.T) {
	for _, rule := range bothRules {
		enactAmong(t, 5, rule(func(s *scene) {
			s.startOnEmptyDisks(s.b, 70)
			s.run(10 * time.Second)
			s.cutPower()
			s.heal(s.nodes[1:]...)
			s.run(5 * time.Second)
			for _, n := range s.nodes[1:] {
				s.check(n.stats().Wait == "", n.stats().Wait)
			}
		}))
	}
}
