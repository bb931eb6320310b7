package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// awaitStop waits for the nodes to exit, and requires each file to have every acknowledged write.
func (s *scene) awaitStop(nodes ...*node) {
	s.awaitExit(nodes...)
	for _, n := range nodes {
		n.inspectFile(s.db, true)
	}
}

// awaitExit requires each node's stop to be clean.
func (s *scene) awaitExit(nodes ...*node) {
	var engines []*multiraft.Engine
	for _, n := range nodes {
		engines = append(engines, n.process.engine)
	}
	for i, n := range nodes {
		s.until(n.name+" to stop", func() bool { return n.process == nil })
		s.expect(engines[i].Unfinished(), nil)
	}
}

// plainFile returns the version that a stopped node's file has, or nil.
func (s *scene) plainFile(n *node) *version {
	for _, name := range n.disk.Files() {
		if strings.HasSuffix(name, "/"+s.db.name+".db") {
			content, err := disk.ReadFile(n.disk, name)
			s.expect(err, nil)
			return s.db.versionOf(content)
		}
	}
	return nil
}

// terminate does what a node does between SIGTERM and the end of its last call.
func (s *scene) terminate(nodes ...*node) {
	for _, n := range nodes {
		n.call(func(p *process) { p.engine.Leave() })
	}
	s.run(750 * time.Millisecond)
}

func (s *scene) shutDown(nodes ...*node) {
	for _, n := range nodes {
		n.call(func(p *process) {
			p.stopping = true
			p.engine.Shutdown(func() {})
		})
	}
}

// The followers have not yet heard that the last write is committed.
func TestClusterThatStopsLeavesEveryWriteInEveryFile(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.expect(s.write(s.a), nil)
		s.shutDown(s.a, s.b, s.c)
		s.awaitStop(s.a, s.b, s.c)
	})
}

func TestFollowerThatStopsWaitsToHearOfTheLastCommit(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.write(s.a), nil)
		s.run(30 * time.Millisecond)
		s.shutDown(s.c)
		s.awaitStop(s.c)
	})
}

// All are told to stop at once, but the leader has a call to finish.
func TestFollowerThatStopsWaitsForALeaderThatIsStoppingToo(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.shutDown(s.c)
		s.run(5 * time.Second)
		s.expect(s.write(s.a), nil)
		s.shutDown(s.a, s.b)
		s.awaitStop(s.a, s.b, s.c)
	})
}

// a hears c, which never learns of the commit.
func TestStopDoesNotWaitForEver(t *testing.T) {
	perform(t, func(s *scene) {
		s.link(s.a, s.c).drops = containing("MsgHeartbeat")
		s.expect(s.write(s.a), nil)
		s.shutDown(s.a, s.c)
		stopped := func() bool { return s.a.process == nil && s.c.process == nil }
		s.check(s.runUntil(5*time.Second, stopped), "the stop does not end")
		s.link(s.a, s.c).drops = nil
	})
}

// a has told c to take over, but c is starved of CPU and hears that only after the next write. It
// deposes a and cannot win, and by then all are stopping.
func TestClusterThatStopsElectsALastLeader(t *testing.T) {
	perform(t, func(s *scene) {
		s.c.paused = true
		s.transfer(s.a, s.c)
		s.run(50 * time.Millisecond)
		s.link(s.a, s.c).drops = containing("MsgApp")
		s.terminate(s.a, s.b)
		s.writeAtOneOf(s.a)
		s.c.resume()
		s.terminate(s.c)
		s.link(s.a, s.c).drops = nil
		s.shutDown(s.a, s.b, s.c)
		s.awaitStop(s.a, s.b, s.c)
	})
}

// The link is down for a moment, just as the leader has the last write to tell of.
func TestStopOutlastsALinkThatFlaps(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.cut(s.c, s.a, s.b)
		s.expect(s.write(s.a), nil)
		s.until("c to lose its peers", func() bool { return len(s.c.process.engine.PeersUp()) < 2 })
		s.shutDown(s.a, s.b, s.c)
		s.run(time.Second)
		s.mend(s.c, s.a, s.b)
		s.awaitStop(s.a, s.b, s.c)
	})
}

// expectUnfinished stops the nodes, and requires the last to say that a file lacks writes.
func (s *scene) expectUnfinished(nodes ...*node) {
	last := nodes[len(nodes)-1]
	engine := last.process.engine
	s.shutDown(nodes...)
	s.until("the stop", func() bool { return last.process == nil })
	s.expect(engine.Unfinished(), multiraft.ErrFilesBehind)
}

func TestStopThatHasNotHeardOfACommitIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.link(s.a, s.c).drops = containing("MsgHeartbeat")
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(30 * time.Millisecond)
		s.expectUnfinished(s.c)
		s.link(s.a, s.c).drops = nil
	})
}

func TestStopOfAFollowerThatOutlivesItsGroupIsNotClean(t *testing.T) {
	for _, heard := range []bool{false, true} {
		perform(t, func(s *scene) {
			s.awaitSilence()
			s.b.crash(false)
			if s.expect(s.finish(s.grow(s.a, s.db, 10)), nil); heard {
				s.run(time.Second)
			}
			s.a.crash(false)
			s.run(5 * time.Second)
			if s.expectUnfinished(s.c); heard { // it cannot know that it has every write
				s.c.inspectFile(s.db, true)
			}
		})
	}
}

// To a, this looks just like a cut behind which the others go on.
func TestStopOfALeaderThatOutlivesItsGroupIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.b.crash(false)
		s.c.crash(false)
		s.grow(s.a, s.db, 10)
		s.run(5 * time.Second)
		s.expectUnfinished(s.a)
		s.a.inspectFile(s.db, true)
	})
}

// a has forgotten that the write which it acknowledged is committed.
func TestStopOfALeaderThatReturnsAloneIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(100 * time.Millisecond) // so that its own log has it too
		for _, n := range []*node{s.a, s.b, s.c} {
			n.crash(false)
		}
		s.a.boot()
		s.run(2 * time.Second)
		s.a.call(func(p *process) { p.engine.ConfirmDisk() })
		s.run(5 * time.Second)
		s.expectUnfinished(s.a)
		s.check(s.plainFile(s.a) != s.db.tip, "a's file is level")
	})
}

// a has forgotten a commit, and is told to stop while its start still waits for the dead one.
func TestStopJustAfterAStartWaitsToHearOfTheLastCommit(t *testing.T) {
	perform(t, func(s *scene) {
		s.create(s.b, s.d, s.a) // so that a waits for d
		s.awaitSilence()
		s.d.crash(false)
		s.run(2 * time.Second)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(100 * time.Millisecond) // so that its own log has it too
		s.a.crash(false)
		s.a.boot()
		s.run(500 * time.Millisecond)
		s.shutDown(s.a)
		s.awaitStop(s.a)
	})
}

// b says that it has no replica, which is no sign that the database is gone.
func TestStopBesideARottedReplicaIsNotCleanWithoutTheLastWrite(t *testing.T) {
	perform(t, func(s *scene) {
		s.fileSize = 4 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(time.Second)
		s.b.crash(false)
		s.rotEntry(s.b, s.db)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.a.crash(false)
		s.link(s.a, s.c).drops = containing("commit") // the news of it may be on its way
		s.bootAsBefore(s.b)
		s.run(2 * time.Second)
		s.link(s.a, s.c).drops = nil
		s.b.call(func(p *process) { p.engine.ConfirmDisk() })
		s.run(5 * time.Second)
		s.expectUnfinished(s.c)
		s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
	})
}

// c has logged a change of members, which its file can do without.
func TestStopThatHasNotHeardOfAMoveWritesItsFile(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = containing("MsgApp"), containing("MsgApp")
		s.a.call(func(p *process) { p.engine.Place(s.db.id, names([]*node{s.a, s.c, s.d}), func(error) {}) })
		s.run(200 * time.Millisecond)
		s.a.crash(false)
		s.b.crash(false)
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = nil, nil
		s.run(5 * time.Second)
		s.expectUnfinished(s.c) // it hears no other voter
		s.c.inspectFile(s.db, true)
	})
}

func TestStopThatLosesItsStoppingLeaderIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.cut(s.c, s.a, s.b)
		s.expect(s.write(s.a), nil)
		s.expectUnfinished(s.a, s.b, s.c)
		s.mend(s.c, s.a, s.b)
	})
}

// c has no sign of the write but its leader's last word.
func TestStopThatIsLeftBehindByItsLeaderIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.link(s.a, s.c).drops = containing("MsgApp")
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.expectUnfinished(s.a, s.b, s.c)
		s.link(s.a, s.c).drops = nil
	})
}

// c has given up its file for room, and logs a write that its file will not get.
func TestStopThatLeavesAForgoneFileIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.limits.Piece = 64 << 10 // so that the whole write is proposed at once
		s.restart(s.a)
		s.restUnder(s.a)
		s.b.crash(false)
		s.run(20 * time.Second)
		s.link(s.a, s.c).drops = containing("MsgApp")
		s.fileSize = 60 << 10
		s.grow(s.a, s.db, s.fileSize)
		s.run(time.Second)
		for range 3 { // its log gives some space back
			s.c.fill(24 << 10)
			s.run(time.Second)
		}
		s.link(s.a, s.c).drops = nil
		s.awaitRead(s.a)
		s.check(s.status(s.c).Damaged && len(s.c.files(s.db.dir())) > 0, "c has not skipped")
		s.expectUnfinished(s.c)
		s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
	})
}

// c's file is found damaged, and cannot be renamed.
func TestStopThatLeavesADamagedFileUnderItsNameIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.awaitSilence()
		s.shutDown(s.c)
		s.awaitStop(s.c)
		s.c.failure = &failure{[]disk.Op{disk.OpRename}, s.db.dir(), syscall.EIO}
		s.link(s.a, s.c).drops = containing("filePiece")
		s.db.rotten[s.c.index] = true
		s.lose(s.c, s.db)
		for _, name := range s.c.files(s.db.dir()) {
			if strings.HasSuffix(name, ".db") {
				s.expect(s.c.disk.FlipBit(name, 8*200), nil)
			}
		}
		s.c.boot()
		s.until("the damage to show", func() bool { return s.status(s.c).Damaged })
		s.expectUnfinished(s.c)
		s.c.failure, s.link(s.a, s.c).drops = nil, nil
	})
}

// c cannot set aside the replica whose entry has rotted.
func TestStopThatLeavesARottedReplicaInPlaceIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		other := s.create(s.c)
		other.hurt = true
		s.awaitSilence()
		s.fileSize = 4 << 10
		s.expect(s.finish(s.grow(s.a, s.db, s.fileSize)), nil)
		s.run(100 * time.Millisecond)
		s.expect(s.finish(s.grow(s.c, other, 1)), nil) // so that the write is not in the last batch
		s.c.crash(false)
		s.rotEntry(s.c, s.db)
		s.c.failure = &failure{[]disk.Op{disk.OpWrite}, "set-aside", syscall.ENOSPC}
		s.bootAsBefore(s.c)
		s.run(3 * time.Second)
		s.expectUnfinished(s.c)
		s.c.failure = nil
	})
}

// Busy nodes are stopped at about the same time, and one of them keeps being starved of CPU.
func TestStopThatIsCleanHasEveryWrite(t *testing.T) {
	for seed := range 10 * *takes {
		performSeed(t, seed, func(s *scene) {
			nodes, engines := []*node{s.a, s.b, s.c}, map[*node]*multiraft.Engine{}
			upTo := func(ms int) time.Duration {
				return time.Duration(1+s.rng.IntN(ms)) * time.Millisecond
			}
			for _, n := range nodes {
				engines[n] = n.process.engine
				at := upTo(1500)
				s.after(at, func() { n.call(func(p *process) { p.engine.Leave(); p.engine.HandOver() }) })
				s.after(at+1600*time.Millisecond+upTo(1000), func() { s.shutDown(n) })
			}
			starved := pick(s.rng, nodes...)
			for at := upTo(500); at < 6*time.Second; at += upTo(1000) {
				s.after(at, func() { starved.paused = starved.process != nil })
				at += upTo(1500)
				s.after(at, starved.resume)
			}
			for end := s.now + 9*time.Second; s.now < end && s.err == nil; s.run(upTo(30)) {
				if n := pick(s.rng, nodes...); n.process != nil && !n.paused {
					s.grow(n, s.db, 10)
				}
			}
			for _, n := range nodes {
				s.until(n.name+" to stop", func() bool { return n.process == nil })
				if engines[n].Unfinished() == nil {
					n.inspectFile(s.db, true)
				}
			}
		})
	}
}

// The leader is the last to stop, and has no work left that would keep it for another round.
func TestLeaderThatStopsLastSaysThatItHasToldAll(t *testing.T) {
	perform(t, func(s *scene) {
		s.restart(s.a, s.b, s.c)
		s.makeLeader(s.a)
		s.run(2 * time.Minute)
		s.terminate(s.a, s.b, s.c)
		s.shutDown(s.b, s.c)
		s.run(time.Second)
		s.shutDown(s.a)
		s.awaitStop(s.a, s.b, s.c)
	})
}

// c is starved while its leader ends, and then finds the link broken before it reads what came over it.
func TestLastWordOfALeaderCountsThoughItsLinkHasBroken(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.shutDown(s.b, s.c)
		s.run(time.Second)
		s.link(s.a, s.c).clogged = true
		s.shutDown(s.a)
		s.until("a to stop", func() bool { return s.a.process == nil })
		s.c.call(func(p *process) { p.engine.LinkBroke(s.a.name) })
		s.mend(s.a, s.c)
		s.awaitStop(s.c)
	})
}

func TestStopDoesNotCountTheTimeThatItsMachineStoodStill(t *testing.T) {
	perform(t, func(s *scene) {
		nodes := []*node{s.a, s.b, s.c}
		s.terminate(nodes...)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.shutDown(nodes...)
		s.run(time.Millisecond)
		for _, n := range nodes {
			n.paused = true
			s.after(5*time.Second, n.resume)
		}
		s.awaitStop(nodes...)
	})
}

func TestStopOutlastsADiskThatStalls(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		s.c.stalled = true
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.until("c to be unfit", func() bool { return s.a.process.engine.Peer(s.c.name) == multiraft.PeerDown })
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.shutDown(s.a, s.b, s.c)
		s.after(time.Second, func() { s.c.stalled = false })
		s.awaitStop(s.a, s.b, s.c)
	})
}

// a is starved from the moment that it is told to stop, and never learns that it was deposed.
func TestStopOfALeaderThatWasDeposedUnawaresIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a)
		s.a.paused = true
		s.until("a to be missed", func() bool {
			return s.b.process.engine.Peer(s.a.name) == multiraft.PeerDown &&
				s.c.process.engine.Peer(s.a.name) == multiraft.PeerDown
		})
		s.writeAtOneOf(s.b, s.c)
		s.shutDown(s.b, s.c)
		s.until("the others to stop", func() bool { return s.b.process == nil && s.c.process == nil })
		s.a.resume()
		s.expectUnfinished(s.a)
	})
}

// The others elect a last leader, which finishes a call.
func TestStopOfALeaderThatLosesItsStoppingMajorityIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.a, s.b, s.c)
		last := s.status(s.a).LastIndex
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = containing("MsgApp"), containing("MsgApp")
		s.grow(s.a, s.db, 10)
		s.until("b to have it", func() bool { return s.status(s.b).LastIndex > last })
		s.cut(s.a, s.b, s.c)
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = nil, nil
		s.writeAtOneOf(s.b, s.c)
		s.expectUnfinished(s.b, s.c, s.a)
		s.mend(s.a, s.b, s.c)
	})
}

// The creator had their votes, and died before they heard that it had won. They wait for it a while.
func TestStopIsCleanThoughANewDatabaseNeverHadALeader(t *testing.T) {
	perform(t, func(s *scene) {
		s.link(s.a, s.b).drops, s.link(s.a, s.c).drops = containing("MsgApp"), containing("MsgApp")
		db := s.found([]*node{s.b, s.c, s.a})
		s.until("b's vote", func() bool { b, _ := s.b.status(db); return db.founded && b.Term > 1 })
		s.b.publish(db)
		s.c.publish(db)
		s.a.crash(false)
		s.link(s.a, s.b).drops, s.link(s.a, s.c).drops = nil, nil
		s.writeAtOneOf(s.b, s.c)
		s.shutDown(s.b, s.c)
		s.awaitStop(s.b, s.c)
	})
}

// Nodes crash and start again amid writes. Then all are up and in touch, and some are told to stop.
func TestStopAmongNodesThatAreWellIsClean(t *testing.T) {
	for seed := range 20 * *takes {
		performSeed(t, seed, func(s *scene) {
			nodes := []*node{s.a, s.b, s.c}
			upTo := func(ms int) time.Duration { return time.Duration(s.rng.IntN(ms)) * time.Millisecond }
			some := func() []*node {
				s.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				return nodes[:1+s.rng.IntN(len(nodes))]
			}
			for range 1 + s.rng.IntN(3) {
				s.grow(s.a, s.db, 10)
				s.run(upTo(pick(s.rng, 3, 20, 300)))
				crashed := some()
				for _, n := range crashed {
					n.crash(s.rng.IntN(2) == 0)
				}
				for _, n := range crashed {
					s.run(upTo(pick(s.rng, 10, 8000)))
					n.boot()
				}
				s.awaitPeers()
				s.run(upTo(pick(s.rng, 10, 3000)))
			}
			stopping := some()
			s.terminate(stopping...)
			s.shutDown(stopping...)
			s.awaitExit(stopping...)
			for _, n := range stopping {
				// It may also have a write whose client never heard of it.
				v := s.plainFile(n)
				s.check(v != nil && v.extends(s.db.tip), n.name+"'s file lacks an acknowledged write")
			}
		})
	}
}

// Only the two that stop have the last entry, so the one that stays cannot win. Nobody has used the
// database since the three restarted.
func TestStoppingNodesElectALeaderIfTheOneThatStaysCannotWin(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.c.crash(false)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.restart(s.a, s.b)
		s.terminate(s.a, s.b)
		s.c.boot()
		s.awaitPeers()
		s.shutDown(s.a, s.b)
		s.awaitStop(s.a, s.b)
	})
}

// The two that know of the last commit have nothing to wait for, but the third has.
func TestStoppingNodesElectALeaderForOneThatIsBehind(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(30 * time.Millisecond)
		s.c.crash(false)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(time.Minute)
		s.restart(s.a, s.b)
		s.terminate(s.a, s.b)
		s.c.boot()
		s.awaitPeers()
		s.terminate(s.c)
		s.shutDown(s.a, s.b, s.c)
		s.awaitStop(s.a, s.b, s.c)
	})
}

// c has been told what it missed, from its leader's memory or as a recovery, but does not get it.
func TestStopOfANodeThatKnowsItIsBehindIsNotClean(t *testing.T) {
	for _, fromMemory := range []bool{true, false} {
		perform(t, func(s *scene) {
			s.awaitSilence()
			s.cut(s.c, s.a, s.b)
			writes, lost := 1, "+1, commit" // an append without entries gets through
			if !fromMemory {
				writes, lost = s.limits.Tail+2, "MsgApp{"
			}
			for range writes {
				s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
			}
			s.run(time.Second)
			s.link(s.a, s.c).drops = containing(lost, "Piece")
			s.mend(s.c, s.a, s.b)
			s.run(3 * time.Second)
			s.expectUnfinished(s.c)
			s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
			s.link(s.a, s.c).drops = nil
		})
	}
}

// Nobody leads since a and b restarted. c knows only that their logs are longer.
func TestStopOfANodeThatWasAwayHasALeaderElected(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.c.crash(false)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(time.Minute)
		s.restart(s.a, s.b)
		s.c.boot()
		s.until("c to serve", func() bool { return len(s.c.process.engine.PeersUp()) >= 2 })
		s.terminate(s.a, s.b, s.c)
		s.shutDown(s.a, s.b, s.c)
		s.awaitStop(s.a, s.b, s.c)
	})
}

// Only the leader can tell c of the write, and c hears nothing while its start waits for b.
func TestStopJustAfterAStartListensForItsLeaders(t *testing.T) {
	perform(t, func(s *scene) {
		s.create(s.c, s.d, s.a)
		s.awaitSilence()
		s.c.crash(false)
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.run(time.Second)
		s.b.crash(false)
		s.c.boot()
		s.run(500 * time.Millisecond)
		s.shutDown(s.c)
		s.awaitStop(s.c)
	})
}

// writeAfterRemoving moves c's replica to d, and has a take a write of which c is told nothing.
func (s *scene) writeAfterRemoving() {
	s.move(s.a, s.a, s.b, s.d)
	s.until("c to be removed", func() bool {
		config := s.status(s.a).Config
		return config.MemberAt(s.c.name) == nil
	})
	s.expect(s.write(s.a), nil)
}

// leavesNoOldFile stops some nodes, c among them, and requires that to be clean and prompt.
func (s *scene) leavesNoOldFile(nodes ...*node) {
	began := s.now
	s.shutDown(nodes...)
	s.awaitExit(nodes...)
	s.check(s.now-began < 2*time.Second, "the stop has waited in vain")
	for _, n := range nodes {
		file := s.plainFile(n)
		s.check(file == s.db.tip || n == s.c && file == nil, n.name+" lacks an acknowledged write")
	}
}

// The group has removed c, and all stop before its leader has told it so.
func TestStopDuringAMoveLeavesNoOldFile(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.writeAfterRemoving()
		for _, n := range s.nodes {
			n.call(func(p *process) { p.engine.Leave() })
		}
		s.run(20 * time.Millisecond) // for each to hear that the others leave, and little more
		s.leavesNoOldFile(s.a, s.b, s.c, s.d)
	})
}

// The leader that removed c has not reached it, and its successor knows of nobody to tell.
func TestStopOfARemovedReplicaAsksItsGroup(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.link(s.a, s.c).drops = containing("Removed")
		s.writeAfterRemoving()
		s.transfer(s.a, s.b)
		s.leavesNoOldFile(s.c)
		s.link(s.a, s.c).drops = nil
	})
}

// c has been sent no entry since the move began, and takes itself for a voter.
func TestStopTellsAReplicaThatHasMissedItsWholeMove(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.link(s.a, s.c).drops = containing("Msg", "Removed")
		s.writeAfterRemoving()
		s.terminate(s.a, s.b, s.c, s.d)
		s.link(s.a, s.c).drops = containing("Msg")
		s.leavesNoOldFile(s.a, s.b, s.c, s.d)
		s.link(s.a, s.c).drops = nil
	})
}

func TestStopOfAReplicaThatNeverHearsOfItsRemovalIsNotClean(t *testing.T) {
	for _, missed := range []string{"nothing else", "Msg"} {
		perform(t, func(s *scene) {
			s.awaitSilence()
			for _, n := range []*node{s.a, s.b, s.d} {
				s.link(n, s.c).drops = containing("Removed", missed)
			}
			s.writeAfterRemoving()
			if missed == "Msg" {
				s.terminate(s.a, s.c) // only the leader knows, and says so as it stops
				s.shutDown(s.a)
			}
			s.expectUnfinished(s.c)
			for _, n := range s.nodes {
				s.link(n, s.c).drops = nil
			}
		})
	}
}
