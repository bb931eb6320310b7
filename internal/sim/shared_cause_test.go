package sim

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// In these scenarios no disk is lost, so nothing may be: not a write, a replica or an identity.
// The settling that follows each shows that the database goes on with all that was acknowledged.

// writeWithout leaves a write on the other two replicas alone.
func (s *scene) writeWithout(n *node) {
	s.cut(n, s.nodes...)
	s.expect(s.write(s.a), nil)
	s.run(500 * time.Millisecond)
}

// keepIdentities returns a check that the nodes still have the identities that they have now.
func (s *scene) keepIdentities(nodes ...*node) (check func()) {
	var before []uint64
	for _, n := range nodes {
		before = append(before, n.incarnation)
	}
	return func() {
		s.run(5 * time.Second)
		for i, n := range nodes {
			s.check(n.incarnation == before[i], n.name+" has given up its identity")
		}
	}
}

func TestTwoNodesStartWithoutTheirDisks(t *testing.T) {
	perform(t, func(s *scene) {
		s.writeWithout(s.c)
		for _, n := range []*node{s.a, s.b} {
			n.unmount(disk.NewMem(s.rng))
			n.boot()
		}
		s.mend(s.c, s.nodes...)
		s.staysUnavailable(s.a, s.b, s.c)
		s.remountAll()
		s.check(!s.db.doomed, "the group is excused")
	})
}

func TestAllNodesStartWithoutTheirDisks(t *testing.T) {
	perform(t, func(s *scene) {
		for range 2 {
			for _, n := range s.nodes {
				n.unmount(disk.NewMem(s.rng))
			}
			s.heal(s.nodes...)
			s.run(3 * time.Second)
			s.remountAll()
			s.awaitWrite(s.db)
		}
	})
}

// The group has replaced the replica by the time that the real disk is back.
func TestDiskComesBackAfterItsReplicaWasReplaced(t *testing.T) {
	perform(t, func(s *scene) {
		old := s.status(s.c).Replica
		s.c.unmount(disk.NewMem(s.rng))
		s.c.boot()
		s.eventually("c is not rebuilt", func() bool {
			return s.placed(s.db) && s.status(s.c).Replica != old
		})
		s.expect(s.write(s.a), nil)
		s.remountAll()
		s.check(!s.db.doomed, "the group is excused")
	})
}

func TestTwoNodesStartOnOldDisks(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.backup, s.b.backup = s.a.disk.Clone(), s.b.disk.Clone()
		s.expect(s.write(s.a), nil)
		s.run(time.Second)
		s.a.unmount(s.a.backup)
		s.b.unmount(s.b.backup)
		s.heal(s.a, s.b)
		s.staysUnavailable(s.a, s.b, s.c)
		s.remountAll()
		s.check(!s.db.doomed, "the group is excused")
	})
}

func (s *scene) crashLoops(life time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.crashLoop(manyStarts, life)
	}
	for slices.ContainsFunc(nodes, func(n *node) bool { return n.startsLeft > 0 }) && s.err == nil {
		s.run(time.Second)
	}
}

// No process lives long enough to hear from a peer.
func TestManyFailedStartsCountForNothing(t *testing.T) {
	performSeed(t, 0, func(s *scene) {
		defer s.keepIdentities(s.nodes...)()
		s.crashLoops(0, s.a, s.b)
		s.check(s.a.stats().LogBytes <= s.limits.Log, "the starts have filled a's log")
	})
}

// Each process meets its peers, but for d.
func TestManyShortLivesWithAWitnessAway(t *testing.T) {
	performSeed(t, 0, func(s *scene) {
		defer s.keepIdentities(s.nodes...)()
		s.d.crash(true)
		s.crashLoops(20*time.Millisecond, s.a, s.b)
		s.d.boot()
	})
}

// Each process takes a write, and d remembers one from before them all.
func TestManyWorkingLivesWithAWitnessAway(t *testing.T) {
	for _, rule := range bothRules {
		performSeed(t, 0, rule(func(s *scene) {
			defer s.keepIdentities(s.nodes...)()
			s.d.crash(true)
			s.fileSize = 200
			for i := 0; i < manyStarts && s.err == nil; i++ {
				s.restart(s.b, s.c)
				s.awaitWrite(s.db)
				s.until("both to log it", func() bool {
					return s.b.stats().LogEntries > 0 && s.c.stats().LogEntries > 0
				})
			}
			s.d.boot()
		}))
	}
}

// turnLogOver writes more to a database than the log holds.
func (s *scene) turnLogOver(db *database) {
	for i := int64(0); i < 4*s.limits.Log/disk.Alignment && s.err == nil; i++ {
		s.awaitWrite(db)
	}
}

func TestReplicaInTroubleDoesNotHoldTheLog(t *testing.T) {
	troubles := map[string]func(*scene){
		"a file that cannot be opened": func(s *scene) {
			s.b.failure = &failure{needPermission, s.db.dir(), syscall.EACCES}
		},
		"a file that cannot be written": func(s *scene) {
			s.b.failure = &failure{[]disk.Op{disk.OpWrite}, s.db.dir(), syscall.EIO}
		},
		"a panic in every job": func(s *scene) {
			s.b.failure = &failure{needMedium, s.db.dir(), errPanic}
		},
		"a panic on the loop": func(s *scene) {
			s.after(50*time.Millisecond, func() { s.b.panicsIn = s.db })
		},
	}
	for _, name := range slices.Sorted(maps.Keys(troubles)) {
		t.Run(name, func(t *testing.T) {
			performAmongFive(t, func(s *scene) {
				other := s.create(s.d, s.b) // needs b for its majority
				other.hurt = true
				s.run(10 * time.Second)
				troubles[name](s)
				s.link(s.b, s.a).cut = true // so that the replica is not replaced
				for range 4 {
					s.expect(s.finish(s.begin(s.a, s.db, call{write: true, size: 1})), nil)
					s.run(30 * time.Millisecond)
				}
				s.cut(s.b, s.a, s.c)
				s.turnLogOver(other)
				s.check(s.b.stats().LogBytes <= s.limits.Log, "b's log is over its limit")
			})
		})
	}
}

// No replica can bring its file up to date, so the logs have the only copies of the last writes.
func TestEveryReplicasFileFailsForAWhile(t *testing.T) {
	for _, err := range []error{syscall.EIO, syscall.EMFILE, syscall.ENOENT, errPanic} {
		t.Run(err.Error(), func(t *testing.T) {
			perform(t, func(s *scene) {
				other := s.create(s.c, s.b, s.a)
				s.expect(s.write(s.a), nil)
				ops := map[error][]disk.Op{syscall.EIO: needMedium, errPanic: needMedium}[err]
				for _, n := range s.nodes {
					n.failure = &failure{append(ops, disk.OpOpen), s.db.dir(), err}
				}
				s.restart(s.b, s.c)
				s.turnLogOver(other)
				s.staysAsItIs(10 * time.Second)
			})
		})
	}
}

// staysAsItIs lets time pass, with calls that may fail.
func (s *scene) staysAsItIs(d time.Duration) {
	for end := s.now + d; s.now < end && s.err == nil; s.run(500 * time.Millisecond) {
		s.request(s.db, call{write: s.oneIn(2)})
	}
}

func TestEveryReplicaPanicsOnTheLoop(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.write(s.a), nil)
		s.b.panicsIn, s.c.panicsIn = s.db, s.db
		s.staysAsItIs(10 * time.Second)
		s.check(s.marks["panic contained"] == 2, "the followers did not panic")
	})
}

// For a moment there is no descriptor to be had for anything that the log does besides writing.
func TestLogIsReclaimedAgainAfterAnError(t *testing.T) {
	for _, op := range []disk.Op{disk.OpOpen, disk.OpRename, disk.OpRemove} {
		t.Run(string(op), func(t *testing.T) {
			perform(t, func(s *scene) {
				s.turnLogOver(s.db)
				for _, n := range s.nodes {
					n.failure = &failure{[]disk.Op{op}, "log", syscall.EMFILE}
				}
				s.staysAsItIs(20 * time.Second)
				s.heal(s.nodes...)
				s.turnLogOver(s.db)
			})
		})
	}
}

// b has to be told of many groups' writes in one round, while c is down.
func TestCatchingUpFitsTheLinks(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Log, s.limits.Tail, s.fileSize = 16<<20, 64, 4<<10
		s.boundLinks(16 << 10)
		s.restart(s.nodes...)
		s.awaitPeers()
		var databases []*database
		for range 40 {
			databases = append(databases, s.create(s.c, s.b, s.a))
		}
		s.c.crash(false)
		s.b.paused = true
		s.link(s.a, s.b).cut = true
		for _, db := range databases {
			s.begin(s.a, db, call{write: true, size: s.fileSize})
		}
		s.run(5 * time.Second)
		s.mend(s.a, s.b)
		s.b.resume()
		for _, db := range databases {
			s.awaitWrite(db)
		}
	})
}

func TestOlderBuildRefusesToStart(t *testing.T) {
	for i, name := range []string{"record", "base", "segment"} {
		t.Run(name, func(t *testing.T) {
			perform(t, func(s *scene) {
				for _, n := range []*node{s.a, s.b, s.c} {
					n.refuseToStart(forgeries[i])
				}
				s.check(s.marks["start refused for an unknown format"] == 3, "nothing was forged")
			})
		})
	}
}

// All nodes go back one build, with a committed entry in their logs that it cannot apply.
func TestOlderBuildStopsAtAnEntry(t *testing.T) {
	for i, name := range []string{"piece format", "piece kind", "delta"} {
		t.Run(name, func(t *testing.T) {
			perform(t, func(s *scene) {
				s.awaitSilence()
				s.expect(s.write(s.a), nil)
				replicas := []*node{s.a, s.b, s.c}
				var before []map[string]uint64
				for _, n := range replicas {
					before = append(before, databaseFiles(n))
					n.changeBuild(newFeatures[i])
				}
				s.staysUnavailable(replicas...)
				s.check(s.marks["stopped by an unknown format"]+s.marks["start cut short"] >= 2,
					"the older builds did not stop")
				for i, n := range replicas {
					s.check(maps.Equal(before[i], databaseFiles(n)), n.name+"'s files were changed")
				}
			})
		})
	}
}

func databaseFiles(n *node) map[string]uint64 {
	files := contents(n.disk)
	maps.DeleteFunc(files, func(name string, _ uint64) bool {
		return strings.HasPrefix(name, "log/") || name == datadir.Standing // which follows the log
	})
	return files
}

// The leader cannot read its followers' answers, although their pings still arrive.
func TestLeaderThatCannotReadItsPeersIsReplaced(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.lacks, s.mixedBuilds = newMessage, true
		s.begin(s.a, s.db, call{write: true})
		s.writeAtOneOf(s.b, s.c)
		s.check(len(s.a.stats().Failures) > 0, "a does not show what is wrong")
	})
}

// One node has yet to be upgraded when the others begin to use what is new.
func TestOlderFollowerStops(t *testing.T) {
	for i, name := range []string{"piece format", "piece kind", "delta", "configuration"} {
		t.Run(name, func(t *testing.T) {
			perform(t, func(s *scene) {
				s.awaitSilence()
				s.c.changeBuild(newFeatures[i])
				s.awaitPeers()
				s.expect(s.write(s.a), nil)
				s.expect(s.operate(s.a, func(e *multiraft.Engine, done func(error)) {
					e.Configure(s.db.id, func(c *multiraft.Settings) { c.MaxSize = 1 << 30 }, done)
				}), nil)
				s.until("c to stop", func() bool { return s.marks["stopped by an unknown format"] > 0 })
				s.expect(s.write(s.a), nil)
			})
		})
	}
}

// The database was imported a moment ago, and its files do not have its name yet.
func TestFirstFileSurvivesTheLossOfEveryLog(t *testing.T) {
	perform(t, func(s *scene) {
		var db *database
		for db == nil || db.tip.content == nil {
			db = s.found([]*node{s.d})
			s.until("the founding", func() bool { return db.founded })
		}
		s.d.crash(false)
		for _, other := range s.databases[1:] {
			other.doomed = true
		}
		s.d.removeLog()
		s.check(db.owed() == db.tip, "the file is not salvageable")
		s.d.boot()
	})
}

func TestNodeStartsBesideAFileThatItCannotClearAway(t *testing.T) {
	perform(t, func(s *scene) {
		stray := s.db.dir() + "-9-00000000"
		s.d.crash(false)
		s.expect(s.d.disk.MkdirAll(stray), nil)
		s.expect(disk.WriteFile(s.d.disk, stray+"/db1.db", []byte("unknown to the log")), nil)
		s.d.failure = &failure{needPermission, stray, syscall.EACCES}
		s.d.boot()
		s.run(3 * time.Second)
		s.check(s.d.process != nil && len(s.d.stats().Failures) == 1, "d does not show the failure")
		s.d.failure = nil
		s.until("d to set it aside", func() bool { return s.d.stats().SetAside == 1 })
	})
}

// c's disk is gone, which a has yet to notice. b is needed again once it has restarted.
func TestBrokenVoterIsNotRemovedJustAsAnotherIsLost(t *testing.T) {
	perform(t, func(s *scene) {
		s.mayLose(s.c, s.db)
		s.c.replaceDisk(disk.NewMem(s.rng))
		s.b.panicsIn = s.db
		s.begin(s.a, s.db, call{write: true})
		s.until("b's panic", func() bool { return s.marks["panic contained"] > 0 })
		s.run(2 * time.Second)
	})
}

func TestBrokenLearnerIsReplaced(t *testing.T) {
	perform(t, func(s *scene) {
		s.move(s.a, s.a, s.b, s.d)
		s.until("d's file", func() bool { return s.voters(s.d) > 0 })
		s.d.stalled = true
		s.expect(s.write(s.a), nil) // which d will pull
		s.d.stalled = false
		s.until("d's panic", func() bool {
			s.d.panicsIn = s.db
			return s.marks["panic contained"] > 0
		})
		s.d.panicsIn = nil
		s.awaitPlacement(s.db)
	})
}

// b and c do not hear of the panic, and a's node stays healthy.
func TestFollowersOfABrokenLeaderAreToldAgain(t *testing.T) {
	perform(t, func(s *scene) {
		toB, toC := s.link(s.a, s.b), s.link(s.a, s.c)
		toB.drops, toC.drops = containing("Absent"), containing("Absent")
		s.a.panicsIn = s.db
		s.expect(s.write(s.a), nil)
		s.run(100 * time.Millisecond)
		toB.drops, toC.drops = nil, nil
		s.writeAtOneOf(s.b, s.c)
	})
}

// d dies between setting its replica aside and logging that, and then cannot list the directory.
func TestNodeStartsBesideAFileThatItCannotNameAgain(t *testing.T) {
	perform(t, func(s *scene) {
		db := s.create(s.a, s.b, s.d)
		s.awaitSilence()
		s.d.call(func(p *process) { p.engine.SetAside(db.id, multiraft.AnyReplica, "", func(error) {}) })
		s.until("the move", func() bool { return len(s.d.files(db.dir())) == 0 })
		s.d.stalled = true
		s.d.crash(false)
		db.hurt, s.d.stalled = true, false
		s.d.failure = &failure{needDescriptor, db.dir(), syscall.EMFILE}
		s.d.boot()
		s.run(3 * time.Second)
	})
}
