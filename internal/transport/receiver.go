package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine/poll"
	"github.com/flotilla-db/flotilla/internal/transport/template"
)

var errLeft = errors.New("the peer shut down")

func (t *Transport) accept() {
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			time.Sleep(maxBackoff)
			continue
		}
		t.mu.Lock()
		if len(t.greeting) >= t.limits.handshakes {
			t.greeting[0].Close()
			t.greeting = slices.Delete(t.greeting, 0, 1)
		}
		t.greeting = append(t.greeting, conn)
		t.mu.Unlock()
		t.others.Go(func() { t.serve(conn.(*net.TCPConn)) })
	}
}

// serve finds out what a new connection is, and reads from it if it is a link.
func (t *Transport) serve(raw *net.TCPConn) {
	defer context.AfterFunc(t.stopped, func() { raw.Close() })()
	raw.SetKeepAliveConfig(keepAlive)
	raw.SetDeadline(time.Now().Add(t.limits.handshake))

	var r *receiver
	var conn *sniffed
	socket := &poll.Conn{Conn: raw}
	protected, err := t.protect(socket)
	if err == nil {
		conn, err = sniff(protected)
	}
	if err == nil && conn.first[0] == magic[0] {
		r, err = t.welcome(conn)
	}
	t.mu.Lock()
	t.greeting = slices.DeleteFunc(t.greeting, func(c net.Conn) bool { return c == net.Conn(raw) })
	t.mu.Unlock()
	raw.SetDeadline(time.Time{})

	switch {
	case err != nil:
		t.metrics.strangers.Inc()
		t.log.Debug("turned away a connection", "from", raw.RemoteAddr(), "cause", err)
		raw.Close()
	case r == nil:
		t.control.adopt(conn)
	default:
		raw.SetKeepAliveConfig(linkKeepAlive)
		r.socket = socket
		r.run()
	}
}

// A sniffed connection gives back the byte that was read to tell links from HTTP.
type sniffed struct {
	net.Conn
	first []byte
}

func (c *sniffed) Read(p []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	c.first = c.first[n:]
	return n, nil
}

func sniff(conn net.Conn) (*sniffed, error) {
	c := &sniffed{Conn: conn, first: make([]byte, 1)}
	_, err := io.ReadFull(conn, c.first)
	return c, err
}

// protect puts a connection under TLS or checksums. One that has neither is told why it is refused.
func (t *Transport) protect(raw net.Conn) (net.Conn, error) {
	if t.tls != nil {
		return secure(t.stopped, raw, t.tls, tls.Server)
	}
	conn, err := sniff(raw)
	switch {
	case err != nil:
		return nil, err
	case conn.first[0] == recordMark:
		return &checkedConn{Conn: raw, record: conn.first}, nil
	case conn.first[0] == magic[0]:
		if _, err := readHello(conn); err != errMalformed {
			writeHello(raw, hello{Refusal: "the node takes only links with checksums; upgrade this one"})
		}
	default:
		fmt.Fprintf(raw, "HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n"+
			"Connection: close\r\n\r\n%s\n", len(notForClients)+1, notForClients)
		io.Copy(io.Discard, raw) // or closing would reset the connection
	}
	return nil, errMalformed
}

// welcome answers a greeting and reads the first frame. Only that frame shows that the dialler
// still wants the link: after a pause, the port's backlog is full of greetings it gave up on.
func (t *Transport) welcome(conn *sniffed) (*receiver, error) {
	theirs, err := readHello(conn)
	if err == nil {
		err = t.admit(theirs)
	}
	if r, ok := errors.AsType[refusal](err); ok {
		return nil, errors.Join(err, writeHello(conn, hello{Refusal: string(r)}))
	}
	if err != nil {
		return nil, err
	}
	ours := t.hello(theirs.From)
	ours.Card.Templates = theirs.Card.Templates
	if err := t.meet(theirs); err != nil {
		ours.Refusal = err.Error()
		return nil, errors.Join(err, writeHello(conn, ours))
	}
	if address := t.namesake(t.stopped, theirs); address != "" {
		return nil, errors.Join(refusal("it has a namesake"),
			writeHello(conn, hello{Namesake: address}))
	}
	if err := writeHello(conn, ours); err != nil {
		return nil, err
	}
	r := &receiver{
		t:      t,
		from:   theirs.From,
		theirs: theirs,
		conn:   forFrames(conn.Conn),
		frames: frameReader{from: forFrames(conn.Conn)},
		bulk:   joiner{partial: map[uint64]partialMessage{}, limit: t.limits.queued},
		ending: make(chan error, 1),
		done:   make(chan struct{}),
	}
	if r.first, err = r.frames.next(); err != nil {
		return nil, err
	}
	p := t.peerNamed(theirs.From)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.pinned {
		p.addr = reachable(theirs.Address, conn.RemoteAddr())
	}
	p.revive()
	return r, nil
}

func (t *Transport) admit(h hello) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch cluster := t.clusterID(); {
	case cluster == "" || t.closed:
		return errors.New("starting or stopping") // passes by itself, so not worth a refusal
	case h.Cluster != cluster:
		return refusal("that address belongs to another cluster")
	case h.To != t.name:
		return refusal(fmt.Sprintf("that address belongs to node %q", t.name))
	case h.From == "":
		return errMalformed
	case len(t.inbound) >= t.limits.inbound && t.inbound[h.From] == nil:
		return refusal("the node has too many links")
	}
	return nil
}

// reachable completes an advertised address such as 0.0.0.0:7000 with the host it came from.
func reachable(advertised string, source net.Addr) string {
	host, port, err := net.SplitHostPort(advertised)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return advertised
	}
	return net.JoinHostPort(source.(*net.TCPAddr).IP.String(), port)
}

// A receiver delivers the messages of one link that a peer dialled.
type receiver struct {
	t      *Transport
	from   string
	theirs hello // as the link was opened
	first  frame
	ending chan error    // why the link ends: nil if the peer closed it because it was idle
	done   chan struct{} // closed once it has delivered its last message and reported any break

	// While the intake has it, these belong to its turns.
	socket     *poll.Conn
	conn       net.Conn // the socket, or TLS over it
	state      linkState
	frames     frameReader
	assemblers [channelCount]assembler
	bulk       joiner
	calls      template.Decoder
}

type linkState uint8

const (
	drained linkState = iota // until its socket has news
	due
	over
)

// turnBytes is how much a turn delivers of one link, and a frame more.
const turnBytes = 1 << 20

func (r *receiver) run() {
	t := r.t
	t.mu.Lock()
	previous := t.inbound[r.from]
	t.inbound[r.from] = r
	t.mu.Unlock()
	if previous != nil { // one link at a time keeps the messages in order
		previous.end(net.ErrClosed)
		<-previous.done
	}

	t.linked(r.from)
	err := r.receive()
	r.socket.Close()
	r.bulk.clear()
	if err != nil {
		t.broke(r.from, err)
	}
	close(r.done)

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.inbound[r.from] == r {
		delete(t.inbound, r.from)
	}
}

// receive leaves the link to the intake until it ends.
func (r *receiver) receive() error {
	if r.deliver(r.first) != over {
		if err := r.t.intake.add(r); err != nil {
			return err
		}
		defer r.t.intake.remove(r)
		defer context.AfterFunc(r.t.stopped, func() { r.end(net.ErrClosed) })()
	}
	return <-r.ending
}

func (r *receiver) end(why error) linkState {
	select {
	case r.ending <- why:
	default:
	}
	return over
}

// read delivers what has arrived.
func (r *receiver) read() linkState {
	for taken := 0; taken < turnBytes; {
		f, err := r.frames.next()
		switch {
		case err == poll.ErrWouldBlock:
			return drained
		case err != nil:
			return r.end(err)
		case r.deliver(f) == over:
			return over
		}
		taken += frameHeader
		for _, slice := range f.slices {
			taken += len(slice)
		}
	}
	return due
}

func (r *receiver) deliver(f frame) linkState {
	if err := r.t.meet(r.theirs); err != nil {
		return r.end(err)
	}
	if f.flags&flagTemplates != 0 {
		whole := takeScratch()
		defer whole.free()
		var err error
		if whole.b, err = f.restore(&r.calls, whole.b); err != nil {
			return r.end(errMalformed)
		}
	}
	for ch, slice := range f.slices {
		handler := r.t.handlers[ch].Load()
		handle := func(msg []byte) {
			if handler != nil {
				(*handler)(r.from, msg)
			}
		}
		var badPart error
		err := r.assemblers[ch].feed(slice, func(msg []byte) {
			if Channel(ch) != Bulk {
				handle(msg)
			} else if badPart == nil {
				badPart = r.bulk.feed(msg, handle)
			}
		})
		if err = cmp.Or(err, badPart); err != nil {
			return r.end(err)
		}
	}
	if f.flags != 0 {
		// Last, since it lets the peer dial the next link, which would end this one as broken. If it fails,
		// so does the next read, or the peer gives the link up.
		defer r.conn.Write([]byte{byte(f.flags)})
	}
	switch {
	case f.flags&flagIdle != 0:
		return r.end(nil)
	case f.flags&flagLeaving != 0:
		return r.end(errLeft)
	}
	return due
}
