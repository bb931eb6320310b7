package pages

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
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
	return p.Store(dir, "t", 0, v, false)
}

func write(t testing.TB, h *Head, off int64, p []byte) {
	t.Helper()
	_, err := h.WriteAt(p, off)
	must(t, err)
}

func flushDelta(s *Store, index uint64, delta []byte) error {
	s.Commit(index, delta)
	_, _, err := s.Flush(index)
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
		s := pool.Store("a/b", "t", 7, v, false)
		must(t, flushDelta(s, 8, nil))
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
		got, err = readAll(NewPool(mem, Options{}).Store("a/b", "t", 8, v, false).Pin())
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
	_, err := readAll(NewPool(mem, Options{}).Store("d", "t", 7, v, false).Pin())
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
		"snapshot": func(s *Store) error { _, err := readAll(s.Pin()); return err },
		"flush":    func(s *Store) error { return flushDelta(s, 1, delta) },
	}
	scribble := func(f disk.File, off int64) error {
		_, err := f.WriteAt([]byte("?!"), off)
		return err
	}
	rots := map[string]func(disk.FS, disk.File, disk.File) error{
		"block":      func(_ disk.FS, db, _ disk.File) error { return scribble(db, blockSize+100) },
		"size":       func(_ disk.FS, db, _ disk.File) error { return db.Truncate(2 * blockSize) },
		"format":     func(_ disk.FS, _, sidecar disk.File) error { return scribble(sidecar, 6) },
		"checkpoint": func(_ disk.FS, _, sidecar disk.File) error { return scribble(sidecar, 8) },
		"hash":       func(_ disk.FS, _, sidecar disk.File) error { return scribble(sidecar, 8*firstSlot) },
		"no hashes":  func(_ disk.FS, _, sidecar disk.File) error { return sidecar.Truncate(0) },
	}
	for reader, read := range readers {
		for name, rot := range rots {
			t.Run(reader+"/"+name, func(t *testing.T) {
				mem := disk.NewMem(newRand())
				s := install(t, NewPool(mem, Options{}), "d", file)
				db, err := mem.Open("d/t.db", disk.Existing)
				must(t, err)
				sidecar, err := mem.Open("d/hashes", disk.Existing)
				must(t, err)
				must(t, rot(mem, db, sidecar))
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
		"flush": func(s *Store) ([]byte, error) {
			if _, _, err := s.Flush(1); err != nil {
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
				mem.SetFault(func(op disk.Op, _ string) error {
					if left--; left < 0 && op != disk.OpWrite {
						return errno
					}
					return nil
				})
				_, err := read(s)
				if err == nil {
					break
				}
				if !errors.Is(err, errno) || s.Damaged() || !errors.Is(s.Failed(), errno) || s.Retry() == nil {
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
		delta   []byte
		sidecar string
	}{
		"a new delta":     {append([]byte{deltaFormat + 1}, known[1:]...), sidecarFormat},
		"a longer delta":  {append(slices.Clone(known), 1, 2, 3), sidecarFormat},
		"new page hashes": {known, "flh\x7f"},
	} {
		t.Run(name, func(t *testing.T) {
			mem := disk.NewMem(newRand())
			s := install(t, NewPool(mem, Options{}), "d", file)
			sidecar, err := mem.Open("d/hashes", disk.Existing)
			must(t, err)
			_, err = sidecar.WriteAt(sidecarHeader([]byte(c.sidecar)), 0)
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
			_, _, err = s.Flush(1)
			wantError(t, err, disk.ErrUnknownFormat)
			if wantError(t, s.Retry(), disk.ErrUnknownFormat); s.Damaged() {
				t.Fatal("it counts as damage")
			}
		})
	}
}

func TestDeltaFromAnotherVersionNeverReachesTheFile(t *testing.T) {
	mem, file := disk.NewMem(newRand()), randomBlocks(2)
	pool := NewPool(mem, Options{})
	h, follower := install(t, pool, "leader", file).Head(), install(t, pool, "follower", file)
	write(t, h, 0, []byte("skipped"))
	h.Seal()
	write(t, h, blockSize, []byte("sent"))
	wantError(t, flushDelta(follower, 1, h.Seal()), ErrDamaged)
	if got, _ := disk.ReadFile(mem, "follower/t.db"); !bytes.Equal(got, file) {
		t.Fatal("the file changed")
	}
}

func TestSnapshotExpiresRatherThanHoldBackFlush(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{MaxSavedBytes: 2 * blockSize})
	s := install(t, pool, "d", randomBlocks(3))
	h, v := s.Head(), s.Pin()
	for i, want := range []error{nil, nil, ErrTooOld} {
		write(t, h, int64(i)*blockSize, []byte("new"))
		must(t, flushDelta(s, uint64(i+1), h.Seal()))
		_, err := readAll(v)
		wantError(t, err, want)
	}
	if pool.saved.Load() != 0 {
		t.Fatal("an expired snapshot kept its blocks")
	}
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
	h := NewPool(disk.NewMem(newRand()), Options{}).Store("d", "t", 0, Version{}, false).Head()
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
	pool := NewPool(disk.NewMem(newRand()), Options{MaxOpenFiles: 2})
	var heads []*Head
	for i := range 5 {
		heads = append(heads, pool.Store(fmt.Sprint(i), "t", 0, Version{}, false).Head())
	}
	for index := range uint64(3) {
		for _, h := range heads {
			write(t, h, h.Size(), randomBlocks(1))
			must(t, flushDelta(h.store, index+1, h.Seal()))
			if n := pool.open.Len(); n > 2 {
				t.Fatalf("%d files are open", n)
			}
		}
	}
}

// Every transaction moves an amount between two blocks, so every view must add up to zero, however
// the writer, the flusher and the readers interleave.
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
			if _, _, err := s.Flush(transactions); err != nil {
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

func TestASnapshotOutlivesTheSpoolOfItsDeltas(t *testing.T) {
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
	if len(s.spool.chunks) == 0 {
		t.Fatal("nothing was spooled")
	}
	pin, want := s.Pin(), slices.Clone(file)
	for range 3 {
		_, _, err := s.Flush(index)
		must(t, err)
		if len(s.spool.chunks) > 0 || s.Footprint() > 0 {
			t.Fatal("the flush left memory behind")
		}
		rewrite()
	}
	got, err := readAll(pin)
	if must(t, err); !bytes.Equal(got, want) {
		t.Fatal("the snapshot has changed")
	}
}

// A watchedFile records how it is used. Only its first block is in the page cache.
type watchedFile struct {
	disk.File
	calls []string
}

func (f *watchedFile) note(what string, off, length int64) {
	f.calls = append(f.calls, fmt.Sprint(what, off/blockSize, "+", length/blockSize))
}

func (f *watchedFile) ReadAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (f *watchedFile) ReadCached(_ []byte, off int64) bool   { return off == 0 }
func (f *watchedFile) Prefetch(off, length int64)            { f.note("fetch ", off, length) }
func (f *watchedFile) Sync() error                           { f.note("sync ", 0, 0); return nil }

func (f *watchedFile) WriteBack(off, length int64) error {
	f.note("write ", off, length)
	return nil
}

func (f *watchedFile) want(t *testing.T, calls ...string) {
	t.Helper()
	if !slices.Equal(f.calls, calls) {
		t.Fatalf("got %q, want %q", f.calls, calls)
	}
	f.calls = nil
}

func TestWriteBackBoundsWhatTheDiskHasQueued(t *testing.T) {
	var changed blockSet
	for i := range int64(100) {
		changed.add(10 * i)
	}
	for i := range int64(500) {
		changed.add(5000 + i)
	}
	f := new(watchedFile)
	must(t, NewPool(nil, Options{}).sync(f, changed.all))
	f.want(t, "write 0+631", "write 640+4580", "write 5220+256", "sync 0+0")
}

func TestOnlyAScanReadsAhead(t *testing.T) {
	watched, waits := new(watchedFile), 0
	f := &file{File: watched, store: new(Store)}
	read := func(blocks ...int64) {
		for _, no := range blocks {
			must(t, f.read(make([]byte, blockSize), no*blockSize, func() { waits++ }))
		}
	}
	read(900, 0, 70, 400)
	if watched.want(t); waits != 3 {
		t.Fatalf("announced %d waits, want 3", waits)
	}
	read(401, 406, 422, 9000)
	watched.want(t, "fetch 401+4", "fetch 406+16", "fetch 422+64")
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
	_, _, err := s.Flush(40)
	must(t, err)
	got, err := readAll(s.Pin())
	if must(t, err); !bytes.Equal(got, file) {
		t.Fatal("the store kept the caller's memory")
	}
}
