package flotilla

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	dialTimeout, handshakeTimeout = 3 * time.Second, 10 * time.Second
	// maxOpening is how many connections to one address are made at a time.
	maxOpening = 8
)

// A dialer opens connections in turns. net/http dials for each request that finds none idle, and goes on if that gets
// another. A handshake costs as much as several calls, so after any hiccup under load both sides would do little else.
type dialer struct {
	tls   *tls.Config
	turns sync.Map // a chan struct{} by address
}

func newDialer(config *tls.Config) *dialer {
	d := &dialer{tls: cmp.Or(config.Clone(), new(tls.Config))}
	d.tls.NextProtos = nil
	return d
}

// servedKey is for the context of a request that may wait its turn. The value is a chan struct{}, which is closed once
// that needs no new connection.
type servedKey struct{}

var errUnwanted = errors.New("the request no longer needs a connection")

func (d *dialer) inTurn(ctx context.Context, address string, dial func() (net.Conn, error)) (net.Conn, error) {
	served, waits := ctx.Value(servedKey{}).(chan struct{})
	if !waits {
		return dial()
	}
	found, _ := d.turns.LoadOrStore(address, make(chan struct{}, maxOpening))
	turns := found.(chan struct{})
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
		return dial()
	case <-served:
		return nil, errUnwanted
	}
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return d.inTurn(ctx, address, func() (net.Conn, error) {
		return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	})
}

func (d *dialer) dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	return d.inTurn(ctx, address, func() (net.Conn, error) {
		socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := d.tls.Clone()
		host, _, _ := net.SplitHostPort(address)
		config.ServerName = cmp.Or(config.ServerName, host)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		secured := tls.Client(socket, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return secured, nil
	})
}
