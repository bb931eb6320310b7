package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// splitAWrite has a, whose file has rotted unseen, commit a write with c, which has skipped. b is down.
func (s *scene) splitAWrite() {
	s.strandBehindAFullDisk(600 << 10)
	s.awaitRead(s.a)
	s.c.fill(s.limits.Reserve + 300<<10) // room for a write, but not for a file
	s.run(10 * time.Second)
	s.check(s.status(s.c).Damaged, "c has not skipped")
	s.link(s.a, s.c).drops = containing("MsgApp")
	var answer *error
	s.insist("no write is proposed", func() { // c counts as full whenever it tries for a file
		answer = s.grow(s.a, s.db, 1)
		s.run(100 * time.Millisecond)
	}, func() bool { return answer != nil && *answer == errUnanswered })
	s.db.hurt, s.db.rotten[s.a.index] = true, true
	for _, name := range s.a.files(s.db.dir()) {
		if strings.HasSuffix(name, ".db") {
			for at := int64(1000); at < 60<<10; at += 4 << 10 {
				s.expect(s.a.disk.FlipBit(name, 8*at), nil)
			}
		}
	}
	s.link(s.a, s.c).drops = nil
	s.expect(s.finish(answer), nil)
}

func TestWriteThatIsSplitBesideUnseenRotSurvives(t *testing.T) {
	perform(t, func(s *scene) {
		s.splitAWrite()
		s.audit()
		s.check(s.marks["write joined from two disks"] > 0, "the write is not split")
		s.a.replaceDisk(disk.NewMem(s.rng)) // b and c alone must join the halves
	})
}

// This tries the check itself: without either half, the write is missed.
func TestAuditWantsBothHalvesOfASplitWrite(t *testing.T) {
	for _, half := range []string{"file", "log"} {
		var complaint error
		performSeed(t, 0, func(s *scene) {
			s.splitAWrite()
			n := s.b
			if half == "log" {
				n = s.c
			}
			kept := n.disk
			n.disk = disk.NewMem(s.rng)
			if s.err == nil {
				s.audit()
				complaint, s.err = s.err, nil
			}
			n.disk = kept
			s.a.replaceDisk(disk.NewMem(s.rng))
		})
		if complaint == nil || !strings.Contains(complaint.Error(), "no disk has") {
			t.Errorf("without the %s: %v", half, complaint)
		}
	}
}

// a has checkpointed the write before it finds the rot. So only c can give it to b, but a leads.
func TestDamagedLeaderMakesWayForTheLogThatIsNeeded(t *testing.T) {
	perform(t, func(s *scene) {
		s.splitAWrite()
		s.run(10 * time.Second)
		s.c.makeRoom() // the transfer to c meets the rot
		s.until("a to find the rot", func() bool { return s.status(s.a).Damaged })
		s.b.boot()
		s.run(time.Minute)
		s.check(s.written(s.db), "all nodes are up and one file is sound, but no write is taken")
		s.terminate(s.a)
		s.shutDown(s.a)
		s.until("a to stop", func() bool { return s.a.process == nil })
		s.awaitWrite(s.db)
	})
}
