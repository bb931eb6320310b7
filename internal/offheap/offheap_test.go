package offheap

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
)

func filled(b []byte, with byte) bool { return bytes.Count(b, []byte{with}) == len(b) }

func TestAllocationsNeverOverlap(t *testing.T) {
	for _, a := range []*Arena{{mapped: true, maxEmpty: 8 * slabSize}, Checked()} {
		var workers sync.WaitGroup
		for seed := range uint64(4) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				var live [][]byte
				for step := 0; step < 10_000 || len(live) > 0; step++ {
					if step < 10_000 && random.IntN(100) < 70-step%5000/100 || len(live) == 0 {
						b := a.Alloc([]int{MinSize, 4160, 4160, 3000, MaxSize}[random.IntN(5)])
						copy(b, bytes.Repeat([]byte{byte(1 + random.IntN(200))}, len(b)))
						live = append(live, b)
						continue
					}
					i := random.IntN(len(live))
					if b := live[i]; b[0] == 0 || !filled(b, b[0]) {
						t.Errorf("%d bytes were overwritten", len(b))
						return
					}
					a.Free(live[i])
					if live[i], live = live[len(live)-1], live[:len(live)-1]; random.IntN(200) == 0 {
						a.Trim()
					}
				}
			})
		}
		workers.Wait()
		if a.Trim(); a.InUse() != 0 || a.Spare() != 0 {
			t.Errorf("%d bytes in use, and %d spare", a.InUse(), a.Spare())
		}
	}
}

func TestAFewSurvivorsKeepLittleMemory(t *testing.T) {
	a := &Arena{mapped: true, maxEmpty: 8 * slabSize}
	var all [][]byte
	for range 10_000 {
		all = append(all, append(a.Alloc(4160)[:0], bytes.Repeat([]byte{1}, 4160)...))
	}
	for i, b := range all {
		if i%100 != 0 {
			a.Free(b)
		}
	}
	if a.Spare() < 40e6 {
		t.Errorf("only %d bytes count as spare", a.Spare())
	}
	a.Trim()
	// Pages that the kernel has taken back read as zeros.
	if !filled(all[50], 0) || !filled(all[100], 1) || a.Spare() != 0 {
		t.Errorf("the wrong pages went back, and %d bytes are spare", a.Spare())
	}
}

func TestSlabsAreMappedAheadOnlyWhileTheArenaGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Arena{mapped: true, maxEmpty: 4 * slabSize}
		a.MapAhead(100)
		all := [][]byte{a.Alloc(MaxSize)}
		if synctest.Wait(); a.Spare() != 0 {
			t.Errorf("one allocation has left %d bytes spare", a.Spare())
		}
		for i := range 10 * slabSize / MaxSize {
			all = append(all, append(a.Alloc(MaxSize)[:0], bytes.Repeat([]byte{byte(i)}, MaxSize)...))
		}
		if synctest.Wait(); len(a.empty) != 4 {
			t.Errorf("%d slabs are ready, of the 4 that may be empty", len(a.empty))
		}
		for i, b := range all[1:] {
			if !filled(b, byte(i)) {
				t.Fatalf("allocation %d was overwritten", i)
			}
		}
		for _, b := range all {
			a.Free(b)
		}
		a.Trim()
		if synctest.Wait(); a.InUse() != 0 || a.Spare() != 0 {
			t.Errorf("%d bytes in use, and %d spare", a.InUse(), a.Spare())
		}
	})
}

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestASecondFreePanics(t *testing.T) {
	for _, a := range []*Arena{{mapped: true, maxEmpty: 8 * slabSize}, Checked()} {
		b := a.Alloc(MinSize)
		if a.Free(b); !panics(func() { a.Free(b) }) {
			t.Errorf("mapped: %v", a.mapped)
		}
	}
}

func TestACheckedArenaShowsAUseAfterFree(t *testing.T) {
	a := Checked()
	b := a.Alloc(MinSize)
	clear(b)
	if a.Free(b); !filled(b, poison) {
		t.Error("freed memory can still be read")
	}
	b[100] = 1
	if !panics(func() {
		for range quarantined {
			a.Free(a.Alloc(MinSize))
		}
	}) {
		t.Error("a write to freed memory goes unnoticed")
	}
}
