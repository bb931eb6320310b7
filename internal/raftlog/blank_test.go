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

func TestABusyLogFindsItsNextSegmentFilled(t *testing.T) {
	o := Options{SegmentSize: 2 * leastFilled}
	for size, wanted := range map[int]int{smallBatch / 2: 1, 2 * smallBatch: 1, 2 * prepared: 0} {
		mem, writes := newMem(), 0
		l := must(Open(mem, "log", o))
		mem.SetFault(func(op disk.Op, name string) error {
			if op == disk.OpWrite && name == l.segments.path(o.SegmentSize) {
				writes++
			}
			return nil
		})
		s := l.Create(1, Base{}, State{})
		for l.end() < o.SegmentSize-2*int64(size) {
			appendOne(s, size)
			round(l, 0)
		}
		if zeros := wanted * int(o.SegmentSize/prepared); writes != zeros {
			t.Errorf("ahead of batches of %d bytes came %d writes of zeros, not %d", size, writes, zeros)
		}
		if wanted > 0 && l.segments.unprepared(o.SegmentSize+blockSize) {
			t.Errorf("batches of %d bytes would prepare the segment again", size)
		}
	}
}

func TestAChoreThatRunsLateFillsNothingThatWasWritten(t *testing.T) {
	mem, o := newMem(), Options{SegmentSize: leastFilled}
	l := must(Open(mem, "log", o))
	s := l.Create(1, Base{}, State{})
	round(l, 0)
	var late *Chore
	for l.end() < o.SegmentSize+fillStep {
		appendOne(s, smallBatch)
		if check(l.flush()); late == nil {
			late = l.Maintain(0)
		}
	}
	if late.fill.from != o.SegmentSize {
		t.Fatalf("the chore fills %v", late.fill)
	}
	check(late.Run())
	l.Finish(late)
	check(l.Close())
	if found := must(Open(mem, "log", o)).Streams()[0]; found.Last() != s.Last() {
		t.Errorf("%d entries are left of %d", found.Last(), s.Last())
	}
}
