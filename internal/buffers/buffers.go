// Package buffers owns the memory of small byte slices between two uses.
//
// Half of what a busy node would allocate is the bytes of calls, replies and entries, and each
// collection delays hundreds of calls (journal/decisions/collector.md). Freeing is optional: what is not
// freed is left to the collector. So only an owner that is certain should free.
package buffers

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"
)

// Slices of other sizes are not worth keeping.
const minSize, maxSize = 128, 32 << 10

// poison overwrites what is freed. Neither a call nor an entry can begin with it.
const poison = 0xdb

// sizes are the allocator's own, so a recycled slice takes no more memory than a new one.
var sizes = func() (sizes []int) {
	for n := minSize; n <= maxSize; n = sizes[len(sizes)-1] + 1 {
		sizes = append(sizes, cap(slices.Grow([]byte(nil), n)))
	}
	return sizes
}()

// pools[i] holds the first bytes of arrays of sizes[i]. The collector takes what goes unused.
var pools = make([]sync.Pool, len(sizes))

// Clone is [bytes.Clone], into freed memory if there is any.
func Clone(b []byte) []byte {
	if len(b) < minSize || len(b) > maxSize {
		return bytes.Clone(b)
	}
	return append(Make(len(b)), b...)
}

// Make returns an empty slice with at least some capacity, in freed memory if there is any.
func Make(capacity int) []byte {
	i, _ := slices.BinarySearch(sizes, capacity)
	if i == len(sizes) {
		return make([]byte, 0, capacity)
	}
	if first, ok := pools[i].Get().(*byte); ok {
		return unsafe.Slice(first, sizes[i])[:0]
	}
	return make([]byte, 0, sizes[i])
}

// Reusable reports whether b's memory may come back from Clone, once its owner has freed it.
func Reusable(b []byte) bool { return len(b) <= maxSize }

// Free gives up b, to its capacity. Nothing may use any part of that afterwards.
func Free(b []byte) {
	i, ok := slices.BinarySearch(sizes, cap(b))
	if !ok {
		return
	}
	b = b[:min(cap(b), poisoned)]
	for k := range b {
		b[k] = poison
	}
	pools[i].Put(unsafe.SliceData(b))
}
