package buffers

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestClonesShareNothingUntilFreed(t *testing.T) {
	type clone struct{ got, want []byte }
	var live [64]clone
	random := rand.NewChaCha8([32]byte{})
	r := rand.New(random)
	for range 20_000 {
		c := &live[r.IntN(len(live))]
		if !bytes.Equal(c.got, c.want) {
			t.Fatalf("a clone of %d bytes has changed", len(c.want))
		}
		Free(c.got)
		c.want = make([]byte, r.IntN(2*maxSize>>r.IntN(12)))
		random.Read(c.want)
		c.got = Clone(c.want)
	}
}

func TestFreePoisons(t *testing.T) {
	b := Clone(make([]byte, 1000))
	Free(b)
	if b[0] != poison {
		t.Error("a freed slice can still be read")
	}
}

func TestFreeKeepsWithinCapacity(t *testing.T) {
	shared := make([]byte, 3*minSize)
	Free(shared[minSize : 2*minSize : 2*minSize])
	Clone(bytes.Repeat([]byte{1}, minSize))
	if zeros := make([]byte, minSize); !bytes.HasPrefix(shared, zeros) ||
		!bytes.HasSuffix(shared, zeros) {
		t.Error("the neighbours of a freed slice have changed")
	}
}
