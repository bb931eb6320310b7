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

// TestModel runs a leader and a follower against plain byte slices, through writes, moves,
// truncations, rollbacks, snapshots, checkpoints and folds, any call of which may fail, and restarts.
func TestModel(t *testing.T) { runModels(t, 500, false) }

// TestPowerLossAtEveryStep also stops the process, and cuts the power, before each call that a
// checkpoint or a fold makes. Rule 1 is that what is left opens, as one whole version. Rule 2 is that
// all its blocks are right, and those of every snapshot too. Rule 3 is that the log then leads from
// there to the last version. TestRotIsCaughtByEveryReader has rule 4.
func TestPowerLossAtEveryStep(t *testing.T) { runModels(t, 40, true) }

func runModels(t *testing.T, seeds uint64, everyStep bool) {
	for seed := range seeds / seedShare {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.everyStep = everyStep
			for range 300 {
				m.step()
			}
			m.finish()
		})
	}
}

type model struct {
	t         *testing.T
	rng       *rand.Rand
	everyStep bool

	head        *Head
	now, marked []byte
	deltas      [][]byte // deltas[i] leads to images[i+1]
	images      [][]byte
	replicas    [2]*replica // the leader and a follower
	pins        []pin
}

type replica struct {
	mem   *disk.Mem
	flaky *flakyFS
	pool  *Pool
	store *Store
	// logged is what the log knows of the file, which may be as far as committed.
	logged    Position
	committed uint64
}

type pin struct {
	*Snapshot
	want []byte
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, rng: rand.New(rand.NewPCG(seed, 1)), images: [][]byte{nil}}
	for i := range m.replicas {
		r := &replica{mem: disk.NewMem(m.rng)}
		r.flaky = &flakyFS{FS: r.mem, rng: m.rng}
		r.pool = NewPool(r.flaky, Options{
			MaxCacheBytes: 1, MaxOldImages: []int{0, 1, 2, 3, 4, 8}[seed%6],
			MaxGatherBytes: []int64{0, 0, 1, 16 * blockSize, 1}[seed%5], // with 1, deltas are replayed
		})
		r.pool.SetKeepRoom([]int64{1 << 30, 1 << 30, 1 << 30, 1 << 30, 1 << 30, 12 * blockSize, 0}[seed%7])
		r.pool.RehearseWith(expectAll)
		r.store = r.pool.Store("a/b", "t", Position{})
		m.replicas[i] = r
	}
	m.head = m.replicas[0].store.Head()
	return m
}

func (m *model) step() {
	r := m.replicas[m.rng.IntN(2)]
	switch n := m.rng.IntN(112); {
	case n >= 100:
		m.keepingStep(r)
	case n < 15:
		m.write()
	case n < 32:
		m.move()
	case n < 35:
		size := m.offset()
		must(m.t, m.head.Truncate(int64(size)))
		m.now = resized(m.now, size)
	case n < 38:
		m.head.Mark()
		m.marked = slices.Clone(m.now)
	case n < 40:
		m.head.Undo()
		m.now = slices.Clone(m.marked)
	case n < 56:
		m.seal()
	case n < 68:
		m.commit(r, m.between(r.committed, uint64(len(m.deltas))))
	case n < 78:
		upTo := m.between(r.logged.Index, r.committed)
		m.checkpoint(r, upTo, m.caching())
	case n < 81:
		m.work(r, r.store.Fold)
	case n < 84:
		m.crash(r)
	case n < 86:
		m.reopenHead()
	case n < 87:
		r.pool.shut(r.store)
	case n < 88:
		m.pins = append(m.pins, pin{r.store.Pin(), m.images[r.committed]})
	case n < 89:
		m.pins = append(m.pins, pin{r.store.Pin().ForCopying(), m.images[r.committed]})
	case n < 91:
		m.pins = append(m.pins, pin{m.head.Pin(), slices.Clone(m.now)})
	case n < 96 && len(m.pins) > 0:
		m.checkPin(m.rng.IntN(len(m.pins)))
	default:
		m.head.Prefetch()
		m.checkRead(m.head, m.now)
	}
}

// keepingStep does something to the blocks that are kept in memory.
func (m *model) keepingStep(r *replica) {
	switch n := m.rng.IntN(12); {
	case n < 4:
		_, err := r.store.StandBy(m.between(r.logged.Index, r.committed), m.caching())
		must(m.t, err)
	case n < 8:
		m.checkpointCaptured()
	case n < 9:
		m.checkTakeOver()
	case n < 10 && r.pool.keeping.heirsRoom() > 1<<20:
		r.pool.RehearseWith(func(file *Rehearsal) { m.checkRead(file, m.images[file.standby.at.Index]) })
		r.store.Rehearse()
		r.pool.RehearseWith(expectAll)
	case n < 11:
		r.store.StandDown()
	default:
		r.store.Shed()
	}
}

func (m *model) caching() Caching { return Caching(m.rng.IntN(int(CacheAll) + 1)) }

// checkpointCaptured has the leader go on writing between a capture and its checkpoint.
func (m *model) checkpointCaptured() {
	leader, sealed := m.replicas[0], uint64(len(m.deltas))
	leader.store.Capture(leader.committed)
	for range m.rng.IntN(3) {
		m.write()
		m.move()
		m.seal()
	}
	m.commit(leader, m.between(max(sealed, 1)-1, uint64(len(m.deltas))))
	upTo := leader.committed
	m.work(leader, func() (Outcome, error) {
		out, err := leader.store.Checkpoint(upTo, m.caching())
		if err == nil && (out.Index > upTo || !out.Partial && out.Version != versionOf(m.images[upTo])) {
			m.t.Fatalf("Checkpoint(%d) = %v", upTo, out)
		}
		return out, err
	})
}

// checkTakeOver has the follower lead for a moment, sometimes with a checkpoint before its first read.
func (m *model) checkTakeOver() {
	r := m.replicas[1]
	head := r.store.Head()
	defer head.Close()
	if m.rng.IntN(4) == 0 {
		m.checkpoint(r, m.between(r.logged.Index, r.committed), m.caching())
	}
	m.checkRead(head, m.images[r.committed])
	snapshot := head.Pin()
	defer snapshot.Close()
	m.checkRead(snapshot, m.images[r.committed])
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
	write(m.t, m.head, int64(off), p)
}

// move shifts some bytes a little, or swaps them with others, as a B-tree does.
func (m *model) move() {
	length := min(m.rng.IntN(blockSize), len(m.now)/2)
	a, b := m.rng.IntN(len(m.now)-length+1), m.rng.IntN(len(m.now)-length+1)
	if m.rng.IntN(3) == 0 {
		b = min(a+2, len(m.now)-length)
	}
	was := slices.Clone(m.now[b:][:length])
	copy(m.now[b:], m.now[a:][:length])
	if b != a+2 {
		copy(m.now[a:], was)
	}
	write(m.t, m.head, int64(a), m.now[a:][:length])
	write(m.t, m.head, int64(b), m.now[b:][:length])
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

// reopenHead starts a new term without waiting for a checkpoint.
func (m *model) reopenHead() {
	m.closePins()
	m.head.Close()
	leader := m.replicas[0]
	if m.rng.IntN(2) == 0 { // it has followed meanwhile, as the heir
		_, err := leader.store.StandBy(leader.committed, m.caching())
		must(m.t, err)
	}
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

// checkpoint requires one that succeeds to have taken every delta up to an index.
func (m *model) checkpoint(r *replica, upTo uint64, caching Caching) {
	m.work(r, func() (Outcome, error) {
		want := r.store.position().Index
		for index := want + 1; index <= upTo; index++ {
			if len(m.deltas[index-1]) > 0 {
				want = index
			}
		}
		out, err := r.store.Checkpoint(upTo, caching)
		if err == nil && (out.Index != want || out.Partial) {
			m.t.Fatalf("Checkpoint(%d) = %v, and should have reached %d", upTo, out, want)
		}
		return out, err
	})
}

// work runs a checkpoint or a fold. Sometimes a call fails or a write is torn, and sometimes the log
// never hears of it.
func (m *model) work(r *replica, work func() (Outcome, error)) {
	left := -1
	if m.rng.IntN(3) == 0 {
		left = m.rng.IntN(20)
	}
	if m.rng.IntN(4) == 0 {
		r.flaky.writes = 1 + m.rng.IntN(4)
	}
	r.mem.SetFault(func(op disk.Op, _ string) error {
		if m.everyStep && op != disk.OpRead {
			m.checkCrashes(r)
		}
		if left--; left == -1 && op != disk.OpSync && op != disk.OpSyncDir {
			return syscall.EIO
		}
		return nil
	})
	out, err := work()
	r.flaky.writes = 0
	if r.mem.SetFault(nil); errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
		if len(m.pins) > 0 {
			m.checkPin(m.rng.IntN(len(m.pins)))
		}
		return
	}
	if must(m.t, err); out.Version != versionOf(m.images[out.Index]) {
		m.t.Fatalf("the store says that it is at %v", out)
	}
	if m.rng.IntN(4) > 0 {
		r.logged = out.Position
	}
	if m.everyStep {
		m.checkCrashes(r)
	}
	// Behind a checkpoint that the log did not know, the file is of a later version.
	if at, _ := Checkpointed(r.mem, "a/b", r.logged); out.Plain && at.Index <= out.Index {
		m.checkFile(r.mem.Synced(), m.images[out.Index])
	}
}

// checkCrashes starts a replica from each kind of disk that a crash could leave now.
func (m *model) checkCrashes(r *replica) {
	torn := r.mem.Clone()
	torn.PowerLoss()
	for _, mem := range []*disk.Mem{r.mem.Clone(), r.mem.Synced(), torn} {
		mem.SetFault(nil)
		after := &replica{mem: mem, pool: NewPool(mem, Options{}), logged: r.logged}
		m.restart(after, r.committed)
		m.commit(after, r.committed)
		m.checkRead(after.store.Pin(), m.images[r.committed])
		m.checkSalvage(after)
	}
}

// checkSalvage reads a replica as it would be read offline.
func (m *model) checkSalvage(r *replica) {
	out, _ := disk.NewMem(nil).Open("out", disk.Create)
	data, _ := disk.ReadFile(r.mem, "a/b/t.db")
	_, err := out.WriteAt(data, 0)
	must(m.t, errors.Join(err, FoldInto(out, r.mem, "a/b", r.logged)))
	at, _ := Checkpointed(r.mem, "a/b", r.logged)
	p := NewPatcher(out, at)
	for index := at.Index + 1; index <= r.committed; index++ {
		if delta := m.deltas[index-1]; delta != nil {
			must(m.t, p.Add(index, delta))
		}
	}
	want, err := p.Flush()
	must(m.t, errors.Join(err, out.Truncate(want.Size)))
	if got, _ := Measure(out); got != want || want != versionOf(m.images[r.committed]) {
		m.t.Fatalf("salvage made %v, and expected %v", got, want)
	}
}

func (m *model) restart(r *replica, committed uint64) {
	r.store, r.committed = r.pool.Store("a/b", "t", r.logged), r.logged.Index
	r.store.Expect(committed)
}

// crash kills the process or cuts the power, maybe again during replay, and recovers as the engine would.
func (m *model) crash(r *replica) {
	m.closePins()
	committed := r.committed
	for again := true; again; again = m.rng.IntN(3) == 0 {
		if r.store.Close(); m.rng.IntN(2) == 0 {
			r.mem.PowerLoss()
		}
		m.restart(r, committed)
		m.commit(r, m.between(r.committed, committed))
		// The log has all that is committed, whatever the store has been fed.
		fed := r.committed
		r.committed = committed
		m.checkpoint(r, fed, CacheNothing)
		r.committed = fed
	}
	if m.commit(r, committed); r == m.replicas[0] {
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
	m.t.Helper()
	off := m.offset() * m.rng.IntN(2)
	got := make([]byte, len(want)+1)
	n, err := r.ReadAt(got, int64(off))
	if err != io.EOF || !bytes.Equal(got[:n], want[min(off, len(want)):]) {
		m.t.Fatalf("%T read %d wrong bytes at %d of %d: %v", r, n, off, len(want), err)
	}
}

func (m *model) checkFile(mem *disk.Mem, want []byte) {
	m.t.Helper()
	if got, err := disk.ReadFile(mem, "a/b/t.db"); err != nil || !bytes.Equal(got, want) {
		m.t.Fatalf("a file that is called plain differs from the model: %v", err)
	}
}

// finish checks that a folded file survives as it is, and that no memory is left behind.
func (m *model) finish() {
	m.seal()
	m.closePins()
	for _, r := range m.replicas {
		m.commit(r, uint64(len(m.deltas)))
		r.pool.fs = r.mem
		_, err := r.store.Checkpoint(r.committed, CacheAll)
		must(m.t, err)
		r.store.StandDown()
		r.store.Shed()
		if leaders, heirs := r.pool.Kept(); leaders != 0 || heirs != 0 || r.pool.gathered.Load() != 0 || r.store.holding.images.Load() != 0 {
			m.t.Fatalf("%d and %d bytes are booked as kept, and %d images as pinned", leaders, heirs, r.store.holding.images.Load())
		}
		if r.pool.frames.inUse*blockSize != int(r.pool.cached.Load()) || r.pool.replayed.Load() != 0 ||
			r.store.Footprint() != 0 {
			m.t.Fatalf("%d frames in use after the last checkpoint", r.pool.frames.inUse)
		}
		r.store.Close()
		m.restart(r, r.committed)
		m.commit(r, uint64(len(m.deltas)))
		_, err = r.store.Checkpoint(r.committed, CacheAll)
		out, foldErr := r.store.Fold()
		must(m.t, errors.Join(err, foldErr))
		r.store.Close()
		if n := r.pool.frames.inUse; n != 0 || r.pool.OffHeap() != 0 || r.pool.open.Len() != 0 || r.mem.OpenFiles() != 0 || !out.Plain {
			m.t.Fatalf("%d frames and %d files leaked, and it is at %v", n, r.mem.OpenFiles(), out)
		}
		if names, _ := r.mem.List("a/b"); slices.Contains(names, hotName) || slices.Contains(names, tempName) {
			m.t.Fatalf("a fold left %v", names)
		}
		r.mem.PowerLoss()
		m.checkFile(r.mem, m.now)
		m.checkRead(r.pool.Store("a/b", "t", out.Position).Pin(), m.now)
	}
}

// On a flakyFS some renames work and yet report an error, and space runs out in the middle of a
// chosen write.
type flakyFS struct {
	disk.FS
	rng    *rand.Rand
	writes int // until the one that fails, counting it; 0 is never
}

func (fs *flakyFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return flakyFile{f, fs}, nil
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

func (fs *flakyFS) Rename(from, to string) error {
	err := fs.FS.Rename(from, to)
	if err == nil && fs.rng.IntN(8) == 0 {
		return syscall.EIO
	}
	return err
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
