package codec

import (
	"fmt"
	"math"
	"testing"

	"github.com/flotilla-db/flotilla/internal/pages"
)

func TestRoundTrip(t *testing.T) {
	version := pages.Version{Size: 4096, Sum: math.MaxUint64}
	b := AppendUints(nil, 7, math.MaxUint64, Bit(true))
	b = AppendVersion(AppendBytes(AppendBytes(b, "name"), []byte{1, 2}), version)
	for n := range len(b) + 1 {
		d := NewDecoder(b[:n])
		d.ExpectFormat(7)
		got := fmt.Sprint(d.Int(), d.Bool(), d.Text(), d.Bytes(), d.Version())
		if n < len(b) && d.Err() != ErrMalformed {
			t.Errorf("the first %d bytes give %v", n, d.Err())
		}
		want := fmt.Sprint(-1, true, "name", []byte{1, 2}, version)
		if n == len(b) && (got != want || d.Err() != nil || len(d.Rest()) > 0) {
			t.Errorf("got %s, %v; want %s", got, d.Err(), want)
		}
	}
}

func TestFirstErrorStands(t *testing.T) {
	d := NewDecoder(AppendUints(nil, 2, 5))
	if d.ExpectFormat(1); d.Uint() != 0 || d.Err() != ErrVersion {
		t.Errorf("after an unknown format: %v", d.Err())
	}
}

func TestCountCannotExceedTheInput(t *testing.T) {
	d := NewDecoder(AppendUints(nil, 1<<40, 0))
	if n := d.Count(); n != 0 || d.Err() != ErrMalformed {
		t.Errorf("counted %d, %v", n, d.Err())
	}
}
