package workaround

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// Unless told to add a header, HAProxy passes the native client's bytes on unchanged, and closes the
// connections of its pool in the middle of sound transactions. Only its health checks give it away.

const (
	healthCheck = "GET /readyz HTTP/1.0"
	// An address counts as HAProxy's for so long after its last check.
	checkerMemory = time.Minute
	// Anyone can send a check. When there are this many addresses all are forgotten, until their next.
	maxCheckers = 4096
)

type checkers struct {
	mu   sync.Mutex
	last map[string]time.Time // by host
}

// isHAProxy reports whether a connection, given its first bytes, comes from where HAProxy runs.
func (c *checkers) isHAProxy(conn net.Conn, first []byte) bool {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	c.mu.Lock()
	defer c.mu.Unlock()
	if bytes.HasPrefix(first, []byte(healthCheck)) {
		if c.last == nil || len(c.last) >= maxCheckers {
			c.last = map[string]time.Time{}
		}
		c.last[host] = time.Now()
	}
	return time.Since(c.last[host]) < checkerMemory
}
