// Package socket owns Hrana over WebSocket. It ends at the node that accepted it: each stream's
// requests become pipeline calls with a baton, so leaders know one protocol, and a socket outlives
// any failover.
//
// A stream's requests run in order, and different streams' at once. Every request is answered
// unless the socket breaks. When it closes, its open transactions are rolled back. A socket lasts no
// longer than its token, give or take a ping, and one database has only a share of the node's.
package socket

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database/stock"
)

// Hrana 1 is accepted only to refuse its hello, since its one user, the Go driver, shows nothing of an HTTP error.
// That driver repeats writes unasked, and pools sockets that are in a transaction: see journal/decisions/hrana-1.md.
const (
	hrana1   = "hrana1"
	noHrana1 = "Hrana 1 is not supported, since its driver can repeat or lose a write. Give the driver this " +
		"database's https:// or http:// URL, or use the driver " + stock.OwnGoClient
)

var subprotocols = []string{"hrana3", "hrana2", hrana1}

// Options configure a Server.
type Options struct {
	Share        int           // how many sockets one database may have
	Total        int           // and all of them. Each must leave as many as it has
	PingInterval time.Duration // 0 means defaultPingInterval
	Registerer   prometheus.Registerer
	Logger       *slog.Logger
}

// A Client is the connection under a socket.
type Client interface {
	// Trust says whether it has a good token.
	Trust(bool)
	// Drop closes it at once.
	Drop()
}

// Server accepts sockets, and drains them at the end.
type Server struct {
	controller *admission.Controller
	o          Options
	open       prometheus.Gauge

	draining, aborted context.Context
	drain, abort      context.CancelFunc

	mu    sync.Mutex // orders conns.Add before drain, and so before conns.Wait
	conns sync.WaitGroup
	seats map[string]int // the sockets of each database that have said hello; no zeros
	taken int            // their sum
}

// NewServer makes a Server whose calls pass through g.
func NewServer(g *admission.Controller, o Options) *Server {
	o.PingInterval = cmp.Or(o.PingInterval, defaultPingInterval)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	s := &Server{controller: g, o: o, seats: map[string]int{}}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.aborted, s.abort = context.WithCancel(context.Background())
	s.open = promauto.With(o.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "flotilla_websockets", Help: "Open WebSocket connections.",
	})
	return s
}

// Serve upgrades the request and serves the database on it until the socket closes. If it
// returns a Problem, it has written nothing.
func (s *Server) Serve(w http.ResponseWriter, r *http.Request, database string,
	client Client) *admission.Problem {
	if p := admission.CheckName(database); p != nil {
		return p
	}
	if !offersSubprotocol(r) {
		return admission.BadRequest.Because("offer the WebSocket subprotocol hrana3 or hrana2")
	}
	if !s.admit() {
		return admission.NotApplied.Because("this node is shutting down; connect to another")
	}
	defer s.conns.Done()
	// The origin matters only where no token is asked for.
	options := websocket.AcceptOptions{
		Subprotocols: subprotocols, InsecureSkipVerify: s.controller.Secure(),
	}
	cork := &cork{ResponseWriter: w}
	ws, err := websocket.Accept(cork, r, &options)
	if err != nil {
		return nil // Accept has answered
	}
	s.open.Inc()
	defer s.open.Dec()
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // net/http wrote it
	c := newConn(s, ws, database, client, from)
	c.ownClient = admission.IsOwnClient(r.Header)
	c.serve(cork)
	return nil
}

func offersSubprotocol(r *http.Request) bool {
	for _, line := range r.Header.Values("Sec-WebSocket-Protocol") {
		for offer := range strings.SplitSeq(line, ",") {
			if slices.Contains(subprotocols, strings.TrimSpace(offer)) {
				return true
			}
		}
	}
	return false
}

func (s *Server) admit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining.Err() != nil {
		return false
	}
	s.conns.Add(1)
	return true
}

// seat counts a socket towards its database's share, if there is room. Without a token it does not
// count, or strangers could use the share up.
func (s *Server) seat(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !c.seated && s.seats[c.database] < min(s.o.Share, s.o.Total-s.taken) {
		c.seated = true
		s.taken++
		s.seats[c.database]++
	}
	return c.seated
}

func (s *Server) unseat(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.seated {
		c.seated = false
		s.taken--
		if s.seats[c.database]--; s.seats[c.database] == 0 {
			delete(s.seats, c.database)
		}
	}
}

// Shutdown lets each socket finish its requests and transactions, refusing new work with
// NOT_APPLIED, and then closes it. When ctx ends it drops those that are left.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.drain()
	s.mu.Unlock()
	closed := make(chan struct{})
	go func() {
		s.conns.Wait()
		close(closed)
	}()
	defer s.abort()
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
