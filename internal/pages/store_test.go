package pages

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

func newRand() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func randomBlocks(n int) []byte { return fill(newRand(), make([]byte, n*blockSize)) }

func stage(t testing.TB, p *Pool, dir string, file []byte) Version {
	t.Helper()
	s, err := p.Stage(dir)
	must(t, err)
	for part := range slices.Chunk(file, 50_001) {
		_, err = s.Write(part)
		must(t, err)
	}
	v, err := s.Finish()
	must(t, err)
	return v
}

// install returns a store at index 0 that holds file.
func install(t testing.TB, p *Pool, dir string, file []byte) *Store {
	t.Helper()
	v := stage(t, p, dir, file)
	must(t, p.Install(dir, "t", v))
	return p.Store(dir, "t", Position{0, v})
}

func write(t testing.TB, h *Head, off int64, p []byte) {
	t.Helper()
	_, err := h.WriteAt(p, off)
	must(t, err)
}

func checkpointDelta(s *Store, index uint64, delta []byte) error {
	s.Commit(index, delta)
	_, err := s.Checkpoint(index, CacheAll)
	return err
}

func readAll(v *Snapshot) ([]byte, error) { return io.ReadAll(io.NewSectionReader(v, 0, v.Size())) }

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func TestRecoveryFinishesAnInstall(t *testing.T) {
	for _, size := range []int{0, 1, blockSize, 600*blockSize + 512} {
		mem, file := disk.NewMem(newRand()), randomBlocks(601)[:size]
		v := stage(t, NewPool(mem, Options{}), "a/b", file)
		if v != versionOf(file) {
			t.Fatalf("staged %d bytes as %v", size, v)
		}
		mem.PowerLoss()
		pool := NewPool(mem, Options{})
		s := pool.Store("a/b", "t", Position{7, v})
		must(t, checkpointDelta(s, 8, nil))
		must(t, pool.Install("a/b", "t", v))
		got, err := readAll(s.Pin())
		if err != nil || !bytes.Equal(got, file) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
		}
		must(t, pool.Quarantine("a/b"))
		if names, _ := mem.List("a/b"); !slices.Equal(names, []string{"hashes", "t.db.damaged"}) {
			t.Fatalf("quarantine left %v", names)
		}
		must(t, errors.Join(pool.Unquarantine("a/b"), pool.Unquarantine("a/b")))
		mem.PowerLoss()
		got, err = readAll(NewPool(mem, Options{}).Store("a/b", "t", Position{8, v}).Pin())
		if err != nil || !bytes.Equal(got, file) {
			t.Fatalf("%d bytes came out of quarantine as %d: %v", size, len(got), err)
		}
	}
}

// A failed sync must stop the node, and a reader is in no position to see to that.
func TestReaderNeverSyncs(t *testing.T) {
	mem := disk.NewMem(newRand())
	v := stage(t, NewPool(mem, Options{}), "d", randomBlocks(1))
	mem.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpSync || op == disk.OpSyncDir {
			t.Errorf("%s %s", op, path)
		}
		return nil
	})
	_, err := readAll(NewPool(mem, Options{}).Store("d", "t", Position{7, v}).Pin())
	must(t, err)
}

func TestRotIsCaughtByEveryReader(t *testing.T) {
	file := randomBlocks(3)
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", file).Head()
	write(t, h, blockSize, []byte("changed"))
	delta := h.Seal()

	readers := map[string]func(*Store) error{
		"head": func(s *Store) error {
			_, err := s.Head().ReadAt(make([]byte, 1), blockSize)
			return err
		},
		"snapshot":   func(s *Store) error { _, err := readAll(s.Pin()); return err },
		"checkpoint": func(s *Store) error { return checkpointDelta(s, 1, delta) },
	}
	scribble := func(f disk.File, off int64) error {
		_, err := f.WriteAt([]byte("?!"), off)
		return err
	}
	rots := map[string]func(disk.FS, disk.File, disk.File) error{
		"block":      func(_ disk.FS, db, _ disk.File) error { return scribble(db, blockSize+100) },
		"size":       func(_ disk.FS, db, _ disk.File) error { return db.Truncate(2 * blockSize) },
		"format":     func(_ disk.FS, _, manifest disk.File) error { return scribble(manifest, 6) },
		"checkpoint": func(_ disk.FS, _, manifest disk.File) error { return scribble(manifest, 8) },
		"hash":       func(_ disk.FS, _, manifest disk.File) error { return scribble(manifest, manifestHeader+8) },
		"no hashes":  func(_ disk.FS, _, manifest disk.File) error { return manifest.Truncate(0) },
	}
	for reader, read := range readers {
		for name, rot := range rots {
			t.Run(reader+"/"+name, func(t *testing.T) {
				mem := disk.NewMem(newRand())
				s := install(t, NewPool(mem, Options{}), "d", file)
				db, err := mem.Open("d/t.db", disk.Existing)
				must(t, err)
				manifest, err := mem.Open("d/hashes", disk.Existing)
				must(t, err)
				must(t, rot(mem, db, manifest))
				if wantError(t, read(s), ErrDamaged); !s.Damaged() {
					t.Fatal("the store forgot the damage")
				}
			})
		}
	}
}

// Each call that a reader makes fails in turn, in each way. Once the trouble is over, the same store
// must give the right answer.
func TestIOErrorIsNotDamage(t *testing.T) {
	file := randomBlocks(3)
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", file).Head()
	write(t, h, blockSize, []byte("changed"))
	delta, changed := h.Seal(), slices.Clone(file)
	copy(changed[blockSize:], "changed")

	for name, read := range map[string]func(*Store) ([]byte, error){
		"head": func(s *Store) ([]byte, error) {
			h := s.Head()
			defer h.Close()
			return io.ReadAll(io.NewSectionReader(h, 0, h.Size()))
		},
		"snapshot": func(s *Store) ([]byte, error) { return readAll(s.Pin()) },
		"checkpoint": func(s *Store) ([]byte, error) {
			if _, err := s.Checkpoint(1, CacheAll); err != nil {
				return nil, err
			}
			return readAll(s.Pin())
		},
	} {
		for _, errno := range []error{syscall.EIO, syscall.EMFILE, syscall.EACCES, syscall.ENOENT} {
			for calls := 0; ; calls++ {
				mem, left := disk.NewMem(newRand()), calls
				s := install(t, NewPool(mem, Options{}), "d", file)
				s.Commit(1, delta)
				// What a checkpoint meets as it writes is its caller's to remember, but not what it reads.
				var mustRemember bool
				mem.SetFault(func(op disk.Op, _ string) error {
					if left--; left < 0 && op != disk.OpSync && op != disk.OpSyncDir {
						mustRemember = mustRemember || name != "checkpoint" || calls == 0 || op == disk.OpRead
						return errno
					}
					return nil
				})
				_, err := read(s)
				if err == nil {
					break
				}
				remembered := errors.Is(s.Failed(), errno) && s.Retry() != nil
				if !errors.Is(err, errno) || s.Damaged() || mustRemember && !remembered {
					t.Fatalf("%s, with %v after %d calls: %v, and then %v", name, errno, calls, err, s.Failed())
				}
				if mem.SetFault(nil); calls%2 == 0 {
					must(t, s.Retry())
				}
				if got, err := read(s); err != nil || !bytes.Equal(got, changed) || s.Failed() != nil {
					t.Fatalf("%s, once %v is over: %v, %v", name, errno, err, s.Failed())
				}
			}
		}
	}
}

func TestAFileThatComesBackIsUsed(t *testing.T) {
	for _, name := range []string{"d/t.db", "d/hashes", "d"} {
		mem, file := disk.NewMem(newRand()), randomBlocks(3)
		s := install(t, NewPool(mem, Options{}), "d", file)
		must(t, mem.Rename(name, "away"))
		_, err := readAll(s.Pin())
		if wantError(t, err, fs.ErrNotExist); s.Damaged() || s.Failed() == nil {
			t.Fatalf("without %s: damaged is %v, and failed %v", name, s.Damaged(), s.Failed())
		}
		must(t, mem.Rename("away", name))
		if got, err := readAll(s.Pin()); err != nil || !bytes.Equal(got, file) || s.Failed() != nil {
			t.Fatalf("with %s again: %v, %v", name, err, s.Failed())
		}
	}
}

func TestUnknownFormatIsNotDamage(t *testing.T) {
	file := randomBlocks(3)
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", file).Head()
	write(t, h, blockSize, []byte("changed"))
	known := h.Seal()
	for name, c := range map[string]struct {
		delta    []byte
		manifest string
	}{
		"a new delta":     {append([]byte{format.Delta + 1}, known[1:]...), manifestFormat},
		"a longer delta":  {append(slices.Clone(known), 1, 2, 3), manifestFormat},
		"new page hashes": {known, "flh\x7f"},
	} {
		t.Run(name, func(t *testing.T) {
			mem := disk.NewMem(newRand())
			s := install(t, NewPool(mem, Options{}), "d", file)
			manifest, err := mem.Open("d/hashes", disk.Existing)
			must(t, err)
			_, err = manifest.WriteAt(formatTag([]byte(c.manifest)), 0)
			must(t, err)
			mem.SetFault(func(op disk.Op, path string) error {
				if op != disk.OpOpen && op != disk.OpRead {
					t.Errorf("%s %s", op, path)
				}
				return nil
			})
			s.Commit(1, c.delta)
			_, err = readAll(s.Pin())
			wantError(t, err, disk.ErrUnknownFormat)
			_, err = s.Checkpoint(1, CacheAll)
			wantError(t, err, disk.ErrUnknownFormat)
			if wantError(t, s.Retry(), disk.ErrUnknownFormat); s.Damaged() {
				t.Fatal("it counts as damage")
			}
		})
	}
}

// Erased flash reads as 0xff, and four such bytes are their own CRC.
func TestErasedManifestIsDamage(t *testing.T) {
	for _, erased := range []byte{0, 0xff} {
		mem := disk.NewMem(newRand())
		s := install(t, NewPool(mem, Options{}), "d", randomBlocks(100))
		manifest, err := mem.Open("d/hashes", disk.Existing)
		must(t, err)
		_, err = manifest.WriteAt(bytes.Repeat([]byte{erased}, 512), 0)
		must(t, err)
		_, err = readAll(s.Pin())
		wantError(t, err, ErrDamaged)
	}
}

// The node is about to stop, and whatever went wrong in clearing up would hide why.
func TestNothingFollowsAFailedSync(t *testing.T) {
	for first, failed := 0, true; failed; first++ {
		mem := disk.NewMem(newRand())
		s := install(t, NewPool(mem, Options{}), "d", randomBlocks(3))
		h := s.Head()
		write(t, h, 2*blockSize, randomBlocks(2))
		syncs := 0
		mem.SetFault(func(op disk.Op, path string) error {
			if syncs > first {
				t.Errorf("%s %s follows sync %d", op, path, first)
			} else if op == disk.OpSync || op == disk.OpSyncDir {
				if syncs++; syncs > first {
					return syscall.EIO
				}
			}
			return nil
		})
		err := checkpointDelta(s, 1, h.Seal())
		if failed = syncs > first; failed {
			wantError(t, err, disk.ErrSync)
		}
	}
}

func TestDeltaFromAnotherVersionNeverReachesTheFile(t *testing.T) {
	mem, file := disk.NewMem(newRand()), randomBlocks(2)
	pool := NewPool(mem, Options{})
	h, follower := install(t, pool, "leader", file).Head(), install(t, pool, "follower", file)
	write(t, h, 0, []byte("skipped"))
	h.Seal()
	write(t, h, blockSize, []byte("sent"))
	wantError(t, checkpointDelta(follower, 1, h.Seal()), ErrDamaged)
	if got, _ := disk.ReadFile(mem, "follower/t.db"); !bytes.Equal(got, file) {
		t.Fatal("the file changed")
	}
}

// swap commits a delta in which two blocks change places.
func swap(t *testing.T, h *Head, file []byte, index uint64, a, b int64) {
	t.Helper()
	first, second := file[a*blockSize:][:blockSize], file[b*blockSize:][:blockSize]
	was := slices.Clone(first)
	copy(first, second)
	copy(second, was)
	write(t, h, a*blockSize, first)
	write(t, h, b*blockSize, second)
	delta := h.Seal()
	if h.store.Commit(index, delta); len(delta) > 100 {
		t.Fatalf("two blocks changed places in %d bytes", len(delta))
	}
}

// leaves returns blocks that all look like a B-tree's leaves.
func leaves(n int) []byte {
	file := randomBlocks(n)
	for block := range slices.Chunk(file, blockSize) {
		block[0] = 10
	}
	return file
}

func TestReplayOfOneBlockReadsOnlyWhatItDependsOn(t *testing.T) {
	mem, file := disk.NewMem(newRand()), leaves(100)
	s := install(t, NewPool(mem, Options{}), "d", file)
	h := s.Head()
	for no := range int64(99) {
		swap(t, h, file, uint64(no+1), no, no+1)
	}
	v, block := s.Pin(), make([]byte, blockSize)
	if _, err := v.ReadAt(block, 2*blockSize); err != nil || v.replay.kept() != 4 {
		t.Errorf("it read %d blocks: %v", v.replay.kept(), err)
	}
	if got, err := readAll(v); err != nil || !bytes.Equal(got, file) {
		t.Errorf("the rest is wrong: %v", err)
	}
}

func TestReplaysAreBounded(t *testing.T) {
	pool, file := NewPool(disk.NewMem(newRand()), Options{MaxGatherBytes: 50 * blockSize, MaxReplayBytes: 10 * blockSize}), leaves(100)
	s := install(t, pool, "d", file)
	h := s.Head()
	for no := range int64(50) {
		swap(t, h, file, uint64(no+1), 2*no, 2*no+1)
	}
	_, err := readAll(s.Pin())
	if wantError(t, err, ErrTooOld); pool.replayed.Load() != 0 {
		t.Fatal("an expired snapshot kept its blocks")
	}
	if got, err := readAll(s.Pin().ForCopying()); err != nil || !bytes.Equal(got, file) {
		t.Errorf("a copy, which needs each block once, fails: %v", err)
	}
	out, err := s.Checkpoint(50, CacheAll)
	if err != nil || !out.Partial || out.Index != 6 {
		t.Errorf("a checkpoint went to %v: %v", out, err)
	}
}

func TestCheckpointOnANearlyFullDiskTakesSmallSteps(t *testing.T) {
	mem, file := disk.NewMem(newRand()), randomBlocks(100)
	s := install(t, NewPool(mem, Options{}), "d", file)
	h := s.Head()
	for no := range int64(100) {
		file[no*blockSize]++
		write(t, h, no*blockSize, file[no*blockSize:][:1])
		s.Commit(uint64(no+1), h.Seal())
	}
	mem.SetCapacity(mem.Used() + 20*blockSize)
	for s.Pending() > 0 {
		_, err := s.Checkpoint(100, CacheAll)
		must(t, err)
		_, err = s.Fold()
		must(t, err)
	}
	if got, _ := disk.ReadFile(mem, "d/t.db"); !bytes.Equal(got, file) {
		t.Error("the file is wrong")
	}
}

func TestScatteredChangesAreWrittenSideBySideUntilTheyAreCold(t *testing.T) {
	mem, writes := disk.NewMem(newRand()), map[string]int{}
	s := install(t, NewPool(mem, Options{}), "d", randomBlocks(1000))
	mem.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpWrite {
			writes[path]++
		}
		return nil
	})
	h := s.Head()
	for no := int64(0); no < 1000; no += 5 {
		write(t, h, no*blockSize, []byte("changed"))
	}
	if must(t, checkpointDelta(s, 1, h.Seal())); len(writes) != 1 || writes["d/"+tempName] != 4 {
		t.Fatalf("200 blocks took these writes: %v", writes)
	}
	for i := range uint64(coldAfter) {
		if writes["d/t.db"] > 0 {
			t.Fatalf("blocks went back after %d checkpoints", i)
		}
		write(t, h, 0, []byte{byte(i)})
		must(t, checkpointDelta(s, 2+i, h.Seal()))
	}
	if hot := s.latest.manifest.hot; len(hot) != 1 {
		t.Errorf("%d blocks are still hot", len(hot))
	}
}

func TestFoldWaitsForASnapshotThatReadsWhatItWouldOverwrite(t *testing.T) {
	file := randomBlocks(3)
	s := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", file)
	h, v := s.Head(), s.Pin()
	write(t, h, 0, []byte("new"))
	must(t, checkpointDelta(s, 1, h.Seal()))
	out, err := s.Fold()
	if got, readErr := readAll(v); err != nil || readErr != nil || out.Plain || !bytes.Equal(got, file) {
		t.Fatalf("it folded to %v: %v, %v", out, err, readErr)
	}
	v.Close()
	if out, err := s.Fold(); err != nil || !out.Plain {
		t.Errorf("it folded to %v: %v", out, err)
	}
}

func TestRotInAHotFileIsCaught(t *testing.T) {
	for _, at := range []int64{20, manifestHeader + 1, manifestHeader + 20, blockSize + 100} {
		mem := disk.NewMem(newRand())
		s := install(t, NewPool(mem, Options{}), "d", randomBlocks(3))
		h := s.Head()
		write(t, h, blockSize, []byte("changed"))
		must(t, checkpointDelta(s, 1, h.Seal()))
		must(t, mem.FlipBit("d/hot", 8*at))
		s.pool.shut(s)
		h.Close()
		_, err := readAll(s.Pin())
		wantError(t, err, ErrDamaged)
		_, err = s.Fold()
		wantError(t, err, ErrDamaged)
	}
}

func TestLostHotFileIsMissed(t *testing.T) {
	mem := disk.NewMem(newRand())
	s := install(t, NewPool(mem, Options{}), "d", randomBlocks(3))
	h := s.Head()
	write(t, h, blockSize, []byte("changed"))
	must(t, checkpointDelta(s, 1, h.Seal()))
	must(t, mem.RemoveAll("d/hot"))
	s.pool.shut(s)
	_, err := readAll(s.Pin())
	wantError(t, err, ErrStale)
}

func TestClosingAHeadClosesItsSnapshotsOnly(t *testing.T) {
	s := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", randomBlocks(1))
	h := s.Head()
	wantError(t, s.Head().Truncate(0), ErrClosed)
	uncommitted, committed := h.Pin(), s.Pin()
	h.Close()
	wantError(t, h.Truncate(0), ErrClosed)
	_, err := readAll(uncommitted)
	wantError(t, err, ErrClosed)
	_, err = readAll(committed)
	must(t, err)
	s.Close()
	_, err = readAll(committed)
	wantError(t, err, ErrClosed)
}

func TestOneDeltaIsBounded(t *testing.T) {
	h := NewPool(disk.NewMem(newRand()), Options{}).Store("d", "t", Position{}).Head()
	_, err := h.WriteAt([]byte{1}, maxDelta)
	wantError(t, err, ErrTooLarge)
	block := randomBlocks(1)
	for err = nil; err == nil; {
		_, err = h.WriteAt(block, h.Size())
	}
	wantError(t, err, ErrTooLarge)
	if h.Undo(); h.Size() != 0 || h.Seal() != nil {
		t.Fatal("Undo left something behind")
	}
}

func TestALargeTransactionKeepsOneImageOfEachBlock(t *testing.T) {
	const blocks = 3 * 4096
	pool, file := NewPool(disk.NewMem(newRand()), Options{}), randomBlocks(blocks)
	h := install(t, pool, "a", file).Head()
	for off := int64(0); off < h.Size(); off += blockSize {
		write(t, h, off, []byte{^file[off]})
	}
	if held := pool.frames.inUse; held > blocks*3/2 {
		t.Errorf("it holds %d images of %d blocks", held, blocks)
	}
	if delta := h.Seal(); len(delta) > 20*blocks {
		t.Errorf("one byte in each of %d blocks makes a delta of %d", blocks, len(delta))
	}
}

func TestOpenFilesAreBounded(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{MaxOpenStores: 2})
	var heads []*Head
	for i := range 5 {
		heads = append(heads, pool.Store(fmt.Sprint(i), "t", Position{}).Head())
	}
	for index := range uint64(3) {
		for _, h := range heads {
			write(t, h, h.Size(), randomBlocks(1))
			must(t, checkpointDelta(h.store, index+1, h.Seal()))
			if n := pool.open.Len(); n > 2 {
				t.Fatalf("%d files are open", n)
			}
		}
	}
}

// Every transaction moves an amount between two blocks, so every view must add up to zero, however
// the writer, the checkpoints and the readers interleave.
func TestConcurrentViewsStayConsistent(t *testing.T) {
	const blocks, transactions = 2 * minCached, 3000
	pool := NewPool(disk.NewMem(newRand()), Options{MaxCacheBytes: 1})
	s := install(t, pool, "d", make([]byte, blocks*blockSize))
	audit := func(v *Snapshot) {
		defer v.Close()
		file, err := readAll(v)
		var total uint64
		for block := range slices.Chunk(file, blockSize) {
			total += le.Uint64(block)
		}
		if err != nil || total != 0 {
			t.Errorf("a snapshot adds up to %d: %v", total, err)
		}
	}
	var done atomic.Bool
	var wg sync.WaitGroup
	wg.Go(func() {
		for !done.Load() {
			audit(s.Pin())
		}
	})
	wg.Go(func() {
		for !done.Load() {
			if _, err := s.Checkpoint(transactions, CacheAll); err != nil {
				t.Error(err)
				return
			}
			s.pool.shut(s)
		}
	})
	h, rng := s.Head(), newRand()
	for index := range uint64(transactions) {
		amount := rng.Uint64()
		for _, amount := range []uint64{amount, -amount} {
			balance, off := make([]byte, 8), rng.Int64N(blocks)*blockSize
			_, err := h.ReadAt(balance, off)
			must(t, err)
			write(t, h, off, le.AppendUint64(nil, le.Uint64(balance)+amount))
		}
		if s.Commit(index+1, h.Seal()); index%50 == 0 {
			v := h.Pin()
			wg.Go(func() { audit(v) })
		}
	}
	done.Store(true)
	wg.Wait()
}

func TestASnapshotOutlivesTheQueueOfItsDeltas(t *testing.T) {
	rng, file := rand.New(rand.NewPCG(3, 4)), randomBlocks(40)
	s := install(t, NewPool(disk.NewMem(rng), Options{}), "a", file)
	h, index := s.Head(), uint64(0)
	rewrite := func() {
		for no := range int64(40) {
			write(t, h, no*blockSize, fill(rng, file[no*blockSize:][:blockSize]))
			index++
			s.Commit(index, h.Seal())
		}
	}
	rewrite()
	if !slices.ContainsFunc(s.pending.chunks, func(k chunk) bool { return len(k.packed) > 0 }) {
		t.Fatal("nothing was packed")
	}
	pin, want := s.Pin(), slices.Clone(file)
	for range 3 {
		_, err := s.Checkpoint(index, CacheAll)
		must(t, err)
		if !s.pending.empty() || s.Footprint() > 0 {
			t.Fatal("the checkpoint left memory behind")
		}
		rewrite()
	}
	got, err := readAll(pin)
	if must(t, err); !bytes.Equal(got, want) {
		t.Fatal("the snapshot has changed")
	}
}

// A watchedFile records how it is used.
type watchedFile struct {
	disk.File
	calls []string
}

func (f *watchedFile) note(what string, off, length int64) {
	f.calls = append(f.calls, fmt.Sprint(what, off/blockSize, "+", length/blockSize))
}

func (f *watchedFile) Prefetch(off, length int64) { f.note("fetch ", off, length) }

func (f *watchedFile) want(t *testing.T, calls ...string) {
	t.Helper()
	if !slices.Equal(f.calls, calls) {
		t.Fatalf("got %q, want %q", f.calls, calls)
	}
	f.calls = nil
}

// A queueWatcher is a disk and a Pacer, which checks that writes reach the disk slice by slice.
type queueWatcher struct {
	disk.FS
	FlatOut
	t                     *testing.T
	inSlice               bool
	writes, bytes, slices int
	unsent                map[int64]disk.File // by offset
}

func (q *queueWatcher) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := q.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return queuedFile{f, q}, nil
}

func (q *queueWatcher) Occupy(work func() error) error {
	q.inSlice, q.writes, q.bytes, q.unsent = true, 0, 0, map[int64]disk.File{}
	err := work()
	if q.inSlice = false; q.writes > sliceOperations || q.bytes > 256<<10 || len(q.unsent) > 0 {
		q.t.Errorf("a slice wrote %d bytes in %d calls, and left %d blocks for the sync", q.bytes, q.writes, len(q.unsent))
	}
	q.slices += min(q.writes, 1)
	return err
}

type queuedFile struct {
	disk.File
	q *queueWatcher
}

func (f queuedFile) WriteAt(p []byte, off int64) (int, error) {
	if !f.q.inSlice {
		f.q.t.Fatal("a write outside any slice")
	}
	f.q.writes, f.q.bytes = f.q.writes+1, f.q.bytes+len(p)
	for at := off; at < off+int64(len(p)); at += blockSize {
		f.q.unsent[at] = f.File
	}
	return f.File.WriteAt(p, off)
}

func (f queuedFile) WriteBack(off, length int64) error {
	maps.DeleteFunc(f.q.unsent, func(at int64, file disk.File) bool {
		return file == f.File && off <= at && at < off+length
	})
	return nil
}

func TestWriteBackBoundsWhatTheDiskHasQueued(t *testing.T) {
	mem, file := disk.NewMem(newRand()), randomBlocks(1000)
	at := install(t, NewPool(mem, Options{}), "d", file).position()
	q := &queueWatcher{FS: mem, t: t}
	s := NewPool(q, Options{Pacer: q}).Store("d", "t", at)
	h := s.Head()
	for no := range int64(100) {
		write(t, h, 10*no*blockSize, []byte("scattered"))
	}
	write(t, h, h.Size(), randomBlocks(500))
	must(t, checkpointDelta(s, 1, h.Seal()))
	if out, err := s.Fold(); err != nil || !out.Plain || q.slices < 100/sliceOperations+500/spanBlocks {
		t.Errorf("it folded to %v in %d slices: %v", out, q.slices, err)
	}
}

func TestOnlyAScanReadsAhead(t *testing.T) {
	watched := new(watchedFile)
	f := source{watched, new(guesses)}
	miss := func(blocks ...int64) {
		for _, no := range blocks {
			f.readAhead(no * blockSize)
		}
	}
	miss(900, 70, 400)
	watched.want(t)
	miss(401, 406, 422, 9000)
	watched.want(t, "fetch 401+4", "fetch 406+16", "fetch 422+64")
}

// A cachedFile counts the operations of its disk. It is so quick that all which has been asked for is in the cache by the
// next call, as it is for a thread that has to wait for the processor in between.
type cachedFile struct {
	disk.File
	cached     blockSet
	operations int
	copied     int // bytes
}

func (f *cachedFile) Prefetch(off, length int64) {
	had := f.cached.len
	for no := off / blockSize; no < blocksIn(off+length); no++ {
		f.cached.add(no)
	}
	f.operations += count(f.cached.len > had)
}

func (f *cachedFile) ReadAt(p []byte, off int64) (int, error) {
	f.Prefetch(off, int64(len(p)))
	f.copied += len(p)
	return f.File.ReadAt(p, off)
}

func (f *cachedFile) ReadCached(p []byte, off int64) bool {
	before := f.operations
	_, err := f.ReadAt(p, off)
	return err == nil && f.operations == before
}

func TestABusyFileIsFetchedByRegionsOnce(t *testing.T) {
	const regions, blocks = 100, 100 * regionBytes / blockSize
	rng, file := newRand(), randomBlocks(blocks)
	s := install(t, NewPool(disk.NewMem(rng), Options{}), "d", file)
	c := s.pool.hold(s)
	defer s.pool.release(c)
	must(t, c.open())
	data, h, got := &cachedFile{File: c.data.File}, s.Head(), make([]byte, blockSize)
	c.data.File = data
	for i, no := range rng.Perm(blocks) {
		if _, err := h.ReadAt(got, int64(no)*blockSize); err != nil || !bytes.Equal(got, file[no*blockSize:][:blockSize]) {
			t.Fatalf("block %d is wrong: %v", no, err)
		}
		if i == busyMisses-1 && data.cached.len >= regionBytes/blockSize {
			t.Errorf("its first reads have fetched %d blocks", data.cached.len)
		}
	}
	if data.operations > busyMisses+regions {
		t.Errorf("%d regions have taken %d operations", regions, data.operations)
	}
	if data.copied > 3*len(file)+busyMisses*blockSize { // each region from the cache and from the disk, and each block by itself
		t.Errorf("it has read %d bytes of a file of %d", data.copied, len(file))
	}
}

func TestAFileThatWasBusyIsFetchedByRegionsFromItsFirstRead(t *testing.T) {
	for hot, want := range map[int]bool{busyBlocks - 1: false, busyBlocks: true} {
		if f := (source{guesses: firstGuesses(&manifest{hot: make([]uint32, hot)})}); f.wantsRegion(0) != want {
			t.Errorf("with %d hot blocks it is: %v", hot, !want)
		}
	}
}

func TestASmallDeltaIsTheCallersAgainAfterCommit(t *testing.T) {
	rng, file := newRand(), randomBlocks(40)
	s := install(t, NewPool(disk.NewMem(rng), Options{}), "a", file)
	h := s.Head()
	for no := range int64(40) { // a quiet store at first, and then a busy one
		write(t, h, no*blockSize, fill(rng, file[no*blockSize:][:blockSize]))
		delta := h.Seal()
		s.Commit(uint64(no+1), delta)
		clear(delta)
	}
	h.Close()
	_, err := s.Checkpoint(40, CacheAll)
	must(t, err)
	got, err := readAll(s.Pin())
	if must(t, err); !bytes.Equal(got, file) {
		t.Fatal("the store kept the caller's memory")
	}
}
