package transport

import "sync"

// A scratch is where a frame lies between two steps of being sent or read. A round serves one link after another,
// so a buffer that they share is in the processor's cache for all but the first.
type scratch struct{ b []byte }

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func takeScratch() *scratch { return scratches.Get().(*scratch) }

func (s *scratch) free() {
	s.b = s.b[:0]
	scratches.Put(s)
}
