package workaround

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"net"
	"net/http"
	"slices"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// The native client goes wrong in two ways.
//
// It decides from a statement's text whether to close its stream, and for a prepared one it does so when
// it prepares it. So it closes streams whose transactions it goes on to use. Only an error in place of
// the answer to that close makes it keep its baton.
//
// And a call that fails on the way changes none of its state: if its COMMIT and ROLLBACK are both lost,
// it puts all later writes into the old transaction. The only trace is that its connection has closed. So
// that ends a transaction, if the connection is the client's own. A mere change of connection proves
// nothing, since its pool makes one in a few of a hundred transactions.

const (
	closeLast = `,{"type":"close"}]}`
	// bindingSign precedes, in a baton, the connection that it was sent on.
	bindingSign = "."
	// The client may close its connection if it leaves rows unread. It has been seen to do so after a small
	// cursor too, but only if it also reads some that are larger than this.
	largeCursor = 3 << 10
	// Unless told to add a header, HAProxy passes the client's bytes on unchanged, and closes the connections
	// of its pool in the middle of sound transactions. Only its health checks give it away, whatever their path.
	healthCheck = " HTTP/1.0"
)

const closesTransaction = "this statement was not run, since the client would close its stream in the " +
	"middle of a transaction. Prepare a statement after BEGIN if it is to run() there, and begin with BEGIN, not SAVEPOINT"

// A directConn comes from a native client, with no proxy that reads HTTP in between.
type directConn struct {
	id    string
	grant admission.Grant
	baton []byte // the last that it has carried, if that is in a transaction and no cursor's
}

// Opened is told of each connection, with its first bytes. Nearly every proxy changes their case or order.
func (t *Tracker) Opened(conn net.Conn, first []byte) {
	head, _, _ := bytes.Cut(first, []byte("\r\n\r\n"))
	request, _, _ := bytes.Cut(head, []byte("\r\n"))
	named := bytes.Index(head, []byte("\r\nx-libsql-client-version: libsql-remote-"))
	if t.haproxies.has(conn, bytes.HasSuffix(request, []byte(healthCheck))) || named < 0 || bytes.Index(head, []byte("\r\nhost: ")) < named {
		return
	}
	c := &directConn{id: t.nodeTag() + rand.Text()}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.direct[conn], t.ids[c.id] = c, true
}

// Closed ends the transaction that waits for a connection's next call. That call may come to another
// node, which could not tell.
func (t *Tracker) Closed(conn net.Conn) {
	t.mu.Lock()
	c := t.direct[conn]
	if c != nil {
		delete(t.direct, conn)
		delete(t.ids, c.id)
	}
	t.mu.Unlock()
	if c != nil && c.baton != nil && !t.o.Draining.Load() { // a node that stops closes sound clients' connections too
		t.o.Controller.Submit(&admission.Exchange{
			Grant: c.grant, Kind: database.PipelineV3, Body: database.HungUp.Sign(closeCall(c.baton)),
		}, func(database.Reply) {})
	}
}

func (t *Tracker) nodeTag() string {
	return base64.RawURLEncoding.EncodeToString([]byte(t.o.Node)) + bindingSign
}

// unbind returns a baton as its leader gave it, with a gap if its connection was to this node and has
// closed. That holds after a restart too, which Closed does not see.
func (t *Tracker) unbind(baton []byte) []byte {
	bare, id, _ := bytes.Cut(baton, []byte(bindingSign))
	t.mu.Lock()
	defer t.mu.Unlock()
	// A call that was refused unread has had its mark put behind the id, which then names no connection.
	if bytes.HasPrefix(id, []byte(t.nodeTag())) && !t.ids[string(id)] {
		return database.MarkGap(bare)
	}
	return bare
}

// bind ties the transaction of a response, if any, to the connection that will carry it.
func (t *Tracker) bind(v Visit, response []byte) []byte {
	cursor := v.Exchange.Kind == database.Cursor
	baton := hrana.BatonOf(response, cursor)
	if v.Conn == nil || cursor && t.largeReaders.has(v.Conn, len(response) > largeCursor) ||
		!database.InTransaction(baton) || !hasOnlyOwnHeaders(v.Request) || t.o.Draining.Load() {
		baton = nil
	}
	t.mu.Lock()
	c := t.direct[v.Conn]
	if c != nil {
		if c.grant, c.baton = v.Exchange.Grant, baton; cursor {
			c.baton = nil // behind a balancer, its large ones may all have gone to other nodes
		}
	}
	t.mu.Unlock()
	if c == nil || baton == nil {
		return response
	}
	return hrana.Redirect(response, cursor, slices.Concat(baton, []byte(bindingSign+c.id)), "")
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

func (t *Tracker) doNative(v Visit) (r admission.Response) {
	x := v.Exchange
	body := x.Body
	baton, rest, _ := cutBaton(body)
	if bytes.Contains(baton, []byte(bindingSign)) {
		baton = t.unbind(baton)
		body = withBaton(baton, rest)
	}
	// Its statements come as a batch, get_autocommit, and perhaps close.
	if work, closes := bytes.CutSuffix(body, []byte(`,{"type":"get_autocommit"}`+closeLast)); closes {
		r = t.doClosing(x, baton, body, work)
		if r.Problem == nil {
			r.Body = leaveWithStream(r.Body)
		}
	} else {
		r = t.send(x, database.Native, body)
	}
	if r.Problem == nil {
		r.Body = t.bind(v, r.Body)
	}
	return r
}

// doClosing keeps the stream open if the client would go on with its transaction. work is the call up to
// the end of its batch.
func (t *Tracker) doClosing(x *admission.Exchange, baton, body, work []byte) admission.Response {
	intent, inTransaction := intentOf(x.Kind, body), database.InTransaction(baton)
	switch {
	case inTransaction && !intent.MayEnd, !inTransaction && intent.After.Open():
		return t.o.Controller.AnswerUnsent(x, failAndStay(baton, database.ErrBeginsInVain.Code, closesTransaction))
	case !inTransaction || intent.NeedsNoTransaction():
		return t.send(x, database.Native, body)
	}
	// A COMMIT that fails on a deferred foreign key, for one, leaves its transaction open.
	r := t.send(x, database.Native, slices.Concat(work, []byte(`,{"type":"get_autocommit"}]}`)))
	if r.Problem != nil {
		return r
	}
	baton = hrana.BatonOf(r.Body, false)
	if !database.TransactionGoesOn(baton) {
		r.Body = hrana.Extend(r.Body, nil, func(w *hrana.Writer) { w.OK(hrana.Close) })
		return r
	}
	cause := firstError(r.Body)
	r.Body = hrana.Extend(r.Body, baton, func(w *hrana.Writer) { w.Fail(cause.Code, cause.Message) })
	return r
}

// leaveWithStream has a response say that no transaction is open, if it closes its stream. The client asks
// before the close, which rolls back a script that failed ahead of its COMMIT, and goes by that answer later.
func leaveWithStream(response []byte) []byte {
	const open, closed = `"is_autocommit":false`, `"is_autocommit":true`
	at := bytes.LastIndex(response, []byte(open))
	if at < 0 || hrana.BatonOf(response, false) != nil {
		return response
	}
	return slices.Replace(response, at, at+len(open), []byte(closed)...)
}

func failAndStay(baton []byte, code, message string) []byte {
	var w hrana.Writer
	w.Reset(nil, false)
	for range 3 {
		w.Fail(code, message)
	}
	return w.Finish(baton)
}

// firstError returns why a batch has left its transaction open.
func firstError(response []byte) *hrana.Error {
	if parsed, err := hrana.ParseResponse(response); err == nil && len(parsed.Answers) > 0 {
		for _, e := range append(parsed.Answers[0].StepErrors, parsed.Answers[0].Err) {
			if e != nil {
				return e
			}
		}
	}
	return &hrana.Error{Code: database.ErrBeginsInVain.Code,
		Message: "the statement has run, but the transaction is still open; send COMMIT or ROLLBACK"}
}
