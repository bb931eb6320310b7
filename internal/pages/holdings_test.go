package pages

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// rewriteAndPin changes a byte of every block, and returns a snapshot of that once it is in a
// checkpoint.
func rewriteAndPin(t *testing.T, h *Head, index uint64) *Snapshot {
	for no := range blocksIn(h.Size()) {
		write(t, h, no*blockSize, []byte{byte(index)})
	}
	delta := h.Seal()
	v := h.Pin()
	t.Cleanup(v.Close)
	must(t, checkpointDelta(h.store, index, delta))
	return v
}

// stillOpen reads a block of a snapshot, which may have been ended to keep a limit.
func stillOpen(t *testing.T, v *Snapshot) bool {
	_, err := v.ReadAt(make([]byte, blockSize), 0)
	if !errors.Is(err, ErrTooOld) {
		must(t, err)
	}
	return err == nil
}

func within(what string, bytes, limit int64) error {
	if bytes > limit {
		return fmt.Errorf("%s take %d KiB, where %d are allowed", what, bytes>>10, limit>>10)
	}
	return nil
}

func TestPagesThatSnapshotsKeepAreBounded(t *testing.T) {
	const limit = 100 * blockSize
	pool := NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: limit})
	h := install(t, pool, "d", randomBlocks(50)).Head()
	var snapshots []*Snapshot
	for index := range uint64(20) {
		snapshots = append(snapshots, rewriteAndPin(t, h, index+1))
	}
	kept := map[*frame]bool{}
	for _, v := range snapshots {
		if stillOpen(t, v) {
			for _, i := range v.images {
				kept[i.frame] = true
			}
		}
	}
	must(t, within("the snapshots' pages", int64(len(kept))*blockSize, 2*limit))
}

func TestPlansOfSnapshotsAreBounded(t *testing.T) {
	const limit = 100 * blockSize
	pool := NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: limit})
	s := install(t, pool, "d", randomBlocks(50))
	h := s.Head()
	for i := range int64(1000) {
		write(t, h, i%50*blockSize, fmt.Append(nil, i))
		s.Commit(uint64(i+1), h.Seal())
	}
	plans := map[*patch]int{}
	for range 100 {
		v := s.Pin()
		defer v.Close()
		if stillOpen(t, v) {
			plans[&v.replay.patches[0]] = len(v.replay.patches)
		}
	}
	var bytes int64
	for _, patches := range plans {
		bytes += int64(patches) * int64(unsafe.Sizeof(patch{}))
	}
	must(t, within("the plans", bytes, 2*limit))
}

// A fold is how a node that is short of room gets the space of hot files back.
func TestAFoldFreesHotFilesThatSnapshotsHold(t *testing.T) {
	mem, file := disk.NewMem(newRand()), randomBlocks(50)
	s := install(t, NewPool(mem, Options{}), "d", file)
	s.pool.holdings.little = int64(len(file))
	h := s.Head()
	for index := range uint64(30) {
		stillOpen(t, rewriteAndPin(t, h, index+1))
	}
	_, err := s.Fold()
	must(t, err)
	used := mem.Used() // which leaves out files that have no name
	for _, c := range s.older {
		used += int64(len(c.manifest.hot)) * blockSize
	}
	must(t, within("the database's files", used, 8*int64(len(file))))
}

func TestOneDatabasesSnapshotsLeaveRoomToCopyAnother(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 10 * blockSize})
	busy := func(dir string) *Store {
		file := leaves(10)
		s := install(t, pool, dir, file)
		h := s.Head()
		for no := range int64(5) {
			swap(t, h, file, uint64(no+1), 2*no, 2*no+1)
		}
		return s
	}
	reader, neighbour := busy("reader"), busy("neighbour")
	export := func() error {
		v := neighbour.Pin().ForCopying()
		defer v.Close()
		_, err := readAll(v)
		return err
	}
	must(t, export())
	for range 10 {
		v := reader.Pin()
		defer v.Close()
		stillOpen(t, v)
	}
	must(t, export())
}

func TestSnapshotsOfTheGreediestDatabaseAreEnded(t *testing.T) {
	for _, short := range []string{"memory", "disk"} {
		pool := NewPool(disk.NewMem(newRand()), Options{})
		if short == "disk" {
			pool.LimitReplaced(120 * blockSize)
			pool.holdings.maxMemory = 260 * blockSize // enough for their pages, but not for their files too
		} else {
			pool.holdings.maxMemory = 120 * blockSize
		}
		small, large := install(t, pool, "s", randomBlocks(10)).Head(), install(t, pool, "l", randomBlocks(50)).Head()
		modest := rewriteAndPin(t, small, 1)
		rewriteAndPin(t, small, 2).Close()
		var greedy []*Snapshot
		for index := range uint64(5) {
			greedy = append(greedy, rewriteAndPin(t, large, index+1))
		}
		if !stillOpen(t, modest) || stillOpen(t, greedy[1]) || !stillOpen(t, greedy[4]) {
			t.Errorf("for want of %s, the wrong snapshots were ended", short)
		}
		for _, v := range append(greedy, modest) {
			v.Close()
		}
		if left := large.store.holding.memory() + small.store.holding.memory(); left != 0 || len(pool.holdings.stores) > 0 {
			t.Errorf("%d bytes are still counted", left)
		}
	}
}

func TestDeltasThatSnapshotsKeepAreBounded(t *testing.T) {
	s := install(t, NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 50 * blockSize}), "d", randomBlocks(500))
	h, rng := s.Head(), newRand()
	first := s.Pin()
	for index := range uint64(4) {
		write(t, h, 1, fill(rng, make([]byte, 20*blockSize)))
		s.Commit(index+1, h.Seal())
		defer s.Pin().Close()
		must(t, checkpointDelta(s, index+1, nil))
	}
	if stillOpen(t, first) || s.holding.memory() > 50*blockSize {
		t.Errorf("the snapshots keep %d bytes", s.holding.memory())
	}
}

// Reports of a small database overlap, while all of it is rewritten again and again.
func TestSnapshotsThatKeepLittleAreNotEnded(t *testing.T) {
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", randomBlocks(50)).Head()
	first := rewriteAndPin(t, h, 1)
	for index := range uint64(10) {
		rewriteAndPin(t, h, index+2)
	}
	if !stillOpen(t, first) {
		t.Error("the oldest was ended")
	}
}

// The neighbour keeps more than is little, but no more than its size allows.
func TestANeighboursReplacedFilesEndNoSnapshots(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{})
	pool.holdings.little = 100 * blockSize
	small, large := install(t, pool, "s", randomBlocks(10)).Head(), install(t, pool, "l", randomBlocks(50)).Head()
	first, neighbours := rewriteAndPin(t, small, 1), rewriteAndPin(t, large, 1)
	for index := range uint64(3) {
		rewriteAndPin(t, large, index+2)
	}
	for index := range uint64(15) {
		if rewriteAndPin(t, small, index+2); index == 7 && !stillOpen(t, first) {
			t.Error("the oldest was ended, though its database keeps little")
		}
	}
	if stillOpen(t, first) || !stillOpen(t, neighbours) {
		t.Error("once it keeps more, its oldest must be ended, and not the neighbour's")
	}
}

// pinHot returns a snapshot that reads all of its 50 blocks from a hot file, and what it must show.
func pinHot(t *testing.T, pool *Pool) (*Head, *Snapshot, []byte) {
	h := install(t, pool, "d", randomBlocks(50)).Head()
	rewriteAndPin(t, h, 1).Close()
	v := h.store.Pin()
	t.Cleanup(v.Close)
	want, err := readAll(v)
	must(t, err)
	return h, v, want
}

func TestASnapshotOutlastsACheckpointOnAFullDisk(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{})
	h, v, want := pinHot(t, pool)
	file := v.from.hot.File.(*movable).File
	pool.LimitReplaced(0)
	rewriteAndPin(t, h, 2).Close()
	read := func() {
		if got, err := readAll(v); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the snapshot has changed, or fails: %v", err)
		}
	}
	var readers sync.WaitGroup
	readers.Go(read)
	if pool.LimitReplaced(0) {
		pool.MoveReplaced()
	}
	readers.Wait()
	read()
	if _, err := file.Size(); err == nil || pool.LimitReplaced(0) {
		t.Error("the replaced file still takes room on the disk")
	}
	if h.store.holding.memory() < int64(len(want)) {
		t.Error("its memory is not counted")
	}
}

func TestASnapshotIsEndedIfItsFileCanBeKeptNowhere(t *testing.T) {
	for _, why := range []string{"memory is short", "it cannot be read"} {
		pool := NewPool(disk.NewMem(newRand()), Options{})
		h, v, _ := pinHot(t, pool)
		rewriteAndPin(t, h, 2).Close()
		switch why {
		case "memory is short":
			pool.holdings.maxMemory = 40 * blockSize
		case "it cannot be read":
			closeFiles(v.from.hot.File)
		}
		pool.LimitReplaced(0)
		pool.MoveReplaced()
		if stillOpen(t, v) {
			t.Errorf("the snapshot keeps its file though %s", why)
		}
	}
}

// To end the snapshot would free nothing while the copy lasts, and afterwards its file can move.
func TestACopyEndsNoSnapshotOnAFullDisk(t *testing.T) {
	for _, copyEnds := range []string{"before", "after"} {
		pool := NewPool(disk.NewMem(newRand()), Options{})
		h, v, want := pinHot(t, pool)
		file, export := v.from.hot.File.(*movable).File, h.store.Pin().ForCopying()
		if copyEnds == "before" {
			export.Close()
		}
		rewriteAndPin(t, h, 2).Close()
		if moves := pool.LimitReplaced(0); copyEnds == "after" && moves {
			t.Error("the file moves, though the copy would keep its memory uncounted")
		}
		export.Close()
		if pool.LimitReplaced(0) {
			pool.MoveReplaced()
		}
		if got, err := readAll(v); err != nil || !bytes.Equal(got, want) {
			t.Errorf("with a copy that ends %s the disk fills, the snapshot has changed, or fails: %v", copyEnds, err)
		}
		if _, err := file.Size(); err == nil {
			t.Errorf("with a copy that ends %s the disk fills, the replaced file still takes room", copyEnds)
		}
	}
}

func TestANeighboursFilesInMemoryEndNoSmallerSnapshot(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{})
	pool.LimitReplaced(0)
	large, neighbours, _ := pinHot(t, pool)
	rewriteAndPin(t, large, 2).Close()
	pool.MoveReplaced()

	small := install(t, pool, "s", randomBlocks(10)).Head()
	rewriteAndPin(t, small, 1).Close()
	modest := small.store.Pin()
	defer modest.Close()
	pool.holdings.maxMemory = large.store.holding.memory() + 5*blockSize
	for no := range int64(10) {
		write(t, small, no*blockSize, []byte{2})
	}
	must(t, checkpointDelta(small.store, 2, small.Seal()))
	if !stillOpen(t, modest) || stillOpen(t, neighbours) {
		t.Error("the snapshot that keeps the most must be ended, and not the other")
	}
}

func TestASnapshotOfADiscardedStoreIsCountedAndGivesWay(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{})
	large, neighbours, _ := pinHot(t, pool)
	rewriteAndPin(t, large, 2).Close()
	s := install(t, pool, "s", randomBlocks(10))
	v, uncommitted, export := s.Pin(), s.Head().Pin(), s.Pin().ForCopying()
	defer v.Close()
	stillOpen(t, v)
	stillOpen(t, export)
	s.Discard()
	s.Close()
	for _, ended := range []*Snapshot{uncommitted, export} {
		_, err := readAll(ended)
		wantError(t, err, ErrClosed)
		ended.Close()
	}
	if pool.LimitReplaced(10 * blockSize); !stillOpen(t, v) || s.holding.disk != 10*blockSize {
		t.Errorf("it was ended on a disk with room, or counts as %d bytes", s.holding.disk)
	}
	if pool.LimitReplaced(0); s.holding.disk != 0 || !stillOpen(t, neighbours) {
		t.Error("on a full disk it must give its room back, and end no other")
	}
}

// A transaction that begins after a write in its call has such a snapshot until its next call.
func TestAnUnreadSnapshotOutlastsADiscardedStore(t *testing.T) {
	for _, files := range []string{"opened", "written", "never opened"} {
		want := randomBlocks(10)
		s := install(t, NewPool(disk.NewMem(newRand()), Options{}), "s", want)
		switch files {
		case "opened":
			must(t, s.Retry())
		case "written":
			h := s.Head()
			want[0]++
			write(t, h, 0, want[:1])
			must(t, checkpointDelta(s, 1, h.Seal()))
		}
		v := s.Pin()
		s.Discard()
		s.Close()
		must(t, s.pool.fs.RemoveAll("s"))
		if got, err := readAll(v); files == "never opened" {
			wantError(t, err, ErrClosed)
		} else if err != nil || !bytes.Equal(got, want) {
			t.Errorf("with files that were %s, it shows other bytes, or fails: %v", files, err)
		}
		v.Close()
	}
}

// pinTwice returns snapshots of two checkpoints of a store of 50 blocks, and what they show.
func pinTwice(t *testing.T, pool *Pool) (*Head, map[*Snapshot][]byte) {
	h, first, want := pinHot(t, pool)
	rewriteAndPin(t, h, 2).Close()
	second := h.store.Pin()
	t.Cleanup(second.Close)
	later, err := readAll(second)
	must(t, err)
	return h, map[*Snapshot][]byte{first: want, second: later}
}

func TestASnapshotOutlastsItsReplicaOnAFullDisk(t *testing.T) {
	mem := disk.NewMem(newRand())
	pool := NewPool(mem, Options{})
	h, snapshots := pinTwice(t, pool)
	s := install(t, pool, "plain", randomBlocks(10))
	plain := s.Pin()
	defer plain.Close()
	snapshots[plain], _ = readAll(plain)
	for _, s := range []*Store{h.store, s} {
		s.Discard()
		s.Close()
		must(t, mem.RemoveAll(s.dir))
	}
	read := func() {
		for v, want := range snapshots {
			if got, err := readAll(v); err != nil || !bytes.Equal(got, want) {
				t.Errorf("a snapshot has changed, or fails: %v", err)
			}
		}
	}
	var readers sync.WaitGroup
	readers.Go(read)
	if pool.LimitReplaced(0) {
		pool.MoveReplaced()
	}
	readers.Wait()
	read()
	if mem.OpenFiles() > 0 || pool.LimitReplaced(0) {
		t.Error("a deleted file still takes room on the disk")
	}
	if h.store.holding.memory() < 4*50*blockSize || s.holding.memory() < 10*blockSize {
		t.Error("their memory is not counted")
	}
}

// The neighbour keeps more memory than the discarded store, but would have had room without it.
func TestADiscardedStoreInMemoryGivesWayToOthers(t *testing.T) {
	for _, want := range []string{"a hot file", "pages"} {
		pool := NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 80 * blockSize})
		h, neighbours, _ := pinHot(t, pool)
		s := install(t, pool, "s", randomBlocks(35))
		v := s.Pin()
		stillOpen(t, v)
		s.Discard()
		s.Close()
		pool.LimitReplaced(0)
		if pool.MoveReplaced(); !stillOpen(t, v) {
			t.Fatal("it was ended though it fits")
		}
		if want == "pages" {
			pool.holdings.charge(neighbours, 50*blockSize)
		} else {
			rewriteAndPin(t, h, 2).Close()
		}
		if stillOpen(t, v) || !stillOpen(t, neighbours) {
			t.Errorf("it has kept memory that another needs for %s", want)
		}
		v.Close()
	}
}

// A fold that was under way goes on to cut name.db, and to sync it.
func TestAMoveIsNoFailedSyncToAFold(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{})
	want := randomBlocks(10)
	s := install(t, pool, "s", want)
	v := s.Pin()
	defer v.Close()
	_, err := s.write(func(*writer) error {
		s.sized = false
		s.Discard()
		s.Close()
		pool.LimitReplaced(0)
		pool.MoveReplaced()
		return nil
	})
	wantError(t, err, ErrClosed)
	if got, err := readAll(v); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the snapshot has changed, or fails: %v", err)
	}
}
