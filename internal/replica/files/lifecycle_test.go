package files_test

import (
	"bytes"
	"errors"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// finish starts something that ends the replica, and waits for it to be done.
func (s *scene) finish(start func(done func()), done *bool) {
	s.T.Helper()
	s.r.Acts = files.Ended
	start(func() { *done = true })
	s.Until("it is done", func() bool { return *done })
	s.Run(time.Second)
}

func (s *scene) setAside(done func()) { s.r.File().SetAside("a reason", func() {}, done) }

// wantSetAside checks that the replica is gone, and that one copy has its file and its entries.
func (s *scene) wantSetAside() {
	s.T.Helper()
	copies, kept := s.Files.Aside.Copies(), s.paths(datadir.SetAside, ".db.damaged")
	if s.r != nil || len(copies) != 1 || len(kept) != 1 || len(s.paths(group1, "")) > 0 ||
		copies[0].Name != "books" || copies[0].Reason != "a reason" {
		s.T.Fatalf("copies %+v in %v", copies, s.Disk.Files())
	}
	streams, err := raftlog.Inspect(s.Disk, path.Join(kept[0], "../../..", datadir.Log))
	if err != nil || len(streams) != 1 || streams[0].State().Commit != s.h.Last || streams[0].Last() != s.h.Last {
		s.T.Fatalf("its entries are not kept: %v", err)
	}
}

func TestCrashInAnInstallLeavesTheOldFileOrTheNew(t *testing.T) {
	s := newScene(t)
	old, done := s.h.Content(), false
	s.h.Write(5 * block)
	s.crashes(func() {
		s.Install(s.r, s.h)
		done = true
		s.Run(time.Second)
	}, func() uint64 { return codec.Bit(done) }, func(after *scene, done uint64) {
		if done == 1 || after.r.Log().Base() > 1 {
			after.wantLevel()
		} else {
			after.WantContent(after.r, old)
		}
		if dirs, _ := after.Disk.List(datadir.Replicas); len(dirs) != 1 || len(after.Files.Aside.Copies()) > 0 {
			t.Fatalf("the other is left in %v", after.Disk.Files())
		}
	})
}

func TestCrashInADestructionLeavesAllOrNothing(t *testing.T) {
	s, done := newScene(t), false
	s.crashes(func() { s.finish(s.r.File().Destroy, &done) },
		func() uint64 { return codec.Bit(done) }, func(after *scene, done uint64) {
			if after.r != nil && done == 0 {
				after.wantLevel()
			} else if after.r != nil || len(after.paths(datadir.Replicas, ""))+len(after.Files.Aside.Copies()) > 0 {
				t.Fatalf("left: %v", after.Disk.Files())
			}
		})
}

func TestFailedDeletionIsTriedAgain(t *testing.T) {
	s := newScene(t)
	s.Fail(group1, syscall.EIO)
	s.finish(s.r.File().Destroy, new(bool))
	s.Fail(group1, nil)
	s.Until("it is gone", func() bool { return len(s.paths(group1, "")) == 0 })
}

func TestCrashWhileSettingAsideLeavesTheReplicaOrTheCopy(t *testing.T) {
	s, done := newScene(t), false
	s.write()
	s.Round()
	s.crashes(func() { s.finish(s.setAside, &done) },
		func() uint64 { return codec.Bit(done) }, func(after *scene, done uint64) {
			if after.r == nil || done == 1 {
				after.wantSetAside()
			} else if after.wantLevel(); len(after.paths(datadir.SetAside, "")) > 0 {
				t.Fatalf("it is in two places: %v", after.Disk.Files())
			}
		})
}

func TestSettingAsideOutlivesAFailureAtEveryCall(t *testing.T) {
	for failing, calls := 0, 1; calls > failing; failing++ {
		s := newScene(t)
		s.write()
		calls = 0
		s.Disk.SetFault(func(op disk.Op, path string) error {
			if op != disk.OpSync && !strings.HasPrefix(path, datadir.Log) {
				if calls++; calls == failing+1 {
					return syscall.EMFILE
				}
			}
			return nil
		})
		s.finish(s.setAside, new(bool))
		if copies := s.Files.Aside.Copies(); len(copies) != 1 {
			t.Fatalf("after a failure at call %d: %+v", failing, copies)
		}
		s.restart(s.Disk.Synced())
		s.wantSetAside()
	}
}

func TestReplicaThatCannotBeSetAsideDoesNotHoldTheLog(t *testing.T) {
	s, done := newScene(t), false
	s.write()
	s.Fail(datadir.SetAside, syscall.EIO)
	s.r.Acts = files.Ended
	s.setAside(func() { done = true })
	s.fill()
	s.Fail(datadir.SetAside, nil)
	s.Until("it is done", func() bool { return done })
	s.restart(s.Disk.Synced())
	s.wantSetAside()
}

func TestCopyIsPurgedOnlyWithProof(t *testing.T) {
	voter, learner := []membership.Member{{Replica: 5}}, []membership.Member{{Replica: 5, Learner: true}}
	for _, c := range []struct {
		about   string
		group   uint64
		members []membership.Member
		rescue  membership.Rescue
		purged  bool
	}{
		{"another group's word", 2, voter, membership.Rescue{}, false},
		{"still a member", 1, []membership.Member{{Replica: 1}}, membership.Rescue{}, false},
		{"its successor still learns", 1, learner, membership.Rescue{}, false},
		{"dropped by a rescue", 1, voter, membership.Rescue{Below: 6, Survivor: 5}, false},
		{"replaced", 1, voter, membership.Rescue{}, true},
	} {
		s := newScene(t)
		s.finish(s.setAside, new(bool))
		s.Files.Aside.PurgeReplaced(c.group,
			&membership.Config{Members: c.members, Want: []string{"a"}, NextReplica: 6, Rescue: c.rescue})
		s.Run(time.Second)
		if (len(s.Files.Aside.Copies()) == 0) != c.purged || (len(s.paths(datadir.SetAside, "")) == 0) != c.purged {
			t.Errorf("%s: %+v in %v", c.about, s.Files.Aside.Copies(), s.Disk.Files())
		}
	}
}

// Until the log has let go of a replica, a restart would want its copy back.
func TestPurgeWaitsForTheLog(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Round()
	var results []error
	s.crashes(func() {
		s.finish(func(done func()) {
			s.r.File().SetAside("a reason", func() {
				for range 2 {
					s.Files.Aside.Purge(s.Files.Aside.Copies()[0].ID, func(err error) { results = append(results, err) })
				}
			}, done)
		}, new(bool))
	}, func() uint64 { return 0 }, func(after *scene, _ uint64) {
		if after.r != nil {
			after.wantLevel()
		}
	})
	if len(results) != 2 || results[0] != nil || !errors.Is(results[1], files.ErrNoCopy) {
		t.Errorf("two purges of one copy: %v", results)
	}
}

func TestFileThatTheLogDoesNotKnowWaitsForTheRightLog(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Round()
	s.Check(s.Disk.Rename(datadir.Log, "elsewhere"))
	if s.restart(s.Disk); len(s.Files.Aside.Copies()) != 1 {
		t.Fatal(s.Disk.Files())
	}
	s.Check(s.Disk.RemoveAll(datadir.Log))
	s.Check(s.Disk.Rename("elsewhere", datadir.Log))
	s.restart(s.Disk)
	s.wantLevel()
}

func TestAQueryOutlastsItsFile(t *testing.T) {
	for _, fate := range []string{"replaced by a copy", "destroyed"} {
		s := newScene(t)
		want, query := s.h.Content(), s.r.File().PinForQuery()
		got := make([]byte, len(want))
		_, err := query.ReadAt(got[:1], 0)
		s.Check(err)
		if s.h.Write(5 * block); fate == "destroyed" {
			s.finish(s.r.File().Destroy, new(bool))
		} else {
			s.Install(s.r, s.h)
			s.Run(time.Second)
			s.wantLevel()
		}
		if _, err := query.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
			t.Errorf("once its file is %s, it shows other bytes, or fails: %v", fate, err)
		}
		query.Close()
	}
}
