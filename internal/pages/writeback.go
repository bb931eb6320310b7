package pages

import (
	"iter"
	"math/bits"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A plain sync queues every dirty page at once, and a write to the log then waits behind them all.
// So a file is written back in slices, each of at most sliceBlocks in at most sliceWrites places.
const sliceWrites, sliceBlocks = 64, 256

// sync makes a file durable. changed yields, in order, the blocks that are likely to be dirty.
func (p *Pool) sync(f disk.File, changed iter.Seq[int64]) error {
	var first, end int64
	var writes, blocks int
	slice := func() error { return f.WriteBack(first*blockSize, (end-first)*blockSize) }
	for no := range changed {
		if blocks == sliceBlocks || writes == sliceWrites && no != end {
			if err := p.options.Pacer.Occupy(slice); err != nil {
				return err
			}
			writes, blocks = 0, 0
		}
		if blocks == 0 {
			first = no
		}
		if blocks == 0 || no != end {
			writes++
		}
		end, blocks = no+1, blocks+1
	}
	return f.Sync()
}

// A blockSet has a bit for each block.
type blockSet []uint64

func (s *blockSet) add(no int64) {
	if missing := int(no/64) + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]uint64, missing)...)
	}
	(*s)[no/64] |= 1 << (no % 64)
}

func (s blockSet) all(yield func(int64) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(int64(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}
