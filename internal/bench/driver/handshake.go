package driver

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"
)

const handshakeTimeout = 10 * time.Second // as in net/http and Node.js's fetch

// greetings has a place for each hello whose keys are being made. Real clients make theirs on many
// machines. Here thousands at once would keep the load's own goroutines from the CPU.
var greetings = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// A greeter gives its place up as it first writes.
type greeter struct {
	net.Conn
	greeted func()
}

func (g greeter) Write(p []byte) (int, error) {
	g.greeted()
	return g.Conn.Write(p)
}

func (e *endpoint) handshake(socket net.Conn) (net.Conn, error) {
	config := cmp.Or(e.driver.o.TLS.Clone(), new(tls.Config))
	host, _, _ := net.SplitHostPort(e.address)
	config.ServerName = cmp.Or(config.ServerName, host)
	greetings <- struct{}{}
	greeted := sync.OnceFunc(func() { <-greetings })
	defer greeted()
	ctx, cancel := context.WithTimeout(e.ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Client(greeter{socket, greeted}, config)
	err := secured.HandshakeContext(ctx)
	if err != nil {
		socket.Close()
	}
	return secured, err
}
