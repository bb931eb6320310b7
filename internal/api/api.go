// Package api owns a node's client port: SQL over HTTP and WebSocket, administration, health and
// metrics. Package admission holds what is common to all SQL calls, package fastpath the connections and
// the plainest of those calls, and package socket the WebSocket. Package workaround keeps two stock
// clients within their transactions.
//
// Every error is JSON with a code, and no request is ever redirected. Connections are bounded in
// number, and one that stops sending or reading is dropped. Shutdown first fails /readyz, and then
// answers every request that it has accepted.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/fastpath"
	"github.com/flotilla-db/flotilla/internal/api/socket"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/activity"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/shutdown"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
	"github.com/flotilla-db/flotilla/internal/memory"
)

// Options configures a Server. Router and Cluster are required; zero means the default elsewhere.
type Options struct {
	// Pace is the node's. Without one, each request is read as it comes.
	Pace *pace.Pace
	// Lend, if set, is offered the service that reads the port.
	Lend    func(*poll.Service)
	Router  admission.Router
	Cluster Cluster
	Secret  *auth.Secret // nil on an insecure cluster
	Ready   func() bool  // whether the node can serve or forward; nil means always
	// Unfit, if set, says why a node that could serve had better be spared just now, or returns nil.
	Unfit func() error
	// Quiet, if set, reports whether the node has few clients just now.
	Quiet func() bool

	// Backup may be nil, and then has no endpoints.
	Backup *restore.Backup
	// Usage and Activity may both be nil, likewise.
	Usage    *usage.Ledger
	Activity *activity.Monitor
	// Feeds and Shutdown may be nil, likewise.
	Feeds    *feeds.Feeds
	Shutdown *shutdown.Shutdown
	// Routes are further administrative endpoints, by http.ServeMux pattern.
	Routes map[string]Endpoint
	// Console serves / and /console/, to anyone.
	Console http.Handler
	// Hosts are the public names under which an insecure cluster answers browsers.
	Hosts []string
	// Node is this node's name, and PublicURL what precedes /db/ in its clients' URLs, if that is known.
	Node, PublicURL string
	// Peers reaches the other nodes, if there are any.
	Peers *rpc.Peers
	// Spool may be zero, if no cursor is ever too large for its response.
	Spool Spool

	// CertFile and KeyFile turn on TLS. They are read again when they change.
	CertFile, KeyFile string

	MaxBody        int64 // of a SQL call
	Budget         int64 // see admission.Options
	MaxConnections int   // further ones wait in the kernel's backlog
	// DrainDelay is how long Shutdown goes on serving while /readyz fails, so that load balancers
	// turn away before connections close.
	DrainDelay time.Duration

	// PingInterval is how often a WebSocket's client and its token are checked.
	PingInterval time.Duration

	Audit      *logging.Audit // may be nil
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Gatherer   prometheus.Gatherer // for /metrics
}

const (
	defaultDrainDelay = 750 * time.Millisecond
	maxConnections    = 32768
	maxSockets        = 4096 // of one database
	maxHeaderBytes    = 32 << 10

	headerTimeout = 10 * time.Second
	// Longer than clients and proxies keep an idle connection, so that they are the ones to close
	// it, and no request crosses our close on the way.
	idleTimeout = 5 * time.Minute
)

// Server serves one client port.
type Server struct {
	o           Options
	controller  *admission.Controller
	cluster     *admission.ClusterName
	sockets     *socket.Server
	tracker     *workaround.Tracker
	mux         *http.ServeMux // all but /db/
	http        *http.Server
	tls         *tls.Config // nil without a certificate
	browsers    *browserPolicy
	feedReaders feedReaders
	draining    atomic.Bool
	closing     context.Context // ends the requests that only wait
	close       context.CancelFunc

	mu       sync.Mutex
	fastPath *fastpath.Listener // nil until Serve
	stopped  bool
}

// New makes a Server. It fails only on a certificate that cannot be loaded.
func New(o Options) (*Server, error) {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.MaxConnections = cmp.Or(o.MaxConnections, MaxConnections())
	s := &Server{o: o, browsers: newBrowserPolicy(o.Hosts)}
	s.closing, s.close = context.WithCancel(context.Background())
	if o.CertFile != "" || o.KeyFile != "" {
		cert, err := loadCertificate(o.CertFile, o.KeyFile, o.Logger)
		if err != nil {
			return nil, err
		}
		s.tls = &tls.Config{
			GetCertificate:              cert.get,
			NextProtos:                  []string{"http/1.1"},
			DynamicRecordSizingDisabled: true, // a response is one record, and one write
		}
	}
	var verifier *auth.Verifier
	if o.Secret != nil {
		verifier = auth.NewVerifier(o.Secret)
	}
	s.serveSpool()
	s.cluster = &admission.ClusterName{Issuer: func() string { return o.Cluster.Issuer() }}
	s.controller = admission.New(admission.Options{
		Fetch: s.fetchSpooled, Router: o.Router, Cluster: o.Cluster, Verifier: verifier, Audit: o.Audit, Logger: o.Logger,
		MaxBody: o.MaxBody, Budget: o.Budget, Memory: machine.Account, Registerer: o.Registerer,
	})
	s.tracker = workaround.New(workaround.Options{
		Controller: s.controller, Node: o.Node, PublicURL: o.PublicURL, TLS: s.tls != nil,
		Peers: o.Peers, IsMember: func(node string) bool { return o.Cluster.HTTPAddress(node) != "" },
	})
	s.sockets = socket.NewServer(s.controller, socket.Options{
		Share: min(max(s.o.MaxConnections/3, 1), maxSockets), Total: s.o.MaxConnections - s.o.MaxConnections/16,
		PingInterval: o.PingInterval, Registerer: o.Registerer, Logger: s.o.Logger,
	})
	s.mux = s.routes()
	s.http = &http.Server{
		Handler:           s,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       admission.TransferTime(0), // handlers extend these two for large bodies
		WriteTimeout:      admission.TransferTime(0),
		IdleTimeout:       idleTimeout,
		ConnContext:       s.withConn,
		ConnState:         s.connState,
		// It would answer OPTIONS * past the handler, and so leave its connection trusted.
		DisableGeneralOptionsHandler: true,
		// Anyone can cause what it complains of, so that is not worth a line by default.
		ErrorLog: slog.NewLogLogger(o.Logger.Handler(), slog.LevelDebug),
	}
	return s, nil
}

// Serve answers connections from l until Shutdown, and then returns nil.
func (s *Server) Serve(l net.Listener) error {
	d, err := s.openFastPath(l)
	if err != nil {
		l.Close()
	} else {
		err = s.http.Serve(d)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (s *Server) openFastPath(l net.Listener) (_ *fastpath.Listener, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return nil, http.ErrServerClosed
	}
	s.fastPath, err = fastpath.Open(l, fastpath.Options{
		Cluster:    s.cluster,
		Controller: s.controller, TLS: s.tls, Logger: s.o.Logger, Draining: &s.draining,
		Pace:           cmp.Or(s.o.Pace, new(pace.Pace)),
		Lend:           s.o.Lend,
		MaxConnections: s.o.MaxConnections,
		Memory:         machine.Account, SpareMemory: memory.BudgetOf(machine.Memory()).Connections,
		HeaderTimeout: headerTimeout,
		IdleTimeout:   idleTimeout,
	})
	return s.fastPath, err
}

func (s *Server) closeFastPath(ctx context.Context) error {
	s.mu.Lock()
	d := s.fastPath
	s.stopped = true
	s.mu.Unlock()
	if d == nil {
		return nil
	}
	return d.Shutdown(ctx)
}

// MaxConnections returns the default of [Options.MaxConnections].
func MaxConnections() int { return connectionLimit(machine.Descriptors(), machine.Memory()) }

// connectionLimit leaves half of the file descriptors to the databases, the log and the peers. It leaves
// about half of the memory too: one with a good token can hold 135 KB of a request, until the node's account is exhausted.
func connectionLimit(descriptors int, memory int64) int {
	const memoryForEach = 256 << 10
	return int(min(int64(descriptors/2), memory/memoryForEach, maxConnections))
}

// Shutdown fails /readyz, keeps serving for DrainDelay, stops listening, and waits for the
// requests that it has accepted. When ctx ends it drops what is left and returns ctx's error.
// The router must keep working until Shutdown returns.
func (s *Server) Shutdown(ctx context.Context) error {
	s.draining.Store(true)
	select {
	case <-time.After(cmp.Or(s.o.DrainDelay, defaultDrainDelay)):
	case <-ctx.Done():
	}
	s.close()
	sockets := make(chan error, 1)
	go func() { sockets <- s.sockets.Shutdown(ctx) }()
	s.tracker.Drain(ctx)
	err := s.http.Shutdown(ctx)
	if err != nil {
		_ = s.http.Close()
	}
	return cmp.Or(err, s.closeFastPath(ctx), <-sockets)
}

// ServeHTTP answers one request.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	defer s.reportPanic()
	if c := connOf(r); c != nil {
		c.trusted = !s.controller.Secure() // unless the handler finds a good token
		defer func() { fastpath.Trust(c.Conn, c.trusted) }()
	}
	if s.draining.Load() && !isUpgrade(r) {
		// A client that is told closes the connection itself, between two requests.
		w.Header().Set("Connection", "close")
	}
	if !s.controller.Secure() {
		if p := s.browsers.check(r); p != nil {
			fail(w, r, p)
			return
		}
	}
	if path, ok := strings.CutPrefix(r.URL.Path, "/db/"); ok {
		s.serveDatabase(w, r, path)
	} else {
		s.mux.ServeHTTP(w, r)
	}
}

// reportPanic logs a handler's panic as an error, which http.Server would log as noise.
func (s *Server) reportPanic() {
	if v := recover(); v != nil {
		if v != http.ErrAbortHandler {
			s.o.Logger.Error("a request panicked", "panic", v, "stack", string(debug.Stack()))
		}
		panic(http.ErrAbortHandler)
	}
}
