//go:build linux

package fastpath

import (
	"errors"
	"io"
	"net"

	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// maxOpaque bounds what TLS may read without yielding a byte. A record has half as much, but crypto/tls
// would collect 256 KiB for one message, even after the handshake.
const maxOpaque = 32 << 10

var errOpaque = errors.New("the client sends TLS messages that are too large")

// A socket is a client's connection, below TLS. It is detached for its time in a loop.
type socket struct {
	poll.Conn
	opaque int // read since the stream last yielded a byte
	// drained says that the stream has yielded all that it had. To ask TLS again would cost an allocation, and its cold state.
	drained bool
}

func newSocket(conn net.Conn) *socket { return &socket{Conn: poll.Conn{Conn: conn}} }

// ordinary returns the connection of a socket that is not detached.
func (s *socket) ordinary() net.Conn { return s.Conn.Conn }

func (s *socket) CloseWrite() error { return closeWrite(s.ordinary()) }

func (s *socket) Read(p []byte) (int, error) {
	if s.opaque > maxOpaque {
		return 0, errOpaque
	}
	n, err := s.Conn.Read(p)
	s.opaque += n
	return n, err
}

// readThrough reads from the socket's stream: itself, or TLS over it.
func (s *socket) readThrough(stream io.Reader, p []byte) (int, error) {
	if s.drained && s.WouldBlock() {
		return 0, poll.ErrWouldBlock
	}
	n, err := stream.Read(p)
	if s.drained = err == poll.ErrWouldBlock; n > 0 {
		s.opaque = 0
	}
	return n, err
}
