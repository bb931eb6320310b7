// Package fastpath owns the client port's connections, and serves the one request that is nearly all
// of a busy node's traffic: a small, plainly written POST to a database's pipeline.
//
// One goroutine serves all such requests, with one read and one write each, and under load it
// works in turns instead of waking for every packet. journal/front-door.md has the measurements.
//
// It is not an HTTP server. It never rejects or reinterprets a request: at the first byte that it
// does not fully understand, the connection passes to net/http, with that request unread. A Listener
// is the net.Listener from which net/http gets those connections.
package fastpath

import (
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/host/pace"
)

// Options configure a Listener. Only TLS may be left out.
type Options struct {
	Controller *admission.Controller
	TLS        *tls.Config
	Logger     *slog.Logger
	// Pace says how long requests may be left to gather, so that one waking serves many.
	Pace *pace.Pace
	// Draining, once true, makes every response ask its client to close the connection.
	Draining *atomic.Bool

	// MaxConnections includes those passed on. Further ones wait in the kernel's backlog.
	MaxConnections int
	HeaderTimeout  time.Duration // for a TLS handshake, and for a request's head
	IdleTimeout    time.Duration // between requests
}
