//go:build linux

package fastpath

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

func TestTheKernelKeepsLittleForAClientThatDoesNotRead(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	accepted := make(chan net.Conn, 1)
	d := must(Open(spy{l.(*net.TCPListener), accepted}, Options{MaxConnections: 2, Pace: new(pace.Pace)}))
	defer d.Shutdown(t.Context())
	defer must(net.Dial("tcp", l.Addr().String())).Close()
	taken := newSocket(<-accepted)
	defer taken.Close()
	must(poll.TrySend(taken.ordinary(), large))
	must(0, taken.Detach())
	if unsent := must(unix.IoctlGetInt(taken.FD(), unix.SIOCOUTQNSD)); unsent > 256<<10 {
		t.Errorf("it keeps %d KiB", unsent>>10)
	}
}

func TestABacklogFailsOnceTheClientHasClosed(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	client := must(net.Dial("tcp", l.Addr().String()))
	c := &passedConn{socket: newSocket(must(l.Accept()))}
	defer c.socket.Close()
	if _, _, err := c.Backlog(); err != nil {
		t.Errorf("while it is open: %v", err)
	}
	client.Close()
	must(io.ReadAll(c.socket.ordinary()))
	if _, _, err := c.Backlog(); err == nil {
		t.Error("it passes for open")
	}
}

// A spy takes a connection for itself.
type spy struct {
	*net.TCPListener
	accepted chan net.Conn
}

func (s spy) Accept() (net.Conn, error) {
	conn, err := s.TCPListener.Accept()
	if err != nil {
		return nil, err
	}
	s.accepted <- conn
	return s.TCPListener.Accept()
}
