package driver

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"
)

const handshakeTimeout = 10 * time.Second // as in net/http and Node.js's fetch

// Real clients make their handshakes on many machines. Here thousands at once would keep the load's own
// goroutines from the CPU, and so pass for latency at every node. So turns has a place for each that is computing,
// and greetings for each new one that may ask for a turn, which lets those that have begun go first.
var (
	turns     = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	greetings = make(chan struct{}, 1)
)

// A greeter holds a turn from a read to the next read or write, until its handshake is over.
type greeter struct {
	net.Conn
	holding, over bool
}

func (g *greeter) takeTurn() {
	turns <- struct{}{}
	g.holding = true
}

func (g *greeter) yield() {
	if g.holding {
		g.holding = false
		<-turns
	}
}

func (g *greeter) Read(p []byte) (int, error) {
	g.yield()
	n, err := g.Conn.Read(p)
	if !g.over {
		g.takeTurn()
	}
	return n, err
}

func (g *greeter) Write(p []byte) (int, error) {
	g.yield()
	return g.Conn.Write(p)
}

func (e *endpoint) handshake(socket net.Conn) (net.Conn, error) {
	config := cmp.Or(e.driver.o.TLS.Clone(), new(tls.Config))
	host, _, _ := net.SplitHostPort(e.address)
	config.ServerName = cmp.Or(config.ServerName, host)
	greetings <- struct{}{}
	g := &greeter{Conn: socket}
	g.takeTurn()
	<-greetings
	ctx, cancel := context.WithTimeout(e.ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Client(g, config)
	err := secured.HandshakeContext(ctx)
	g.yield()
	if g.over = true; err != nil {
		socket.Close()
	}
	return secured, err
}
