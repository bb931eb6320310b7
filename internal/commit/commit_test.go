package commit

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// changes returns real ones, which write so many bytes each.
func changes(t testing.TB, sizes ...int) (all []Change) {
	head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "db", pages.Position{}).Head()
	for i, size := range sizes {
		data := make([]byte, size)
		rand.Read(data)
		if _, err := head.WriteAt(data, 0); err != nil {
			t.Fatal(err)
		}
		delta := bytes.Clone(head.Seal())
		file, err := pages.VersionAfter(delta, nil)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, Change{Position: Position{2, uint64(10 + i), int64(1000 + i), file, uint64(10 + i)}, Delta: delta})
	}
	return all
}

func TestARunComesBackAsItWasAdded(t *testing.T) {
	want, run := changes(t, 10, 5000, 100_000, 10, 100_000, 20_000, 10), NewRun(1, "acme", Position{})
	for i, c := range want {
		if c.Delta = bytes.Clone(c.Delta); i == 4 {
			c.Delta, c.Rest = c.Delta[:3], slices.Collect(slices.Chunk(c.Delta[3:], 30_000))
		}
		if run.Add(c); len(c.Rest) == 0 && len(c.Delta) <= pages.MaxCopied {
			clear(c.Delta) // as the engine may
		}
	}
	if size, _ := io.Copy(io.Discard, run.Reader()); size != run.Size {
		t.Errorf("it has %d bytes, and says %d", size, run.Size)
	}
	for c, err := range Decode(run.Reader()) {
		if err != nil || c.Position != want[0].Position || !bytes.Equal(c.Delta, want[0].Delta) {
			t.Fatalf("got %+v, want %+v: %v", c.Position, want[0].Position, err)
		}
		want = want[1:]
	}
	if len(want) > 0 {
		t.Errorf("%d changes are missing", len(want))
	}
}

func TestABufferShowsWhatItHasDropped(t *testing.T) {
	c, hurried := changes(t, 100, 100, 100, 100, 1000, 100), 0
	b := NewBuffer(1000, func() { hurried++ })
	for _, i := range []int{1, 3, 4, 5} { // it misses one, and has no room for the last
		b.Add(1, "acme", c[i-1].Position, c[i])
	}
	runs := b.Take()
	if len(runs) != 2 || runs[0].To != c[1].Position || runs[1].From.File != c[2].File || runs[1].To != c[4].Position ||
		hurried != 1 || len(b.Take()) > 0 {
		t.Errorf("got %+v, and was hurried %d times", runs, hurried)
	}
}

// BenchmarkBuffer is what backup costs the engine's loop for a posting, at a node's share of month end.
func BenchmarkBuffer(b *testing.B) {
	c, buffer := changes(b, 560)[0], NewBuffer(32<<20, func() {})
	c.Time = 0
	for i := uint64(0); b.Loop(); i++ {
		if buffer.Add(i%80, "acme", c.Position, c); i%15_000 == 0 {
			buffer.Take()
		}
	}
}
