package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/fastpath"
	"github.com/flotilla-db/flotilla/internal/api/stateless"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// serveDatabase answers a request for /db/{path}.
func (s *Server) serveDatabase(w http.ResponseWriter, r *http.Request, path string) {
	name, endpoint, _ := strings.Cut(path, "/")
	// Some clients add "/v3/pipeline" to a URL that ends in a slash already.
	endpoint = strings.TrimLeft(endpoint, "/")
	var urlBaton string
	if rest, ok := strings.CutPrefix(endpoint, workaround.StreamPath); ok {
		urlBaton, endpoint, _ = strings.Cut(rest, "/")
	}
	if s.controller.Secure() && r.Header["Origin"] != nil && allowOrigin(w, r) || !s.identify(w, r) {
		return
	}
	switch {
	case endpoint == "v2/pipeline":
		s.serveCall(w, r, name, urlBaton, database.PipelineV2)
	case endpoint == "v3/pipeline":
		s.serveCall(w, r, name, urlBaton, database.PipelineV3)
	case endpoint == "v3/cursor":
		s.serveCall(w, r, name, urlBaton, database.Cursor)
	case endpoint == "v1" || endpoint == "v2" || endpoint == "v3":
		serveVersion(w, r, name)
	case endpoint == "changes":
		s.mux.ServeHTTP(w, r)
	case endpoint == "nodes":
		s.serveAddresses(w, r, name)
	case endpoint == "" && isUpgrade(r):
		trust(r, false)    // until its hello
		nodesTurn(r, name) // sockets have a share of their own
		if p := s.sockets.Serve(w, r, name, socketClient{connOf(r)}); p != nil {
			fail(w, r, p)
		}
	case isHranaPath(path):
		fail(w, r, lostName())
	case stateless.Endpoints[endpoint].Read != nil:
		s.serveStateless(w, r, name, stateless.Endpoints[endpoint])
	default:
		fail(w, r, admission.NotFound.Because("a database answers POST to its URL, v1/execute, v1/batch, v2/pipeline, v3/pipeline and "+
			"v3/cursor in JSON, and WebSocket with hrana2 or hrana3"))
	}
}

func (s *Server) serveCall(
	w http.ResponseWriter, r *http.Request, name, urlBaton string, kind database.Kind,
) {
	if r.Method != http.MethodPost {
		failMethod(w, r, http.MethodPost)
		return
	}
	grant, p := s.controller.Authorize(name, admission.Bearer(r.Header.Get("Authorization")))
	if p != nil {
		fail(w, r, ofUnseenRepeat(r, p))
		return
	}
	if clientsTurn(w, r, name); r.URL.RawQuery == "unbilled" {
		grant = grant.Unbilled()
	}
	if size := uint64(r.ContentLength); size > admission.Small { // or unknown
		allowed := admission.TransferTime(int64(min(size, uint64(s.controller.MaxBody()))))
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(allowed))
	}
	if r.ContentLength > admission.Small {
		trust(r, true) // the leader is asked about the token before such a body is read
	}
	var rest io.Reader = r.Body
	if admission.IsOwnClient(r.Header) && r.Header["Expect"] != nil {
		rest = admission.Unsent{Reader: r.Body}
	}
	body, hold, p := s.controller.ReadBody(grant, rest, r.ContentLength)
	x := &admission.Exchange{Grant: grant, Kind: kind, Key: keyOf(r), Body: body, OwnClient: admission.IsOwnClient(r.Header)}
	x.RequestID, x.Traced = r.Header.Get(admission.RequestIDHeader), r.Header.Get(admission.TraceHeader) != ""
	x.Repeats = mayBeKeyedRepeat(r)
	var response admission.Response
	var client stock.Client
	visit := workaround.Visit{Request: r, URLBaton: urlBaton, Exchange: x}
	switch trust(r, p == nil); {
	case p == nil && s.redirectToKey(w, r, x, urlBaton != ""):
		hold.Release()
		return
	case p == nil:
		if c := connOf(r); c != nil {
			visit.Conn, x.From = c.Conn, c.RemoteAddr()
		}
		if nodesTurn(r, name); len(body) > admission.Small {
			body = bytes.Clone(body[:admission.Small]) // so that the hold covers the copy which a workaround sends in its place
		}
		defer x.Watch(r.Context())()
		if response, client = s.tracker.Do(visit); r.Context().Err() != nil {
			s.controller.Abandon(x, response)
		}
		if clientsTurn(w, r, name); response.Pause > 0 {
			hold.Wasted()
		}
	case p.Code == admission.NotApplied.Code:
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(linger))
		response = s.controller.Refuse(x, rest)
	default:
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(linger))
		s.tracker.EndTransaction(grant, io.MultiReader(bytes.NewReader(body), r.Body))
		response.Problem = p
	}
	if response.Omitted == nil {
		hold.Release()
	}
	defer hold.Release()
	if kind != database.Cursor && !workaround.Follows(client, body) && belongsOnFastPath(r) {
		w.Header().Set("Connection", "close")
	}
	defer response.Hold.Release()
	for name, value := range response.Headers {
		w.Header()[name] = []string{value}
	}
	if response.Problem != nil {
		trust(r, false) // the token may be revoked, or its database gone
		fail(w, r, ofUnseenRepeat(r, response.Problem))
	} else if kind == database.Cursor && hrana.HasSpooled(response.Body) {
		s.streamCursor(w, s.tracker.Writer(w, visit, client), r, grant, response.Body)
	} else if response.Omitted.Any() {
		whole, size := response.Omitted.Restore(response.Body)
		beginResponse(w, http.StatusOK, size)
		_, _ = io.Copy(w, whole)
	} else {
		respond(s.tracker.Writer(w, visit, client), http.StatusOK, response.Body)
	}
}

// callsBeforeReconnect is how many small calls a connection may make here, at three times their
// cost in package fastpath, which a connection leaves for good with its first unusual request. A
// proxy's pool would otherwise end up here whole.
const callsBeforeReconnect = 200

// clientConn is what the context of a request says of its connection.
type clientConn struct {
	net.Conn
	server  *Server
	calls   int
	trusted bool // by the present request
}

type connKey struct{}

func (s *Server) connState(conn net.Conn, state http.ConnState) {
	fastpath.ConnState(conn, state)
	if state == http.StateClosed || state == http.StateHijacked {
		s.tracker.Closed(conn, fastpath.ClosedByClient(conn))
	}
}

func (s *Server) withConn(ctx context.Context, conn net.Conn) context.Context {
	s.tracker.Opened(conn, fastpath.Unread(conn))
	return context.WithValue(ctx, connKey{}, &clientConn{Conn: conn, server: s})
}

// connOf returns nil for a request that did not come through Serve.
func connOf(r *http.Request) *clientConn {
	c, _ := r.Context().Value(connKey{}).(*clientConn)
	return c
}

// sharedOrigin returns what precedes /db/ in the URL of the balancer that a request came through, or "".
func sharedOrigin(r *http.Request) string {
	c := connOf(r)
	if c == nil {
		return ""
	}
	s := c.server
	return s.tracker.SharedOrigin(workaround.Visit{Request: r, Conn: c.Conn}, s.o.Cluster.HTTPAddress(s.o.Node))
}

// trust is [fastpath.Trust] for a request's connection.
func trust(r *http.Request, trusted bool) {
	if c := connOf(r); c != nil {
		c.trusted = trusted
		fastpath.Trust(c.Conn, trusted)
	}
}

// socketClient is a request's connection as package socket needs it.
type socketClient struct{ conn *clientConn }

func (s socketClient) Trust(trusted bool) {
	if s.conn != nil {
		fastpath.Trust(s.conn.Conn, trusted)
	}
}

func (s socketClient) Drop() {
	if s.conn != nil {
		s.conn.Close()
	}
}

// belongsOnFastPath counts a call, and reports whether its client had better connect anew.
func belongsOnFastPath(r *http.Request) bool {
	c := connOf(r)
	if c == nil || r.ContentLength < 0 || r.ContentLength > admission.Small || r.Header["Origin"] != nil || repeatsUnasked(r) {
		return false
	}
	c.calls++
	return c.calls >= callsBeforeReconnect
}

// serveVersion answers a client's probe for a version of Hrana. It needs no token, and so must
// not tell whether the database exists.
func serveVersion(w http.ResponseWriter, r *http.Request, name string) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		failMethod(w, r, http.MethodGet)
	} else if p := admission.CheckName(name); p != nil {
		fail(w, r, p)
	} else {
		respond(w, http.StatusOK, []byte("{}"))
	}
}

// allowOrigin lets any web page call with a token that it has, and reports whether it has
// answered a preflight request. Browsers attach no token by themselves, so this gives away nothing.
func allowOrigin(w http.ResponseWriter, r *http.Request) (answered bool) {
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", "*")
	h.Set("Access-Control-Expose-Headers", "Flotilla-Leader, X-Request-Id, Server-Timing")
	if r.Method != http.MethodOptions {
		return false
	}
	h.Set("Access-Control-Allow-Headers", "Authorization, *")
	h.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
	return true
}

func isUpgrade(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
}

// isHranaPath reports whether path is what a client adds to a database's URL.
func isHranaPath(path string) bool {
	switch path {
	case "v1/execute", "v1/batch", "v2", "v3", "v2/pipeline", "v3/pipeline", "v3/cursor":
		return true
	}
	return false
}

// lostName explains a request with no database in its path. Given /db/NAME, JavaScript clients
// resolve their endpoint against it as a relative URL, which replaces the name.
func lostName() *admission.Problem {
	return admission.NotFound.Because("the path names no database; the URL must end in a slash, " +
		"as in http://HOST:PORT/db/NAME/")
}
