// Package prefetch asks the processor for memory that is about to be used.
//
// A node comes to each database only every few tens of milliseconds, and by then its memory has
// left the caches. Following a pointer into such memory takes some twenty times as long as fetching
// it together with others (journal/decisions/cold-memory.md).
//
// A prefetch reads nothing that the program can see. It cannot fault or race, so any address will
// do, even nil, and a wrong guess costs only time.
package prefetch

import "unsafe"

// A Span is some memory. It does not keep that alive, and may outlive it.
type Span struct{ Addr, Size uintptr }

// Of returns the memory of *p.
func Of[T any](p *T) Span { return Span{uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)} }

// Fetch asks for the span.
func (s Span) Fetch() { lines(s.Addr, s.Size) }

// Stream asks for a long span, without a wait. Some of it may not come, so [Read] should follow.
func (s Span) Stream() { stream(s.Addr, s.Size) }

// Value asks for *p.
func Value[T any](p *T) {
	if p != nil {
		Of(p).Fetch()
	}
}

// Slice asks for the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		first := Of(&s[0])
		lines(first.Addr, first.Size*uintptr(len(s)))
	}
}

// Read loads a byte from each cache line of b, and so returns only once all have come. A processor may drop the prefetches
// that it has no room for, and an EPYC drops a third of those for one page: see journal/decisions/dropped-prefetches.md.
// Unlike the rest of the package it does read, so nobody may be writing to b. The result only keeps the loads in the program.
//
//go:noinline
func Read(b []byte) (unused byte) {
	for at := 0; at < len(b); at += 64 {
		unused |= b[at]
	}
	return unused
}

// Spans asks for each span.
func Spans(spans []Span) {
	for _, s := range spans {
		s.Fetch()
	}
}
