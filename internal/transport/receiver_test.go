package transport

import (
	"net"
	"testing"
)

// A quickDialler has its next link replace the old one as soon as it hears that all has been read.
type quickDialler struct {
	net.Conn
	old *receiver
}

func (d quickDialler) Write(p []byte) (int, error) {
	d.old.end(net.ErrClosed)
	return len(p), nil
}

func TestALinkThatEndedIdleIsNotBrokenByItsSuccessor(t *testing.T) {
	r := &receiver{t: start(t, Options{Name: "a"}).Transport, ending: make(chan error, 1)}
	r.conn = quickDialler{old: r}
	r.deliver(frame{flags: flagIdle})
	if err := <-r.ending; err != nil {
		t.Error(err)
	}
}
