package driver

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
)

const (
	callTimeout   = 10 * time.Second // then the outcome is unknown
	reportTimeout = time.Minute
	dialTimeout   = time.Second
	queueTimeout  = time.Second // a call that has no connection by then is dropped
	queueLimit    = 50_000      // and so is one that finds so many others waiting
)

// A request is a call, or one of its several requests, on its way to a connection.
type request struct {
	*load.Call
	route   *route
	at      position
	baton   string    // of the stream that it continues
	bounces int       // how often it was turned away from a node before being sent
	last    *endpoint // the last such node
}

// An endpoint is one node: whether it is ready, and a bounded pool of connections to it.
type endpoint struct {
	driver       *Driver
	url, address string
	secure       bool
	down         atomic.Bool
	ctx          context.Context // ends on close
	cancel       context.CancelFunc

	acknowledgement atomic.Pointer[[]byte] // the last that was parsed

	mu    sync.Mutex
	open  int       // connections, with those being dialled
	idle  []*conn   // a stack, so that few connections do most of the work; empty if queue is not
	queue []request // waiting for a connection
	// Requests that continue a stream wait apart and go first, as if each transaction had kept its
	// connection: the others may be waiting for the lock that it holds.
	continuing []request
}

// A conn has a goroutine that is always reading, so it notices at once when the node closes it.
// Whoever takes it from the pool writes the request, which saves waking another goroutine.
type conn struct {
	net.Conn
	request request // in flight; guarded by endpoint.mu
}

func newEndpoint(d *Driver, u *url.URL) *endpoint {
	e := &endpoint{driver: d, url: u.Scheme + "://" + u.Host, address: u.Host}
	e.secure = u.Scheme == "https"
	e.ctx, e.cancel = context.WithCancel(context.Background())
	go e.watch()
	return e
}

func (e *endpoint) close() {
	e.cancel()
	e.down.Store(true)
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, c := range e.idle {
		c.Close()
	}
}

func (e *endpoint) suits(r request) bool {
	return !e.down.Load() && e != r.last && e.url != r.Avoid
}

// watch polls /readyz. The node is skipped from the second failure in a row to the next success.
func (e *endpoint) watch() {
	interval, failures := e.driver.o.Probe, 0
	for tick := time.Tick(interval); ; {
		select {
		case <-e.ctx.Done():
			e.down.Store(true)
			return
		case <-tick:
		}
		if failures++; e.driver.Ready(e.ctx, e.url, interval) {
			failures = 0
		}
		if e.down.Store(failures >= 2); failures == 2 {
			e.bounce()
		}
	}
}

// Ready reports whether a node passes /readyz in time.
func (d *Driver) Ready(ctx context.Context, url string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resp, err := d.request(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err == nil && resp.StatusCode == http.StatusOK
}

// bounce gives the calls that wait here to other nodes.
func (e *endpoint) bounce() {
	e.mu.Lock()
	waiting := append(e.continuing, e.queue...)
	e.continuing, e.queue = nil, nil
	e.mu.Unlock()
	for _, r := range waiting {
		r.bounces, r.last = r.bounces+1, e
		e.driver.send(r)
	}
}

func (e *endpoint) send(r request) {
	r.Node = e.url
	e.mu.Lock()
	if n := len(e.idle); n > 0 {
		c := e.idle[n-1]
		e.idle, c.request = e.idle[:n-1], r
		e.mu.Unlock()
		e.write(c, r)
		return
	}
	switch {
	case r.baton != "":
		e.continuing = append(e.continuing, r)
	case len(e.queue) < queueLimit:
		e.queue = append(e.queue, r)
	default:
		e.mu.Unlock()
		e.driver.giveUp(r, ledger.Dropped)
		return
	}
	e.grow()
	e.mu.Unlock()
}

// grow opens a connection if calls wait and the pool has room. The caller holds e.mu.
func (e *endpoint) grow() {
	if len(e.queue)+len(e.continuing) > 0 && e.open < e.driver.o.Connections {
		e.open++
		go e.dial()
	}
}

func (e *endpoint) warm(connections int) {
	e.mu.Lock()
	missing := max(0, connections-e.open)
	e.open += missing
	e.mu.Unlock()
	for range missing {
		e.dial()
	}
}

// dial makes a connection that is already counted in e.open.
func (e *endpoint) dial() {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", e.address)
	if err == nil && e.secure {
		socket, err = e.handshake(socket)
	}
	if err != nil {
		e.mu.Lock()
		e.open--
		e.mu.Unlock()
		e.bounce()
		return
	}
	go e.serve(&conn{Conn: socket})
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (e *endpoint) write(c *conn, r request) {
	b := buffers.Get().(*[]byte)
	defer buffers.Put(b)
	*b = appendRequest((*b)[:0], e.address, r)
	timeout := callTimeout
	if r.Kind.Reports() {
		timeout = reportTimeout
	}
	_ = c.SetDeadline(time.Now().Add(timeout)) // if it fails, so does the write
	if _, err := c.Write(*b); err != nil {
		c.Close() // serve then ends the call
	}
}

// serve reads c's responses until it breaks.
func (e *endpoint) serve(c *conn) {
	defer e.discard(c)
	reader := bufio.NewReaderSize(c, 2048)
	var resp fasthttp.Response
	for e.release(c) && resp.Read(reader) == nil {
		r := e.take(c)
		if r.Call == nil {
			return // an answer to nothing
		}
		if e.driver.o.Routing == Leader {
			r.route.leader.Store(e.driver.find(string(resp.Header.Peek("Flotilla-Leader"))))
		}
		if r.Kind == load.Batch || r.Kind == load.Read {
			e.finish(r.Call, resp.StatusCode(), resp.Body())
		} else {
			e.driver.proceed(r, resp.StatusCode(), resp.Body())
		}
		if resp.ConnectionClose() || c.SetDeadline(time.Time{}) != nil {
			return
		}
	}
}

// finish ends a call with its response. Parsing would be a third of the generator's work, but
// acknowledgements differ only in their numbers, so most need only be compared with the last.
func (e *endpoint) finish(c *load.Call, status int, body []byte) {
	posting := c.Kind == load.Batch && status == http.StatusOK
	if known := e.acknowledgement.Load(); posting && known != nil && sameButNumbers(*known, body) {
		c.End(ledger.OK, 0)
		return
	}
	o, balance, err := interpret(c, status, body)
	if err != nil {
		c.Fail(err)
		return
	}
	if posting && o == ledger.OK {
		e.acknowledgement.Store(new(slices.Clone(body)))
	}
	c.End(o, balance)
}

func (e *endpoint) take(c *conn) (r request) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r, c.request = c.request, request{}
	return r
}

// release gives a free connection the oldest waiting call, or else puts it in the pool.
// It returns false if the connection is no longer wanted.
func (e *endpoint) release(c *conn) bool {
	for {
		e.mu.Lock()
		queue := &e.continuing
		if len(*queue) == 0 {
			queue = &e.queue
		}
		if len(*queue) == 0 {
			e.idle = append(e.idle, c)
			e.mu.Unlock()
			return e.ctx.Err() == nil
		}
		r := (*queue)[0]
		(*queue)[0], *queue = request{}, (*queue)[1:]
		if r.baton != "" || time.Since(r.Due) < queueTimeout {
			c.request = r
			e.mu.Unlock()
			e.write(c, r)
			return true
		}
		e.mu.Unlock()
		e.driver.giveUp(r, ledger.Dropped)
	}
}

func (e *endpoint) discard(c *conn) {
	e.mu.Lock()
	if i := slices.Index(e.idle, c); i >= 0 {
		e.idle = slices.Delete(e.idle, i, i+1)
	}
	e.open--
	e.grow()
	e.mu.Unlock()
	c.Close()
	if r := e.take(c); r.Call != nil {
		e.driver.giveUp(r, ledger.Unknown)
	}
}
