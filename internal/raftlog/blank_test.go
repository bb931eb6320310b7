package raftlog

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestSmallBatchesPrepareBlankSpaceOnceAndAnIdleLogNone(t *testing.T) {
	const perSegment = 4 // times that space is prepared
	mem, o := newMem(), Options{SegmentSize: perSegment * prepared}
	writes := 0
	mem.SetFault(func(op disk.Op, _ string) error {
		if op == disk.OpWrite {
			writes++
		}
		return nil
	})
	l := must(Open(mem, "log", o))
	if round(l, 0); writes > 0 {
		t.Fatalf("an idle log has made %d writes", writes)
	}
	s := l.Create(1, Base{}, State{})
	// fill returns how many more writes than batches it takes to fill so many segments.
	fill := func(segments int64, size int) int {
		writes = 0
		for end := l.segments.startOf(l.end()) + segments*o.SegmentSize; l.end() < end; writes-- {
			appendOne(s, size)
			checkpoint(s)
			round(l, 0)
		}
		return writes
	}
	if extra := fill(1, 100); extra != perSegment {
		t.Errorf("a new segment took %d writes of zeros", extra)
	}
	check(l.Close())
	l = must(Open(mem, "log", o))
	s = l.Streams()[0]
	if extra := fill(1, 100); extra != perSegment {
		t.Errorf("after a restart, a new segment took %d writes of zeros", extra)
	}
	if extra := fill(1, smallBatch); extra > 1 { // the last spans two segments
		t.Errorf("large batches took %d more writes", extra)
	}
	fill(3*maxSpareSegments, 100)
	check(l.Close())
	l = must(Open(mem, "log", o))
	s = l.Streams()[0]
	if extra := fill(2, 100); extra != 0 {
		t.Errorf("recycled segments took %d writes of zeros", extra)
	}
}
