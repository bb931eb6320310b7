package pages

import (
	"bytes"
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A coldFS has an empty page cache, and counts the operations that fill it.
type coldFS struct {
	disk.FS
	cached                   blockSet
	operations, waits, bytes int
}

type coldFile struct {
	disk.File
	fs *coldFS
}

func (fs *coldFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	if err == nil && path == dataPath("a", "t") {
		f = coldFile{f, fs}
	}
	return f, err
}

func (f coldFile) Prefetch(off, length int64) {
	f.fs.operations++
	for no := off / blockSize; no < blocksIn(off+length); no++ {
		f.fs.cached.add(no)
		f.fs.bytes += blockSize
	}
}

// As with Linux, to ask for a block starts reading it.
func (f coldFile) ReadCached(p []byte, off int64) bool {
	if !f.fs.cached.has(off / blockSize) {
		f.Prefetch(off, blockSize)
		return false
	}
	n, _ := f.File.ReadAt(p, off)
	return n == len(p)
}

func (f coldFile) ReadAt(p []byte, off int64) (int, error) {
	f.fs.waits++
	return f.File.ReadAt(p, off)
}

func TestAQueryOfAColdFileSeldomWaits(t *testing.T) {
	const blocks, spans = 200 * spanBlocks, 200
	file := randomBlocks(blocks)
	for name, c := range map[string]struct {
		reads int
		next  func(i int) int
		most  [3]int // operations, waits and bytes
	}{
		"forwards":  {blocks, func(i int) int { return i }, [3]int{2*spans + 20, 20, len(file) * 11 / 10}},
		"backwards": {blocks / 3, func(i int) int { return blocks - 1 - 3*i }, [3]int{2*spans + 20, 20, len(file) * 11 / 10}},
		"a join": {blocks / 2, func(i int) int { return i%2*blocks/2 + i },
			[3]int{2*spans + 20, 20, len(file) * 11 / 10}},
		"at random":  {blocks, func(i int) int { return i * 7919 % blocks }, [3]int{3*spans + 20, 2 * spans, len(file) * 11 / 10}},
		"a few rows": {40, func(i int) int { return i * 5 * spanBlocks }, [3]int{40, 40, 40 * blockSize}},
	} {
		fs := &coldFS{FS: disk.NewMem(newRand())}
		v := install(t, NewPool(fs, Options{}), "a", file).Pin()
		v.ForQuery(nil)
		*fs = coldFS{FS: fs.FS}
		block := make([]byte, blockSize)
		for i := range c.reads {
			off := c.next(i) * blockSize
			_, err := v.ReadAt(block, int64(off))
			if must(t, err); !bytes.Equal(block, file[off:][:blockSize]) {
				t.Fatal("a wrong block")
			}
		}
		if fs.operations > c.most[0] || fs.waits > c.most[1] || fs.bytes > c.most[2] {
			t.Errorf("%s: %d operations, %d waits and %d bytes", name, fs.operations, fs.waits, fs.bytes)
		}
	}
}

func TestAQueryThatIsStoppedWhileItWaitsHarmsNothing(t *testing.T) {
	s, stopped := install(t, NewPool(disk.NewMem(newRand()), Options{}), "a", randomBlocks(4)), errors.New("stopped")
	v := s.Pin()
	v.ForQuery(func(work func() error) error { return errors.Join(work(), stopped) })
	_, err := readAll(v)
	wantError(t, err, stopped)
	if s.Damaged() || s.Failed() != nil {
		t.Error("the store takes it for its own trouble")
	}
}

func TestADetachedSnapshotOutlivesItsHead(t *testing.T) {
	file := randomBlocks(4)
	s := install(t, NewPool(disk.NewMem(newRand()), Options{}), "a", file)
	h := s.Head()
	write(t, h, 5, []byte("first"))
	copy(file[5:], "first")
	s.Commit(10, h.Seal())
	v := h.Pin()
	v.Detach()
	h.Close()

	h = s.Head()
	write(t, h, 0, randomBlocks(4))
	must(t, checkpointDelta(s, 11, h.Seal()))
	got, err := readAll(v)
	if must(t, err); !bytes.Equal(got, file) {
		t.Fatal("the snapshot has changed")
	}
}

func TestAQueryKeepsWhatItReadsTwiceWithinItsShare(t *testing.T) {
	const room, blocks = 4 * rereadChunk, 3 * rereadChunk / blockSize
	file, waits := randomBlocks(blocks), 0
	pool := NewPool(disk.NewMem(newRand()), Options{MaxRereadBytes: room}) // whose every read waits
	v := install(t, pool, "a", file).Pin()
	done := v.ForQuery(func(work func() error) error { waits++; return work() })
	for pass, want := range []int{blocks, blocks, blocks / 3, blocks / 3} {
		waits = 0
		got := make([]byte, len(file))
		_, err := v.ReadAt(got, 0)
		if must(t, err); !bytes.Equal(got, file) || pass > 0 && waits != want {
			t.Errorf("pass %d read %d blocks from the file, or a wrong one", pass, waits)
		}
	}
	if done(); pool.rereadRoom.Load() != room {
		t.Error("memory was not given back")
	}
}
