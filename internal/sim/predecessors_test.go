package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// startFrom restarts a node on another disk, and leaves all in touch for half a minute.
func (s *scene) startFrom(n *node, d *disk.Mem) {
	n.crash(true)
	s.restore(n, d.Clone())
	s.mend(s.a, s.b, s.c)
	n.boot()
	s.run(30 * time.Second)
}

// Only c has seen b beyond its snapshot, and c is restored while another disk runs in b's place.
func outliveTheOnlyWitness(t *testing.T, standIn func(s *scene, snapshot *disk.Mem) *disk.Mem) {
	enactAmong(t, 3, func(s *scene) {
		s.restUnder(s.b)
		s.cut(s.a, s.b, s.c)
		oldB, oldC := s.b.disk.Clone(), s.c.disk.Clone()
		s.writeAtOneOf(s.b, s.c)
		first := s.b.incarnation
		s.startFrom(s.b, standIn(s, oldB))
		s.check(s.b.incarnation != first, "b has kept its identity")
		s.startFrom(s.c, oldC)
		s.startFrom(s.b, oldB)
		s.check(s.b.incarnation != first, "b runs on a snapshot that lacks a promise")
		s.settle()
	})
}

func TestASnapshotThatWasFoundOldStaysRetired(t *testing.T) {
	outliveTheOnlyWitness(t, func(_ *scene, snapshot *disk.Mem) *disk.Mem { return snapshot })
}

func TestASnapshotOfADiskThatWasReplacedIsFoundOld(t *testing.T) {
	outliveTheOnlyWitness(t, func(s *scene, _ *disk.Mem) *disk.Mem { return disk.NewMem(s.rng) })
}

// What is declared of a disk tells against its snapshots only.
func TestTheLatestDiskReturnsAfterItsSnapshotWasFoundOld(t *testing.T) {
	enactAmong(t, 3, func(s *scene) {
		s.restUnder(s.b)
		old, first := s.b.disk.Clone(), s.b.incarnation
		s.writeAtOneOf(s.b, s.c)
		s.run(time.Second)
		s.b.crash(true)
		latest := s.b.disk.Clone()
		s.startFrom(s.b, old)
		s.check(s.b.incarnation != first, "the restore is not caught")
		s.startFrom(s.b, latest)
		s.check(s.b.incarnation == first && s.b.stats().Wait == "", "the latest disk is not let in")
		s.settle()
	})
}
