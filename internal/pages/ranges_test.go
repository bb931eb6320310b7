package pages

import (
	"bytes"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestRangesAreReadInSpansAndShowPendingDeltas(t *testing.T) {
	r := newTrio(t)
	r.post(trioHot)
	r.checkpoint(2)
	r.post(10)
	ranges := []Range{{100, 3*blockSize - 100}}
	for no := int64(4); no <= trioBlocks; no += 4 {
		ranges = append(ranges, Range{no * blockSize, 2 * blockSize})
	}
	var want []byte
	padded := append(bytes.Clone(r.file), make([]byte, 2*blockSize)...)
	for _, part := range ranges {
		want = append(want, padded[part.Offset:][:part.Length]...)
	}

	file := r.stores[2].Pin().ForCopying()
	reads, got := r.countReads(2), bytes.Repeat([]byte{1}, len(want))
	must(t, file.ReadRanges(got, ranges))
	file.Close()
	if !bytes.Equal(got, want) {
		t.Error("the ranges are wrong")
	}
	if kept := r.stores[2].pool.frames.inUse; *reads > len(ranges)/4 || kept > 0 {
		t.Errorf("it has made %d reads for %d ranges, and keeps %d blocks", *reads, len(ranges), kept)
	}
}

func TestRotInARangeIsDamage(t *testing.T) {
	r := newTrio(t)
	f, err := r.disks[1].Open("d/t.db", disk.Existing)
	must(t, err)
	_, err = f.WriteAt([]byte("rot"), 50*blockSize)
	must(t, err)
	file := r.stores[1].Pin().ForCopying()
	defer file.Close()
	wantError(t, file.ReadRanges(make([]byte, 100*blockSize), []Range{{0, 100 * blockSize}}), ErrDamaged)
}
