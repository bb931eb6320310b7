package workaround

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A call that fails on the way changes none of the native client's state. If its COMMIT and ROLLBACK are
// both lost, it puts all later writes into the old transaction. The only trace is that it has lost a
// connection. So a baton names the connection that has carried it, if that is the client's own, and its
// transaction goes on over another only if the client has not lost the first.
//
// journal/bug-native-client-stays-in-its-transaction.md has the cases that leave no such trace.

const (
	// bindingSign precedes, in a baton, its binding.
	bindingSign = "."
	// Unless told to add a header, HAProxy passes the client's bytes on unchanged, and closes the connections
	// of its pool in the middle of sound transactions. Only its health checks give it away, whatever their path.
	healthCheck = " HTTP/1.0"
	// probeTime is how long a client has to show that it holds a connection.
	probeTime = 5 * time.Second
)

// A directConn comes from a native client, with no proxy that reads HTTP in between. Tracker.mu guards it.
type directConn struct {
	net.Conn
	id    string
	calls uint64 // that have begun
	taken uint64 // the latest of those whose baton has come back here
	last  unread // of the latest answer
	// spares says that the client may have opened further connections, while this one had rows unread.
	spares bool
	grant  admission.Grant
	baton  []byte    // of the transaction that its closing would end, if any
	ended  chan bool // gets whether the client has closed it in good order
}

// A binding names the answer that has carried a baton.
type binding struct {
	Node, Conn string
	Call       uint64
	Unread     unread
}

// In a binding's text, the node's name is in hexadecimal.
const bindingFormat = "%1d%26s%d-%x"

// A move is a transaction's call that has come over another connection than its last answer took.
type move struct {
	From  binding
	Fresh bool // it is that connection's first
}

// A fate is what has become of the connection that a transaction has moved from.
type fate uint8

const (
	lost   fate = iota
	closed      // and nothing more is known
	held        // by the client
)

const askFate = rpc.Method[move, fate]("client-connection")

// Opened is told of each connection, with its first bytes. Nearly every proxy changes their case or order.
func (t *Tracker) Opened(conn net.Conn, first []byte) {
	head, _, _ := bytes.Cut(first, []byte("\r\n\r\n"))
	request, _, _ := bytes.Cut(head, []byte("\r\n"))
	named := bytes.Index(head, []byte("\r\nx-libsql-client-version: libsql-remote-"))
	if t.haproxies.has(conn, bytes.HasSuffix(request, []byte(healthCheck))) || named < 0 || bytes.Index(head, []byte("\r\nhost: ")) < named {
		return
	}
	c := &directConn{Conn: conn, id: rand.Text()[:26], ended: make(chan bool, 1)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.direct[conn], t.byID[c.id] = c, c
}

// Closed is told of each connection's end, and whether the client has closed it in good order. The
// transaction that waits for its next call cannot go on, so it need not keep other writers waiting.
func (t *Tracker) Closed(conn net.Conn, orderly bool) {
	t.mu.Lock()
	c := t.direct[conn]
	if c != nil {
		delete(t.direct, conn)
		delete(t.byID, c.id)
	}
	t.mu.Unlock()
	if c == nil {
		return
	}
	c.ended <- orderly
	t.skimmers.has(conn, c.last == manyRows)
	if c.baton != nil && !t.o.Draining.Load() {
		t.o.Controller.Submit(&admission.Exchange{
			Grant: c.grant, Kind: database.PipelineV3, Body: database.HungUp.Sign(closeCall(c.baton)),
		}, func(database.Reply) {})
	}
}

// bind ties the transaction of a response, if any, to the connection that will carry it.
func (t *Tracker) bind(v Visit, response []byte) []byte {
	t.mu.Lock()
	c := t.direct[v.Conn]
	t.mu.Unlock()
	// A node that stops has its clients close their connections.
	if c == nil || !hasOnlyOwnHeaders(v.Request) || t.o.Draining.Load() {
		return response
	}
	cursor, left := v.Exchange.Kind == database.Cursor, noRows
	if cursor {
		response, left = readToTheEnd(response)
	}
	baton := hrana.BatonOf(response, cursor)
	binds := database.InTransaction(baton) && left != manyRows
	t.mu.Lock()
	c.last, c.spares = left, c.spares || left != noRows
	if binds && left == noRows {
		c.grant, c.baton = v.Exchange.Grant, baton
	}
	call := c.calls
	t.mu.Unlock()
	if !binds {
		return response
	}
	return hrana.Redirect(response, cursor,
		fmt.Appendf(nil, "%s"+bindingSign+bindingFormat, baton, left, c.id, call, t.o.Node), "")
}

// unbind is told of each call. It returns the baton as its leader gave it, with a gap if a call may have
// been lost since.
func (t *Tracker) unbind(v Visit, baton []byte) []byte {
	bare, text, bound := bytes.Cut(baton, []byte(bindingSign))
	var m move
	from := &m.From
	_, err := fmt.Sscanf(string(text)+"\n", bindingFormat+"\n", &from.Unread, &from.Conn, &from.Call, &from.Node)
	t.mu.Lock()
	c := t.direct[v.Conn]
	stays := c != nil && c.id == from.Conn
	if c != nil {
		c.calls, c.baton, m.Fresh = c.calls+1, nil, c.calls == 0
	}
	if stays {
		c.taken = from.Call
	}
	t.mu.Unlock()
	switch {
	case !bound:
		return baton
	case err != nil: // a call that was refused unread has had its mark put behind the binding
		return database.MarkGap(bare)
	case stays:
		return bare
	}
	switch t.ask(v.Request.Context(), m) {
	case held:
		return bare
	case closed:
		// Behind a balancer, all that would show a skimmer may have gone to other nodes.
		if from.Unread != noRows && (from.Node != t.o.Node || v.Conn != nil && t.skimmers.has(v.Conn, false)) {
			return bare
		}
	}
	return database.MarkGap(bare)
}

// ask learns a connection's fate from its node. One that does not answer has taken its connections with it.
func (t *Tracker) ask(ctx context.Context, m move) (f fate) {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	if m.From.Node == t.o.Node {
		f, _ = t.fate(ctx, m)
	} else if t.o.Peers != nil && t.o.IsMember(m.From.Node) { // the client can have written anything there
		f, _ = askFate.Call(ctx, t.o.Peers, m.From.Node, m)
	}
	return f
}

func (t *Tracker) fate(ctx context.Context, m move) (fate, error) {
	t.mu.Lock()
	c := t.byID[m.From.Conn]
	if c == nil {
		t.mu.Unlock()
		return closed, nil
	}
	repeated, reused, spares := c.taken == m.From.Call, c.calls != m.From.Call, c.spares
	if !reused && spares {
		c.baton = nil
	}
	t.mu.Unlock()
	switch {
	case repeated: // the answer to that baton has not arrived
		return lost, nil
	case reused || !m.Fresh: // the client has a pool of several
		return held, nil
	case !spares: // it would have taken this one
		return lost, nil
	}
	// A client that holds an idle connection answers its end by closing it. A host that has forgotten
	// the connection resets it, and one that cannot be reached does neither.
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // if it has ended already, that is reported all the same
	}
	select {
	case orderly := <-c.ended:
		if t.skimmers.has(c.Conn, orderly); orderly {
			return held, nil
		}
	case <-ctx.Done():
	}
	return lost, nil
}

func hasOnlyOwnHeaders(r *http.Request) bool {
	for name := range r.Header {
		switch name {
		case "Authorization", "Content-Length", VersionHeader, "X-Namespace", "X-Turso-Encryption-Key":
		default:
			return false
		}
	}
	return true
}
