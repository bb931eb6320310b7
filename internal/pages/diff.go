package pages

import (
	"encoding/binary"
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

// appendRuns finds runs word by word, and trims their ends to the byte.
func appendRuns(dst []byte, from, to *[blockSize]byte) []byte {
	var same, zero, changed, endsZeros, endsBytes wordSet
	compare(from, to, &same, &zero)
	for k := range same {
		changed[k], endsZeros[k], endsBytes[k] = ^same[k], ^zero[k], same[k]|zero[k]
	}
	difference := func(i int) uint64 { return word(from, i) ^ word(to, i) }
	for i, done := changed.next(0), 0; i < blockWords; i = changed.next(i) {
		start := 8*i + bits.TrailingZeros64(difference(i))/8
		dst = binary.AppendUvarint(dst, uint64(start-done))
		if word(to, i) == 0 {
			i = endsZeros.next(i)
			done = 8 * i
			dst = binary.AppendUvarint(dst, uint64(done-start)<<1|1)
		} else {
			i = endsBytes.next(i)
			done = 8*i - bits.LeadingZeros64(difference(i-1))/8
			dst = append(binary.AppendUvarint(dst, uint64(done-start)<<1), to[start:done]...)
		}
	}
	return dst
}
