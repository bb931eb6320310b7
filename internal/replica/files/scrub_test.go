package files_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

// newSceneToScrub has a file that takes several steps to check, and ends inside a block.
func newSceneToScrub(t *testing.T) (*scene, int64) {
	const size = 2500*block + 512
	s := &scene{Node: filestest.New(t), h: filestest.NewHistory(size)}
	s.r = s.Found(1, s.h)
	return s, size
}

func TestRotThatNobodyReadsIsFound(t *testing.T) {
	for _, c := range []struct {
		suffix string
		at     int64 // from the end, if it is negative
	}{{".db", block}, {".db", 1500 * block}, {".db", -1}, {"hot", -1}, {"hot", 1000}} {
		for _, busy := range []bool{false, true} {
			s, _ := newSceneToScrub(t)
			s.r.Commit(s.h.Scatter(10, 100))
			s.awaitCheckpoint()
			if s.Run(2 * time.Minute); s.r.OutOfUse || len(s.Loop.Failures()) > 0 {
				t.Fatalf("a sound file is %v: %v", s.r.File(), s.Loop.Failures())
			}
			name := s.paths(group1, c.suffix)[0]
			content, err := disk.ReadFile(s.Disk, name)
			s.Check(err)
			s.Check(s.Disk.FlipBit(name, 8*((c.at+int64(len(content)))%int64(len(content)))))
			for i := 0; i < 120 && !s.r.OutOfUse; i++ {
				if s.Run(time.Second); busy {
					s.write()
				}
			}
			if s.r.File().State() != "damaged" {
				t.Errorf("with rot at %v, it is %v", c, s.r.File())
			}
		}
	}
}

func TestABadSectorThatNobodyReadsIsFound(t *testing.T) {
	s := newScene(t)
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRead && strings.HasSuffix(path, ".db") {
			return syscall.EIO
		}
		return nil
	})
	s.Until("it is out of use", func() bool { return s.r.OutOfUse })
}

func TestTheSearchForRotLeavesANodeIdle(t *testing.T) {
	s, size := newSceneToScrub(t)
	s.Run(10 * time.Second)
	open, reads := s.Disk.OpenFiles(), int64(0)
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRead {
			reads++
		} else if op != disk.OpOpen && strings.HasPrefix(path, group1) {
			t.Errorf("%s %s", op, path)
		}
		return nil
	})
	for end := s.Loop.Now() + 10*time.Minute; s.Loop.Now() < end; s.Round() {
		if len(s.Files.Dirty()) > 0 || s.Disk.OpenFiles() != open {
			t.Fatalf("the file is awake: %v", s.r.File())
		}
	}
	if passes := reads * (256 << 10) / size; passes < 5 || passes > 20 {
		t.Errorf("it was read %d times in ten minutes", passes)
	}
}

func TestAFileStaysOutOfUseForAsLongAsItsSectorIsBad(t *testing.T) {
	s := newScene(t)
	s.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRead && strings.HasSuffix(path, ".db") {
			return syscall.EIO
		}
		return nil
	})
	s.Until("it is out of use", func() bool { return s.r.OutOfUse })
	for end := s.Loop.Now() + time.Minute; s.Loop.Now() < end; s.Round() {
		if !s.r.OutOfUse {
			t.Fatalf("it is back: %v", s.r.File())
		}
	}
	s.Disk.SetFault(nil)
	s.wantLevel()
}
