package pages

import (
	"testing"

	"golang.org/x/sys/cpu"
)

// The other tests use only the quickest way that the processor has.
func TestEditsWithoutAVX512(t *testing.T) {
	if !hasAVX512 || !cpu.X86.HasAVX2 {
		t.Skip("they have used it")
	}
	from, rng := (*[blockSize]byte)(randomBlocks(1)), newRand()
	to := *from
	for range 200 {
		clear(to[rng.IntN(blockSize-16):][:16])
		var quick, portable [2]wordSet
		compareAVX2(from, &to, &quick[0], &quick[1])
		if compareWords(from, &to, &portable[0], &portable[1]); quick != portable {
			t.Fatalf("compareAVX2 found %x, and compareWords %x", quick, portable)
		}
	}
}
