package socket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const (
	// maxInFlight bounds the requests that have been read and whose answers have not been
	// written. At the bound the socket is not read, and TCP holds the client back.
	maxInFlight = 512

	helloTimeout = 10 * time.Second
	// defaultPingInterval keeps proxies from closing a quiet socket.
	defaultPingInterval = 30 * time.Second
	// closePatience is how long a client has to answer a close. The library's own limit does not
	// cover a frame that is cut short.
	closePatience = 5 * time.Second
	// drainPatience is how long a shutdown waits for a client to end its transaction.
	drainPatience = 5 * time.Second
)

// conn is one socket. Its reader owns the session, its writer sends all messages, and each stream
// that has requests waiting has a goroutine that runs them.
type conn struct {
	server    *Server
	ws        *websocket.Conn
	client    Client
	database  string
	from      *netip.AddrPort
	ownClient bool
	account   *admission.Account

	slots chan struct{}  // one for each request in flight
	out   chan *outgoing // never full, since each message has a slot

	runners      sync.WaitGroup
	transactions atomic.Int32 // streams that may be inside one
	broken       atomic.Bool  // no answer can reach the client, so no request should start

	token  atomic.Pointer[string] // of the last hello; nil before
	heard  atomic.Int64           // how many messages have come
	seated bool                   // guarded by the server's mutex
}

type outgoing struct {
	message []byte
	holds   []admission.Hold // released once the message is written
	// rest, if set, yields more of the message as the client takes it. The writer closes it.
	rest *io.PipeReader
}

func newConn(s *Server, ws *websocket.Conn, database string, client Client, from netip.AddrPort) *conn {
	return &conn{
		server: s, ws: ws, client: client, database: database, from: &from,
		account: s.controller.NewAccount(),
		slots:   make(chan struct{}, maxInFlight),
		out:     make(chan *outgoing, maxInFlight),
	}
}

// violation is a breach of the protocol, which ends the socket.
type violation struct {
	status websocket.StatusCode
	reason string
}

func (v *violation) Error() string { return v.reason }

func protocolError(reason string) error {
	return &violation{websocket.StatusProtocolError, reason}
}

func (c *conn) serve(k *cork) {
	ctx, cancel := context.WithCancel(c.server.aborted)
	defer cancel()
	defer c.server.unseat(c)
	defer context.AfterFunc(ctx, func() { c.client.Drop(); _ = c.ws.CloseNow() })()
	written := make(chan struct{})
	go func() {
		defer close(written)
		c.write(k)
	}()
	go c.watch(ctx)

	session := newSession(c)
	var err error
	if c.panics(func() { err = c.read(session) }) {
		err = &violation{websocket.StatusInternalError, metBug}
	}
	v, violated := errors.AsType[*violation](err)
	if !violated {
		c.broken.Store(true)
	}
	c.runners.Wait()
	close(c.out)
	session.close()
	<-written
	if violated {
		c.close(v.status, v.reason)
	}
	_ = c.ws.CloseNow()
}

const metBug = "the request met a bug in Flotilla; the node's log has the details"

// panics runs work, and reports whether a panic has ended it. A client could send the same request to
// every node, so that must not end the process.
func (c *conn) panics(work func()) (panicked bool) {
	defer func() {
		if v := recover(); v != nil {
			panicked = true
			c.server.o.Logger.Error("a request panicked", "panic", v, "stack", string(debug.Stack()))
		}
	}()
	work()
	return false
}

// dismiss takes from a socket what its token has given it.
func (c *conn) dismiss() {
	c.server.unseat(c)
	c.client.Trust(false)
}

func (c *conn) close(status websocket.StatusCode, reason string) {
	c.dismiss()
	defer time.AfterFunc(closePatience, c.client.Drop).Stop()
	const maxReason = 123 // all that fits in a close frame
	_ = c.ws.Close(status, strings.ToValidUTF8(reason[:min(len(reason), maxReason)], ""))
}

// decoders are shared, since each keeps as much memory as its largest message needed.
var decoders = sync.Pool{New: func() any { return new(hrana.Pipeline) }}

func decode(frame []byte) (message hrana.Message, err error) {
	decoder := decoders.Get().(*hrana.Pipeline)
	err = decoder.Glance(func() error {
		message, err = decoder.DecodeMessage(frame)
		return err
	})
	decoders.Put(decoder) // not after a panic
	return message, err
}

// read hands messages to the session until the socket ends or breaks the protocol.
func (c *conn) read(session *session) error {
	// Until it has shown a token, a client gets little time and memory.
	c.ws.SetReadLimit(admission.Small)
	deadline := time.AfterFunc(helloTimeout, func() { _ = c.ws.CloseNow() })
	defer deadline.Stop()
	for {
		kind, r, err := c.ws.Reader(context.Background())
		if err != nil {
			return err
		}
		if kind != websocket.MessageText {
			return &violation{websocket.StatusUnsupportedData, "Hrana in JSON uses text frames"}
		}
		c.heard.Add(1)
		c.slots <- struct{}{}
		if session.greeted {
			deadline.Reset(admission.TransferTime(c.server.controller.MaxBody()))
		}
		frame, hold, err := c.readFrame(*session.grant.Load(), r)
		if err != nil {
			hold.Release()
			return err
		}
		deadline.Stop()
		message, err := decode(frame)
		if err != nil {
			hold.Release()
			return protocolError(err.Error())
		}
		if err := session.handle(message, len(frame), hold); err != nil {
			return err
		}
		c.ws.SetReadLimit(-1) // the controller has the limit
	}
}

// readFrame ends the socket on a message that it cannot hold, whose request id is then unknown.
func (c *conn) readFrame(grant admission.Grant, r io.Reader) ([]byte, admission.Hold, error) {
	frame, hold, p := c.server.controller.ReadBody(grant, r, -1)
	return frame, hold, ending(p)
}

// reserve finds room for a request that has a slot. The socket is not read meanwhile, and is ended
// only if none of its own requests is left to make room.
func (c *conn) reserve(grant admission.Grant, size int) (admission.Hold, error) {
	for {
		alone := len(c.slots) == 1
		hold, p := c.account.Take(grant, int64(size))
		if p == nil || p.Code != admission.NotApplied.Code || alone {
			return hold, ending(p)
		}
	}
}

// ending returns the error with which a Problem, if there is one, ends the socket.
func ending(p *admission.Problem) error {
	switch {
	case p == nil:
		return nil
	case p.Code == admission.TooLarge.Code:
		return &violation{websocket.StatusMessageTooBig, p.Message}
	case p.Code == admission.NotApplied.Code:
		// Without the code, which would not be true of requests that the client sent earlier.
		return &violation{websocket.StatusTryAgainLater, "this node has no room for the request"}
	case p.Code == admission.BadRequest.Code:
		return errors.New(p.Message)
	default:
		return &violation{websocket.StatusPolicyViolation, p.Message}
	}
}

// send queues the answer to a message that has a slot. It never blocks.
func (c *conn) send(message []byte, holds ...admission.Hold) {
	c.out <- &outgoing{message: message, holds: holds}
}

func (c *conn) write(k *cork) {
	deadline := time.AfterFunc(time.Hour, func() { _ = c.ws.CloseNow() })
	deadline.Stop()
	for m := range c.out {
		deadline.Reset(admission.TransferTime(int64(len(m.message))))
		k.holding.Store(len(c.out) > 0)
		if c.writeMessage(m, deadline) != nil {
			c.broken.Store(true)
			_ = c.ws.CloseNow()
		}
		deadline.Stop()
		for _, hold := range m.holds {
			hold.Release()
		}
		<-c.slots
	}
}

func (c *conn) writeMessage(m *outgoing, deadline *time.Timer) error {
	if m.rest == nil {
		return c.ws.Write(context.Background(), websocket.MessageText, m.message)
	}
	defer m.rest.Close()
	w, err := c.ws.Writer(context.Background(), websocket.MessageText)
	if err != nil {
		return err
	}
	if _, err := io.Copy(&paced{w: w, deadline: deadline, began: time.Now()}, io.MultiReader(bytes.NewReader(m.message), m.rest)); err != nil {
		return err
	}
	return w.Close()
}

// A paced writer gives a message whose size is not known the time that it would have had otherwise.
type paced struct {
	w        io.Writer
	deadline *time.Timer
	began    time.Time
	size     int64
}

func (p *paced) Write(b []byte) (int, error) {
	p.size += int64(len(b))
	p.deadline.Reset(admission.TransferTime(p.size) - time.Since(p.began))
	return p.w.Write(b)
}

// watch closes the socket once its token has ended, its client has gone, or the server drains.
func (c *conn) watch(ctx context.Context) {
	for c.server.draining.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-c.server.draining.Done():
		case <-time.After(c.server.o.PingInterval):
			go c.ping(ctx)
			go c.panics(func() { c.checkToken(ctx) })
		}
	}
	start := time.Now()
	if await(ctx, func() bool {
		return len(c.slots) == 0 && (c.transactions.Load() == 0 || time.Since(start) >= drainPatience)
	}) {
		c.close(websocket.StatusGoingAway, "this node is shutting down; connect to another")
	}
}

// ping drops a client that shows no sign of life. While it has requests in flight the socket may
// not be read, nor its pong seen; the writer's deadline then does the same.
func (c *conn) ping(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, max(c.server.o.PingInterval, helloTimeout))
	defer cancel()
	heard, busy := c.heard.Load(), len(c.slots) > 0
	if c.ws.Ping(ctx) != nil && !busy && c.heard.Load() == heard {
		c.client.Drop()
	}
}

// checkToken closes the socket if its token has expired or is revoked, or its database is gone.
// Requests that are running get their answers first, and a new hello may still come.
func (c *conn) checkToken(ctx context.Context) {
	token := c.token.Load()
	if token == nil {
		return
	}
	grant, p := c.server.controller.Authorize(c.database, *token)
	if p == nil {
		p = c.server.controller.Confirm(grant)
	}
	if p == nil {
		return
	}
	limit := time.Now().Add(admission.TransferTime(0))
	if await(ctx, func() bool { return len(c.slots) == 0 || time.Now().After(limit) }) &&
		c.token.Load() == token {
		c.close(websocket.StatusPolicyViolation, p.Message)
	}
}

// await reports false if ctx has ended first.
func await(ctx context.Context, done func() bool) bool {
	for pause := 5 * time.Millisecond; !done(); pause = min(pause+pause/16, 100*time.Millisecond) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pause):
		}
	}
	return true
}
