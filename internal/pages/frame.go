package pages

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/offheap"
	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A frame is an image of a block, outside Go's heap. It has one owner, and snapshots may pin it. The last
// of them to let go frees it. It never changes while a head or a snapshot shows it, so they share it
// freely. The nil frame is a block of zeros.
type frame struct {
	data [blockSize]byte
	refs atomic.Int32
	_    [60]byte // so that each begins a cache line
}

// unread stands for an old image that only the file has.
var unread = new(frame)

func (f *frame) bytes() *[blockSize]byte {
	if f == nil {
		return &zeros
	}
	return &f.data
}

func (f *frame) span() prefetch.Span { return prefetch.Of(f) }

// read brings all of the frame into the processor's cache.
func (f *frame) read() {
	if f != nil {
		prefetch.Value(&f.refs)
		prefetch.Read(f.data[:])
	}
}

// pin is called by the frame's owner, and gives a snapshot a reference.
func (f *frame) pin() *frame {
	if f != nil && f != unread {
		f.refs.Add(1)
	}
	return f
}

// maxWarm frames are kept from the arena, so as to be used again while they are in a CPU cache.
const maxWarm = 256

type frames struct {
	arena *offheap.Arena

	mu     sync.Mutex
	warm   []*frame // the most recently used last
	inUse  int
	closed bool // none is kept any more
}

// get returns a frame with one reference and arbitrary contents.
func (fs *frames) get() (f *frame) {
	fs.mu.Lock()
	if n := len(fs.warm) - 1; n >= 0 {
		f, fs.warm = fs.warm[n], fs.warm[:n]
	}
	fs.inUse++
	fs.mu.Unlock()
	if f == nil {
		f = (*frame)(unsafe.Pointer(&fs.arena.Alloc(int(unsafe.Sizeof(*f)))[0])) // which, unlike New, does not clear it
	}
	f.refs.Store(1)
	return f
}

// release gives up a reference, and returns how many are left. It returns -1 for what is no frame.
func (fs *frames) release(f *frame) (left int32) {
	if f == nil || f == unread {
		return -1
	}
	if left = f.refs.Add(-1); left < 0 {
		panic("pages: a frame was released twice")
	} else if left == 0 {
		fs.recycle(f)
	}
	return left
}

func (fs *frames) recycle(f *frame) {
	fs.mu.Lock()
	keep := len(fs.warm) < maxWarm && !fs.closed && !fs.arena.Checks()
	if fs.inUse--; keep {
		fs.warm = append(fs.warm, f)
	}
	fs.mu.Unlock()
	if !keep {
		offheap.Delete(fs.arena, f)
	}
}

func (fs *frames) close() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.warm {
		offheap.Delete(fs.arena, f)
	}
	fs.warm, fs.closed = nil, true
}
