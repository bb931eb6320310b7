//go:build linux

package fastpath

import (
	"cmp"
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

// A Listener serves one listener.
type Listener struct {
	o        Options
	listener net.Listener
	loop     *loop
	slots    chan struct{} // one for each open connection
	passed   chan net.Conn // to net/http; never full, since each holds a slot
	crypto   chan struct{} // one for each handshake that is computing
	failed   chan error    // of the listener

	closing context.Context
	close   context.CancelFunc
	feeders sync.WaitGroup // the goroutines that bring connections to the loop
}

// Open starts to serve l.
func Open(l net.Listener, o Options) (*Listener, error) {
	d := &Listener{
		o:        o,
		listener: l,
		slots:    make(chan struct{}, o.MaxConnections),
		passed:   make(chan net.Conn, o.MaxConnections),
		crypto:   make(chan struct{}, 1+runtime.NumCPU()/4),
		failed:   make(chan error, 1),
	}
	d.closing, d.close = context.WithCancel(context.Background())
	var err error
	if d.loop, err = startLoop(d); err != nil {
		return nil, err
	}
	d.feeders.Go(d.accept)
	return d, nil
}

// Accept returns the next connection that needs a full HTTP server. TLS is already taken care of.
func (d *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-d.passed:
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
	d.loop.stop(finishing)
	select {
	case <-d.loop.ended:
	case <-ctx.Done():
		d.loop.stop(aborting)
		<-d.loop.ended
		err = cmp.Or(err, ctx.Err())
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

func (d *Listener) accept() {
	for {
		select {
		case d.slots <- struct{}{}:
		case <-d.closing.Done():
			return
		}
		raw, err := d.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			d.failed <- err
			return
		case err != nil: // out of descriptors, most likely
			d.release()
			time.Sleep(50 * time.Millisecond)
		case d.o.TLS != nil:
			d.feeders.Go(func() { d.handshake(raw) })
		default:
			s := &socket{Conn: raw}
			d.enter(&conn{socket: s, stream: s})
		}
	}
}

func (d *Listener) release() { <-d.slots }

func (d *Listener) enter(c *conn) {
	if c.socket.detach() != nil {
		d.pass(c)
		return
	}
	d.loop.post(c)
}

func (d *Listener) pass(c *conn) {
	d.passed <- &passedConn{Conn: c.stream, unread: c.in, release: sync.OnceFunc(d.release)}
}

// A passedConn gives net/http the bytes that the Listener had read before it gave up.
type passedConn struct {
	net.Conn
	unread  []byte
	release func()
}

func (c *passedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http get an error through to a client that is still sending.
func (c *passedConn) CloseWrite() error { return closeWrite(c.Conn) }

func (c *passedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func closeWrite(conn net.Conn) error {
	if c, ok := conn.(interface{ CloseWrite() error }); ok {
		return c.CloseWrite()
	}
	return errors.ErrUnsupported
}
