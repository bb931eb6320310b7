package files_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

func newLargeScene(t *testing.T, blocks int) *scene {
	s := &scene{Node: filestest.New(t), h: filestest.NewHistory(blocks * block)}
	s.r = s.Found(1, s.h)
	return s
}

// wantPlainOrCounted checks what a node's exit code rests on.
func (s *scene) wantPlainOrCounted() {
	s.T.Helper()
	content, _ := disk.ReadFile(s.Disk, s.paths(group1, ".db")[0])
	if !bytes.Equal(content, s.h.Content()) && s.Files.Unwritable() == 0 {
		s.T.Fatalf("the node would exit 0, and has left %v: %v", s.paths(group1, ""), s.r.File())
	}
}

// The disk has room for the next write, but not for a second copy of the hot file.
func TestAHotFileThatTheLogMissedGivesWay(t *testing.T) {
	for _, logKnows := range []bool{true, false} {
		s := newLargeScene(t, 120)
		var crashed *disk.Mem
		s.r.Commit(s.h.Scatter(120, 8))
		s.Disk.SetFault(func(op disk.Op, path string) error {
			if op == disk.OpSyncDir && strings.HasPrefix(path, group1) && crashed == nil {
				crashed = s.Disk.Clone()
			}
			return nil
		})
		if s.awaitCheckpoint(); logKnows {
			crashed = s.Disk.Clone()
		}
		s.restart(crashed)
		s.Disk.SetCapacity(s.Disk.Used() + 40*block)
		s.write()
		if s.Run(2 * time.Hour); s.r.Log().Base() != s.h.Last {
			t.Errorf("the log knew of the hot file: %v; after two hours: %v; %v", logKnows, s.r.File(), s.paths(group1, ""))
		}
	}
}

func TestAHotFileGivesWayToAReplay(t *testing.T) {
	s := newLargeScene(t, 240)
	s.r.Commit(s.h.Scatter(240, 8))
	s.awaitCheckpoint()
	// These are logged, and the node is killed before their checkpoint.
	s.Fail(group1, syscall.ENOSPC)
	for range 8 {
		s.r.Commit(s.h.Write(10 * block))
		s.Round()
	}
	crashed := s.Disk.Clone()
	crashed.SetCapacity(crashed.Used() + 80*block)
	s.restart(crashed)
	s.r.Wanted = true
	s.r.File().Hurry()
	if s.Run(2 * time.Hour); !s.r.File().Readable(s.h.Last) {
		t.Fatalf("after two hours it cannot be read: %v", s.r.File())
	}
}

func TestAHotFileGivesWayToAProbe(t *testing.T) {
	s := newLargeScene(t, 120)
	s.r.Commit(s.h.Scatter(120, 8))
	s.awaitCheckpoint()
	s.write()
	s.Fail(group1, syscall.EMFILE)
	s.await("faulty")
	s.Disk.SetCapacity(s.Disk.Used() + 40*block)
	s.Fail(group1, nil)
	if s.Run(2 * time.Hour); !s.r.File().Readable(s.h.Last) {
		t.Fatalf("after two hours it cannot be read: %v", s.r.File())
	}
}

func TestAStopCountsASlowFoldThatFailed(t *testing.T) {
	for _, why := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(why.Error(), func(t *testing.T) {
			s := newScene(t)
			s.write()
			s.awaitCheckpoint()
			s.Disk.SetFault(func(op disk.Op, path string) error {
				if op != disk.OpWrite || !strings.HasSuffix(path, ".db") {
					return nil
				}
				s.Loop.Pass(5 * time.Second)
				return why
			})
			s.shutDown()
			s.wantPlainOrCounted()
		})
	}
}

func TestAStopFoldsWhatASnapshotHasJustHeldBack(t *testing.T) {
	s := newScene(t)
	snapshot, _ := s.r.File().Pin()
	defer snapshot.Close()
	s.write()
	s.awaitCheckpoint()
	// A disk that is short of room has a fold tried every second. One is under way when the stop begins.
	s.Disk.SetCapacity(s.Disk.Used() + block)
	stopping := false
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRemove && strings.HasPrefix(path, group1) && !stopping {
			stopping = true
			s.Disk.SetCapacity(1 << 40)
			s.Loop.Drain()
			s.Files.Drain()
		}
		return nil
	})
	s.Until("the node has drained", s.Round)
	s.wantPlainOrCounted()
}

func TestAStopCountsTheFileOfAReplicaThatHitABug(t *testing.T) {
	s := newScene(t)
	s.write()
	s.awaitCheckpoint()
	s.r.Acts = files.Ended
	s.r.File().Abandon()
	s.shutDown()
	s.wantPlainOrCounted()
}

func TestACheckpointWithoutRoomDoesNotHoldTheLog(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Fail(group1, syscall.ENOSPC)
	s.fill()
}

// Once the log is full nobody else has anything to checkpoint, so that must not be waited for.
func TestACheckpointWithoutRoomLetsGoOfAFullLog(t *testing.T) {
	s := newScene(t)
	s.Fail(group1, syscall.ENOSPC)
	for written := int64(0); written < s.Log.Capacity() && !s.Log.Overloaded(); written += 4 * block {
		s.r.Commit(s.h.Write(4 * block))
		s.Round()
	}
	s.Until("the log takes writes again", func() bool { return !s.Log.Overloaded() })
	s.Fail(group1, nil)
	s.awaitCheckpoint()
	s.wantLevel()
}
