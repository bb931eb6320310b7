//go:build !linux

package fastpath

import (
	"context"
	"crypto/tls"
	"net"

	"golang.org/x/net/netutil"
)

// A Listener, where there is no epoll, passes every connection on.
type Listener struct{ net.Listener }

// Open limits l's connections and puts TLS on them.
func Open(l net.Listener, o Options) (*Listener, error) {
	l = netutil.LimitListener(l, o.MaxConnections)
	if o.TLS != nil {
		l = tls.NewListener(l, o.TLS)
	}
	return &Listener{l}, nil
}

// Shutdown closes the listener, if net/http has not done so.
func (d *Listener) Shutdown(context.Context) error {
	d.Close()
	return nil
}
