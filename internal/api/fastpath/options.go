// Package fastpath owns the client port's connections, and serves the one request that is nearly all
// of a busy node's traffic: a small, plainly written POST to a database's pipeline.
//
// A loop serves each such request with one read and one write, and under load it
// works in turns instead of waking for every packet. journal/decisions/front-door.md has the measurements.
//
// It is not an HTTP server. It never rejects or reinterprets a request: at the first byte that it
// does not fully understand, the connection passes to net/http, with that request unread. A Listener
// is the net.Listener from which net/http gets those connections.
package fastpath

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
	"github.com/flotilla-db/flotilla/internal/memory"
)

// Options configure a Listener. Only TLS, Lend, Memory and StrangerBudget may be left out.
type Options struct {
	Controller *admission.Controller
	Cluster    *admission.ClusterName
	TLS        *tls.Config
	Logger     *slog.Logger
	// Pace says how long requests may be left to gather, so that one waking serves many.
	Pace *pace.Pace
	// Lend is offered the service that reads requests and writes responses.
	Lend func(*poll.Service)
	// Draining, once true, makes every response ask its client to close the connection.
	Draining *atomic.Bool

	// MaxConnections includes those passed on. Further ones wait in the kernel's backlog.
	MaxConnections int
	// Memory is the node's account. While that is exhausted, there are no more connections than SpareMemory holds.
	Memory         *memory.Account
	SpareMemory    int64
	StrangerBudget int           // in bytes, for connections that have shown no good token; 0 is the default
	HeaderTimeout  time.Duration // for a TLS handshake, and for a request's head
	IdleTimeout    time.Duration // between requests
}

// Trust says whether the latest request on a connection from a Listener had a good token. Those
// without may be closed to make room for others.
func Trust(conn net.Conn, trusted bool) {
	if c, ok := conn.(interface{ trust(bool) }); ok {
		c.trust(trusted)
	}
}

// ConnState is for the http.Server that takes a Listener's connections. It lets the Listener limit
// the lines of each request's head, as net/http limits only its bytes, and end idle connections in a crowd.
func ConnState(conn net.Conn, state http.ConnState) {
	if c, ok := conn.(interface{ setState(http.ConnState) }); ok {
		c.setState(state)
	}
}

// Unread returns the bytes for which the Listener has passed a connection on, until it is read from.
func Unread(conn net.Conn) []byte {
	if c, ok := conn.(interface{ pending() []byte }); ok {
		return c.pending()
	}
	return nil
}

// ClosedByClient reports whether a connection from a Listener has been read to its end, which one that
// was reset has not.
func ClosedByClient(conn net.Conn) bool {
	c, ok := conn.(interface{ atEOF() bool })
	return ok && c.atEOF()
}

// SetTurn says whose request a connection of a [Listener] has, and whether it is the node's turn or the client's.
// It reports whether the connection should be closed after its response, since that owner has too many.
func SetTurn(conn net.Conn, owner string, nodes bool) (givesWay bool) {
	c, ok := conn.(interface{ setTurn(string, bool) bool })
	return ok && c.setTurn(owner, nodes)
}
