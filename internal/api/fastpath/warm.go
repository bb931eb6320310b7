//go:build linux

package fastpath

import (
	"crypto/tls"
	"reflect"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A busy node has thousands of connections, and each is cold whenever its turn comes. To read or write one
// follows a dozen pointers, most of them within crypto/tls. So a turn asks for each connection's memory while
// it serves the one before. See journal/measurements/cost-of-a-write.md.

// secured is where crypto/tls has a connection's state. That is found by the names of its fields, so another
// release of Go may leave some of it unknown, which costs only time.
type secured struct {
	state   prefetch.Span
	in, out [2]prefetch.Span // a cipher's wrapper, and its keys
	input   reflect.Value    // the slice that records are read into
}

func locate(c *tls.Conn) (s secured) {
	v := reflect.ValueOf(c).Elem()
	cipher := func(half string) (spans [2]prefetch.Span) {
		at := field(v, half)
		for i, name := range [...]string{"cipher", "aead"} {
			if at = field(at, name); at.CanAddr() {
				spans[i] = prefetch.Span{Addr: at.UnsafeAddr(), Size: at.Type().Size()}
			}
		}
		return spans
	}
	return secured{prefetch.Of(c), cipher("in"), cipher("out"), field(field(v, "rawInput"), "buf")}
}

// field returns what a field has or points to, or the zero Value.
func field(of reflect.Value, name string) (v reflect.Value) {
	if of.Kind() == reflect.Struct {
		v = of.FieldByName(name)
	}
	for v.Kind() == reflect.Interface || v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	return v
}

// mostFetched bounds what is asked for of a request or a response.
const mostFetched = 3 << 10

// warm asks for what the connection's next step will use.
func (c *conn) warm() {
	prefetch.Value(c.socket)
	prefetch.Value(c.standing)
	s, cipher := &c.secured, &c.secured.in
	if c.state == calling {
		cipher = &s.out
	} else if s.input.Kind() == reflect.Slice {
		prefetch.Span{Addr: s.input.Pointer(), Size: uintptr(min(s.input.Cap(), mostFetched))}.Fetch()
	}
	if s.state.Size > 0 {
		s.state.Fetch()
		prefetch.Spans(cipher[:])
	}
}

// warmPosted is warm for one that was posted. Until then its call may be writing the reply.
func (c *conn) warmPosted() {
	// The response is copied, and both bodies are written to as they are freed.
	prefetch.Slice(c.reply.Body[:min(len(c.reply.Body), mostFetched)])
	prefetch.Slice(c.exchange.Body[:min(len(c.exchange.Body), 1)])
	c.warm()
}

// attendAll takes one step with each connection that the loop still has.
func (l *loop) attendAll(conns []*conn, warm func(*conn), step func(*conn, *loop) error) {
	for i := -2; i < len(conns); i++ {
		if i+2 < len(conns) {
			prefetch.Value(conns[i+2])
		}
		if 0 <= i+1 && i+1 < len(conns) && conns[i+1].state != gone { // net/http may be reading one that is gone
			warm(conns[i+1])
		}
		if i >= 0 && conns[i].state != gone {
			l.attend(conns[i], step)
		}
	}
	clear(conns)
}
