//go:build linux

package fastpath

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// writeChunk is the most of one response that a turn writes, so that others need not wait.
const writeChunk = 128 << 10

// After a response that took delayedACK, Linux no longer expects one to carry its acknowledgement, and
// would send a packet for that as the next request is read.
const delayedACK = 40 * time.Millisecond

// errDone ends a connection in good order.
var errDone = errors.New("the last response is written")

// A connection has one request at a time, and is not read from meanwhile. That keeps pipelined
// responses in order, and leaves it to TCP to hold back a client that sends faster.
//
//	entering -> idle -> reading -> calling -> writing -> idle
//	                                          ^    v
//	                                         yielding
type state uint8

const (
	entering state = iota // posted by the Listener
	idle
	reading  // part of a request has come
	calling  // the controller has it, and will post it
	writing  // until the kernel has taken the whole response
	yielding // posted by itself, between two chunks
	gone
)

type conn struct {
	socket   *socket
	stream   net.Conn // the socket, or TLS over it
	standing *standing
	secured  secured
	from     net.Addr // the socket has it too, three cold pointers away

	state    state
	deadline time.Time // for leaving the state, unless a post is due
	entered  time.Time // zero once it has sent a request
	began    time.Time // when the request's first byte was read
	in       []byte    // read and not yet served; at most maxRequest
	last     bool      // close after this response

	problem  *admission.Problem // why the controller refused the request; if nil, exchange was submitted
	exchange admission.Exchange
	done     func(database.Reply)
	reply    database.Reply // written by done, before it posts
	identity []byte         // lines of the response's head
	unsent   []byte         // of the response's body
	unmade   io.Reader      // what follows that, if the response has omitted some results
	hold     admission.Hold
	// hungUp says that the client's close has been seen, and gone that it came too late to be half a close.
	hungUp bool
	gone   atomic.Bool
}

// resume goes on with a connection that was posted.
func (c *conn) resume(l *loop) error {
	switch c.state {
	case entering:
		c.done = func(reply database.Reply) {
			c.reply = reply
			l.post(c)
		}
		l.conns[c.socket.FD()], c.from = c, c.socket.RemoteAddr()
		c.state, c.entered, c.deadline = idle, l.now, l.now.Add(l.fastPath.o.HeaderTimeout)
		if err := l.service.Add(&c.socket.Conn); err != nil {
			return err
		}
	case calling:
		response := admission.Response{Problem: c.problem}
		if c.problem == nil {
			response = l.fastPath.o.Controller.Answer(&c.exchange, c.reply)
		}
		if c.socket.HungUp() {
			l.fastPath.o.Controller.Abandon(&c.exchange, response)
		}
		if response.Problem != nil {
			c.standing.trust(false) // the token may be revoked, or its database gone
		}
		if err := c.respond(l, response); err != nil {
			return err
		}
		buffers.Free(c.exchange.Body)
		if len(c.unsent) == 0 {
			buffers.Free(c.reply.Body)
		}
		c.exchange, c.reply = admission.Exchange{}, database.Reply{}
	case yielding:
		c.state = writing
	}
	return c.advance(l)
}

// advance does what the socket allows without waiting.
func (c *conn) advance(l *loop) error {
	if c.socket.HungUp() && !c.hungUp {
		c.hungUp = true
		c.gone.Store(c.state == calling && l.now.Sub(c.began) >= admission.GivesUpAfter)
	}
	if c.state == writing {
		if err := c.write(l); err != nil {
			return err
		}
	}
	if c.state == idle || c.state == reading {
		return c.read(l)
	}
	return nil
}

func (c *conn) read(l *loop) error {
	n, err := copy(l.in, c.in), error(nil)
	for more := 0; err == nil && n < len(l.in); n += more {
		more, err = c.socket.readThrough(c.stream, l.in[n:])
	}
	if err == poll.ErrWouldBlock {
		err = nil
	}
	if n == 0 {
		return err
	}
	if c.state == idle {
		c.state, c.entered, c.began = reading, time.Time{}, l.now
	}
	r, verdict := parse(l.in[:n], min(admission.Small, l.fastPath.o.Controller.MaxBody()))
	if verdict == errShortBody && err != nil && bytes.Contains(l.in[:n], []byte(`"baton"`)) {
		verdict = errForeign // where its transaction is ended
	}
	switch verdict {
	case nil:
		// A client that closed its half after a whole request still gets the response.
		c.in = append([]byte(nil), l.in[r.size:n]...)
		c.call(l, r)
		return nil
	case errShortHead:
		c.deadline = c.began.Add(l.fastPath.o.HeaderTimeout)
	case errShortBody:
		c.deadline = c.began.Add(admission.TransferTime(0))
	default:
		if !c.socket.Flushed() {
			return errDone // only a client that provokes TLS and never reads gets here
		}
		err = errForeign
	}
	c.in = append(c.in[:0], l.in[:n]...)
	return err
}

func (c *conn) call(l *loop, r request) {
	g := l.fastPath.o.Controller
	c.state, c.last = calling, r.close
	if (&database.Call{Body: r.body}).Finishes() {
		l.continued = l.now
	}
	c.identify(l.fastPath.o.Cluster, r)
	if c.problem = l.fastPath.o.Cluster.Check(r.cluster); c.problem != nil {
		c.standing.trust(false)
		l.post(c)
		return
	}
	authorization := unsafe.String(unsafe.SliceData(r.authorization), len(r.authorization))
	grant, problem := g.Authorize(string(r.database), admission.Bearer(authorization)) // keeps no token
	c.standing.trust(problem == nil)
	if c.problem = problem; problem != nil {
		l.post(c)
		return
	}
	if r.key == nil || r.client != stock.AnyClient && g.SignsKeyed() {
		r.body = r.client.Sign(r.body)
	}
	c.exchange = admission.Exchange{
		Grant: grant, Kind: r.kind, Key: string(r.key), Body: buffers.Clone(r.body),
		From: c.from, RequestID: string(r.id), Traced: r.traced, OwnClient: r.own, Gone: &c.gone,
	}
	c.standing.serve(grant.Database)
	g.Submit(&c.exchange, c.done)
}

// identify keeps the lines by which a client ties the answer to its request, and to this cluster.
func (c *conn) identify(cluster *admission.ClusterName, r request) {
	if c.identity = c.identity[:0]; r.echo == nil {
		return
	}
	c.identity = append(append(c.identity, "\r\n"+admission.EchoHeader+": "...), r.echo...)
	if r.cluster != nil {
		return
	}
	if name := cluster.String(); name != "" {
		c.identity = append(append(c.identity, "\r\n"+admission.ClusterHeader+": "...), name...)
	}
}

// respond writes the head of the response, together with as much of the body as a turn allows.
func (c *conn) respond(l *loop, r admission.Response) error {
	status, body := http.StatusOK, r.Body
	if r.Problem != nil {
		status, body = r.Problem.Status, r.Problem.JSON()
	}
	size := len(body)
	if r.Omitted.Any() {
		c.unmade, size = r.Omitted.Restore(body)
		body = nil
	}
	c.last = c.standing.awaitClient(l.now) || c.last || l.fastPath.o.Draining.Load()
	c.state, c.hold = writing, r.Hold
	c.deadline = l.now.Add(admission.TransferTime(int64(size)))

	b := strconv.AppendInt(append(l.out[:0], "HTTP/1.1 "...), int64(status), 10)
	b = append(append(b, ' '), http.StatusText(status)...)
	b = append(b, "\r\nContent-Type: application/json\r\nContent-Length: "...)
	b = strconv.AppendInt(b, int64(size), 10)
	b = append(append(b, "\r\nDate: "...), l.date...)
	b = append(b, c.identity...)
	for name, value := range r.Headers {
		b = append(append(append(append(b, "\r\n"...), name...), ": "...), value...)
	}
	if status == http.StatusUnauthorized {
		b = append(b, "\r\nWww-Authenticate: Bearer"...)
	}
	if c.last {
		b = append(b, "\r\nConnection: close"...)
	}
	n := min(len(body), writeChunk)
	l.out, c.unsent = append(append(b, "\r\n\r\n"...), body[:n]...), body[n:]
	_, err := c.stream.Write(l.out)
	if l.now.Sub(c.began) >= delayedACK {
		_ = unix.SetsockoptInt(c.socket.FD(), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // it only saves a packet
	}
	return err
}

func (c *conn) write(l *loop) error {
	if err := c.socket.Flush(); err != nil || !c.socket.Flushed() {
		return err
	}
	if len(c.unsent) == 0 && c.unmade != nil {
		c.unsent, _ = io.ReadAll(io.LimitReader(c.unmade, admission.Small)) // from memory
	}
	if len(c.unsent) > 0 {
		n := min(len(c.unsent), writeChunk)
		if _, err := c.stream.Write(c.unsent[:n]); err != nil {
			return err
		}
		c.state, c.unsent = yielding, c.unsent[n:]
		l.post(c)
		return nil
	}
	if c.last {
		return errDone
	}
	c.hold.Release()
	c.state, c.unsent, c.unmade, c.deadline = idle, nil, nil, l.now.Add(l.fastPath.o.IdleTimeout)
	return nil
}
