package pages

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// Frames are made a slab at a time. Tens of thousands of objects of their own would be most of
// what the garbage collector has to visit.
const (
	slabFrames = 64
	// maxEmptySlabs bounds what is kept of unused slabs at 16 MiB.
	maxEmptySlabs = 64
)

// A frame is an image of a block in memory. It never changes once it is filled, so heads and
// snapshots share it freely. The nil frame is a block of zeros.
type frame struct {
	data *[blockSize]byte
	slab *slab
	refs atomic.Int32
}

type slab struct {
	frames [slabFrames]frame
	inUse  int // guarded by frames.mu
}

// unread stands for an old image that only the file has.
var unread = new(frame)

func (f *frame) bytes() *[blockSize]byte {
	if f == nil {
		return &zeros
	}
	return f.data
}

func (f *frame) address() uintptr { return prefetch.Of(f.bytes()).Addr }

func (f *frame) retain() *frame {
	if f != nil && f != unread {
		f.refs.Add(1)
	}
	return f
}

// frames recycles frames, the most recently used first, as it is likeliest to be in a CPU cache.
type frames struct {
	mu         sync.Mutex
	spare      []*frame // all that are not in use
	inUse      int
	emptySlabs int // those with no frame in use
}

// get returns a frame with one reference and arbitrary contents.
func (fs *frames) get() *frame {
	fs.mu.Lock()
	if len(fs.spare) == 0 {
		fs.addSlab()
	}
	n := len(fs.spare) - 1
	f := fs.spare[n]
	fs.spare[n], fs.spare = nil, fs.spare[:n]
	fs.inUse++
	if f.slab.inUse++; f.slab.inUse == 1 {
		fs.emptySlabs--
	}
	fs.mu.Unlock()
	f.refs.Store(1)
	return f
}

func (fs *frames) addSlab() {
	s, data := new(slab), new([slabFrames][blockSize]byte)
	for i := range s.frames {
		f := &s.frames[i]
		f.data, f.slab = &data[i], s
		fs.spare = append(fs.spare, f)
	}
	fs.emptySlabs++
}

func (fs *frames) release(f *frame) {
	if f == nil || f == unread || f.refs.Add(-1) > 0 {
		return
	}
	fs.mu.Lock()
	fs.spare = append(fs.spare, f)
	fs.inUse--
	if f.slab.inUse--; f.slab.inUse == 0 {
		fs.emptySlabs++
	}
	if fs.emptySlabs > maxEmptySlabs {
		fs.spare = slices.DeleteFunc(fs.spare, func(f *frame) bool { return f.slab.inUse == 0 })
		fs.emptySlabs = 0
	}
	fs.mu.Unlock()
}
