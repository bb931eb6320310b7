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
	protected, err := t.protect(raw)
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
		done:   make(chan struct{}),
	}
	if r.frame, err = r.frames.next(); err != nil {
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
	conn   net.Conn
	frames frameReader
	frame  frame         // read, not yet delivered
	done   chan struct{} // closed once it has delivered its last message and reported any break
}

func (r *receiver) run() {
	t := r.t
	t.mu.Lock()
	previous := t.inbound[r.from]
	t.inbound[r.from] = r
	t.mu.Unlock()
	if previous != nil { // one link at a time keeps the messages in order
		previous.conn.Close()
		<-previous.done
	}

	err := r.deliver()
	r.conn.Close()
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

// deliver returns nil if the peer closed the link because it was idle.
func (r *receiver) deliver() (err error) {
	var assemblers [channelCount]assembler
	bulk := joiner{partial: map[uint64]partialMessage{}, limit: r.t.limits.queued}
	for ; err == nil; r.frame, err = r.frames.next() {
		if err := r.t.meet(r.theirs); err != nil {
			return err
		}
		for ch, slice := range r.frame.slices {
			handler := r.t.handlers[ch].Load()
			handle := func(msg []byte) {
				if handler != nil {
					(*handler)(r.from, msg)
				}
			}
			var badPart error
			err := assemblers[ch].feed(slice, func(msg []byte) {
				if Channel(ch) != Bulk {
					handle(msg)
				} else if badPart == nil {
					badPart = bulk.feed(msg, handle)
				}
			})
			if err = cmp.Or(err, badPart); err != nil {
				return err
			}
		}
		flags := r.frame.flags
		if flags != 0 {
			// If this fails, so does the next read.
			r.conn.Write([]byte{byte(flags)})
		}
		switch {
		case flags&flagIdle != 0:
			return nil
		case flags&flagLeaving != 0:
			return errLeft
		}
	}
	return err
}
