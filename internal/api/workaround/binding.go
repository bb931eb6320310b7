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
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A call that fails on the way changes none of the native client's state. If its COMMIT and ROLLBACK are
// both lost, it puts all later writes into the old transaction. The only trace is that it has lost a
// connection. So a baton names the connection that has carried it, if that is the client's own, and its
// transaction goes on over another only if the client has not lost the first.
//
// journal/bugs/native-client-stays-in-its-transaction.md has the cases that leave no such trace.

const (
	// bindingSign precedes, in a baton, its binding.
	bindingSign = "."
	// Unless told to add a header, HAProxy passes the client's bytes on unchanged, and closes the connections
	// of its pool in the middle of sound transactions. Only its health checks give it away, whatever their path.
	healthCheck = " HTTP/1.0"
	// drainPatience is how long a node that stops waits for transactions to end.
	drainPatience = 5 * time.Second
)

// A directConn comes from a native client, with no proxy that reads HTTP in between. Tracker.mu guards it.
type directConn struct {
	net.Conn
	id    string
	calls uint64 // that have begun
	taken uint64 // the latest of those whose baton has come back here
	// spares says that the client may have opened further connections, while this one had rows unread.
	spares bool
	shared bool // it has served one stream amid the transaction of another, as only Rust programs can
	// suspect is its latest call, as of when another connection that may be of its pool has broken.
	suspect uint64
	grant   admission.Grant
	baton   []byte        // of the transaction that its closing would end, if any
	ended   chan struct{} // closed when it is

	last       answer
	turnaround time.Duration // from the answer before to the latest call, up to maxTurnaround
	readsAll   bool          // it has outlived an answer of many rows
	doubted    statement     // after whose rows the latest call was refused, or 0
}

// A binding names the answer that has carried a baton.
type binding struct {
	Node, Conn string
	Call       uint64
	Rows       statement // whose rows the client may leave unread, or 0
}

// In a binding's text, the node's name is in hexadecimal.
const bindingFormat = "%26s%d-%d-%x"

// Opened is told of each connection, with its first bytes. Nearly every proxy changes their case or order.
func (t *Tracker) Opened(conn net.Conn, first []byte) {
	head, _, _ := bytes.Cut(first, []byte("\r\n\r\n"))
	request, _, _ := bytes.Cut(head, []byte("\r\n"))
	named := bytes.Index(head, []byte("\r\nx-libsql-client-version: libsql-remote-"))
	if t.haproxies.has(hostOf(conn), bytes.HasSuffix(request, []byte(healthCheck))) || named < 0 || bytes.Index(head, []byte("\r\nhost: ")) < named {
		return
	}
	c := &directConn{Conn: conn, id: rand.Text()[:26], ended: make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.direct[conn], t.byID[c.id] = c, c
}

// Closed is told of each connection's end, and whether the client has closed it in good order. The
// transaction that waits for its next call cannot go on, so it need not keep other writers waiting.
func (t *Tracker) Closed(conn net.Conn, orderly bool) {
	t.mu.Lock()
	c := t.direct[conn]
	if c == nil {
		t.mu.Unlock()
		return
	}
	delete(t.direct, conn)
	delete(t.byID, c.id)
	t.released.has(c.id, t.wasReleased(c, orderly))
	if !orderly && c.last.left != manyRows {
		t.suspectPool(c)
	}
	close(c.ended)
	t.mu.Unlock()
	if c.baton != nil {
		t.o.Controller.Submit(&admission.Exchange{
			Grant: c.grant, Kind: database.PipelineV3, Body: stock.HungUp.Sign(hrana.CloseCall(c.baton)),
		}, func(database.Reply) {})
	}
}

// suspectPool ends the transactions whose calls a broken connection may have taken along. Streams that share
// a pool send on any of its connections, and only the host tells which those are.
func (t *Tracker) suspectPool(broken *directConn) {
	from := hostOf(broken)
	for _, c := range t.direct {
		if c.shared && hostOf(c) == from {
			c.suspect = c.calls
		}
	}
}

// Drain gives the transactions that would end with this node's connections some time to end by themselves.
func (t *Tracker) Drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainPatience)
	defer cancel()
	for t.anyBound() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (t *Tracker) anyBound() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.direct {
		if c.last.bound {
			return true
		}
	}
	return false
}

// bind ties the transaction of a response, if any, to the connection that will carry it.
func (t *Tracker) bind(v Visit, statement statement, response []byte) []byte {
	t.mu.Lock()
	c := t.direct[v.Conn]
	t.mu.Unlock()
	if c == nil || !hasOnlyOwnHeaders(v.Request) {
		return response
	}
	var a answer
	cursor := v.Exchange.Kind == database.Cursor
	if cursor {
		response, a.left = readToTheEnd(response)
	}
	if a.left != noRows {
		a.rows = statement
	}
	baton := hrana.BatonOf(response, cursor)
	a.bound = stream.InTransaction(baton)
	t.mu.Lock()
	c.last, c.spares = a, c.spares || a.left != noRows
	if a.bound && a.left == noRows {
		c.grant, c.baton = v.Exchange.Grant, baton
	}
	calls := c.calls
	t.mu.Unlock()
	if !a.bound {
		return response
	}
	return hrana.Redirect(response, cursor,
		fmt.Appendf(nil, "%s"+bindingSign+bindingFormat, baton, c.id, calls, a.rows, t.o.Node), "")
}

// unbind is told of each call. It returns the baton as its leader gave it, with a gap if a call may have
// been lost since. rest is what follows the baton.
func (t *Tracker) unbind(v Visit, baton, rest []byte) []byte {
	bare, text, bound := bytes.Cut(baton, []byte(bindingSign))
	var m move
	from := &m.From
	_, err := fmt.Sscanf(string(text)+"\n", bindingFormat+"\n", &from.Conn, &from.Call, &from.Rows, &from.Node)
	t.mu.Lock()
	c := t.direct[v.Conn]
	stays := c != nil && c.id == from.Conn
	suspect := stays && from.Call <= c.suspect
	if c != nil {
		m.Fresh = c.calls == 0
		t.begin(c, rest, stays)
	}
	if stays {
		c.taken = from.Call
	}
	t.mu.Unlock()
	switch {
	case !bound:
		return baton
	case err != nil: // a call that was refused unread has had its mark put behind the binding
	case suspect:
	case stays || t.ask(v.Request.Context(), m) == held:
		return bare
	case c != nil:
		t.mu.Lock()
		c.doubted = from.Rows
		t.mu.Unlock()
	}
	return stream.MarkGap(bare)
}

// begin counts a connection's next call, and notes what that shows of its client.
func (t *Tracker) begin(c *directConn, call []byte, stays bool) {
	// An application that rolls back at the first refusal knew of its transaction, so the doubt was
	// unfounded. Its next attempt must not meet the same.
	if c.doubted != 0 && sqlite.VerbOf(sqlOf(call)) == sqlite.Rollback {
		t.skimmed.has(c.doubted, true)
	}
	c.shared = c.shared || !stays && c.last.bound && c.last.left != manyRows
	if c.last.left == manyRows {
		c.readsAll = t.readers.has(hostOf(c), true)
	}
	c.turnaround = min(time.Since(c.last.sentAt), maxTurnaround)
	c.calls, c.baton, c.last, c.doubted = c.calls+1, nil, answer{}, 0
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
