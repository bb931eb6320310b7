package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// rotEntry flips a bit in a stopped node's log, in what the database's last write added to it.
func (s *scene) rotEntry(n *node, db *database) { s.rotEntryOf(n, db.tip) }

func (s *scene) rotEntryOf(n *node, write *version) {
	s.harmLogAt(n, write, func(name string, at int64) error { return n.disk.FlipBit(name, 8*at) })
}

// cutLogAt makes the file of the log that has a write end there.
func (s *scene) cutLogAt(n *node, write *version) {
	s.harmLogAt(n, write, func(name string, at int64) error {
		f, err := n.disk.Open(name, disk.Existing)
		if err != nil {
			return err
		}
		return errors.Join(f.Truncate(at), f.Sync(), f.Close())
	})
}

func (s *scene) harmLogAt(n *node, write *version, harm func(name string, at int64) error) {
	s.lose(n, s.databases...)
	n.forgetful, n.logRotted = true, true
	for at := 100; at < 2000; at += 100 { // some are split between two entries
		for _, name := range n.files("log/") {
			data, _ := disk.ReadFile(n.disk.Clone(), name)
			if i := bytes.Index(data, write.content[at:at+16]); i >= 0 {
				s.expect(harm(name, int64(i)), nil)
				s.reckonLosses()
				return
			}
		}
	}
	s.failf("scenario: the write is not in %s's log", n.name)
}

// writeFourDatabases returns three more like the scene's. Each has a write that is only in the logs.
func (s *scene) writeFourDatabases() []*database {
	more := []*database{s.create(s.b, s.c, s.a), s.create(s.c, s.a, s.b), s.create(s.a, s.b, s.c)}
	s.fileSize = 4 << 10
	for i, db := range append(more, s.db) {
		s.expect(s.finish(s.grow(s.nodes[i%3], db, s.fileSize)), nil)
		s.run(50 * time.Millisecond)
	}
	return more
}

// bootAsBefore starts nodes whose logs have rotted, and lets none of them take a new identity.
func (s *scene) bootAsBefore(nodes ...*node) {
	for _, n := range nodes {
		was := n.incarnation
		n.boot()
		s.check(n.incarnation == was, n.name+" has given up all its replicas")
	}
}

// Each database has lost one replica at most. The nodes go on failing while they mend that.
func TestRotInEachLogCostsOnlyTheReplicasThatItHit(t *testing.T) {
	for _, strict := range []bool{false, true} {
		for logs := 2; logs <= 3; logs++ {
			performAmongThree(t, strict, func(s *scene) {
				s.limits.Log *= 4 // so that no checkpoint is due
				s.restart(s.nodes...)
				s.makeLeader(s.a)
				databases, hit := s.writeFourDatabases(), s.someNodes(logs)
				for _, n := range hit {
					n.crash(s.oneIn(2))
				}
				for i, n := range hit {
					s.rotEntry(n, databases[i])
				}
				s.bootAsBefore(hit...)
				for range s.rng.IntN(4) {
					s.run(s.around(60 * time.Millisecond))
					n := s.anyNode()
					n.crash(s.oneIn(2))
					s.bootAsBefore(n)
				}
				for _, db := range s.databases {
					s.check(s.written(db), db.name+" takes no write")
					s.awaitPlacement(db)
					db.doomed = false
				}
				s.check(s.marks["rotted entry cost one replica"] >= logs, "the rot was not found")
			})
		}
	}
}

// That database has no majority, and must not hold the logs of the others.
func TestRotInOneDatabaseOnTwoNodesStopsNoOther(t *testing.T) {
	enactAmongThree(t, false, func(s *scene) {
		other := s.writeFourDatabases()[0]
		s.run(time.Second)
		s.b.crash(false)
		s.c.crash(false)
		s.rotEntry(s.b, s.db)
		s.rotEntry(s.c, s.db)
		s.bootAsBefore(s.b, s.c)
		for i := int64(0); i < s.limits.Log/disk.Alignment+10 && s.err == nil; i++ {
			s.check(s.written(other), "a database with three sound replicas takes no write")
		}
		s.check(s.marks["rotted entry cost one replica"] == 2, "the rot was not found")
		s.staysUnavailable(s.nodes...)
		s.audit()
	})
}

// The write is on a and b alone. With b's vote, c would go on without it.
func TestReplicaWhoseEntryHasRottedDoesNotVote(t *testing.T) {
	withSpareKeepers(t, func(s *scene, resume func(...*node)) {
		other := s.create(s.b, s.c, s.a)
		s.cut(s.c, s.a, s.b)
		s.expect(s.finish(s.grow(s.a, s.db, 8<<10)), nil)
		s.run(100 * time.Millisecond)
		s.expect(s.finish(s.grow(s.a, other, 1)), nil)
		s.run(100 * time.Millisecond)
		s.a.crash(true)
		s.b.crash(true)
		s.rotEntry(s.b, s.db)
		s.bootAsBefore(s.b)
		s.mend(s.c, s.nodes...)
		resume(s.b, s.c)
		s.staysUnavailable(s.b, s.c)
		s.check(s.written(other), "a database with two sound replicas takes no write")
		s.restart(s.b)
		s.staysUnavailable(s.b, s.c)
		s.a.boot()
		s.writeAtOneOf(s.a, s.c)
	})
}

// a's log alone has b's last write, and rots. But a has kept b's position too.
func TestOldDiskIsNotBelievedBesideARottedEntry(t *testing.T) {
	for _, when := range []string{"start", "replay", "earlier start"} {
		enactAmong(t, 3, func(s *scene) {
			s.restUnder(s.b)
			s.c.crash(true)
			s.run(2 * time.Second)
			s.expect(s.finish(s.grow(s.b, s.db, 8<<10)), nil)
			s.run(100 * time.Millisecond)
			snapshot, earlier := s.b.disk.Clone(), s.db.tip
			s.expect(s.finish(s.grow(s.b, s.db, 1)), nil)
			s.a.crash(true)
			s.restore(s.b, snapshot)
			s.link(s.a, s.b).drops, s.link(s.a, s.c).drops = containing("Vote"), containing("Vote")
			if when == "replay" {
				s.heal(s.nodes...)
			}
			s.rotEntryOf(s.a, earlier)
			if s.heal(s.nodes...); when == "earlier start" {
				s.run(2 * time.Second)
				s.restart(s.a, s.b, s.c)
			}
			s.staysUnavailable(s.b, s.c)
			s.check(s.a.stats().SetAside == 1 && len(s.a.identities) == 1, "a has not set just that aside")
			s.check(len(s.b.identities) == 2, "b has not retired")
		})
	}
}

// Here nobody has forgotten anything: the rotted entry was never committed.
func TestNobodyWaitsForARottedEntry(t *testing.T) {
	for _, strict := range []bool{false, true} {
		performAmongThree(t, strict, func(s *scene) {
			other := s.create(s.a)
			other.hurt = true
			s.cut(s.a, s.nodes...)
			s.grow(s.a, s.db, 8<<10)
			s.run(50 * time.Millisecond)
			unsent := s.db.versions[len(s.db.versions)-1]
			s.grow(s.a, other, 1)
			s.run(50 * time.Millisecond)
			for _, n := range s.nodes {
				n.crash(false)
			}
			s.rotEntryOf(s.a, unsent)
			s.mend(s.a, s.nodes...)
			s.heal(s.nodes...)
			s.writeAtOneOf(s.b, s.c)
		})
	}
}

func TestDamageToTheLogIsCounted(t *testing.T) {
	for _, harm := range []func(*scene, *node, *version){(*scene).rotEntryOf, (*scene).cutLogAt} {
		enactAmongThree(t, false, func(s *scene) {
			s.writeFourDatabases()
			s.run(time.Second)
			s.b.crash(false)
			harm(s, s.b, s.db.tip)
			s.b.boot()
			s.run(5 * time.Second)
			s.check(s.b.stats().DamageFound > 0, "no alert would tell of it")
		})
	}
}

// Nothing tells whose votes and entries the lost parts held.
func TestLossOfPartsOfTwoLogsStopsNoThirdDatabase(t *testing.T) {
	knownbug.Expect(t, "unreadable-batches-in-two-logs", firstBreach(t, func(s *scene) error {
		databases := s.writeFourDatabases()
		for i, n := range []*node{s.b, s.c} {
			n.crash(false)
			s.harmLogAt(n, databases[i].tip, func(name string, at int64) error {
				f, err := n.disk.Open(name, disk.Existing)
				if err != nil {
					return err
				}
				_, err = f.WriteAt(make([]byte, disk.Alignment), at&^(disk.Alignment-1))
				return errors.Join(err, f.Sync(), f.Close())
			})
		}
		s.heal(s.b, s.c)
		if !s.written(s.db) {
			return errors.New("a database whose entries are all sound takes no write")
		}
		return nil
	}))
}

func TestReplicasWithDifferentBadPagesMendEachOther(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		perform(t, func(s *scene) {
			holders := []*node{s.a, s.b, s.c}
			s.fileSize = 16 << 10
			s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
			s.awaitSilence()
			s.stopInTurn(0, holders...)
			acknowledged := s.db.tip
			for page, n := range holders {
				s.lose(n, s.db)
				s.db.rotten[n.index] = true
				for _, name := range n.files("db/") {
					if strings.HasSuffix(name, ".db") {
						s.expect(n.disk.FlipBit(name, 8*4096*int64(page+1)), nil)
					}
				}
			}
			if s.heal(holders...); restarts {
				s.until("the rot to be found", func() bool { return s.status(s.a).Damaged && s.status(s.b).Damaged && s.status(s.c).Damaged })
				s.run(time.Second)
				s.restart(holders...)
			}
			s.run(time.Minute)
			s.check(s.written(s.db) && s.db.tip.extends(acknowledged), "the database does not go on, though each page is sound on two disks")
		})
	}
}
