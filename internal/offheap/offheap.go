// Package offheap owns memory that the garbage collector neither visits nor frees.
//
// Every allocation has one owner, which frees it once, after its last use. It may hold pointers to other
// allocations, and none into Go's heap. A checked arena holds tests to that: see journal/decisions/off-heap.md.
package offheap

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"
)

// An allocation has between these many bytes. An arena should be asked for only a few sizes.
const MinSize, MaxSize = 512, 64 << 10

// An Arena is safe for concurrent use.
type Arena struct {
	mapped       bool // or else it is checked
	inUse, spare atomic.Int64
	// maxEmpty bounds the slabs that are kept for reuse. A new one costs a fault, and the clearing of all of it.
	maxEmpty int64

	mu      sync.Mutex
	classes []*class
	empty   []*slab
	checker checker
	ahead   int  // see [Arena.MapAhead]
	mapping bool // a goroutine is doing so
}

// NewArena returns one that maps its memory. The race detector would not see that, so gets a checked one.
// It keeps up to so many bytes of mappings that have become empty.
func NewArena(maxEmpty int64) *Arena { return &Arena{mapped: !raceDetector, maxEmpty: maxEmpty} }

// Alloc returns so many bytes, whose content is arbitrary. Like Go's heap, it panics if there are none.
func (a *Arena) Alloc(size int) []byte {
	if size < MinSize || size > MaxSize {
		panic("offheap: no allocation has that size")
	}
	a.inUse.Add(int64(size))
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.mapped {
		return a.checker.keep(bytes.Repeat([]byte{unwritten}, size)[:size:size])
	}
	return a.take(size)
}

// Free takes what Alloc has returned, with any length.
func (a *Arena) Free(b []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b = b[:cap(b)]; a.mapped {
		a.giveBack(b)
	} else {
		a.checker.giveBack(b)
	}
	a.inUse.Add(-int64(len(b)))
}

// New returns a zero value. While the collector runs it looks at each pointer that is overwritten, so
// none may be arbitrary.
func New[T any](a *Arena) (p *T) {
	if a.mapped {
		p = (*T)(unsafe.Pointer(&a.Alloc(int(unsafe.Sizeof(*p)))[0]))
		clear(bytesOf(p))
		return p
	}
	p = new(T) // nor may any outlive what it points to, so the collector must know of them
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inUse.Add(int64(len(a.checker.keep(bytesOf(p)))))
	return p
}

// Delete frees what New has returned.
func Delete[T any](a *Arena, p *T) { a.Free(bytesOf(p)) }

func bytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// InUse returns the bytes that have not been freed.
func (a *Arena) InUse() int64 { return a.inUse.Load() }

// Spare returns about how many of those that have are still the process's.
func (a *Arena) Spare() int64 { return a.spare.Load() }
