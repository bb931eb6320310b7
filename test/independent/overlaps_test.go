package independent

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// These faults strike before the cluster has got over the last, or leave a disk half written.

// stallMajority leaves one disk that can write, and notes when nothing could be made durable.
func (s *storm) stallMajority(n []*node) {
	s.stall(n[1:], func() {
		s.rec.add(&call{Kind: "frozen", Start: s.frozenAt, End: s.rec.now(), Outcome: ok})
	})
}

// tearAndPowerOff keeps a random part of what was not synced, as a disk with a cache may.
func (s *storm) tearAndPowerOff(nodes ...*node) {
	s.kill(nodes...)
	s.rec.event("tear", nodes)
	r := rand.New(rand.NewPCG(s.rand.Uint64(), 0))
	for _, n := range nodes {
		s.must(filepath.WalkDir(n.data(), func(path string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() {
				return err
			}
			return writeBackSome(path, r)
		}))
		// Syncing any new file commits ext4's journal, and with it the sizes of the others.
		f, err := os.CreateTemp(n.disk, "journal")
		s.must(err)
		s.must(f.Sync())
		s.must(f.Close())
		s.must(os.Remove(f.Name()))
	}
	s.powerOff(nodes...)
}

func writeBackSome(path string, r *rand.Rand) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	for at := int64(0); err == nil && at < info.Size(); {
		length := 4096 * (1 + r.Int64N(4))
		if r.IntN(2) == 0 {
			err = unix.SyncFileRange(int(f.Fd()), at, length, unix.SYNC_FILE_RANGE_WRITE)
		}
		at += length
	}
	if err != nil {
		return err
	}
	return unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

// powerOffInTurn lets the power fail node by node, and brings back first those that know least.
func (s *storm) powerOffInTurn(nodes []*node) {
	for _, n := range nodes {
		s.powerOff(n)
		s.blink()
	}
	for _, n := range nodes {
		s.start(n)
		s.hold()
	}
}

// churn kills one node after another, each before the last is level again.
func (s *storm) churn([]*node) {
	for range 10 {
		n := s.shuffled()[0]
		s.kill(n)
		s.blink()
		s.start(n)
		s.blink()
	}
}

// ghost delivers what a node sent before it lost its disk, after it has started again.
func (s *storm) ghost(n []*node) {
	s.net.cut(n[:1], n[1:])
	time.Sleep(100 * time.Millisecond)
	s.kill(n[0])
	s.wipe(n[0])
	s.start(n[0])
	s.awaitPage("/healthz", n[0])
	s.net.heal(false)
}

// joinAndCut splits the cluster in changing ways while replicas move to a node, and off it again.
func (s *storm) joinAndCut([]*node) {
	split := func() {
		for range 3 {
			n := s.shuffled()
			s.net.cut(n[:3], n[3:])
			s.endure()
			s.blink()
		}
	}
	n := s.grow()
	split()
	s.retire(n, split)
}
