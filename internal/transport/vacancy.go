package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// OnVacant sets who is told of each dial that finds no process at a node's address. f must not block.
func (t *Transport) OnVacant(f func(node string)) { t.onVacant.Store(&f) }

// OnLink sets who is told of each link that is made to a node or from it, after the break of the one before.
// f must not block.
func (t *Transport) OnLink(f func(node string)) { t.onLink.Store(&f) }

func (t *Transport) linked(node string) {
	if f := t.onLink.Load(); f != nil {
		(*f)(node)
	}
}

// noteDial takes the outcome of a dial and its greeting. A proxy with nobody behind it takes the
// connection, and closes it.
func (t *Transport) noteDial(node string, err error) {
	vacant := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE) || errors.Is(err, io.EOF)
	if f := t.onVacant.Load(); vacant && f != nil {
		(*f)(node)
	}
}

// Vacate closes the port and the links that others have dialled, so that they find the node gone while its
// process still tidies up. What it has queued is still delivered.
func (t *Transport) Vacate() {
	t.listener.Close()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, r := range t.inbound {
		r.end(net.ErrClosed)
	}
}
