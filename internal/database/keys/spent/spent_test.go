package spent

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const pageSize = 4096

// A file is a database in memory, which counts what is done to it.
type file struct {
	data  []byte
	reads int
	dirty map[int64]bool // pages
}

func (f *file) Size() int64 { return int64(len(f.data)) }

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) == pageSize {
		f.reads++
	}
	if n := copy(p, f.data[min(offset, f.Size()):]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if more := int(offset) + len(p) - len(f.data); more > 0 {
		f.data = append(f.data, make([]byte, more)...)
	}
	f.dirty[offset/pageSize] = true
	return copy(f.data[offset:], p), nil
}

func (f *file) Truncate(size int64) error {
	f.data = f.data[:size]
	return nil
}

type fixture struct {
	*file
	Set
	tb   testing.TB
	conn *sqlite.Conn
}

func start(tb testing.TB) *fixture {
	f := &fixture{tb: tb, file: &file{dirty: map[int64]bool{}}}
	var err error
	f.conn, err = sqlite.Open(f.file, sqlite.Options{
		MemoryLimit: 64 << 20, CacheSize: 256 << 10, TempDir: tb.TempDir(),
	})
	f.check(err)
	tb.Cleanup(func() { f.conn.Close() })
	f.conn.SetAccess(sqlite.System)
	f.failOver()
	return f
}

func (f *fixture) failOver() {
	f.conn.DropPages()
	f.Set = New(func(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) error {
		return f.conn.Query(sql, args, row)
	})
}

func (f *fixture) check(err error) {
	if err != nil {
		f.tb.Helper()
		f.tb.Fatal(err)
	}
}

// nth is the fingerprint of a key's number.
func nth(i int) Fingerprint {
	var source rand.PCG
	source.Seed(uint64(i), 1)
	source.Uint64()
	return Of(source.Uint64(), source.Uint64())
}

func (f *fixture) add(from, to int, now time.Duration) {
	batch := make([]Fingerprint, 0, to-from)
	for i := from; i < to; i++ {
		batch = append(batch, nth(i))
	}
	f.check(f.Add(batch, now))
}

func (f *fixture) has(i int) bool {
	found, err := f.Has(nth(i))
	f.check(err)
	return found
}

func (f *fixture) number(sql string) (n int64) {
	f.check(f.query(sql, func(row *sqlite.Stmt) { n = row.Column(0).Int }))
	return n
}

func (f *fixture) entries() int64 {
	return f.number("SELECT sum(length(entries)) FROM "+Table) / int64(entrySize)
}

// The rate and the gaps are uneven, and some gaps are longer than an entry's byte can count.
func TestNothingIsForgottenWithinADay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f, rng := start(t), rand.New(rand.NewPCG(seed, 2))
		var added []time.Duration
		now, oldest := time.Duration(0), 0
		for range 40 {
			pause := []time.Duration{time.Second, time.Minute, time.Hour}[rng.IntN(3)]
			for range rng.IntN(200) {
				now += time.Duration(rng.Int64N(int64(pause)))
				from := len(added)
				for range 1 + rng.IntN(256) {
					added = append(added, now)
				}
				if f.add(from, len(added), now); rng.IntN(10) == 0 {
					f.failOver()
				}
			}
			for oldest < len(added) && now-added[oldest] > Lifetime {
				oldest++
			}
			for i := oldest; i < len(added); i += 1 + rng.IntN(20) {
				if !f.has(i) || f.has(-1-i) {
					t.Fatalf("seed %d: key %d, of age %v, is lost, or a new one is found", seed, i, now-added[i])
				}
			}
			if rng.IntN(8) == 0 {
				now += time.Duration(rng.IntN(300)) * time.Hour
			}
		}
	}
}

func TestAPeaksRoomIsGivenBack(t *testing.T) {
	t.Parallel()
	f := start(t)
	const peak = 1_000_000
	for i := 0; i < peak; i += 250 {
		f.add(i, i+250, 0)
	}
	for i := peak; i < peak+1000; i++ {
		f.add(i, i+1, Lifetime+time.Hour)
	}
	if left := f.entries(); left != 1000 {
		t.Errorf("%d entries are left", left)
	}
	if used := f.number("PRAGMA page_count") - f.number("PRAGMA freelist_count"); used > 3+fanOut {
		t.Errorf("%d pages are in use", used)
	}
}

// 200 writes a second, half of them with a key, for a day and a half.
func TestABusyFirmsDay(t *testing.T) {
	t.Parallel()
	const rate, batch = 100, 250
	const day = rate * int(Lifetime/time.Second)
	const keys = day * 3 / 2
	f, mostPages := start(t), 0
	for i := 0; i < keys; i += batch {
		clear(f.dirty)
		f.add(i, i+batch, time.Duration(i)*(time.Second/rate))
		mostPages = max(mostPages, len(f.dirty))
	}
	perKey := float64(f.Size()) / float64(day)
	t.Logf("%d entries, %.1f bytes for each key of a day, at most %d pages written at once",
		f.entries(), perKey, mostPages)
	if perKey > 20 || mostPages > 300 {
		t.Error("that is too much")
	}
	for i := keys - day; i < keys; i += 97 {
		f.failOver()
		f.reads = 0
		if !f.has(i) || f.reads > 20 || f.Memory() > pageSize {
			t.Fatalf("key %d: found %v, in %d pages and %d bytes", i, f.has(i), f.reads, f.Memory())
		}
		if f.has(keys + i) {
			t.Fatalf("the new key %d is found", keys+i)
		}
	}
}

// Fingerprints are added, and pushed down past the scan, all the while.
func TestAFilterSparesLookupsTheTableAndLosesNothing(t *testing.T) {
	t.Parallel()
	f, added := start(t), 0
	grow := func(by int) {
		for end := added + by; added < end; added += 250 {
			f.add(added, added+250, 0)
		}
	}
	queriesForNew := func() (queries int) {
		inner := f.query
		defer func() { f.query = inner }()
		f.query = func(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) error {
			queries++
			return inner(sql, row, args...)
		}
		for i := range 1000 {
			if f.has(-1 - i) {
				t.Fatalf("the new key %d is found", -1-i)
			}
		}
		return queries
	}
	expectAll := func(step int) {
		for i := 0; i < added; i += step {
			if !f.has(i) {
				t.Fatalf("key %d of %d is lost", i, added)
			}
		}
	}
	grow(50_000)
	for f.failOver(); f.scanned != allRows; grow(250) {
		expectAll(added / 50)
	}
	if expectAll(1); queriesForNew() > 100 || f.Memory() > 300<<10 {
		t.Errorf("1,000 new keys took %d queries, with %d bytes", queriesForNew(), f.Memory())
	}
	grow(700_000)
	if expectAll(97); queriesForNew() != 1000 || f.Memory() > pageSize {
		t.Errorf("beyond the filter's size they took %d queries, with %d bytes", queriesForNew(), f.Memory())
	}
}

// No hash spreads these, so they all go to the bottom.
func TestFingerprintsThatShareAPath(t *testing.T) {
	f := start(t)
	const keys = 5000
	for i := range uint64(keys) {
		f.check(f.Add([]Fingerprint{Of(i/256, i)}, 0))
	}
	for i := range uint64(2 * keys) {
		if found, err := f.Has(Of(i/256, i)); err != nil || found != (i < keys) {
			t.Fatal(i, found, err)
		}
	}
}
