package raftlog

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

var tiny = Options{SegmentSize: 4 * blockSize}

func newMem() *disk.Mem { return disk.NewMem(rand.New(rand.NewPCG(1, 0))) }

// round does what the engine does with a log, on one goroutine.
func round(l *Log, keep int64) {
	check(l.flush())
	if c := l.Maintain(keep); c != nil {
		check(c.Run())
		l.Finish(c)
	}
}

func appendOne(s *Stream, size int) {
	s.Append([]Entry{{Index: s.Last() + 1, Term: 1, Data: make([]byte, size)}})
}

func checkpoint(s *Stream) { s.SetBase(Base{Index: s.Last(), Term: 1}) }

func TestFullDiskLivesOnItsOwnSegments(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	s := l.Create(1, Base{}, State{})
	round(l, 1<<30)
	mem.SetCapacity(mem.Used())
	for range 1000 {
		appendOne(s, 3000)
		checkpoint(s)
		round(l, 1<<30)
	}
	if !l.Starved() {
		t.Fatal("the log does not know that the disk is full")
	}
	mem.SetCapacity(1 << 30)
	for range callsBetweenRetries {
		round(l, 1<<30)
	}
	room := l.segments.end.Load() - roundUp(l.end()) - blockSize
	if l.Starved() || room < 3*tiny.SegmentSize {
		t.Fatalf("no reserve after space returned: room for %d bytes", room)
	}
}

func TestSteadyStateOnlyRecycles(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	s := l.Create(1, Base{}, State{})
	for i := range 1000 {
		if i == 200 {
			mem.SetFault(func(op disk.Op, name string) error {
				if op == disk.OpAllocate || op == disk.OpRemove {
					t.Errorf("%s %s", op, name)
				}
				return nil
			})
		}
		appendOne(s, 3000)
		checkpoint(s)
		round(l, 10*tiny.SegmentSize)
	}
}

func TestUnsyncedFileHoldsTheLog(t *testing.T) {
	l := must(Open(newMem(), "log", tiny))
	slow, busy := l.Create(1, Base{}, State{}), l.Create(2, Base{}, State{})
	appendOne(slow, 10)
	for range 100 {
		appendOne(busy, 3000)
		checkpoint(busy)
		round(l, 0)
	}
	if slow.Age() < 100*blockSize-blockSize || l.Size() < slow.Age() || busy.Age() != 0 {
		t.Fatalf("size %d, ages %d and %d", l.Size(), slow.Age(), busy.Age())
	}
	checkpoint(slow)
	round(l, 0)
	if l.Size() > 3*tiny.SegmentSize || slow.First() != 2 {
		t.Fatalf("size %d, first %d", l.Size(), slow.First())
	}
}

// Sleeping groups that outweigh what the log is told to keep must not make it turn for ever.
func TestIdleLogFallsSilent(t *testing.T) {
	fallSilent(t, 5000, tiny)
	fallSilent(t, 20, Options{SegmentSize: 2 * blockSize})
}

func fallSilent(t *testing.T, groups uint64, o Options) {
	counted := disk.Count(newMem())
	l := must(Open(counted, "log", o))
	for group := range groups {
		l.Create(group, Base{Data: make([]byte, 150)}, State{})
		round(l, 0)
	}
	for range 100 {
		round(l, 0)
	}
	before := counted.Syncs()
	for range 100 {
		round(l, 0)
	}
	if counted.Syncs() != before {
		t.Fatal("an idle log keeps writing")
	}
}

func TestDamageToLastBatchShowsOnceIdle(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	appendOne(l.Create(1, Base{}, State{}), 1000)
	for range idleCallsBeforeTrailer + 1 {
		round(l, 0)
	}
	mem.PowerLoss()
	check(mem.FlipBit(mem.Files()[0], 8*500))
	if _, err := Open(mem, "log", tiny); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestReadChecksEntries(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	s := l.Create(1, Base{}, State{})
	appendOne(s, 1000)
	if s.Read(1, 2, 0) != nil {
		t.Fatal("offered an entry that is not on the disk")
	}
	round(l, 0)
	check(mem.FlipBit(mem.Files()[0], 8*500))
	if _, err := s.Read(1, 2, 0).Run(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

// On real files, with reads through the cache racing direct writes and recycling.
func TestConcurrentUseOfRealFiles(t *testing.T) {
	fs := must(disk.NewOS(t.TempDir()))
	l := must(Open(fs, "log", tiny))
	s := l.Create(1, Base{}, State{})
	for range 200 {
		appendOne(s, 5000)
		checkpoint(s)
		b, c, r := l.Seal(), l.Maintain(0), s.Read(s.First(), s.Last(), 1<<20)
		jobs, results := []func() error{b.Write}, make(chan error)
		if c != nil {
			jobs = append(jobs, c.Run)
		}
		if r != nil {
			jobs = append(jobs, func() error { _, err := r.Run(); return err })
		}
		for _, job := range jobs {
			go func() { results <- job() }()
		}
		for range jobs {
			check(<-results)
		}
		if l.Done(b); c != nil {
			l.Finish(c)
		}
	}
	check(l.Close())
	l = must(Open(fs, "log", Options{}))
	if l.Streams()[0].Last() != 200 || l.segments.size != tiny.SegmentSize {
		t.Fatal("reopened differently")
	}
}

// FuzzOpen gives arbitrary records a valid header, since no fuzzer would guess the hash.
func FuzzOpen(f *testing.F) {
	l := must(Open(newMem(), "log", tiny))
	s := l.Create(1, Base{Data: []byte("base")}, State{Term: 1})
	appendOne(s, 5)
	checkpoint(s)
	s.SetState(State{2, 1, 1})
	l.SetMeta("key", []byte("value"))
	l.SetMeta("key", nil)
	l.Create(2, Base{}, State{}).Remove()
	f.Add(l.open[headerSize:], []byte("tail"))

	f.Fuzz(func(t *testing.T, records, tail []byte) {
		mem := newMem()
		l := must(Open(mem, "log", tiny))
		l.reserve(len(records))
		l.open = append(l.open, records...)
		check(l.flush())
		// Only the records have a good hash, so the tail alone never makes an unknown format.
		_, withoutTail := Open(mem.Clone(), "log", tiny)
		file := must(mem.Open(l.segments.path(l.openAt), disk.Existing))
		must(file.WriteAt(tail, l.openAt%tiny.SegmentSize))

		l, err := Open(mem, "log", tiny)
		if err != nil {
			unknown := errors.Is(err, disk.ErrUnknownFormat) && errors.Is(withoutTail, disk.ErrUnknownFormat)
			if !errors.Is(err, ErrDamaged) && !unknown {
				t.Fatal(err)
			}
			return
		}
		for _, s := range l.Streams() {
			if r := s.Read(s.First(), s.Last()+1, 1<<20); r != nil && s.Age() >= 0 {
				if _, err := r.Run(); err != nil && !errors.Is(err, ErrDamaged) {
					t.Fatal(err)
				}
			}
		}
		round(l, 0)
	})
}

// fill writes batches like a busy node's: 200 entries of 1,000 bytes, over 3,600 groups.
func fill(l *Log, more func() bool, keep int64) {
	var streams []*Stream
	for group := range uint64(3600) {
		streams = append(streams, l.Create(group, Base{}, State{}))
	}
	entry, next := []Entry{{Term: 1, Data: make([]byte, 1000)}}, 0
	for more() {
		for range 200 {
			s := streams[next%len(streams)]
			entry[0].Index, next = s.Last()+1, next+1
			s.Append(entry)
			s.SetState(State{1, 1, s.Last() - 1})
			if s.Age() > keep/2 {
				checkpoint(s)
			}
		}
		round(l, keep)
	}
}

func BenchmarkBatch(b *testing.B) {
	for name, keep := range map[string]int64{"fresh": 1 << 40, "recycled": 32 << 20} {
		b.Run(name, func(b *testing.B) {
			l, warmup := must(Open(must(disk.NewOS(b.TempDir())), "log", Options{})), 700
			defer l.Close()
			b.SetBytes(200 * 1000)
			fill(l, func() bool { warmup--; return warmup >= 0 || b.Loop() }, keep)
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	fs := must(disk.NewOS(b.TempDir()))
	l := must(Open(fs, "log", Options{}))
	fill(l, func() bool { return l.Size() < 512<<20 }, 1<<40)
	check(l.Close())
	b.SetBytes(l.Size())
	for b.Loop() {
		check(must(Open(fs, "log", Options{})).Close())
	}
}

// BenchmarkCatchUp reads a quarter of the groups back from a log that is not in the cache.
func BenchmarkCatchUp(b *testing.B) {
	const groups, each, size = 240, 110, 4500
	for range b.N {
		b.StopTimer()
		l := must(Open(must(disk.NewOS(b.TempDir())), "log", Options{SegmentSize: 64 << 20}))
		for g := range uint64(groups) {
			l.Create(g+1, Base{}, State{})
		}
		streams := l.Streams()
		for i := range groups * each {
			if appendOne(streams[rand.IntN(groups)], size); i%30 == 29 {
				round(l, 1<<40)
			}
		}
		b.StartTimer()
		for _, s := range streams[:groups/4] {
			must(s.Read(1, s.Last()+1, 1<<20).Run())
		}
		b.StopTimer()
		b.SetBytes(groups / 4 * each * size)
		check(l.Close())
	}
}

func TestShrinkLeavesOnlyWhatIsNeeded(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	s := l.Create(1, Base{}, State{})
	for range 100 {
		appendOne(s, 3000)
		round(l, 1<<30)
	}
	s.SetBase(Base{Index: 99, Term: 1})
	check(l.Shrink(func(work func() error) error {
		before := l.DiskSize()
		err := work()
		if freed := before - l.DiskSize(); freed != tiny.SegmentSize {
			t.Errorf("one turn freed %d bytes", freed)
		}
		return err
	}))
	check(l.Close())
	l = must(Open(mem, "log", tiny))
	if files := l.DiskSize() / tiny.SegmentSize; files > reserveSegments+4 {
		t.Fatalf("%d files are left", files)
	}
	if entries := must(l.Streams()[0].Read(100, 101, 1).Run()); len(entries[0].Data) != 3000 {
		t.Fatal("the entry above the base is gone")
	}
}
