package pages

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

func FuzzRecordRoundTrip(f *testing.F) {
	f.Add([]byte("the same, then one thing"), []byte("the same, then another"), uint16(4080))
	f.Add(randomBlocks(1), []byte{}, uint16(0))
	f.Add([]byte{}, randomBlocks(1), uint16(0))
	f.Fuzz(func(t *testing.T, a, b []byte, at uint16) {
		var from, to [blockSize]byte
		copy(from[at%blockSize:], a)
		copy(to[at%blockSize:], b)
		roundTrip(t, []*[blockSize]byte{&from}, []*[blockSize]byte{&to})
	})
}

// roundTrip encodes the changes of some blocks, applies them, and returns their size.
func roundTrip(t *testing.T, from, to []*[blockSize]byte) int {
	t.Helper()
	var e encoder
	var old []oldBlock
	for no := range from {
		e.add(int64(no), 42, from[no], to[no])
		old = append(old, oldBlock{int64(no), from[no]})
	}
	e.findMoves()
	records, _ := e.appendRecords(nil, 0)
	size := len(records)
	for no := range from {
		_, r, rest, err := parseRecord(records)
		must(t, err)
		block := *from[no]
		if must(t, r.apply(&block, from[no], old)); block != *to[no] || len(r) > maxRecord-binary.MaxVarintLen32 {
			t.Fatalf("a record of %d bytes did not make the block", len(r))
		}
		records = rest
	}
	return size
}

func TestShiftedPointersAreCopied(t *testing.T) {
	from := (*[blockSize]byte)(randomBlocks(1))
	to := *from
	copy(to[102:], from[100:700])
	if size := roundTrip(t, []*[blockSize]byte{from}, []*[blockSize]byte{&to}); size > 20 {
		t.Errorf("it took %d bytes", size)
	}
}

// Runs of changed, unchanged and zeroed bytes begin and end everywhere in a word and in a wordSet.
func TestRecordsOfRandomEdits(t *testing.T) {
	rng := newRand()
	for range 3000 {
		var from, to [blockSize]byte
		for _, block := range []*[blockSize]byte{&from, &to} {
			*block = from
			for range rng.IntN(20) {
				run := block[rng.IntN(blockSize):]
				if run = run[:min(len(run), rng.IntN(2<<rng.IntN(12)))]; rng.IntN(3) == 0 {
					clear(run)
				} else {
					fill(rng, run)
				}
			}
		}
		var quick, portable [2]wordSet
		compare(&from, &to, &quick[0], &quick[1])
		if compareWords(&from, &to, &portable[0], &portable[1]); quick != portable {
			t.Fatalf("compare found %x, and compareWords %x", quick, portable)
		}
		other := from
		copy(other[rng.IntN(blockSize):], to[rng.IntN(blockSize):])
		roundTrip(t, []*[blockSize]byte{&from, &to}, []*[blockSize]byte{&to, &other})
	}
}

func TestCommonEndsOfEveryLength(t *testing.T) {
	a := randomBlocks(1)[:70]
	for size := range len(a) {
		for differs := range size + 1 {
			b := slices.Clone(a)
			b[differs]++
			suffix := size - 1 - differs
			if differs == size {
				suffix = size
			}
			for _, common := range [][2]func(a, b []byte) int{{commonPrefix, commonSuffix}, {commonPrefixByWords, commonSuffixByWords}} {
				if p, s := common[0](a, b[:size]), common[1](a[:size], append([]byte{0}, b[:size]...)); p != differs || s != suffix {
					t.Fatalf("of %d bytes that differ at %d, %d are alike before and %d after", size, differs, p, s)
				}
			}
		}
	}
}

func TestShortVarintsAreVarints(t *testing.T) {
	for v := range 1 << 16 {
		if got, n := shortUvarint(v); !slices.Equal(le.AppendUint64(nil, got)[:n], binary.AppendUvarint(nil, uint64(v))) {
			t.Fatalf("%d became %d bytes of %x", v, n, got)
		}
	}
}

// Encoders are shared by all databases, and the simulator replays from a seed.
func TestEarlierDeltasDoNotChangeARecord(t *testing.T) {
	from := (*[blockSize]byte)(randomBlocks(1))
	rewritten, duplicated := (*[blockSize]byte)(slices.Concat(from[2048:], from[:2048])), *from
	copy(duplicated[:], from[2048:3072])
	encode := func(e *encoder, to *[blockSize]byte) []byte {
		e.add(0, 42, from, to)
		e.findMoves()
		records, _ := e.appendRecords(nil, 0)
		return records
	}
	used := new(encoder)
	if moved := encode(used, rewritten); len(moved) > 30 {
		t.Errorf("two halves that changed places took %d bytes", len(moved))
	}
	if !slices.Equal(encode(used, &duplicated), encode(new(encoder), &duplicated)) {
		t.Error("the records differ")
	}
}

func TestPlansSortByBlockAndThenByLogOrder(t *testing.T) {
	rng := newRand()
	var p plan
	for range 500 {
		blocks := uint64(1) << rng.IntN(32)
		p.keys = p.keys[:0]
		for i := range key(rng.IntN(600)) {
			p.keys = append(p.keys, key(rng.Uint64N(blocks))<<32|i)
		}
		want := slices.Sorted(slices.Values(p.keys))
		if p.sort(); !slices.Equal(p.keys, want) {
			t.Fatalf("the keys of %d blocks are out of order", blocks)
		}
	}
}

// FuzzDelta checks that any bytes either lead to the version they name or are refused.
func FuzzDelta(f *testing.F) {
	file := randomBlocks(3)
	h := install(f, NewPool(disk.NewMem(newRand()), Options{}), "d", file).Head()
	write(f, h, 100, append([]byte("some bytes, then zeros"), zeros[:64]...))
	must(f, h.Truncate(blockSize+10))
	f.Add(h.Seal())
	f.Add([]byte{format.Delta + 1})
	f.Fuzz(func(t *testing.T, delta []byte) {
		if size, _ := SizeAfter(delta); size > 1<<20 && size <= maxDelta+int64(len(file)) {
			t.Skip("valid, but slow")
		}
		s := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", file)
		s.Commit(1, delta)
		if _, err := readAll(s.Pin()); err != nil && !errors.Is(err, disk.ErrUnknownFormat) {
			wantError(t, err, ErrDamaged)
		}
		out, err := s.Checkpoint(1, CacheAll)
		if errors.Is(err, ErrDamaged) || errors.Is(err, disk.ErrUnknownFormat) {
			return
		}
		must(t, err)
		if got, err := readAll(s.Pin()); err != nil || versionOf(got) != out.Version {
			t.Fatalf("the file is not at the version that Checkpoint returned: %v", err)
		}
	})
}

// BenchmarkPosting imitates a small transaction: ten pages, of which eight are hot, each with a
// new header, shifted cell pointers and a new cell. The leader makes a checkpoint, as followers do,
// every 2,000 postings.
func BenchmarkPosting(b *testing.B) {
	const blocks, batch = 5000, 2000
	fs, err := disk.NewOS(b.TempDir())
	must(b, err)
	pool, file, rng := NewPool(fs, Options{}), randomBlocks(blocks), newRand()
	leader, follower := install(b, pool, "leader", file), install(b, pool, "follower", file)
	h := leader.Head()
	var index uint64
	var phases [3]stopwatch
	bytes := 0
	for b.Loop() {
		index++
		for i := range 10 {
			no := i
			if i >= 8 {
				no = rng.IntN(blocks)
			}
			page := insertCell(rng, file[no*blockSize:][:blockSize])
			phases[0].start()
			write(b, h, int64(no)*blockSize, page)
			phases[0].stop()
		}
		phases[0].start()
		delta := h.Seal()
		phases[0].stop()
		bytes += len(delta)
		for i, s := range []*Store{leader, follower} {
			if s.Commit(index, delta); index%batch == 0 {
				phases[1+i].start()
				_, err := s.Checkpoint(index, CacheAll)
				phases[1+i].stop()
				must(b, err)
			}
		}
	}
	for i, name := range []string{"write+seal", "leader-checkpoint", "follower-checkpoint"} {
		b.ReportMetric(float64(phases[i].total)/float64(index), name+"-ns/op")
	}
	b.ReportMetric(float64(bytes)/float64(index), "delta-B/op")
}

func insertCell(rng *rand.Rand, page []byte) []byte {
	fill(rng, page[3:7])
	fill(rng, page[8+rng.IntN(100):108])
	fill(rng, page[200+rng.IntN(3800):][:40])
	return page
}

type stopwatch struct {
	since time.Time
	total time.Duration
}

func (s *stopwatch) start() { s.since = time.Now() }
func (s *stopwatch) stop()  { s.total += time.Since(s.since) }
