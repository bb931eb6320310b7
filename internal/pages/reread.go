package pages

import (
	"sync/atomic"
	"syscall"
)

// rereads keeps the blocks that one query has read twice, as a report that goes through a table for each
// account does. Each costs a system call and a hash otherwise.
//
// Nothing is evicted: under scans that are larger than a cache, keeping the latest would keep nothing of
// use. The memory is mapped, so that it goes back at once and never makes the collector run.
type rereads struct {
	// left is what all queries may yet take, in bytes. None takes more than it leaves.
	left *atomic.Int64
	once blockSet
	// slots has, by block, zero or one more than its place in chunks.
	slots  []uint32
	chunks [][]byte
	kept   uint32
}

const (
	rereadChunk = 1 << 20
	chunkBlocks = rereadChunk / blockSize
)

func (r *rereads) at(place uint32) *[blockSize]byte {
	return (*[blockSize]byte)(r.chunks[place/chunkBlocks][place%chunkBlocks*blockSize:])
}

// get fills a block if it is kept.
func (r *rereads) get(no int64, block *[blockSize]byte) bool {
	if no >= int64(len(r.slots)) || r.slots[no] == 0 {
		return false
	}
	copy(block[:], r.at(r.slots[no] - 1)[:])
	return true
}

// note takes a block that has been read and checked.
func (r *rereads) note(no int64, block *[blockSize]byte) {
	if !r.once.has(no) {
		r.once.add(no)
		return
	}
	if r.kept%chunkBlocks == 0 && !r.grow() {
		return
	}
	if missing := int(no) + 1 - len(r.slots); missing > 0 {
		r.slots = append(r.slots, make([]uint32, missing)...)
	}
	copy(r.at(r.kept)[:], block[:])
	r.kept++
	r.slots[no] = r.kept
}

func (r *rereads) grow() bool {
	if r.left.Load() <= int64(len(r.chunks))*rereadChunk {
		return false
	}
	chunk, err := syscall.Mmap(-1, 0, rereadChunk, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return false // that costs only time
	}
	r.left.Add(-rereadChunk)
	r.chunks = append(r.chunks, chunk)
	return true
}

func (r *rereads) drop() {
	for _, chunk := range r.chunks {
		_ = syscall.Munmap(chunk) // cannot fail for what Mmap returned
		r.left.Add(rereadChunk)
	}
	*r = rereads{left: r.left}
}
