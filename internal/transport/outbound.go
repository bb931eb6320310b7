package transport

import (
	"net"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// An outboundConn is a connection that this node has dialled, below TLS. Once it carries a link's frames, Write
// never waits, so that a round can send them itself.
type outboundConn struct {
	net.Conn
	framed bool // set before the link's goroutines start

	mu      sync.Mutex // crypto/tls also writes from Read
	backlog []byte     // at most a frame, since the next waits for drain
}

func (o *outboundConn) Write(p []byte) (_ int, err error) {
	if !o.framed {
		return o.Conn.Write(p)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	sent := 0
	if len(o.backlog) == 0 {
		if sent, err = poll.TrySend(o.Conn, p); err != nil {
			return sent, err
		}
	}
	o.backlog = append(o.backlog, p[sent:]...)
	return len(p), nil
}

func (o *outboundConn) drained() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.backlog) == 0
}

// drain waits until the kernel has all that was written.
func (o *outboundConn) drain(limit time.Duration) (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.backlog) > 0 {
		o.SetWriteDeadline(time.Now().Add(limit))
		_, err = o.Conn.Write(o.backlog)
		o.backlog = o.backlog[:0]
	}
	return err
}
