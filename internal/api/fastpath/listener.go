//go:build linux

package fastpath

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// A Listener serves one listener.
type Listener struct {
	o           Options
	listener    net.Listener
	loops       []*loop
	entered     atomic.Uint32 // deals connections out to them
	slots       chan struct{} // one for each open connection
	strangers   strangers
	idlers      idlers
	acceptQueue acceptQueue
	passed      chan *passedConn // to net/http; never full, since each holds a slot
	handshakes  handshakes
	failed      chan error // of the listener

	closing context.Context
	close   context.CancelFunc
	feeders sync.WaitGroup // the goroutines that bring connections to the loop
}

// cpusPerLoop leaves each loop room: the port takes a fifth of a busy node's time.
const cpusPerLoop = 3

// Open starts to serve l.
func Open(l net.Listener, o Options) (*Listener, error) {
	limitUnsent(l)
	d := &Listener{
		o:        o,
		listener: l,
		slots:    make(chan struct{}, o.MaxConnections),
		passed:   make(chan *passedConn, o.MaxConnections),
		failed:   make(chan error, 1),
	}
	d.acceptQueue.arrived.L = &d.acceptQueue.mu
	d.handshakes = handshakes{pace: o.Pace, open: d.slots, unpaced: firstUnpaced, turns: make(chan struct{}, 1+runtime.NumCPU()/4)}
	d.strangers.budget = cmp.Or(o.StrangerBudget, defaultStrangerBudget)
	d.idlers.since = map[*passedConn]time.Time{}
	d.closing, d.close = context.WithCancel(context.Background())
	for range int(math.Ceil(machine.CPUs() / cpusPerLoop)) {
		l, err := startLoop(d)
		if err != nil {
			return nil, errors.Join(err, d.Shutdown(context.Background()))
		}
		if d.loops = append(d.loops, l); o.Lend != nil {
			o.Lend(l.service)
		}
	}
	d.feeders.Go(d.accept)
	d.feeders.Go(d.admit)
	return d, nil
}

// Accept returns the next connection that needs a full HTTP server. TLS is already taken care of.
func (d *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-d.passed:
		if !await(d.closing, func() bool {
			return conn.standing.trusted.Load() || d.strangers.fit(httpCost)
		}) {
			conn.Close()
			return nil, net.ErrClosed
		}
		conn.standing.change(func() { conn.standing.cost += httpCost })
		conn.standing.renew()
		return conn, nil
	case err := <-d.failed:
		return nil, err
	case <-d.closing.Done():
		return nil, net.ErrClosed
	}
}

// Addr returns the listener's address.
func (d *Listener) Addr() net.Addr { return d.listener.Addr() }

// Close stops accepting connections. Those that the Listener serves itself go on until Shutdown.
func (d *Listener) Close() error {
	d.close()
	if err := d.listener.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Shutdown closes the Listener and its idle connections, and waits until the requests that it has
// begun to read are answered. When ctx ends it drops the rest and returns ctx's error.
func (d *Listener) Shutdown(ctx context.Context) error {
	err := d.Close()
	d.feeders.Wait()
	for _, l := range d.loops {
		l.stop(finishing)
	}
	for _, l := range d.loops {
		select {
		case <-l.ended:
		case <-ctx.Done():
			l.stop(aborting)
			<-l.ended
			err = cmp.Or(err, ctx.Err())
		}
		l.service.Close()
	}
	for {
		select {
		case conn := <-d.passed:
			conn.Close()
		default:
			return err
		}
	}
}

// accept does not wait for room among the strangers. The kernel's backlog would fill, and who gets
// into it is then a matter of luck, which favours those who try most often.
func (d *Listener) accept() {
	defer d.acceptQueue.close()
	for d.awaitSlot() {
		raw, err := d.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			d.failed <- err
			return
		case err != nil: // out of descriptors, most likely
			d.release()
			time.Sleep(50 * time.Millisecond)
		default:
			d.acceptQueue.add(raw)
		}
	}
}

// maxUnsent is how much the kernel takes for a connection beyond what the client has room for, give or
// take a segment. It would otherwise take megabytes, in no budget, for anyone who asks and never reads.
const maxUnsent = 32 << 10

// limitUnsent applies to the connections that l accepts, which inherit it.
func limitUnsent(l net.Listener) {
	_ = poll.Control(l, func(fd int) { // a kernel without it serves as well
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}

// admit starts to read from connections as there is room, and time for their handshakes.
func (d *Listener) admit() {
	cost := plainCost
	if d.o.TLS != nil {
		cost += tlsCost
	}
	// Newcomers must leave room for going on to net/http, or all would wait until they were evicted.
	spare := d.strangers.budget / 8
	room := func() bool { return len(d.passed) < maxQueued && d.strangers.fit(cost+spare) }
	for secure := d.o.TLS != nil; d.acceptQueue.await(); {
		if secure {
			d.handshakes.awaitShare(d.closing)
		}
		admitted := await(d.closing, room)
		if raw := d.acceptQueue.take(); !admitted || secure && hungUp(raw) {
			raw.Close()
			d.release()
		} else if st := d.strangers.add(cost, interrupt(raw)); secure {
			d.handshakes.charge(usualCost)
			d.feeders.Go(func() { d.handshake(raw, st) })
		} else {
			s := newSocket(raw)
			d.enter(&conn{socket: s, stream: s, standing: st})
		}
	}
}

// surplus is how many connections the node has no memory for.
func (d *Listener) surplus() int {
	if over := len(d.slots) - int(d.o.SpareMemory/httpCost); over > 0 && d.o.Memory.Exhausted() {
		return over
	}
	return 0
}

func (d *Listener) awaitSlot() bool {
	if !await(d.closing, func() bool { return d.surplus() == 0 }) {
		return false
	}
	for {
		select {
		case d.slots <- struct{}{}:
			return true
		default:
			d.strangers.evictOne()
		}
		select {
		case d.slots <- struct{}{}:
			return true
		case <-time.After(10 * strangerPoll):
		case <-d.closing.Done():
			return false
		}
	}
}

// interrupt returns a function that makes all reads and writes fail, without closing anything.
func interrupt(conn net.Conn) func() {
	return func() {
		if tcp, ok := conn.(*net.TCPConn); ok {
			tcp.CloseRead()
			tcp.CloseWrite()
		}
	}
}

func (d *Listener) release() { <-d.slots }

func (d *Listener) enter(c *conn) {
	var err error
	c.standing.hand(func() func() {
		if err = c.socket.Detach(); err != nil {
			return interrupt(c.socket.ordinary())
		}
		fd := c.socket.FD()
		return func() { unix.Shutdown(fd, unix.SHUT_RDWR) }
	})
	if err != nil {
		d.pass(c)
		return
	}
	d.loops[d.entered.Add(1)%uint32(len(d.loops))].post(c)
}

func (d *Listener) pass(c *conn) {
	d.passed <- &passedConn{
		Conn: c.stream, socket: c.socket, standing: c.standing, unread: c.in,
		idlers: &d.idlers, release: sync.OnceFunc(d.release),
	}
}

// A passedConn gives net/http the bytes that the Listener had read before it gave up.
type passedConn struct {
	net.Conn
	socket   *socket
	standing *standing
	idlers   *idlers
	unread   []byte
	release  func()
	ending   sync.Once
	eof      atomic.Bool

	inHead atomic.Bool // net/http is reading a request's head
	lines  int         // of that head, so far
	filled bool        // the present line is not empty
}

// maxHeadLines bounds a head's memory, which is a hundred bytes for a line of three.
const maxHeadLines = 200

var errManyLines = errors.New("the request's head has too many lines")

func (c *passedConn) trust(trusted bool) {
	c.idlers.set(c, false) // net/http does not report a request that it read along with the last
	c.standing.trust(trusted)
}

func (c *passedConn) pending() []byte { return c.unread }

func (c *passedConn) atEOF() bool { return c.eof.Load() }

func (c *passedConn) setState(state http.ConnState) {
	c.idlers.set(c, state == http.StateIdle)
	expected := state == http.StateNew || state == http.StateIdle
	if expected {
		c.lines, c.filled = 0, false
	}
	c.inHead.Store(expected)
}

func (c *passedConn) Read(p []byte) (n int, err error) {
	if len(c.unread) == 0 {
		n, err = c.socket.readThrough(c.Conn, p)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.ending.Do(func() { c.eof.Store(err == io.EOF) }) // after a reset, further reads give EOF too
		}
	} else if n = copy(p, c.unread); n < len(c.unread) {
		c.unread = c.unread[n:]
	} else {
		c.unread = nil
	}
	for i := 0; i < n && c.inHead.Load(); i++ {
		switch {
		case c.lines > maxHeadLines:
			return 0, errManyLines
		case p[i] != '\n':
			c.filled = c.filled || p[i] != '\r'
		case c.filled:
			c.lines, c.filled = c.lines+1, false
		case c.lines > 0: // net/http skips empty lines before a head
			c.inHead.Store(false)
		}
	}
	return n, err
}

// CloseWrite lets net/http get an error through to a client that is still sending.
func (c *passedConn) CloseWrite() error { return closeWrite(c.Conn) }

func (c *passedConn) Close() error {
	c.standing.leave()
	defer c.release()
	return c.Conn.Close()
}

func closeWrite(conn net.Conn) error {
	if c, ok := conn.(interface{ CloseWrite() error }); ok {
		return c.CloseWrite()
	}
	return errors.ErrUnsupported
}
