package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// A request addressed to a node by name carries these headers, and is refused if the address has
// since passed to another node or cluster.
const (
	headerNode    = "Flotilla-Node"
	headerCluster = "Flotilla-Cluster"
)

// headerRefusal, in an answer, is why the roster has kept the request from being served.
const headerRefusal = "Flotilla-Refusal"

// headerPeer is on every request. No web page can send a header that starts with Sec-, so none can
// use the peer port of an insecure cluster, under whatever name.
const headerPeer = "Sec-Flotilla-Peer"

const notForClients = "this is a node's port for other nodes; clients use its --http address"

// control is the HTTP side of the peer port. To its server it is the listener, and to its client
// the round tripper.
type control struct {
	t        *Transport
	mux      *http.ServeMux
	server   *http.Server
	client   *http.Client
	pool     *http.Transport
	accepted chan net.Conn
	closed   context.Context
	shut     context.CancelFunc
}

// Mux returns the routes that this node serves to its peers.
func (t *Transport) Mux() *http.ServeMux { return t.control.mux }

// Client returns the client for other nodes' routes, at http://NODE/path or
// http://HOST:PORT/path. It uses the cluster's TLS in spite of the scheme. Only connecting has a
// time limit of its own; the request's context must bound the rest.
func (t *Transport) Client() *http.Client { return t.control.client }

func newControl(t *Transport) *control {
	c := &control{t: t, mux: http.NewServeMux(), accepted: make(chan net.Conn)}
	c.closed, c.shut = context.WithCancel(t.stopped)
	c.server = &http.Server{
		Handler:           c,
		ReadHeaderTimeout: 10 * time.Second,
		// Longer than the client's, so that the server never closes under a new request.
		IdleTimeout:    2 * t.limits.idle,
		MaxHeaderBytes: 64 << 10,
		ErrorLog:       slog.NewLogLogger(t.log.Handler(), slog.LevelWarn),
		BaseContext:    func(net.Listener) context.Context { return t.stopped },
	}
	c.pool = &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			conn, _, err := t.dial(ctx, addr, keepAlive)
			return conn, err
		},
		MaxIdleConns:        128,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     t.limits.idle,
		DisableCompression:  true,
	}
	c.client = &http.Client{Transport: c}
	return c
}

func (c *control) serve() { c.server.Serve(c) }

func (c *control) close() {
	c.server.Close()
	c.pool.CloseIdleConnections()
}

func (c *control) adopt(conn net.Conn) {
	select {
	case c.accepted <- conn:
	case <-c.closed.Done():
		conn.Close()
	}
}

func (c *control) Accept() (net.Conn, error) {
	select {
	case conn := <-c.accepted:
		return conn, nil
	case <-c.closed.Done():
		return nil, net.ErrClosed
	}
}

func (c *control) Close() error   { c.shut(); return nil }
func (c *control) Addr() net.Addr { return c.t.listener.Addr() }

func (c *control) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get(headerPeer) == "" {
		c.t.metrics.strangers.Inc()
		http.Error(w, notForClients, http.StatusForbidden)
		return
	}
	node, theirs, ours := r.Header.Get(headerNode), r.Header.Get(headerCluster), c.t.clusterID()
	if node != "" && node != c.t.name || theirs != "" && ours != "" && theirs != ours {
		w.Header().Set(headerNode, c.t.name)
		// The caller keeps connections by host name, and must look that up again.
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusMisdirectedRequest)
		return
	}
	caller := helloIn(r.Header)
	c.t.hello(caller.From).setHeaders(w.Header())
	switch err := c.t.meet(caller); {
	case err != nil && c.t.exempts(r):
	case err != nil:
		w.Header().Set(headerRefusal, err.Error())
		w.WriteHeader(http.StatusForbidden)
		return
	case r.URL.Path == processPath:
		return
	default:
		if address := c.t.namesake(r.Context(), caller); address != "" {
			w.Header().Set(headerNamesake, address)
			w.WriteHeader(http.StatusConflict)
			return
		}
	}
	c.mux.ServeHTTP(w, r)
}

func (c *control) RoundTrip(r *http.Request) (*http.Response, error) {
	// A node that has been told of its removal asks nothing of those who have not heard.
	if err := c.t.meet(hello{}); err != nil && !c.t.exempts(r) {
		return nil, unsent(r, err)
	}
	r = r.Clone(r.Context())
	r.Header.Set(headerPeer, "1")
	c.t.hello(r.URL.Host).setHeaders(r.Header)
	resp, err := c.send(r)
	if err != nil {
		return nil, err
	}
	err = c.t.meet(helloIn(resp.Header))
	switch namesake, refused := resp.Header.Get(headerNamesake), resp.Header.Get(headerRefusal); {
	case namesake != "":
		err = c.t.displace(namesake)
	case refused != "":
		err = &net.OpError{Op: "dial", Err: refusal(refused)}
	case err == nil || c.t.exempts(r):
		return resp, nil
	}
	resp.Body.Close()
	return nil, err
}

// unsent gives a request up, with an error which shows that it has reached nobody.
func unsent(r *http.Request, why error) error {
	if r.Body != nil {
		r.Body.Close()
	}
	return &net.OpError{Op: "dial", Err: why}
}

func (c *control) send(r *http.Request) (*http.Response, error) {
	if r.URL.Port() != "" {
		r.Close = true // nothing checks whom it reaches, and a host name may soon lead elsewhere
		return c.pool.RoundTrip(r)
	}
	node := r.URL.Host
	addr := c.t.Address(node)
	if addr == "" {
		return nil, unsent(r, fmt.Errorf("no address for node %q", node))
	}
	r.URL.Host = addr
	r.Header.Set(headerNode, node)
	r.Header.Set(headerCluster, c.t.clusterID())
	resp, err := c.pool.RoundTrip(r)
	if err == nil && resp.Header.Get(headerNode) != "" {
		resp.Body.Close()
		return nil, &net.OpError{
			Op: "dial", Err: fmt.Errorf("%s is no longer node %q of this cluster", addr, node),
		}
	}
	return resp, err
}
