package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

func newTemp(t *testing.T) *Temp {
	f, err := NewTemp(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func TestCheckedFileActsLikeAPlainOne(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	f, rng, want := newTemp(t), rand.New(source), []byte{}
	number := func() int { return rng.IntN(5)*checkedBlock + rng.IntN(2)*rng.IntN(checkedBlock) }
	grow := func(size int) { want = append(want, make([]byte, max(0, size-len(want)))...) }
	for step := range 20_000 {
		var err error
		off, p := number(), make([]byte, number())
		switch rng.IntN(6) {
		case 0:
			grow(off)
			want, err = want[:off], f.Truncate(int64(off))
		case 1:
			grow(off + 1)
			err = f.Allocate(int64(off + 1))
		case 2, 3:
			if source.Read(p); len(p) > 0 {
				grow(off + len(p))
				copy(want[off:], p)
			}
			_, err = f.WriteAt(p, int64(off))
		default:
			n, readErr := f.ReadAt(p, int64(off))
			stored := want[min(off, len(want)):min(off+len(p), len(want))]
			if !bytes.Equal(p[:n], stored) || (readErr == io.EOF) != (n < len(p)) {
				t.Fatalf("step %d: %d bytes at %d, of a file of %d, gave %d and %v", step, len(p), off, len(want), n, readErr)
			}
		}
		if err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
	}
}

func TestCheckedFileNeverPassesRotOn(t *testing.T) {
	const rotten = checkedBlock + 100
	uses := map[string]func(*Temp) error{
		"whole blocks":      func(f *Temp) error { _, err := f.ReadAt(make([]byte, 3*checkedBlock), 0); return err },
		"one byte":          func(f *Temp) error { _, err := f.ReadAt(make([]byte, 1), rotten); return err },
		"a write beside it": func(f *Temp) error { _, err := f.WriteAt([]byte{1}, rotten+1); return err },
		"a cut after it":    func(f *Temp) error { return f.Truncate(rotten + 1) },
		"the cache": func(f *Temp) error {
			if f.ReadCached(make([]byte, 1), rotten) {
				return nil
			}
			_, err := f.ReadAt(make([]byte, 1), rotten)
			return err
		},
	}
	damages := map[string]func(File) error{
		"a bit":      func(f File) error { _, err := f.WriteAt([]byte{'x' ^ 1}, rotten); return err },
		"a lost end": func(f File) error { return f.Truncate(rotten) },
	}
	for use, try := range uses {
		for damage, inflict := range damages {
			f := newTemp(t)
			_, err := f.WriteAt(bytes.Repeat([]byte{'x'}, 3*checkedBlock), 0)
			if err := errors.Join(err, inflict(f.File)); err != nil {
				t.Fatal(err)
			}
			if err := try(f); !errors.Is(err, ErrRot) || f.Err() == nil {
				t.Errorf("%s, %s: %v", damage, use, err)
			}
		}
	}
}
