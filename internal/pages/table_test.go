package pages

import "testing"

func TestTableAgreesWithAMap(t *testing.T) {
	rng, want := newRand(), map[int64]*block{}
	var got table
	for i := range 100_000 {
		no := rng.Int64N(int64(1+i/20)) << (8 * rng.IntN(3))
		switch b := got.get(no); {
		case b != want[no]:
			t.Fatalf("block %d is %v, not %v", no, b, want[no])
		case b == nil:
			want[no] = &block{no: no}
			got.add(want[no])
		case rng.IntN(2) == 0:
			got.remove(b)
			delete(want, no)
		}
	}
	left := got.len
	for b := range got.all {
		if left--; want[b.no] != b {
			t.Fatalf("block %d was removed, or came twice", b.no)
		}
		delete(want, b.no)
	}
	if left != 0 || len(want) > 0 {
		t.Fatalf("%d blocks are miscounted and %d missing", left, len(want))
	}
}
