package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"reflect"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const outlineDir = "outlines"

// The outlines are only a quicker way to the same log, whatever has become of them.
func TestOutlinesChangeNothing(t *testing.T) {
	written := 0
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrial(t, seed)
			tr.options.Outlines, tr.keep = outlineDir, int64(seed%2)<<20
			tr.restart()
			for i := range 1500 {
				if tr.step(); i%100 == 99 {
					written += tr.compareOpens()
				}
			}
		})
	}
	if t.Logf("%d outlines met", written); written < 400 {
		t.Fatal("outlines were hardly exercised")
	}
}

func (tr *trial) compareOpens() (outlines int) {
	quick, whole := tr.mem.Clone(), tr.mem.Clone()
	names, _ := quick.List(outlineDir)
	for _, name := range names {
		if tr.rng.IntN(8) == 0 {
			_ = quick.FlipBit(path.Join(outlineDir, name), tr.rng.Int64N(800)) // unless it is shorter
		}
	}
	got := must(Open(quick, "a/log", tr.options))
	want := must(Open(whole, "a/log", Options{SegmentSize: tr.options.SegmentSize}))
	describe := func(l *Log) (all []any) {
		for _, s := range l.Streams() {
			all = append(all, s.group, s.state, s.base, s.basePos, s.first, s.termBefore, s.entries, s.listedIn)
		}
		return append(all, l.meta, l.openAt, l.trimmed, l.vacated, len(l.spans), l.exposed, l.permanent)
	}
	if !reflect.DeepEqual(describe(got), describe(want)) {
		tr.t.Fatalf("with outlines:\n%v\nwithout:\n%v", describe(got), describe(want))
	}
	return len(names)
}

var outlined = Options{SegmentSize: 1 << 20, Outlines: outlineDir}

// longLog has one stream, which needs so many segments.
func longLog(segments int) (*disk.Mem, *Log) {
	mem := newMem()
	l := must(Open(mem, "log", outlined))
	l.Create(1, Base{}, State{})
	grow(l, segments, 30_000)
	return mem, l
}

func grow(l *Log, segments, entrySize int) {
	for end := l.end() + int64(segments)*outlined.SegmentSize; l.end() < end; round(l, 0) {
		appendOne(l.streams[1], entrySize)
	}
}

func TestOpenReadsNoMoreOfALongerLog(t *testing.T) {
	reads := func(segments int) (n int) {
		mem, _ := longLog(segments)
		mem.SetFault(func(op disk.Op, name string) error {
			if op == disk.OpRead && isSegment(path.Base(name)) {
				n++
			}
			return nil
		})
		must(Open(mem, "log", outlined))
		return n - segments // one header of each is compared with its outline
	}
	if short, long := reads(2), reads(40); long > short+2 {
		t.Fatalf("%d reads for a short log, and %d for a long one", short, long)
	}
}

func TestOutlinesOfAnotherHistoryAreNotBelieved(t *testing.T) {
	mem, l := longLog(2)
	restored := mem.Clone()
	grow(l, 3, 30_000)
	l = must(Open(restored, "log", outlined))
	grow(l, 3, 29_999) // the same batches, at the same positions
	for _, name := range must(mem.List(outlineDir)) {
		name = path.Join(outlineDir, name)
		check(disk.WriteFile(restored, name, must(disk.ReadFile(mem, name))))
	}
	if got := must(Open(restored, "log", outlined)); !reflect.DeepEqual(got.streams[1].entries, l.streams[1].entries) {
		t.Fatal("the log has the entries of the history that it lost")
	}
}

func TestDamageBehindOutlinesIsFound(t *testing.T) {
	for name, damage := range map[string]func(mem *disk.Mem, l *Log){
		"a lost segment": func(mem *disk.Mem, l *Log) { check(mem.RemoveAll(l.segments.path(1 << 20))) },
		"a short segment": func(mem *disk.Mem, l *Log) {
			check(must(mem.Open(l.segments.path(1<<20), disk.Existing)).Truncate(blockSize))
		},
		"a flipped bit": func(mem *disk.Mem, l *Log) { check(mem.FlipBit(l.segments.path(0), 8*20_000)) },
		"a zeroed segment": func(mem *disk.Mem, l *Log) {
			must(must(mem.Open(l.segments.path(2<<20), disk.Existing)).WriteAt(make([]byte, 1<<20), 0))
		},
	} {
		mem, l := longLog(5)
		damage(mem, l)
		l, err := Open(mem, "log", outlined)
		if err == nil {
			_, err = l.streams[1].Read(1, 1<<30, 1<<30).Run()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The outline of a segment is saved a moment after its batches, or never if the disk is full. A long batch
// whose header has rotted is then all that can be seen at the start of the next segment.
func TestRottenHeaderOfALongBatchIsNotTheEnd(t *testing.T) {
	for _, recycled := range []bool{false, true} {
		for _, size := range []int{3 << 19, 7 << 19} {
			mem, l := longLog(12)
			if recycled {
				checkpoint(l.streams[1])
				grow(l, 6, 30_000)
			}
			round(l, 0)
			long := l.openAt
			for _, size := range []int{size, 100, 100} {
				appendOne(l.streams[1], size)
				check(l.flush())
			}
			for bit := range int64(2) { // one would be mended
				check(mem.FlipBit(l.segments.path(long), long%outlined.SegmentSize*8+bit))
			}
			if got, err := Open(mem, "log", outlined); err == nil {
				t.Errorf("recycled %v, %d bytes: the log ends at entry %d, not %d",
					recycled, size, got.streams[1].Last(), l.streams[1].Last())
			} else if !errors.Is(err, ErrDamaged) {
				t.Error(err)
			}
		}
	}
}

func TestOpenReadsLittleOfRecycledSegments(t *testing.T) {
	mem, l := longLog(2)
	for range 20 {
		checkpoint(l.streams[1])
		grow(l, 3, 30_000)
	}
	round(l, 0)
	reads := map[string]int{}
	mem.SetFault(func(op disk.Op, name string) error {
		if op == disk.OpRead && isSegment(path.Base(name)) && name > l.segments.path(l.openAt) {
			reads[name]++
		}
		return nil
	})
	must(Open(mem, "log", outlined))
	if len(reads) < reserveSegments || slices.Max(slices.Collect(maps.Values(reads))) > 2 {
		t.Fatal(reads)
	}
}

func TestOutlinesGoWithTheirSegments(t *testing.T) {
	mem, l := longLog(10)
	check(disk.WriteFile(mem, path.Join(outlineDir, "of-an-earlier-log"), nil))
	checkpoint(l.streams[1])
	for range 5 {
		round(l, 0)
	}
	if names := must(mem.List(outlineDir)); len(names) > 3 || names[len(names)-1] == "of-an-earlier-log" {
		t.Fatal(names)
	}
}
