package socket

import (
	"context"
	"errors"
	"io"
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
	pingInterval = 30 * time.Second // keeps proxies from closing a quiet socket
	// drainPatience is how long a shutdown waits for a client to end its transaction.
	drainPatience = 5 * time.Second
)

// conn is one socket. Its reader owns the session, its writer sends all messages, and each stream
// that has requests waiting has a goroutine that runs them.
type conn struct {
	server   *Server
	ws       *websocket.Conn
	database string
	account  *admission.Account

	slots chan struct{} // one for each request in flight
	out   chan outgoing // never full, since each message has a slot

	runners      sync.WaitGroup
	transactions atomic.Int32 // streams that may be inside one
	broken       atomic.Bool  // no answer can reach the client, so no request should start
}

type outgoing struct {
	message []byte
	holds   []admission.Hold // released once the message is written
}

func newConn(s *Server, ws *websocket.Conn, database string) *conn {
	return &conn{
		server: s, ws: ws, database: database, account: s.controller.NewAccount(),
		slots: make(chan struct{}, maxInFlight),
		out:   make(chan outgoing, maxInFlight),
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

func (c *conn) serve() {
	ctx, cancel := context.WithCancel(c.server.aborted)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = c.ws.CloseNow() })()
	written := make(chan struct{})
	go func() {
		defer close(written)
		c.write()
	}()
	go c.watch(ctx)

	session := newSession(c)
	v, violated := errors.AsType[*violation](c.read(session))
	if !violated {
		c.broken.Store(true)
	}
	c.runners.Wait()
	close(c.out)
	session.close()
	<-written
	if violated {
		const maxReason = 123 // all that fits in a close frame
		_ = c.ws.Close(v.status, strings.ToValidUTF8(v.reason[:min(len(v.reason), maxReason)], ""))
	}
	_ = c.ws.CloseNow()
}

// read hands messages to the session until the socket ends or breaks the protocol.
func (c *conn) read(session *session) error {
	var decoder hrana.Pipeline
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
		c.slots <- struct{}{}
		if session.greeted {
			deadline.Reset(admission.TransferTime(c.server.controller.MaxBody()))
		}
		frame, hold, err := c.readFrame(session.grant, r)
		if err != nil {
			return err
		}
		deadline.Stop()
		message, err := decoder.DecodeMessage(frame)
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
func (c *conn) send(message []byte, holds ...admission.Hold) { c.out <- outgoing{message, holds} }

func (c *conn) write() {
	deadline := time.AfterFunc(time.Hour, func() { _ = c.ws.CloseNow() })
	deadline.Stop()
	for m := range c.out {
		deadline.Reset(admission.TransferTime(int64(len(m.message))))
		if c.ws.Write(context.Background(), websocket.MessageText, m.message) != nil {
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

// watch pings the client, and closes the socket once the server drains and the socket is quiet.
// TCP's keep-alive finds a client that has vanished.
func (c *conn) watch(ctx context.Context) {
	for c.server.draining.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-c.server.draining.Done():
		case <-time.After(pingInterval):
			go func() {
				ctx, cancel := context.WithTimeout(ctx, pingInterval)
				defer cancel()
				_ = c.ws.Ping(ctx)
			}()
		}
	}
	start := time.Now()
	for len(c.slots) > 0 || c.transactions.Load() > 0 && time.Since(start) < drainPatience {
		select {
		case <-ctx.Done():
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
	_ = c.ws.Close(websocket.StatusGoingAway, "this node is shutting down; connect to another")
}
