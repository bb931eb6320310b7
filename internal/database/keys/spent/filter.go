package spent

import "encoding/binary"

// A filter is a few Bloom filters, each with all the bits of a fingerprint in one word. When the newest is full a larger
// one follows. It never forgets, so beyond the last it gives up. They take 1 MiB together, and hold 650,000 fingerprints.
type filter struct {
	levels     [filterLevels][]uint64
	used       int // of the levels
	room       int // in the newest, in fingerprints
	overflowed bool
}

const (
	filterLevels, firstWords, levelGrowth = 4, 1536, 4
	// perWord fingerprints have a full level pass one new one in a hundred.
	perWord = 5
)

// place returns a fingerprint's word in a level, and its bits there. The words of one row are side by side.
func place(level []uint64, fingerprint []byte) (word *uint64, bits uint64) {
	n := binary.BigEndian.Uint64(fingerprint)
	bits = 1<<(n&63) | 1<<(n>>6&63) | 1<<(n>>12&63) | 1<<(n>>18&63)
	return &level[n>>32*uint64(len(level))>>32], bits
}

// add and mayHave take a fingerprint or an entry.
func (f *filter) add(fingerprint []byte) {
	if f.room == 0 && !f.grow() {
		return
	}
	word, bits := place(f.levels[f.used-1], fingerprint)
	*word |= bits
	f.room--
}

func (f *filter) grow() bool {
	if f.overflowed || f.used == filterLevels {
		f.overflow()
		return false
	}
	words := firstWords
	if f.used > 0 {
		words = levelGrowth * len(f.levels[f.used-1])
	}
	f.levels[f.used] = make([]uint64, words)
	f.used, f.room = f.used+1, perWord*words
	return true
}

// overflow has it pass every fingerprint from now on.
func (f *filter) overflow() { *f = filter{overflowed: true} }

func (f *filter) mayHave(fingerprint []byte) bool {
	for _, level := range f.levels[:f.used] {
		if word, bits := place(level, fingerprint); *word&bits == bits {
			return true
		}
	}
	return f.overflowed
}

func (f *filter) bytes() (total int64) {
	for _, level := range f.levels {
		total += 8 * int64(len(level))
	}
	return total
}
