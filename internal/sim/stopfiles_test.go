package sim

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// stopTruthfully stops a node. If it calls its files complete, they must be.
func (s *scene) stopTruthfully(n *node) {
	engine := n.process.engine
	s.shutDown(n)
	s.until("the stop", func() bool { return n.process == nil })
	if engine.Unfinished() == nil {
		n.inspectFile(s.db, true)
	}
}

func TestStopWhileACopyIsInstalledLeavesNoOldFile(t *testing.T) {
	perform(t, func(s *scene) {
		s.c.crash(false)
		s.turnLogOver(s.db)
		s.c.boot()
		s.c.diskDelay = 80 * time.Millisecond
		s.until("a copy", func() bool {
			return slices.ContainsFunc(s.c.files(s.db.dir()), func(name string) bool {
				return strings.HasSuffix(name, "/staged") || strings.Contains(name, "/repair")
			})
		})
		before := s.status(s.c).Applied
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.until("its installation", func() bool { return s.status(s.c).Applied > before })
		s.stopTruthfully(s.c)
		s.c.diskDelay = 0
	})
}

func TestStopBesideAReplacedFileIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.shutDown(s.c)
		s.awaitStop(s.c)
		s.turnLogOver(s.db)
		old := s.c.files(s.db.dir())[0]
		s.c.failure = &failure{[]disk.Op{disk.OpRemove}, old[:strings.LastIndex(old, "/")], syscall.EACCES}
		s.c.boot()
		s.awaitLevel(s.db)
		s.expectUnfinished(s.c)
		s.c.boot() // and now it is the start that finds it
		s.awaitLevel(s.db)
		s.expectUnfinished(s.c)
		s.c.failure = nil
	})
}

// stopCTwice returns c's disk after the first stop, which lacks a write. c may then be given old files.
func (s *scene) stopCTwice() (old *disk.Mem) {
	for range 2 {
		old = s.c.disk.Clone()
		if s.c.process == nil {
			s.c.boot()
		}
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.awaitLevel(s.db)
		s.shutDown(s.c)
		s.awaitStop(s.c)
	}
	s.db.rotten[s.c.index] = true
	s.lose(s.c, s.db)
	return old
}

// putFileBack gives c an older name.db, at the size of the present one.
func (s *scene) putFileBack(old *disk.Mem) {
	for _, name := range s.c.files(s.db.dir()) {
		if earlier, err := disk.ReadFile(old, name); err == nil && strings.HasSuffix(name, ".db") {
			content, err := disk.ReadFile(s.c.disk, name)
			clear(content)
			copy(content, earlier)
			s.expect(errors.Join(err, disk.WriteFile(s.c.disk, name, content)), nil)
		}
	}
}

// expectNoOldFile stops c, which must not leave that file under its name and call the stop clean.
func (s *scene) expectNoOldFile() { s.expectNoOldFileAt(s.c) }

func (s *scene) expectNoOldFileAt(nodes ...*node) {
	engines := map[*node]*multiraft.Engine{}
	for _, n := range nodes {
		engines[n] = n.process.engine
	}
	s.shutDown(nodes...)
	for _, n := range nodes {
		s.until("the stop", func() bool { return n.process == nil })
		named := slices.ContainsFunc(n.files(s.db.dir()), func(name string) bool { return strings.HasSuffix(name, ".db") })
		s.check(engines[n].Unfinished() != nil || !named || s.plainFile(n) == s.db.tip, "the stop is clean, and the file lacks a write")
	}
}

func TestStopBesideAFileThatWasPutBackAlone(t *testing.T) {
	for _, life := range []time.Duration{0, 10 * time.Second} {
		perform(t, func(s *scene) {
			s.putFileBack(s.stopCTwice())
			s.c.boot()
			s.run(life)
			s.expectNoOldFile()
		})
	}
}

func TestStopBesideAFileThatWasPutBackUnderARunningNode(t *testing.T) {
	perform(t, func(s *scene) {
		old := s.stopCTwice()
		s.c.boot()
		s.run(10 * time.Second)
		s.putFileBack(old)
		s.expectNoOldFile()
	})
}

func TestStopBesideAFileThatWasPutBackBeforeItsManifestWasCopied(t *testing.T) {
	perform(t, func(s *scene) {
		s.putFileBack(s.stopCTwice())
		for _, name := range s.c.files(s.db.dir()) {
			if !strings.HasSuffix(name, ".db") {
				content, err := disk.ReadFile(s.c.disk, name)
				s.expect(errors.Join(err, disk.WriteFile(s.c.disk, name, content)), nil)
			}
		}
		s.c.boot()
		s.run(10 * time.Second)
		s.expectNoOldFile()
	})
}

func TestStopThatFindsAFileDamagedIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		old := s.stopCTwice()
		s.c.boot()
		s.run(10 * time.Second)
		s.putFileBack(old)
		s.stopTruthfully(s.c)
	})
}

// stopCTwiceAndLull is stopCTwice, after which c runs with its replica dormant.
func (s *scene) stopCTwiceAndLull() (old *disk.Mem) {
	old = s.stopCTwice()
	s.limits.Loaded = -1
	s.c.boot()
	s.run(time.Minute)
	s.check(s.c.stats().Dormant > 0, "the replica is still loaded")
	return old
}

func TestStopBesideADormantFileThatWasPutBack(t *testing.T) {
	perform(t, func(s *scene) {
		s.putFileBack(s.stopCTwiceAndLull())
		s.stopTruthfully(s.c)
	})
}

func TestStopBesideADormantFileThatWasOnlyTouchedIsClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.stopCTwiceAndLull()
		s.putFileBack(s.c.disk.Clone())
		s.shutDown(s.c)
		s.awaitStop(s.c)
	})
}

func TestStopBesideAFileThatWasPutBackLeavesNoOldFile(t *testing.T) {
	for _, life := range []time.Duration{0, 10 * time.Second} {
		perform(t, func(s *scene) {
			s.exchange(s.c, datadir.Replicas, s.stopCTwice())
			s.c.boot()
			s.run(life)
			s.stopTruthfully(s.c)
		})
	}
}

// The others go on, so c's file lacks their later writes however long it waits.
func TestStopIsCleanThoughAWriteAfterTheSignalIsSlowToCommit(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.awaitSilence()
		before := s.db.tip
		s.terminate(s.c)
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = containing("MsgAppResp"), containing("MsgAppResp")
		last := s.status(s.c).LastIndex
		s.grow(s.a, s.db, 10)
		s.until("c to log it", func() bool { return s.status(s.c).LastIndex > last })
		s.shutDown(s.c)
		s.awaitExit(s.c)
		s.check(s.plainFile(s.c) == before, "c's file lacks a write from before the signal")
		s.link(s.b, s.a).drops, s.link(s.c, s.a).drops = nil, nil
	})
}

// The database goes through any moves while c is away, and others that it leaves may not have heard either.
// c is stopped at any moment after its return.
func TestStopSoonAfterAReturnLeavesNoOldFile(t *testing.T) {
	inParallel(t)
	for seed := range *histories {
		s := cell(seed, 7, false)
		s.limits.Loaded = pick(s.rng, 0, -1)
		err := s.enact(func(s *scene) {
			s.run(pick(s.rng, 0, time.Minute))
			away := []*node{s.c}
			for range 1 + s.rng.IntN(2) {
				if n := away[len(away)-1]; s.oneIn(2) {
					n.crash(s.oneIn(2))
				} else {
					s.cut(n, s.nodes...)
				}
				homes := slices.DeleteFunc(s.someNodes(7), func(n *node) bool { return slices.Contains(away, n) })[:3]
				s.insist("it does not move", func() { s.place(s.db, homes) }, func() bool {
					return s.placed(s.db) && slices.Contains(s.latestConfig(s.db).Want, homes[0].name) &&
						!slices.ContainsFunc(away, func(n *node) bool { return slices.Contains(s.latestConfig(s.db).Want, n.name) })
				})
				s.awaitWrite(s.db)
				s.run(pick(s.rng, 0, 10*time.Second))
				away = append(away, homes[0])
			}
			for _, n := range away {
				s.mend(n, s.nodes...)
				n.boot()
			}
			s.run(pick(s.rng, 0, s.around(50*time.Millisecond), s.around(time.Second)))
			if s.oneIn(2) {
				s.terminate(s.c)
			}
			s.expectNoOldFile()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
