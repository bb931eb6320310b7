//go:build linux

package fastpath

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/host/pace"
)

func TestTheKernelKeepsLittleForAClientThatDoesNotRead(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	accepted := make(chan int, 1)
	d := must(Open(spy{l.(*net.TCPListener), accepted}, Options{MaxConnections: 2, Pace: new(pace.Pace)}))
	defer d.Shutdown(t.Context())
	defer must(net.Dial("tcp", l.Addr().String())).Close()
	fd := <-accepted
	defer unix.Close(fd)
	must((&socket{fd: fd}).send(large))
	if unsent := must(unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)); unsent > 256<<10 {
		t.Errorf("it keeps %d KiB", unsent>>10)
	}
}

// A spy takes the descriptor of a connection for itself.
type spy struct {
	*net.TCPListener
	accepted chan int
}

func (s spy) Accept() (net.Conn, error) {
	conn, err := s.TCPListener.Accept()
	if err != nil {
		return nil, err
	}
	taken := socket{Conn: conn}
	if err := taken.detach(); err != nil {
		return nil, err
	}
	s.accepted <- taken.fd
	return s.TCPListener.Accept()
}
