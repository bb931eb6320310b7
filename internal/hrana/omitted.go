package hrana

import (
	"bytes"
	"io"
)

// omissionMark, which JSON cannot have, is where a response lacks its Omitted.
const omissionMark = "\x00"

// Omitted are results that a refusal has left out, to be written only as its client reads them. They are the same for all
// requests of a type, so they take a byte for each at most. The zero value has none.
type Omitted struct {
	results [len(requestNames)][]byte // each with its comma
	types   []RequestType
	more    int // of the last of those
}

// Omit adds the result that write gives to o, and not to the response. That must have one already, and takes no other after.
func (w *Writer) Omit(o *Omitted, t RequestType, write func(*Writer)) {
	if len(o.types) == 0 {
		w.put(omissionMark)
	}
	if o.results[t] == nil {
		var one Writer
		write(&one)
		o.results[t] = append([]byte{','}, one.buf...)
	}
	o.types = append(o.types, t)
}

// Repeat adds the last result so many times again.
func (o *Omitted) Repeat(times int) { o.more += times }

// Any reports whether there are any. o may be nil.
func (o *Omitted) Any() bool { return o != nil && o.count() > 0 }

// Restore returns the whole of a response that lacks them, and its size.
func (o *Omitted) Restore(response []byte) (io.Reader, int) {
	before, after, _ := bytes.Cut(response, []byte(omissionMark))
	size := len(before) + len(after)
	for i := range o.count() {
		size += len(o.result(i))
	}
	return io.MultiReader(bytes.NewReader(before), &omittedReader{o: o}, bytes.NewReader(after)), size
}

func (o *Omitted) count() int          { return len(o.types) + o.more }
func (o *Omitted) result(i int) []byte { return o.results[o.types[min(i, len(o.types)-1)]] }

type omittedReader struct {
	o      *Omitted
	next   int
	unread []byte // of the one before
}

func (r *omittedReader) Read(p []byte) (n int, _ error) {
	for n < len(p) {
		if len(r.unread) == 0 {
			if r.next == r.o.count() {
				return n, io.EOF
			}
			r.unread, r.next = r.o.result(r.next), r.next+1
		}
		copied := copy(p[n:], r.unread)
		n, r.unread = n+copied, r.unread[copied:]
	}
	return n, nil
}
