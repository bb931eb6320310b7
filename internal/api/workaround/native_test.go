package workaround

import (
	"net"
	"strings"
	"testing"
)

type connFrom struct {
	net.Conn
	host string
}

func (c *connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host), Port: 1} }

func TestOnlyTheClientsOwnConnectionIsDirect(t *testing.T) {
	const own = "POST /db/a/v3/pipeline HTTP/1.1\r\nauthorization: Bearer t\r\n" +
		"x-libsql-client-version: libsql-remote-0.9.30\r\nhost: x\r\ncontent-length: 2\r\n\r\n{}"
	tracker := New(Options{})
	for _, c := range []struct {
		host, first string
		direct      bool
	}{
		{"10.0.0.1", own, true},
		{"10.0.0.1", strings.Replace(own, "host:", "Host:", 1), false},
		{"10.0.0.1", "GET /readyz HTTP/1.1\r\nHost: x\r\n\r\n", false},
		{"10.0.0.2", "GET /readyz HTTP/1.0\r\n\r\n", false},
		{"10.0.0.2", own, false},
		{"10.0.0.3", "OPTIONS / HTTP/1.0\r\ncontent-length: 0\r\n\r\n", false},
		{"10.0.0.3", own, false},
		{"10.0.0.1", own, true},
	} {
		conn := &connFrom{host: c.host}
		if tracker.Opened(conn, []byte(c.first)); (tracker.direct[conn] != nil) != c.direct {
			t.Errorf("from %s, %q: direct is not %v", c.host, c.first, c.direct)
		}
		if tracker.Closed(conn, true); len(tracker.direct)+len(tracker.byID) > 0 {
			t.Error("a closed connection is kept")
		}
	}
}
