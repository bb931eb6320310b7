package files_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

func TestFaultyFileComesBackWithAllThatCameMeanwhile(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EMFILE, syscall.EACCES} {
		for _, restart := range []bool{false, true} {
			s := newScene(t)
			s.write()
			s.Fail(group1, cause)
			s.await("faulty")
			s.write()
			if s.Run(time.Minute); len(s.Loop.Failures()) != 1 {
				t.Errorf("%v is shown as %q", cause, s.Loop.Failures())
			}
			if s.Fail(group1, nil); restart {
				s.restart(s.Disk.Synced())
			}
			s.wantLevel()
			s.awaitCheckpoint()
		}
	}
}

// The fault may come at any call of a checkpoint, and leave any part of it done.
func TestFaultAtEveryCallLosesNothing(t *testing.T) {
	for first, hit := 0, true; hit; first++ {
		s, calls := newScene(t), 0
		s.r.Commit(s.h.Write(6 * block))
		s.Disk.SetFault(func(op disk.Op, path string) error {
			if strings.HasPrefix(path, group1) && op != disk.OpSync && op != disk.OpSyncDir {
				if calls++; calls > first {
					return syscall.EIO
				}
			}
			return nil
		})
		s.Run(20 * time.Second)
		hit = calls > first
		s.Fail(group1, nil)
		s.write()
		s.awaitCheckpoint()
		s.restart(s.Disk.Synced())
		s.wantLevel()
	}
}

func TestWhatAReaderMeetsIsActedOn(t *testing.T) {
	for _, state := range []string{"faulty", "damaged"} {
		s := newScene(t)
		if state == "faulty" {
			s.Fail(group1, syscall.EIO)
		} else {
			s.rot()
		}
		if _, err := s.r.Read(); err == nil {
			t.Fatalf("a %s file is read", state)
		}
		s.await(state)
	}
}

func TestFullDiskIsNoFaultOfTheFile(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Fail(group1, syscall.ENOSPC)
	if s.Run(time.Minute); s.r.OutOfUse {
		t.Error(s.r.File())
	}
}

func TestMissingFileIsUsedAgainWhenItReturns(t *testing.T) {
	s := newScene(t)
	s.write()
	s.shutDown()
	s.Check(s.Disk.Rename(datadir.Replicas, "elsewhere"))
	s.restart(s.Disk)
	if s.Run(time.Minute); !s.r.OutOfUse || len(s.paths(group1, "")) > 0 {
		t.Fatalf("%v; it has made %v", s.r.File(), s.paths(group1, ""))
	}
	s.Check(s.Disk.Rename("elsewhere", datadir.Replicas))
	s.wantLevel()
}

func TestDamagedFileIsKeptUnderAnotherNameUntilItIsReplaced(t *testing.T) {
	s := newScene(t)
	s.reach("damaged")
	s.Round()
	s.restart(s.Disk.Synced())
	if s.Run(time.Minute); s.r.File().State() != "damaged" || len(s.paths(group1, ".db.damaged")) != 1 {
		t.Fatalf("%v in %v", s.r.File(), s.paths(group1, ""))
	}
	s.Install(s.r, s.h)
	if s.wantLevel(); len(s.paths(group1, ".db.damaged")) != 0 {
		t.Error(s.paths(group1, ""))
	}
}

// An unusable file's entries may be the last copy. They go only if the log needs their room, and a
// replica with a sound file has written since. Otherwise they are spilled.
func TestWhenAnUnusableFileLetsGo(t *testing.T) {
	elect := func(s *scene) { s.r.Commit(s.h.Elect()) }
	for _, c := range []struct {
		about      string
		role       files.Role
		next, then func(*scene)
		letsGo     bool
	}{
		{"nothing is written", files.Follower, func(*scene) {}, (*scene).fill, false},
		{"only a leader is elected", files.Follower, elect, (*scene).fill, false},
		{"its own write commits", files.Leader, (*scene).write, (*scene).fill, false},
		{"the log has room", files.Follower, (*scene).write, func(s *scene) { s.Run(time.Minute) }, false},
		{"the node stops", files.Follower, (*scene).write, (*scene).shutDown, false},
		{"its leader writes", files.Follower, (*scene).write, (*scene).fill, true},
		{"its successor writes", files.Leader, func(s *scene) { elect(s); s.write() }, (*scene).fill, true},
	} {
		for _, state := range []string{"faulty", "damaged"} {
			t.Run(state+" and "+c.about, func(t *testing.T) {
				s := newScene(t)
				s.r.Acts = c.role
				s.reach(state)
				c.next(s)
				s.r.File().KeptElsewhere(s.h.Last)
				c.then(s)
				s.restart(s.Disk.Synced())
				s.Round()
				log := s.r.Log()
				switch {
				case (log.Base() > 1) != c.letsGo || log.Last() != s.h.Last:
					t.Errorf("it has the entries from %d to %d", log.Base()+1, log.Last())
				case c.letsGo && (s.r.File().State() != "damaged" || len(s.paths(group1, ".db.damaged")) != 1):
					t.Errorf("a file that can never be level must be kept as damaged: %v", s.r.File())
				case !c.letsGo && state == "faulty":
					s.wantLevel()
				}
			})
		}
	}
}

// An entry that was made before the file failed says nothing about any file since.
func TestEarlierEntryThatCommitsLateSupersedesNothing(t *testing.T) {
	// In the last two it led, and a crash took its own entry after the others had been sent it. Then
	// it may have voted for another, and crashed again.
	for _, hard := range []raftlog.State{{}, {Term: 1, Vote: 1}, {Term: 2, Vote: 2}} {
		s := newScene(t)
		s.write()
		late := s.h.Write(100)
		if log := s.r.Log(); hard.Term > 0 {
			hard.Commit = log.Commit()
			log.SetHard(hard)
			log.SaveState()
		} else {
			log.Save([]*pb.Entry{late}, false)
		}
		s.Round()
		s.restart(s.Disk.Synced())
		s.Fail(group1, syscall.EIO)
		s.await("faulty")
		s.r.Commit(late)
		s.r.File().KeptElsewhere(late.GetIndex())
		s.fill()
		s.Fail(group1, nil)
		s.wantLevel()
	}
}

func TestPanicInAJobEndsOneReplicaAndKeepsItsEntries(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpWrite && strings.HasPrefix(path, group1) {
			panic("a bug")
		}
		return nil
	})
	s.Until("it has panicked", func() bool { return s.r.Bug != nil })
	s.fill()
	s.restart(s.Disk.Synced())
	s.wantLevel()
}

func TestRottenEntryIsTheLogsDamageAndNotTheFiles(t *testing.T) {
	s := newScene(t)
	s.reach("recovering")
	for _, segment := range s.paths(datadir.Log, "") {
		f, err := s.Disk.Open(segment, disk.Existing)
		s.Check(err)
		s.Check(f.Truncate(0))
	}
	if s.Round(); s.LogDamage == nil || s.r.OutOfUse {
		t.Errorf("the log: %v; the file: %v", s.LogDamage, s.r.File())
	}
}

func TestAQuietFileThatIsGoneIsNoticedAfterAStart(t *testing.T) {
	for _, suffix := range []string{".db", "hashes"} {
		s := newScene(t)
		s.write()
		s.awaitCheckpoint()
		s.shutDown()
		s.Check(s.Disk.RemoveAll(s.paths(group1, suffix)[0]))
		s.restart(s.Disk.Clone())
		s.await("faulty")
	}
}

func TestReadsThatWorkDoNotHideCheckpointsThatFail(t *testing.T) {
	s := newScene(t)
	s.Busy = true
	s.write()
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpWrite && strings.HasPrefix(path, group1) {
			return syscall.EIO
		}
		return nil
	})
	s.Until("a checkpoint has failed", func() bool { return len(s.Loop.Failures()) > 0 })
	for range 3 {
		s.write()
		s.Run(3 * time.Second) // too short to count as idle
	}
	if !s.r.File().Unusable() {
		t.Error(s.r.File())
	}
}

func TestAStopCountsTheFilesThatItCouldNotWrite(t *testing.T) {
	for want, err := range []error{nil, syscall.ENOENT} {
		s := newScene(t)
		s.write()
		s.Fail(group1, err)
		if s.shutDown(); s.Files.Unwritable() != want {
			t.Errorf("with %v: %v", err, s.r.File())
		}
	}
}

// A pass over so many files takes longer than the pause before a job is tried again.
func TestAStopOnAFullDiskEnds(t *testing.T) {
	const count = 3000
	s := newScene(t)
	var replicas []*filestest.Replica
	for group := range uint64(count) {
		replicas = append(replicas, s.Found(group+2, filestest.NewHistory(4096)))
	}
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpWrite && strings.HasPrefix(path, datadir.Replicas) {
			return syscall.ENOSPC
		}
		return nil
	})
	for _, r := range replicas {
		r.Commit(filestest.NewHistory(4096).Write(10))
	}
	if s.shutDown(); s.Files.Unwritable() != count {
		t.Errorf("%d files are unwritten", s.Files.Unwritable())
	}
}
