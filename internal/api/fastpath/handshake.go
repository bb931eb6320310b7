//go:build linux

package fastpath

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

func (d *Listener) handshake(raw net.Conn, st *standing) {
	ctx, cancel := context.WithTimeout(d.closing, d.o.HeaderTimeout)
	defer cancel()
	polite := &politeConn{Conn: raw, turns: d.crypto, standing: st}
	s := newSocket(polite)
	secured := tls.Server(s, d.o.TLS)
	err := secured.HandshakeContext(ctx)
	polite.yield()
	if err == nil {
		s.Conn.Conn = raw
		st.renew()
		d.enter(&conn{socket: s, stream: secured, standing: st})
		return
	}
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		io.WriteString(raw, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes HTTPS only.\n")
	}
	// Anyone can cause a failed handshake, so that is not worth a line by default.
	d.o.Logger.Debug("TLS handshake failed", "from", raw.RemoteAddr(), "error", err)
	st.leave()
	raw.Close()
	d.release()
}

// A politeConn makes handshakes take turns at the CPU. When a node fails, its clients all connect
// to the others at once, and a thousand runnable handshakes would keep the engine waiting behind
// them. A turn lasts from a read to the next read or write, so a slow client never holds one.
type politeConn struct {
	net.Conn
	turns    chan struct{}
	holding  bool
	standing *standing
}

func (c *politeConn) Read(p []byte) (int, error) {
	c.yield()
	n, err := c.Conn.Read(p)
	if err == nil {
		c.standing.waiting.Store(true)
		began := time.Now()
		c.turns <- struct{}{}
		if time.Since(began) > strangerGrace/10 {
			c.standing.renew()
		}
		c.holding = true
	}
	return n, err
}

func (c *politeConn) Write(p []byte) (int, error) {
	c.standing.renew() // it is only now the client's turn again
	c.yield()
	return c.Conn.Write(p)
}

func (c *politeConn) yield() {
	if c.holding {
		c.holding = false
		<-c.turns
		c.standing.waiting.Store(false)
	}
}
