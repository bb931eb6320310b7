package pages

import (
	"math/bits"
)

const blockWords = blockSize / 8

// A wordSet has a bit for each word of a block.
type wordSet [blockWords / 64]uint64

// next returns the first word at or after i that is in the set, or blockWords.
func (s *wordSet) next(i int) int {
	for ; i < blockWords; i = i&^63 + 64 {
		if rest := s[i/64] >> (i % 64); rest != 0 {
			return i + bits.TrailingZeros64(rest)
		}
	}
	return blockWords
}

// compareWords finds the words that two blocks have the same, and those that are zero in to.
// Most processors have a quicker way, in compare.
func compareWords(from, to *[blockSize]byte, same, zero *wordSet) {
	for k := range same {
		var s, z uint64
		for i := 64*k + 63; i >= 64*k; i-- {
			w := word(to, i)
			s, z = s<<1|isZero(w^word(from, i)), z<<1|isZero(w)
		}
		same[k], zero[k] = s, z
	}
}

func isZero(w uint64) uint64 { return (w|-w)>>63 ^ 1 }

func word(b *[blockSize]byte, i int) uint64 { return le.Uint64(b[8*i : 8*i+8]) }

// commonPrefixByWords is commonPrefix for any processor.
func commonPrefixByWords(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if x := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffixByWords(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if x := le.Uint64(a[len(a)-n-8:]) ^ le.Uint64(b[len(b)-n-8:]); x != 0 {
			return n + bits.LeadingZeros64(x)/8
		}
	}
	for n < len(a) && n < len(b) && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
