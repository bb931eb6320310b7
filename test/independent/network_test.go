package independent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A network carries all traffic between nodes, through one relay in front of each peer port.
// A cut holds bytes back in one direction and tells neither end, as a pulled cable does.
type network struct {
	pids func() map[string]int // of the running nodes, by name

	scan   sync.Mutex
	owners map[string]string // the node that had each file open at the last look

	mu        sync.Mutex
	cuts      map[[2]string]bool // from, to
	conns     map[net.Conn]bool
	listeners []net.Listener
}

func newNetwork(pids func() map[string]int) *network {
	return &network{pids: pids, cuts: map[[2]string]bool{}, conns: map[net.Conn]bool{}}
}

// relay passes connections to front on to the node called name, which listens at back.
func (w *network) relay(name, front, back string) error {
	l, err := net.Listen("tcp", front)
	if err != nil {
		return err
	}
	w.listeners = append(w.listeners, l)
	go func() {
		for {
			in, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil { // such as too many open files, which must not cut a node off
				time.Sleep(5 * time.Millisecond)
				continue
			}
			go w.serve(in, name, back)
		}
	}()
	return nil
}

func (w *network) serve(in net.Conn, to, back string) {
	defer in.Close()
	out, err := net.Dial("tcp", back)
	if err != nil {
		return
	}
	defer out.Close()
	w.mu.Lock()
	w.conns[in] = true
	w.mu.Unlock()

	from := sync.OnceValue(func() string { return w.dialer(in) })
	done := make(chan struct{}, 2)
	forth := func() [2]string { return [2]string{from(), to} }
	reverse := func() [2]string { return [2]string{to, from()} }
	go func() { w.pump(out, in, forth); done <- struct{}{} }()
	go func() { w.pump(in, out, reverse); done <- struct{}{} }()
	<-done

	w.mu.Lock()
	delete(w.conns, in)
	w.mu.Unlock()
}

func (w *network) pump(dst, src net.Conn, link func() [2]string) {
	buf := make([]byte, 128<<10)
	for {
		n, err := src.Read(buf)
		for w.isCut(link) {
			time.Sleep(5 * time.Millisecond)
		}
		if _, werr := dst.Write(buf[:n]); err != nil || werr != nil {
			return
		}
	}
}

// isCut works out a connection's ends only while something is cut, because that is slow.
func (w *network) isCut(link func() [2]string) bool {
	w.mu.Lock()
	whole := len(w.cuts) == 0
	w.mu.Unlock()
	if whole {
		return false
	}
	ends := link()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cuts[ends]
}

// dialer names the node that holds the other end of c, or returns "" if it has gone.
func (w *network) dialer(c net.Conn) string {
	socket := fmt.Sprintf("socket:[%d]",
		inode(c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr)))
	w.scan.Lock()
	defer w.scan.Unlock()
	if _, seen := w.owners[socket]; seen || socket == "socket:[0]" {
		return w.owners[socket]
	}
	w.owners = map[string]string{}
	for name, pid := range w.pids() {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		fds, _ := os.ReadDir(dir)
		for _, fd := range fds {
			target, _ := os.Readlink(dir + fd.Name())
			w.owners[target] = name
		}
	}
	return w.owners[socket]
}

// inode asks the kernel for one TCP socket, as sock_diag(7) describes. It returns 0 for none.
func inode(local, remote *net.TCPAddr) uint32 {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC,
		unix.NETLINK_SOCK_DIAG)
	if err != nil {
		panic(err)
	}
	defer unix.Close(fd)
	const header, size, inodeAt = unix.NLMSG_HDRLEN, 56, 68
	message := make([]byte, 512)
	binary.NativeEndian.PutUint32(message, header+size)
	binary.NativeEndian.PutUint16(message[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST)
	request := message[header:] // struct inet_diag_req_v2
	request[0], request[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[10:], uint16(remote.Port))
	copy(request[12:], local.IP.To4())
	copy(request[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(request[48:], math.MaxUint64) // no cookie
	if _, err := unix.Write(fd, message[:header+size]); err != nil {
		panic(err)
	}
	_, err = unix.Read(fd, message)
	if err != nil || binary.NativeEndian.Uint16(message[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(message[header+inodeAt:])
}

// mute stops what from sends to to.
func (w *network) mute(from, to []*node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			w.cuts[[2]string{a.name, b.name}] = true
		}
	}
}

func (w *network) cut(a, b []*node) {
	w.mute(a, b)
	w.mute(b, a)
}

// heal ends all cuts. What they held back arrives late, unless reset breaks the connections first.
func (w *network) heal(reset bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if reset {
		for c := range w.conns {
			c.Close()
		}
	}
	clear(w.cuts)
}

func (w *network) close() {
	for _, l := range w.listeners {
		l.Close()
	}
	w.heal(true)
}
