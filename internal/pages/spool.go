package pages

import "sync"

const (
	chunkSize = 64 << 10
	// MaxCopied is the largest delta that is worth a copy.
	MaxCopied = chunkSize / 2
)

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// A spool holds the deltas of a busy store back to back, in memory that is used again after each
// flush. They wait for seconds, and as objects of their own they would keep the garbage collector
// busy, and be scattered when Flush reads them. It is guarded by Store.mu.
type spool struct{ chunks []chunk }

type chunk struct {
	buffer *[chunkSize]byte
	used   int
	last   uint64 // the index of its last delta
	pinned bool   // a snapshot or a head has seen it, so only the collector knows when it is free
}

// add returns the spool's copy of the delta at an index.
func (s *spool) add(index uint64, delta []byte) []byte {
	if n := len(s.chunks); n == 0 || s.chunks[n-1].used+len(delta) > chunkSize {
		s.chunks = append(s.chunks, chunk{buffer: chunkBuffers.Get().(*[chunkSize]byte)})
	}
	c := &s.chunks[len(s.chunks)-1]
	start := c.used
	c.used, c.last = start+copy(c.buffer[start:], delta), index
	return c.buffer[start:c.used:c.used]
}

func (s *spool) pin() {
	for i := range s.chunks {
		s.chunks[i].pinned = true
	}
}

// releaseThrough gives up the deltas up to an index.
func (s *spool) releaseThrough(index uint64) {
	for len(s.chunks) > 0 && s.chunks[0].last <= index {
		if !s.chunks[0].pinned {
			chunkBuffers.Put(s.chunks[0].buffer)
		}
		s.chunks[0], s.chunks = chunk{}, s.chunks[1:]
	}
}
