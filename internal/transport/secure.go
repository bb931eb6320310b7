package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
)

// A secureConn is a TLS connection that makes one system call for each Write. crypto/tls alone
// makes one for each record of 16 KiB.
type secureConn struct {
	*tls.Conn
	records *gatherer
}

func secure(ctx context.Context, conn net.Conn, config *tls.Config,
	side func(net.Conn, *tls.Config) *tls.Conn,
) (net.Conn, error) {
	records := &gatherer{Conn: conn}
	c := &secureConn{Conn: side(records, config), records: records}
	return c, c.HandshakeContext(ctx)
}

func (c *secureConn) Write(p []byte) (written int, err error) {
	for len(p) > 0 && err == nil {
		n := min(len(p), maxFrame)
		c.records.hold()
		n, err = c.Conn.Write(p[:n])
		if failed := c.records.release(); failed != nil {
			return written, failed
		}
		written, p = written+n, p[n:]
	}
	return written, err
}

// Close does not wait to send TLS's closing alert to a peer that may have stopped reading.
// Frames and HTTP mark their own ends.
func (c *secureConn) Close() error { return c.records.Close() }

// A gatherer collects what is written between hold and release.
type gatherer struct {
	net.Conn
	mu   sync.Mutex // crypto/tls also writes from Read, to update keys or send an alert
	held *scratch   // nil outside those
}

func (g *gatherer) hold() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = takeScratch()
}

func (g *gatherer) Write(p []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held == nil {
		return g.Conn.Write(p)
	}
	g.held.b = append(g.held.b, p...)
	return len(p), nil
}

func (g *gatherer) release() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, err := g.Conn.Write(g.held.b)
	g.held.free()
	g.held = nil
	return err
}
