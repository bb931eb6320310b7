package poll

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// MaxNews is how many sockets' news one turn takes.
const MaxNews = 256

// An Event is a socket's news.
type Event struct {
	FD              int
	readable, ended bool
}

// maxBacklog bounds what a Conn keeps of writes that the kernel has not taken.
const maxBacklog = 512 << 10

// ErrWouldBlock is a timeout to crypto/tls, which therefore keeps a record that is half read.
var ErrWouldBlock = os.ErrDeadlineExceeded

// A Conn is an ordinary connection until it is detached. Then it is a bare descriptor that never blocks,
// unknown to the Go runtime. TLS runs on top throughout and sees no difference.
type Conn struct {
	net.Conn // closed while detached

	detached bool
	fd       int
	readable bool   // there may be more to read; if not, the set will say when
	hungUp   bool   // the stream's end has arrived, and the set will not say so again
	backlog  []byte // written, and not yet taken by the kernel
}

// Detach takes the descriptor from the runtime.
func (c *Conn) Detach() error {
	var failed error
	err := Control(c.Conn, func(fd int) { c.fd, failed = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(err, failed); err != nil {
		return err
	}
	c.detached, c.readable = true, true
	c.Conn.Close()
	return nil
}

// Control runs f on the descriptor of a connection or listener.
func Control(socket any, f func(fd int)) error {
	owner, ok := socket.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := owner.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { f(int(fd)) })
}

// TrySend returns how much of p an ordinary connection has taken without a wait.
func TrySend(conn net.Conn, p []byte) (n int, err error) {
	failed := Control(conn, func(fd int) { n, err = sendSome(fd, p) })
	return n, cmp.Or(failed, err)
}

// Attach gives the descriptor back. It closes it if that fails.
func (c *Conn) Attach() error {
	file := os.NewFile(uintptr(c.fd), "socket")
	defer file.Close()
	c.detached = false
	conn, err := net.FileConn(file)
	if err != nil {
		return err
	}
	if conn.RemoteAddr() == nil { // a reset takes it away, and users of a net.Conn count on one
		conn.Close()
		return unix.ECONNRESET
	}
	c.Conn = conn
	return nil
}

// FD returns the descriptor of a detached Conn.
func (c *Conn) FD() int { return c.fd }

// Note takes the Conn's news.
func (c *Conn) Note(e Event) {
	c.hungUp, c.readable = c.hungUp || e.ended, c.readable || e.readable || e.ended
}

// WouldBlock reports whether Read is certain to fail with [ErrWouldBlock].
func (c *Conn) WouldBlock() bool { return c.detached && !c.readable }

// HungUp reports whether the peer is known to have closed its half.
func (c *Conn) HungUp() bool { return c.hungUp }

// Close must follow the removal from a set.
func (c *Conn) Close() error {
	if !c.detached {
		return c.Conn.Close()
	}
	c.detached = false
	return unix.Close(c.fd)
}

func (c *Conn) Read(p []byte) (int, error) {
	if !c.detached {
		return c.Conn.Read(p)
	}
	if !c.readable {
		return 0, ErrWouldBlock
	}
	n, err := receive(c.fd, p)
	switch {
	case err == unix.EAGAIN:
		c.readable = false
		return 0, ErrWouldBlock
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	// A short read has emptied the socket, which saves the read that would say so.
	c.readable = n == len(p) || c.hungUp
	return n, nil
}

// Write takes all of p. While detached, the caller must see it flushed.
func (c *Conn) Write(p []byte) (_ int, err error) {
	if !c.detached {
		return c.Conn.Write(p)
	}
	sent := 0
	if len(c.backlog) == 0 {
		if sent, err = sendSome(c.fd, p); err != nil {
			return 0, err
		}
	}
	if len(c.backlog)+len(p)-sent > maxBacklog {
		return 0, io.ErrShortWrite
	}
	c.backlog = append(c.backlog, p[sent:]...)
	return len(p), nil
}

// Flush sends what the kernel would not take earlier. The set has news when it takes more.
func (c *Conn) Flush() error {
	n, err := sendSome(c.fd, c.backlog)
	if c.backlog = c.backlog[n:]; len(c.backlog) == 0 {
		c.backlog = nil
	}
	return err
}

// Flushed reports whether the kernel has all that was written.
func (c *Conn) Flushed() bool { return len(c.backlog) == 0 }

func sendSome(fd int, p []byte) (sent int, _ error) {
	for sent < len(p) {
		n, err := send(fd, p[sent:])
		if err == unix.EAGAIN {
			break
		} else if err != nil {
			return sent, err
		}
		sent += n
	}
	return sent, nil
}
