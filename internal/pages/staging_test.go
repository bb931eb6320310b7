package pages

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func anyRoom(int64) bool { return true }

type writable interface {
	io.WriterAt
	Truncate(int64) error
}

// scribble makes the same random changes to a file and to its model. Some move bytes between blocks.
func scribble(t *testing.T, rng *rand.Rand, f writable, model []byte) []byte {
	resize := func(size int) {
		model = append(model[:min(size, len(model))], make([]byte, max(size-len(model), 0))...)
	}
	for range rng.IntN(8) {
		at, data := rng.IntN(100*blockSize), fill(rng, make([]byte, 1+rng.IntN(30*blockSize)))
		switch rng.IntN(5) {
		case 0:
			resize(at)
			must(t, f.Truncate(int64(at)))
			continue
		case 1:
			clear(data)
		case 2:
			copy(data, model[min(at+1000, len(model)):])
		}
		resize(max(len(model), at+len(data)))
		copy(model[at:], data)
		_, err := f.WriteAt(data, int64(at))
		must(t, err)
	}
	return model
}

// Staged units, some given up, alternate with ordinary deltas. Checkpoints, folds and power losses fall anywhere.
func TestAStagedUnitTakesEffectWithItsLastDeltaOnly(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		mem, model := disk.NewMem(rng), fill(rng, make([]byte, rng.IntN(80*blockSize)))
		s := install(t, NewPool(mem, Options{}), "d", model)
		patched, err := disk.NewMem(rng).Open("copy", disk.Create)
		must(t, err)
		_, err = patched.WriteAt(model, 0)
		must(t, err)
		base := Position{0, s.Version()}
		patcher, log := NewPatcher(patched, base), [][]byte{}
		commit := func(delta, want []byte, whole bool) {
			t.Helper()
			log = append(log, delta)
			index := uint64(len(log))
			s.Commit(index, delta)
			must(t, patcher.Add(index, delta))
			switch rng.IntN(4 + int(seed%3)*30) {
			case 0:
				out, err := s.Checkpoint(index, CacheAll)
				must(t, err)
				base = out.Position
			case 1:
				_, err := s.Fold()
				must(t, err)
			case 2:
				_, err := patcher.Flush()
				must(t, err)
			}
			v := s.Pin()
			defer v.Close()
			got, err := readAll(v)
			if must(t, err); !bytes.HasPrefix(got, want) || whole && len(got) != len(want) || versionOf(got) != v.Version() {
				t.Fatalf("seed %d: delta %d leads to another file", seed, index)
			}
			model = got
		}
		for range 8 {
			h := s.Head()
			if next := scribble(t, rng, h, bytes.Clone(model)); h.Unsealed() > 0 {
				commit(h.Seal(), next, true)
			}
			old := bytes.Clone(model)
			next := scribble(t, rng, h, bytes.Clone(old))
			d := h.Draft(anyRoom)
			next = scribble(t, rng, d, next)
			if got, err := io.ReadAll(io.NewSectionReader(d, 0, d.Size())); err != nil || !bytes.Equal(got, next) {
				t.Fatalf("seed %d: the draft shows another file: %v", seed, err)
			}
			staging, err := d.Seal()
			must(t, err)
			for staging.Left() > 0 && rng.IntN(30) > 0 {
				delta, err := staging.Next(1 + rng.IntN(30*blockSize))
				must(t, err)
				commit(delta, old, false)
			}
			if staging.Left() == 0 {
				commit(staging.Last(), next, true)
			}
			if d.Close(); rng.IntN(4) == 0 {
				s.Close()
				mem.PowerLoss()
				s = NewPool(mem, Options{}).Store("d", "t", base)
				for i, delta := range log[base.Index:] {
					s.Commit(base.Index+1+uint64(i), delta)
				}
			}
		}
		_, err = patcher.Flush()
		must(t, err)
		if got, err := Measure(patched); err != nil || got != versionOf(model) {
			t.Fatalf("seed %d: a patcher makes another file: %v", seed, err)
		}
		s.Close()
	}
}

func TestADraftKeepsToItsRoomAndGivesItBack(t *testing.T) {
	var taken int64
	d := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", nil).Head().Draft(func(bytes int64) bool {
		if taken+bytes > 1<<20 {
			return false
		}
		taken += bytes
		return true
	})
	_, err := d.WriteAt(randomBlocks(300), 0)
	wantError(t, err, ErrScratch)
	wantError(t, err, syscall.ENOSPC)
	if d.Close(); taken != 0 {
		t.Errorf("it keeps %d bytes", taken)
	}
}

// VACUUM writes every page in one call. The first 256 MiB are only booked here, to spare the memory.
func TestOneCallCanRewriteALargeDatabase(t *testing.T) {
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", nil).Head()
	h.unsealed = 256 << 20
	d := h.Draft(anyRoom)
	defer d.Close()
	_, err := d.WriteAt(randomBlocks(1), 1<<30)
	must(t, err)
}

func TestStagingWaitsForItsCheckpoints(t *testing.T) {
	s := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", nil)
	defer s.Close()
	step := append(stagedHeader(header{}, 0), make([]byte, 1<<20)...) // which is never applied
	for staged := int64(1 << 20); staged < 2*maxStagedMemory; staged += 1 << 20 {
		s.Commit(uint64(staged), step)
		if s.OwesMemory() != (staged >= stagedMemory) || s.StagedAhead() != (staged >= maxStagedMemory) {
			t.Fatalf("after %d MiB a checkpoint is due: %v, and awaited: %v", staged>>20, s.OwesMemory(), s.StagedAhead())
		}
	}
}

// stageRewrite commits the steps of a write that changes every block, calls between after each, and returns the last delta.
func stageRewrite(t *testing.T, s *Store, index *uint64, between func()) []byte {
	d := s.Head().Draft(anyRoom)
	defer d.Close()
	_, err := d.WriteAt(fill(rand.New(rand.NewPCG(7, 7)), make([]byte, s.Size())), 0)
	must(t, err)
	staging, err := d.Seal()
	must(t, err)
	for staging.Left() > 0 {
		delta, err := staging.Next(blockSize << (*index % 5))
		must(t, err)
		*index++
		s.Commit(*index, delta)
		between()
	}
	return staging.Last()
}

func TestAWriteThatIsStagedEndsNoSnapshot(t *testing.T) {
	want := randomBlocks(600)
	s := install(t, NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 200 * blockSize}), "d", want)
	h, index := s.Head(), uint64(1)
	want[5]++
	write(t, h, 5, want[5:6])
	s.Commit(index, h.Seal())
	h.Close()
	var snapshots []*Snapshot
	stageRewrite(t, s, &index, func() {
		if snapshots = append(snapshots, s.PinUnstaged()); index%20 == 0 {
			_, err := s.Checkpoint(index, CacheAll)
			must(t, err)
		}
	})
	for i, v := range snapshots {
		got, err := readAll(v)
		if v.Close(); err != nil || !bytes.HasPrefix(got, want) || versionOf(got) != v.Version() {
			t.Fatalf("snapshot %d shows another file: %v", i, err)
		}
	}
}

func TestASnapshotThatKeepsALargeWriteGoesBeforeOlderOnes(t *testing.T) {
	s := install(t, NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 200 * blockSize}), "d", randomBlocks(300))
	older, index := s.PinUnstaged(), uint64(0)
	defer older.Close()
	last := stageRewrite(t, s, &index, func() {})
	s.Commit(index+1, last)
	newer := s.PinUnstaged()
	defer newer.Close()
	_, err := s.Checkpoint(index+1, CacheAll)
	if must(t, err); !stillOpen(t, older) || stillOpen(t, newer) {
		t.Error("the older one was ended, or neither")
	}
}
