package files_test

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

const block = 4096

// group1 begins the path of each of that group's directories.
var group1, _, _ = strings.Cut(datadir.Replica(1, 1, 0), "-")

// scene is a node whose replica of group 1 has a file of four blocks.
type scene struct {
	*filestest.Node
	h *filestest.History
	r *filestest.Replica
}

func newScene(t *testing.T) *scene {
	s := &scene{Node: filestest.New(t), h: filestest.NewHistory(4 * block)}
	s.r = s.Found(1, s.h)
	return s
}

func (s *scene) write() { s.r.Commit(s.h.Write(100)) }

func (s *scene) restart(mem *disk.Mem) {
	s.Node = filestest.Open(s.T, mem)
	s.r = s.Replicas[1]
}

func (s *scene) await(state string) {
	s.T.Helper()
	s.Until("it is "+state, func() bool { return s.r.File().State() == state })
}

func (s *scene) awaitCheckpoint() {
	s.T.Helper()
	s.Until("all is checkpointed", func() bool { return s.r.Log().Base() == s.h.Last })
	s.Round()
}

func (s *scene) wantLevel() {
	s.T.Helper()
	s.WantContent(s.r, s.h.Content())
}

// paths returns those of the files that have a prefix and a suffix.
func (s *scene) paths(prefix, suffix string) []string {
	return slices.DeleteFunc(s.Disk.Files(), func(path string) bool {
		return !strings.HasPrefix(path, prefix) || !strings.HasSuffix(path, suffix)
	})
}

// rot damages a block that the writes touch, and do not overwrite.
func (s *scene) rot() { s.Check(s.Disk.FlipBit(s.paths(group1, ".db")[0], 8*2000)) }

// fill has another group write the log over twice.
func (s *scene) fill() {
	s.T.Helper()
	h := filestest.NewHistory(block)
	other := s.Found(uint64(len(s.Replicas)+10), h)
	for written := int64(0); written < 2*s.Log.Capacity(); written += 4 * block {
		other.Commit(h.Write(4 * block))
		if s.Round(); s.Log.Overloaded() {
			s.T.Fatalf("the log is full, and group 1 has %v", s.r.File())
		}
	}
}

func (s *scene) shutDown() {
	s.T.Helper()
	s.Loop.Drain()
	s.Files.Drain()
	s.Until("the node has drained", s.Round)
}

// crashes runs work, and restarts a node from each disk that a kill or a power loss could leave
// before any of its changes. reached says how far the work had come by then.
func (s *scene) crashes(work func(), reached func() uint64, check func(after *scene, reached uint64)) {
	type crash struct {
		mem     *disk.Mem
		reached uint64
	}
	var all []crash
	note := func(op disk.Op, _ string) error {
		if op != disk.OpRead && op != disk.OpList {
			mems := []*disk.Mem{s.Disk.Clone(), s.Disk.Synced(), s.Disk.Clone(), s.Disk.Clone()}
			for i, mem := range mems {
				if all = append(all, crash{mem, reached()}); i >= 2 {
					mem.PowerLoss()
				}
			}
		}
		return nil
	}
	s.Disk.SetFault(note)
	work()
	_ = note(disk.OpSync, "")
	for _, c := range all {
		after := &scene{Node: s.Node, h: s.h}
		after.restart(c.mem)
		check(after, c.reached)
	}
}

// reach leads a new scene's file to a state.
func (s *scene) reach(state string) {
	s.T.Helper()
	switch state {
	case "recovering":
		s.write()
		s.Round()
		s.restart(s.Disk.Synced())
	case "faulty", "probing":
		s.write()
		s.Fail(group1, syscall.EIO)
		if s.await("faulty"); state == "probing" {
			s.Fail(group1, nil)
		}
	case "damaged":
		s.rot()
		s.write()
	}
	s.await(state)
}

func TestEachTransition(t *testing.T) {
	for _, transition := range files.Transitions() {
		from, to := transition[0], transition[1]
		t.Run(from+" to "+to, func(t *testing.T) {
			s := newScene(t)
			s.reach(from)
			switch s.Fail(group1, nil); to {
			case "faulty":
				s.Fail(group1, syscall.EIO)
				s.write()
			case "damaged":
				s.rot()
				if s.write(); from == "faulty" {
					s.r.BeingReplaced = true
					s.r.File().KeptElsewhere(s.h.Last)
					s.fill()
				} else if from != "sound" {
					// Replay reads no block, but the hashes must be in order.
					s.Check(disk.WriteFile(s.Disk, s.paths(group1, "hashes")[0], make([]byte, block)))
				}
			case "obsolete":
				s.r.Acts = files.Ended
				s.r.File().Destroy(func() {})
			}
			if from == to {
				s.Run(time.Minute)
			}
			s.Until("it has changed", func() bool { return s.r.File().State() != from || from == to })
			unusable := to == "probing" || to == "faulty" || to == "damaged"
			if got := s.r.File().State(); got != to || s.r.Bug != nil {
				t.Fatalf("it is %s; panic: %v", got, s.r.Bug)
			} else if to != "obsolete" && (s.r.OutOfUse != unusable || s.r.File().Readable(0) == unusable) {
				t.Errorf("its owner takes it for unusable: %v", s.r.OutOfUse)
			} else if to == "sound" {
				s.wantLevel()
			}
		})
	}
}

func TestIdleFileIsCheckpointedAndLaterFolded(t *testing.T) {
	s := newScene(t)
	s.write()
	s.awaitCheckpoint()
	if s.Run(10 * time.Minute); len(s.Files.Dirty()) > 0 || len(s.paths(group1, "hot")) != 1 {
		t.Errorf("after a pause: %v", s.r.File())
	}
	s.restart(s.Disk.Synced())
	s.Run(time.Hour)
	content, err := disk.ReadFile(s.Disk.Synced(), s.paths(group1, ".db")[0])
	if err != nil || !bytes.Equal(content, s.h.Content()) || len(s.Files.Dirty()) > 0 || s.Files.Pending() != 0 {
		t.Errorf("%v; %v", err, s.r.File())
	}
}

func TestFileNeverRunsAheadOfTheLog(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Round()
	before := s.h.Last
	s.Fail(datadir.Log, syscall.ENOSPC)
	s.write()
	s.Run(time.Minute)
	if at, err := pages.Checkpointed(s.Disk, path.Dir(s.paths(group1, ".db")[0]), pages.Position{}); err != nil || at.Index != before {
		t.Error("the file has an entry that a restart would not know")
	}
}

func TestNoCheckpointFallsInsideAUnit(t *testing.T) {
	s := newScene(t)
	s.write()
	whole := s.h.Last
	unit := s.h.WriteIn(3, block)
	s.r.Commit(unit[:2]...)
	if s.Run(time.Minute); s.r.Log().Base() != whole || !s.r.File().AwaitsUnit() {
		t.Fatalf("base %d; %v", s.r.Log().Base(), s.r.File())
	}
	s.restart(s.Disk.Synced())
	s.r.Commit(unit[2])
	s.wantLevel()
}

func TestCrashLosesNoDurableCommit(t *testing.T) {
	s := newScene(t)
	versions := map[uint64][]byte{1: s.h.Content()}
	s.crashes(func() {
		for i := range 4 {
			s.r.Commit(s.h.Write((3 + i) * block))
			if versions[s.h.Last] = s.h.Content(); i%2 == 1 {
				s.awaitCheckpoint()
			}
			s.Round()
		}
	}, s.r.Log().DurableCommit, func(after *scene, durable uint64) {
		commit := after.r.Log().Commit()
		if commit < durable {
			t.Fatalf("entry %d was durable, and the log ends at %d", durable, commit)
		}
		after.WantContent(after.r, versions[commit])
	})
}

func TestFollowerLeavesInTheLogWhatMemoryCannotHold(t *testing.T) {
	s := newScene(t)
	for range 3 * filestest.Pending / (16 * block) {
		s.r.Commit(s.h.Write(16 * block))
	}
	if s.Files.Pending() > filestest.Pending+17*block || s.Files.Replaying() != 1 {
		t.Errorf("%d bytes are pending", s.Files.Pending())
	}
	s.wantLevel()
}

func TestAwaitedFileDoesNotWaitForATick(t *testing.T) {
	s := newScene(t)
	s.reach("recovering")
	s.r.Wanted = true
	s.r.File().Hurry()
	for range 3 {
		s.Files.Run(false)
		s.Loop.Env.Settle()
	}
	if !s.r.File().Readable(s.h.Last) {
		t.Error(s.r.File())
	}
}

func TestCleanStopLeavesNothingToReplay(t *testing.T) {
	s := newScene(t)
	s.write()
	s.shutDown()
	if s.restart(s.Disk.Synced()); s.r.Log().Base() != s.h.Last || !s.r.File().Readable(s.h.Last) {
		t.Error(s.r.File())
	}
	if content, _ := disk.ReadFile(s.Disk, s.paths(group1, ".db")[0]); !bytes.Equal(content, s.h.Content()) {
		t.Error("the file is not plain")
	}
}

func TestPowerLossDuringAStopLosesNothing(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Round()
	s.crashes(s.shutDown, func() uint64 { return 0 }, func(after *scene, _ uint64) {
		after.wantLevel()
		after.shutDown()
		if content, _ := disk.ReadFile(after.Disk, after.paths(group1, ".db")[0]); !bytes.Equal(content, s.h.Content()) {
			t.Fatalf("the next stop left %v", after.Disk.Files())
		}
	})
}

func TestHotFilesGiveWayOnADiskThatFills(t *testing.T) {
	s := newScene(t)
	s.write()
	s.awaitCheckpoint()
	s.Disk.SetCapacity(s.Disk.Used() + block)
	s.Until("it is folded", func() bool { return len(s.paths(group1, "hot")) == 0 })
	s.wantLevel()
}

func TestFailedSyncStopsTheNodeWithTheBaseUnmoved(t *testing.T) {
	s := newScene(t)
	s.write()
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpSync && strings.HasPrefix(path, group1) {
			return syscall.EIO
		}
		return nil
	})
	if s.Run(time.Minute); !errors.Is(s.Loop.Err(), disk.ErrSync) || s.r.Log().Base() != 1 {
		t.Errorf("stopped by %v, with base %d", s.Loop.Err(), s.r.Log().Base())
	}
}
