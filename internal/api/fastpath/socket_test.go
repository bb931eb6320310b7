//go:build linux

package fastpath

import (
	"io"
	"net"
	"testing"

	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

type countedReader struct {
	io.Reader
	reads int
}

func (r *countedReader) Read(p []byte) (int, error) {
	r.reads++
	return r.Reader.Read(p)
}

func TestADrainedStreamIsLeftAloneOnlyWhileItsSocketWouldBlock(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	client := must(net.Dial("tcp", l.Addr().String()))
	defer client.Close()
	s := newSocket(must(l.Accept()))
	defer s.Close()
	must(0, s.Detach())
	stream, p := &countedReader{Reader: s}, make([]byte, 8)
	for range 3 {
		if _, err := s.readThrough(stream, p); err != poll.ErrWouldBlock || stream.reads != 1 {
			t.Fatalf("%v, after %d reads", err, stream.reads)
		}
	}

	must(0, s.Attach()) // as for net/http, which is given no news
	must(client.Write([]byte("x")))
	if n, err := s.readThrough(stream, p); n != 1 || err != nil {
		t.Errorf("%d bytes, and %v", n, err)
	}
}
