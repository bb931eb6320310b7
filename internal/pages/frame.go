package pages

import (
	"sync"
	"sync/atomic"
)

// maxSpareFrames bounds the free list at 16 MiB. The garbage collector gets the rest.
const maxSpareFrames = 4096

// A frame is an image of a block in memory. It never changes once it is filled, so heads and
// snapshots share it freely. The nil frame is a block of zeros.
type frame struct {
	data *[blockSize]byte // allocated apart: it fits a size class and has nothing to scan
	refs atomic.Int32
}

// unread stands for a block that a truncation dropped without reading it.
var unread = new(frame)

func (f *frame) bytes() *[blockSize]byte {
	if f == nil {
		return &zeros
	}
	return f.data
}

func (f *frame) retain() *frame {
	if f != nil && f != unread {
		f.refs.Add(1)
	}
	return f
}

// frames recycles frames, the most recently used first, as it is likeliest to be in a CPU cache.
type frames struct {
	inUse atomic.Int64

	mu    sync.Mutex
	spare []*frame
}

// get returns a frame with one reference and arbitrary contents.
func (fs *frames) get() *frame {
	fs.inUse.Add(1)
	var f *frame
	fs.mu.Lock()
	if n := len(fs.spare) - 1; n >= 0 {
		f, fs.spare[n], fs.spare = fs.spare[n], nil, fs.spare[:n]
	}
	fs.mu.Unlock()
	if f == nil {
		f = &frame{data: new([blockSize]byte)}
	}
	f.refs.Store(1)
	return f
}

func (fs *frames) release(f *frame) {
	if f == nil || f == unread || f.refs.Add(-1) > 0 {
		return
	}
	fs.inUse.Add(-1)
	fs.mu.Lock()
	if len(fs.spare) < maxSpareFrames {
		fs.spare = append(fs.spare, f)
	}
	fs.mu.Unlock()
}
