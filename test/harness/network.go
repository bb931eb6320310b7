package harness

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Cut stops all bytes that one node sends to another, and leaves the other direction alone. As in
// a real network nobody is told, and what was under way arrives late, after Heal.
func (c *Cluster) Cut(from, to *Node) {
	c.t.Helper()
	if !c.options.Proxy {
		c.t.Fatal("Cut needs Options.Proxy")
	}
	c.network.update(func() { c.network.cuts[direction{from, to}] = true })
}

// Isolate cuts some nodes off from the rest, both ways. Clients still reach them all.
func (c *Cluster) Isolate(side ...*Node) {
	c.t.Helper()
	for _, inside := range side {
		for _, outside := range c.Others(side...) {
			c.Cut(inside, outside)
			c.Cut(outside, inside)
		}
	}
}

// Others returns all nodes but some.
func (c *Cluster) Others(than ...*Node) []*Node {
	excluded := func(n *Node) bool { return slices.Contains(than, n) }
	return slices.DeleteFunc(slices.Clone(c.Nodes), excluded)
}

// Heal ends all cuts.
func (c *Cluster) Heal() { c.network.update(func() { clear(c.network.cuts) }) }

// BreakLinks closes every proxied connection between nodes, and loses what was under way.
func (c *Cluster) BreakLinks() { c.network.breakLinks() }

type direction struct{ from, to *Node }

// A network is a proxy in front of each node's peer port. It does not look at the traffic.
type network struct {
	mu      sync.Mutex
	changed sync.Cond
	nodes   []*Node
	cuts    map[direction]bool
	links   map[*link]bool
}

type link struct {
	in, out net.Conn
	to      *Node
	from    func() *Node // nil if the dialler has gone; slow the first time
}

func newNetwork() *network {
	w := &network{cuts: map[direction]bool{}, links: map[*link]bool{}}
	w.changed.L = &w.mu
	return w
}

func (w *network) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	w.changed.Broadcast()
}

func (w *network) add(n *Node) { w.update(func() { w.nodes = append(w.nodes, n) }) }

func (w *network) breakLinks() {
	w.update(func() {
		for l := range w.links {
			l.in.Close()
			l.out.Close()
		}
		clear(w.links)
	})
}

// serve proxies a node's peer port until stop is called; after that, dials are refused.
func (w *network) serve(n *Node) (stop func(), err error) {
	listener, err := net.Listen("tcp", n.Peer)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go w.carry(in, n)
		}
	}()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	return func() {
		// Closing is not enough: the socket would go on listening in a child that is being forked.
		socket.Control(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_RD) })
		listener.Close()
	}, err
}

func (w *network) carry(in net.Conn, to *Node) {
	defer in.Close()
	out, err := net.Dial("tcp", to.listen)
	if err != nil {
		return
	}
	defer out.Close()
	l := &link{in: in, out: out, to: to}
	var nodes []*Node
	w.update(func() { w.links[l], nodes = true, w.nodes })
	defer w.update(func() { delete(w.links, l) })
	l.from = sync.OnceValue(func() *Node { return dialler(in, nodes) })
	var wg sync.WaitGroup
	wg.Go(func() { w.pump(l, in, out, func() direction { return direction{l.from(), to} }) })
	wg.Go(func() { w.pump(l, out, in, func() direction { return direction{to, l.from()} }) })
	wg.Wait()
}

// pump copies one direction of a link. A cut holds up the end of the stream too.
func (w *network) pump(l *link, src, dst net.Conn, way func() direction) {
	buffer := make([]byte, 32<<10)
	for {
		n, err := src.Read(buffer)
		w.await(l, way)
		if _, failed := dst.Write(buffer[:n]); err != nil || failed != nil {
			dst.Close()
			return
		}
	}
}

// await returns once bytes may pass, or the link is broken.
func (w *network) await(l *link, way func() direction) {
	w.mu.Lock()
	whole := len(w.cuts) == 0
	w.mu.Unlock()
	if whole {
		return
	}
	d := way()
	unknown := d.from == nil || d.to == nil
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.links[l] && (w.cuts[d] || unknown && len(w.cuts) > 0) {
		w.changed.Wait()
	}
}

// dialler finds the node whose process holds the far end of a connection.
func dialler(conn net.Conn, nodes []*Node) *Node {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return nil
	}
	socket := fmt.Sprintf("socket:[%d]", inode)
	for _, n := range nodes {
		if !n.Running() {
			continue
		}
		fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.PID()))
		for _, fd := range fds {
			if target, _ := os.Readlink(fd); target == socket {
				return n
			}
		}
	}
	return nil
}

// socketInode asks the kernel about one TCP socket: see sock_diag(7).
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	const size, inodeOffset = unix.SizeofNlMsghdr + 56, unix.SizeofNlMsghdr + 68
	host, wire := binary.NativeEndian, binary.BigEndian
	request := make([]byte, size)
	host.PutUint32(request, size)
	host.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	host.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.SizeofNlMsghdr:]
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	wire.PutUint16(body[8:], uint16(local.Port))
	wire.PutUint16(body[10:], uint16(remote.Port))
	copy(body[12:], local.IP.To4())
	copy(body[28:], remote.IP.To4())
	host.PutUint64(body[48:], ^uint64(0)) // no cookie

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC,
		unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, request); err != nil {
		return 0, err
	}
	reply := make([]byte, 1024)
	if _, err := unix.Read(fd, reply); err != nil {
		return 0, err
	}
	if host.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, os.ErrNotExist
	}
	return host.Uint32(reply[inodeOffset:]), nil
}
