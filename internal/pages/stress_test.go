package pages

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/memory"
)

// TestTermsOverlapCheckpoints does at once, on real files, what TestModel does in turn: heads come
// and go over pending deltas while those are checkpointed, folded and read through snapshots. In the later
// runs the store also keeps blocks, and stands by between two terms.
func TestTermsOverlapCheckpoints(t *testing.T) {
	for seed := range uint64(4) {
		fs, err := disk.NewOS(t.TempDir())
		must(t, err)
		pool := NewPool(fs, Options{MaxCacheBytes: 1, MaxOpenStores: 1, Node: []*memory.Account{nil, memory.NewAccount(1 << 30)}[seed%2]})
		keeps := seed >= 2
		if keeps {
			pool.SetKeepRoom(1 << 30)
		}
		var stores sync.WaitGroup
		// Two stores take each other's descriptor, frames and chunks.
		for i, dir := range []string{"a", "b"} {
			s := &stress{t: t, keeps: keeps, rng: rand.New(rand.NewPCG(seed, uint64(i)))}
			s.store = pool.Store(dir, "t", Position{})
			stores.Go(s.run)
		}
		stores.Wait()
		if n := pool.frames.inUse; n != 0 || pool.open.Len() != 0 || pool.OffHeap() != int64(len(pool.frames.warm))*int64(unsafe.Sizeof(frame{})) {
			t.Fatalf("%d frames and %d files leaked", n, pool.open.Len())
		}
		if leaders, heirs := pool.Kept(); leaders != 0 || heirs != 0 {
			t.Fatalf("%d and %d bytes are still booked", leaders, heirs)
		}
		late := pool.frames.get()
		pool.Close()
		if pool.frames.release(late); pool.OffHeap() != 0 {
			t.Fatalf("a closed pool keeps %d bytes", pool.OffHeap())
		}
	}
}

const stressBlocks = 3 * minCached

type stress struct {
	t           *testing.T
	rng         *rand.Rand
	store       *Store
	keeps       bool
	checkpoints chan uint64
	others      sync.WaitGroup

	index     uint64
	committed []byte
}

func (s *stress) run() {
	s.checkpoints = make(chan uint64, 1)
	s.others.Go(s.checkpoint)
	for range 100 {
		if s.term(); s.keeps {
			s.follow()
		}
	}
	s.checkpoints <- s.index
	close(s.checkpoints)
	s.others.Wait()
	if s.keeps { // the last may only have stood by
		if _, err := s.store.Checkpoint(s.index, CacheNothing); err != nil {
			s.t.Error(err)
		}
	}
	if _, err := s.store.Fold(); err != nil {
		s.t.Error(err)
	}
	got, err := disk.ReadFile(s.store.pool.fs, dataPath(s.store.dir, "t"))
	if err != nil || !bytes.Equal(got, s.committed) || s.store.Damaged() {
		s.t.Errorf("the file differs from what was committed, or counts as damaged: %v", err)
	}
	s.store.Close()
}

func (s *stress) checkpoint() {
	for upTo := range s.checkpoints {
		if s.keeps && s.keep(upTo) {
			continue
		}
		_, err := s.store.Checkpoint(upTo, CacheNothing)
		if err == nil && upTo%4 == 0 {
			_, err = s.store.Fold()
		}
		if err != nil {
			s.t.Error(err)
		}
	}
}

// keep comes before a checkpoint, and reports whether it takes its place.
func (s *stress) keep(upTo uint64) (instead bool) {
	if upTo%3 == 0 {
		s.store.Capture(upTo)
		return false
	}
	if _, err := s.store.StandBy(upTo, CacheNothing); err != nil {
		s.t.Error(err)
	}
	s.store.pool.RehearseWith(func(file *Rehearsal) {
		if _, err := file.ReadAt(make([]byte, file.Size()), 0); err != nil && !errors.Is(err, ErrClosed) {
			s.t.Error(err)
		}
	})
	s.store.Rehearse()
	return upTo%5 > 1
}

// follow commits deltas while no head is open. The next one opens while the last of them are being followed.
func (s *stress) follow() {
	h, now := s.store.Head(), slices.Clone(s.committed)
	var deltas, images [][]byte
	for range s.rng.IntN(8) {
		now = s.change(h, now)
		deltas, images = append(deltas, h.Seal()), append(images, slices.Clone(now))
	}
	h.Close()
	for i, delta := range deltas {
		if s.commit(delta, images[i]); s.rng.IntN(2) == 0 {
			s.checkpoints <- s.index
		}
		if s.rng.IntN(16) == 0 {
			s.store.StandDown()
		}
	}
}

// term commits some deltas of a new head, and leaves a last one sealed and lost.
func (s *stress) term() {
	h, now := s.store.Head(), slices.Clone(s.committed)
	defer h.Close()
	for left := s.rng.IntN(12); ; left-- {
		if s.rng.IntN(4) == 0 {
			select {
			case s.checkpoints <- s.index - s.rng.Uint64N(min(s.index, 8)+1):
			default:
			}
		}
		now = s.change(h, now)
		delta := h.Seal()
		switch s.rng.IntN(6) {
		case 0:
			s.audit(h.Pin(), slices.Clone(now), s.rng.IntN(2) == 0)
		case 1:
			s.audit(s.store.Pin(), s.committed, false)
		case 2:
			s.compare(h, now)
		case 3:
			s.store.Shed()
		}
		if left == 0 {
			return
		}
		s.commit(delta, now)
	}
}

func (s *stress) change(h *Head, now []byte) []byte {
	for range 1 + s.rng.IntN(3) {
		var err error
		if off := s.rng.IntN(stressBlocks * blockSize); s.rng.IntN(24) == 0 {
			now, err = resized(now, off), h.Truncate(int64(off))
		} else {
			p := fill(s.rng, make([]byte, 1+s.rng.IntN(blockSize)))
			if from := s.rng.IntN(2*len(now) + 1); from < len(now) { // it moves from there
				rest := now[from:min(len(now), from+len(p))]
				copy(p, rest)
				_, _ = h.WriteAt(fill(s.rng, rest), int64(from))
			}
			now = resized(now, max(len(now), off+len(p)))
			copy(now[off:], p)
			_, err = h.WriteAt(p, int64(off))
		}
		if err != nil {
			s.t.Error(err)
		}
	}
	return now
}

func (s *stress) commit(delta, image []byte) {
	parts := [][]byte{delta}
	if len(delta) > 0 && s.rng.IntN(4) == 0 {
		parts = slices.Collect(slices.Chunk(delta, 1+s.rng.IntN(len(delta))))
	}
	s.index++
	s.store.Commit(s.index, parts[0], parts[1:]...)
	s.committed = slices.Clone(image)
}

// audit reads a snapshot twice: first while the term waits, if asked to, then while it goes on.
func (s *stress) audit(v *Snapshot, want []byte, first bool) {
	if first {
		s.compare(v, want)
	}
	s.others.Go(func() {
		defer v.Close()
		got, err := readAll(v)
		if ended := v.head != nil && errors.Is(err, ErrClosed); !ended && !bytes.Equal(got, want) {
			s.t.Errorf("a snapshot has changed: %v", err)
		}
	})
}

func (s *stress) compare(r io.ReaderAt, want []byte) {
	got := make([]byte, len(want)+1)
	if n, err := r.ReadAt(got, 0); err != io.EOF || !bytes.Equal(got[:n], want) {
		s.t.Errorf("%T shows the wrong bytes: %v", r, err)
	}
}
