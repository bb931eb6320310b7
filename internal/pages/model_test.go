package pages

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// TestModel runs a leader and a follower against plain byte slices, through writes, truncations,
// rollbacks, snapshots, failed flushes, power losses and restarts.
func TestModel(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range 300 {
				m.step()
			}
			m.finish()
		})
	}
}

type model struct {
	t   *testing.T
	rng *rand.Rand

	head        *Head
	now, marked []byte
	deltas      [][]byte // deltas[i] leads to images[i+1]
	images      [][]byte
	replicas    [2]*replica // the leader and a follower
	pins        []pin
	recovering  bool
}

type replica struct {
	mem                        *disk.Mem
	flaky                      *flakyFS
	pool                       *Pool
	store                      *Store
	committed, flushed, synced uint64
	syncedVersion, version     Version
}

type pin struct {
	*Snapshot
	want []byte
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, rng: rand.New(rand.NewPCG(seed, 1)), images: [][]byte{nil}}
	for i := range m.replicas {
		r := &replica{mem: disk.NewMem(m.rng)}
		r.flaky = &flakyFS{FS: r.mem}
		r.pool = NewPool(r.flaky, Options{MaxCacheBytes: 1, MaxOldImages: int(seed % 4)})
		r.store = r.pool.Store("a/b", "t", 0, Version{}, false)
		m.replicas[i] = r
	}
	m.head = m.replicas[0].store.Head()
	return m
}

func (m *model) step() {
	r := m.replicas[m.rng.IntN(2)]
	switch n := m.rng.IntN(100); {
	case n < 30:
		m.write()
	case n < 35:
		size := m.offset()
		must(m.t, m.head.Truncate(int64(size)))
		m.now = resized(m.now, size)
	case n < 39:
		m.head.Mark()
		m.marked = slices.Clone(m.now)
	case n < 42:
		m.head.Undo()
		m.now = slices.Clone(m.marked)
	case n < 56:
		m.seal()
	case n < 70:
		m.commit(r, m.between(r.committed, uint64(len(m.deltas))))
	case n < 80:
		m.flush(r, m.between(r.flushed, r.committed))
	case n < 82:
		m.sync(r)
	case n < 84:
		m.crash(r)
	case n < 86:
		m.reopenHead()
	case n < 87:
		r.store.pool.shut(r.store)
	case n < 89:
		m.pins = append(m.pins, pin{r.store.Pin(), m.images[r.committed]})
	case n < 91:
		m.pins = append(m.pins, pin{m.head.Pin(), slices.Clone(m.now)})
	case n < 96 && len(m.pins) > 0:
		m.checkPin(m.rng.IntN(len(m.pins)))
	default:
		m.head.Prefetch()
		m.checkRead(m.head, m.now)
	}
}

func (m *model) between(lo, hi uint64) uint64 { return lo + m.rng.Uint64N(hi-lo+1) }

func (m *model) offset() int {
	if m.rng.IntN(2) == 0 {
		return m.rng.IntN(24) * blockSize
	}
	return m.rng.IntN(24 * blockSize)
}

func (m *model) write() {
	off, length := m.offset(), []int{1, 9, 512, blockSize, 10*blockSize + 7}[m.rng.IntN(5)]
	m.now = resized(m.now, max(len(m.now), off+length))
	p := m.now[off : off+length]
	for range m.rng.IntN(6) {
		run := p[m.rng.IntN(length):]
		if run = run[:m.rng.IntN(len(run)+1)]; m.rng.IntN(3) == 0 {
			clear(run)
		} else {
			fill(m.rng, run)
		}
	}
	_, err := m.head.WriteAt(p, int64(off))
	must(m.t, err)
}

func (m *model) seal() {
	bound, delta := m.head.Unsealed(), m.head.Seal()
	if len(delta) > bound || delta == nil && !bytes.Equal(m.now, m.images[len(m.deltas)]) {
		m.t.Fatalf("sealed %d bytes, with %d unsealed", len(delta), bound)
	}
	m.marked = slices.Clone(m.now)
	m.deltas, m.images = append(m.deltas, slices.Clone(delta)), append(m.images, m.marked)
	buffers.Free(delta)
}

// reopenHead starts a new term without waiting for a flush.
func (m *model) reopenHead() {
	m.closePins()
	m.head.Close()
	leader := m.replicas[0]
	m.commit(leader, uint64(len(m.deltas)))
	m.head, m.marked = leader.store.Head(), m.images[leader.committed]
	m.now = slices.Clone(m.marked)
}

func (m *model) commit(r *replica, upTo uint64) {
	for r.committed < upTo {
		r.committed++
		parts := [][]byte{m.deltas[r.committed-1]}
		if len(parts[0]) > 0 && r.committed%2 == 0 {
			parts = slices.Collect(slices.Chunk(parts[0], 1<<(r.committed/2%14)))
		}
		r.store.Commit(r.committed, parts[0], parts[1:]...)
	}
}

// flush sometimes meets a full disk, and is then taken further than at first.
func (m *model) flush(r *replica, upTo uint64) {
	if m.rng.IntN(4) == 0 {
		r.flaky.failAfter(m.rng.IntN(4))
	}
	index, v, err := r.store.Flush(upTo)
	r.flaky.heal()
	if errors.Is(err, syscall.ENOSPC) {
		if len(m.pins) > 0 {
			m.checkPin(m.rng.IntN(len(m.pins)))
		}
		r.store.pool.shut(r.store)
		if r == m.replicas[0] && !m.recovering && m.rng.IntN(2) == 0 {
			m.reopenHead()
			m.checkRead(m.head, m.now)
		}
		upTo = m.between(upTo, r.committed)
		index, v, err = r.store.Flush(upTo)
	}
	must(m.t, err)
	if index != upTo || v != versionOf(m.images[index]) {
		m.t.Fatalf("Flush(%d) = %d, %v", upTo, index, v)
	}
	r.flushed, r.version = index, v
}

func (m *model) sync(r *replica) {
	must(m.t, r.store.Sync())
	r.synced, r.syncedVersion = r.flushed, r.version
}

// crash cuts the power, maybe again during replay, and recovers as the engine would.
func (m *model) crash(r *replica) {
	m.closePins()
	m.recovering = true
	defer func() { m.recovering = false }()
	reached := r.flushed
	for again := true; again; again = m.rng.IntN(3) == 0 {
		r.store.Close()
		r.mem.PowerLoss()
		r.store = r.pool.Store("a/b", "t", r.synced, r.syncedVersion, r.synced < reached)
		r.committed, r.flushed, r.version = r.synced, r.synced, r.syncedVersion
		m.commit(r, m.between(r.synced, reached))
		if m.flush(r, r.committed); m.rng.IntN(2) == 0 {
			m.sync(r)
		}
	}
	m.commit(r, uint64(len(m.deltas)))
	m.flush(r, r.committed)
	must(m.t, r.store.Settle())
	m.checkFile(r)
	if r == m.replicas[0] {
		m.reopenHead()
	}
}

func (m *model) closePins() {
	for _, p := range m.pins {
		p.Close()
	}
	m.pins = nil
}

func (m *model) checkPin(i int) {
	p := m.pins[i]
	if p.Version() != versionOf(p.want) {
		m.t.Fatalf("snapshot has version %v", p.Version())
	}
	if m.checkRead(p, p.want); m.rng.IntN(4) == 0 {
		p.Close()
		m.pins = slices.Delete(m.pins, i, i+1)
	}
}

func (m *model) checkRead(r io.ReaderAt, want []byte) {
	off := m.offset() * m.rng.IntN(2)
	got := make([]byte, len(want)+1)
	n, err := r.ReadAt(got, int64(off))
	if err != io.EOF || !bytes.Equal(got[:n], want[min(off, len(want)):]) {
		m.t.Fatalf("%T read %d wrong bytes at %d of %d: %v", r, n, off, len(want), err)
	}
}

func (m *model) checkFile(r *replica) {
	got, err := disk.ReadFile(r.mem, "a/b/t.db")
	must(m.t, err)
	if !bytes.Equal(got, m.images[r.flushed]) {
		m.t.Fatalf("the file differs from the model at index %d", r.flushed)
	}
}

// finish checks that a synced file survives as it is, and that no memory is left behind.
func (m *model) finish() {
	m.seal()
	m.closePins()
	for _, r := range m.replicas {
		m.commit(r, uint64(len(m.deltas)))
		m.flush(r, r.committed)
		if r.pool.frames.inUse*blockSize != int(r.pool.cached.Load()+r.pool.saved.Load()) ||
			r.store.Footprint() != 0 || r.store.Pending() != 0 {
			m.t.Fatalf("%d frames in use after the last flush", r.pool.frames.inUse)
		}
		m.sync(r)
		r.store.Close()
		if n := r.pool.frames.inUse; n != 0 || r.pool.open.Len() != 0 {
			m.t.Fatalf("%d frames and %d files leaked", n, r.pool.open.Len())
		}
		r.mem.PowerLoss()
		m.checkFile(r)
		m.checkRead(r.pool.Store("a/b", "t", r.synced, r.syncedVersion, false).Pin(), m.now)
	}
}

// flakyFS runs out of space in the middle of a chosen write.
type flakyFS struct {
	disk.FS
	writes int // until the one that fails, counting it; 0 is never
}

func (fs *flakyFS) failAfter(writes int) { fs.writes = writes + 1 }
func (fs *flakyFS) heal()                { fs.writes = 0 }

func (fs *flakyFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	return flakyFile{f, fs}, err
}

type flakyFile struct {
	disk.File
	fs *flakyFS
}

func (f flakyFile) WriteAt(p []byte, off int64) (int, error) {
	if f.fs.writes > 0 {
		if f.fs.writes--; f.fs.writes == 0 {
			n, _ := f.File.WriteAt(p[:len(p)/2], off)
			return n, syscall.ENOSPC
		}
	}
	return f.File.WriteAt(p, off)
}

func resized(b []byte, size int) []byte {
	return append(b[:min(size, len(b))], make([]byte, max(0, size-len(b)))...)
}

func fill(rng *rand.Rand, p []byte) []byte {
	var word [8]byte
	for i := 0; i < len(p); i += 8 {
		le.PutUint64(word[:], rng.Uint64())
		copy(p[i:], word[:])
	}
	return p
}

func versionOf(file []byte) Version {
	v := Version{Size: int64(len(file))}
	for no := range blocksIn(v.Size) {
		var block [blockSize]byte
		copy(block[:], file[no*blockSize:])
		v.Sum ^= hashBlock(no, &block)
	}
	return v
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
