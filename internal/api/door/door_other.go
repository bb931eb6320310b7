//go:build !linux

package door

import (
	"context"
	"crypto/tls"
	"net"

	"golang.org/x/net/netutil"
)

// A Door, where there is no epoll, passes every connection on.
type Door struct{ net.Listener }

// Open limits l's connections and puts TLS on them.
func Open(l net.Listener, o Options) (*Door, error) {
	l = netutil.LimitListener(l, o.MaxConnections)
	if o.TLS != nil {
		l = tls.NewListener(l, o.TLS)
	}
	return &Door{l}, nil
}

// Shutdown closes the listener, if net/http has not done so.
func (d *Door) Shutdown(context.Context) error {
	d.Close()
	return nil
}
