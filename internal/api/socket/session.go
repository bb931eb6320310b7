package socket

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// What one socket may hold. A request for more gets an error. Stored SQL has the limits of a
// socket's call at the leader, since one batch may use all of it.
const (
	maxStreams     = 1024
	maxStoredSQL   = 1000
	maxStoredText  = 1 << 20
	maxStoredBytes = database.MaxSocketStore
)

// entrySize is about what an idle stream with its baton, or a stored text apart from its bytes, takes in memory.
const entrySize = 512

// session is the state that a client's messages refer to by id. It belongs to the reader, and so
// changes in the order of the messages, however long their requests wait.
type session struct {
	conn    *conn
	greeted bool
	token   string
	grant   atomic.Pointer[admission.Grant] // as of the last hello; cursors read it too

	streams map[int32]*stream
	cursors map[int32]*cursor // at most one for each stream

	stored      map[int32]*storedSQL
	storedBytes int
}

type storedSQL struct {
	request []byte // a store_sql, which precedes every request that uses the text
	room    admission.Hold
}

func newSession(c *conn) *session {
	s := &session{
		conn: c, stored: map[int32]*storedSQL{},
		streams: map[int32]*stream{}, cursors: map[int32]*cursor{},
	}
	s.grant.Store(new(admission.Grant))
	return s
}

func ok(requestType string) hrana.RawAnswer {
	return hrana.RawAnswer{Response: []byte(`{"type":"` + requestType + `"}`)}
}

func failure(code, format string, args ...any) hrana.RawAnswer {
	return hrana.RawAnswer{Error: hrana.AppendError(nil, code, fmt.Sprintf(format, args...))}
}

func refusal(p *admission.Problem) hrana.RawAnswer { return failure(p.Code, "%s", p.Message) }

// queued is the answer of a handler that has left the answering to a stream.
var queued = hrana.RawAnswer{}

// handle answers a message or queues it on its stream. hold covers the message's frame.
func (s *session) handle(m hrana.Message, frameSize int, hold admission.Hold) error {
	j := &job{Message: m, hold: hold}
	if m.Type == hrana.MsgHello {
		defer j.hold.Release()
		if !s.conn.server.controller.Secure() {
			m.Token = nil // nothing has checked its length, and it would be kept
		}
		return s.hello(string(m.Token))
	}
	if !s.greeted {
		return protocolError("the first message must be a hello")
	}
	if s.reusesID(m) {
		j.hold.Release()
		return protocolError("an id is in use already")
	}
	var err error
	if j.room, err = s.conn.reserve(*s.grant.Load(), s.cost(m, frameSize)); err != nil {
		j.hold.Release()
		return err
	}
	if answer := s.request(j); answer.Response != nil || answer.Error != nil {
		j.hold.Release()
		s.conn.send(answer.Message(m.RequestID), j.room)
	}
	return nil
}

// cost is the most that a request can make the socket hold, apart from a large frame or reply,
// which the controller counts by itself.
func (s *session) cost(m hrana.Message, frameSize int) int {
	const longestEscape = len(`\ufffd`)
	size := entrySize + min(frameSize, admission.Small) + longestEscape*min(len(m.SQL), maxStoredText)
	if m.Request != nil {
		size += admission.Small // its answer
	} else if m.Type == hrana.MsgFetchCursor {
		size += maxQueuedFetch
	}
	for _, id := range m.SQLIDs {
		if text := s.stored[id]; text != nil {
			size += 2 * len(text.request) // kept even if closed, and copied into the call
		}
	}
	return size
}

func (s *session) hello(token string) error {
	c := s.conn
	status := websocket.StatusPolicyViolation
	grant, p := c.server.controller.Authorize(c.database, token)
	switch {
	case c.ws.Subprotocol() == hrana1:
		p = admission.BadRequest.Because(noHrana1)
	case p != nil:
	case !c.server.seat(c):
		status, p = websocket.StatusTryAgainLater, admission.NotApplied.Because(
			"a database can have %d sockets at a node, and fewer at a crowded one; close some, or use HTTP", c.server.o.Share)
	default:
		c.client.Trust(true) // the wait for the leader is not the client's fault
		p = c.server.controller.Confirm(grant)
	}
	if p != nil {
		c.dismiss()
		message := hrana.AppendError([]byte(`{"type":"hello_error","error":`), p.Code, p.Message)
		c.send(append(message, '}'))
		return &violation{status, p.Message}
	}
	s.greeted, s.token = true, token
	s.grant.Store(&grant)
	c.token.Store(&token)
	c.send([]byte(`{"type":"hello_ok"}`))
	return nil
}

func (s *session) reusesID(m hrana.Message) bool {
	return m.Type == hrana.MsgOpenStream && s.streams[m.StreamID] != nil ||
		m.Type == hrana.MsgOpenCursor && s.cursors[m.CursorID] != nil ||
		m.Type == hrana.MsgStoreSQL && s.stored[m.SQLID] != nil
}

func (s *session) request(j *job) hrana.RawAnswer {
	switch j.Type {
	case hrana.MsgOpenStream:
		if len(s.streams) >= maxStreams {
			return failure("TOO_MANY_STREAMS", "a socket can have %d; close some", maxStreams)
		}
		s.streams[j.StreamID] = &stream{conn: s.conn, room: j.keep(entrySize)}
		return ok("open_stream")
	case hrana.MsgCloseStream:
		return s.closeStream(j)
	case hrana.MsgStoreSQL:
		return s.storeSQL(j)
	case hrana.MsgCloseSQL:
		s.closeSQL(j.SQLID)
		return ok("close_sql")
	case hrana.MsgFetchCursor, hrana.MsgCloseCursor:
		return s.onCursor(j)
	default:
		return s.onStream(j)
	}
}

func (s *session) closeStream(j *job) hrana.RawAnswer {
	st := s.streams[j.StreamID]
	if st == nil {
		return ok("close_stream") // its opening was refused
	}
	delete(s.streams, j.StreamID)
	if j.cursor = st.cursor; j.cursor != nil {
		delete(s.cursors, j.cursor.id)
	}
	st.enqueue(j)
	return queued
}

func (s *session) storeSQL(j *job) hrana.RawAnswer {
	if len(s.stored) >= maxStoredSQL || len(j.SQL) > min(maxStoredText, maxStoredBytes-s.storedBytes) {
		return failure("SQL_STORE_TOO_MANY", "a socket can store %d texts of up to %d bytes, and %d in all",
			maxStoredSQL, maxStoredText, maxStoredBytes)
	}
	b := strconv.AppendInt([]byte(`{"type":"store_sql","sql_id":`), int64(j.SQLID), 10)
	b = append(hrana.AppendString(append(b, `,"sql":`...), j.SQL), '}')
	s.stored[j.SQLID] = &storedSQL{b, j.keep(entrySize + len(b))}
	s.storedBytes += len(b)
	return ok("store_sql")
}

func (s *session) closeSQL(id int32) {
	if text := s.stored[id]; text != nil {
		s.storedBytes -= len(text.request)
		text.room.Release()
		delete(s.stored, id)
	}
}

// onStream queues a request that needs the leader.
func (s *session) onStream(j *job) hrana.RawAnswer {
	st := s.streams[j.StreamID]
	if st == nil {
		return failure("STREAM_NOT_FOUND", "stream %d is not open", j.StreamID)
	}
	if st.cursor != nil {
		return failure("CURSOR_OPEN", "close the cursor of stream %d first", j.StreamID)
	}
	// Again for each request, since the token may have expired since the hello.
	j.grant, j.refused = s.conn.server.controller.Authorize(s.conn.database, s.token)
	// The leader gives the error for an id that is not stored, at the step that uses it.
	j.SQLIDs = slices.DeleteFunc(j.SQLIDs, func(id int32) bool { return s.stored[id] == nil })
	for _, id := range j.SQLIDs {
		j.stored = append(j.stored, s.stored[id].request)
	}
	if j.Type == hrana.MsgOpenCursor {
		j.cursor = &cursor{id: j.CursorID, stream: st, standing: s.conn.server.controller.Standing(j.grant, &s.grant)}
		st.cursor, s.cursors[j.CursorID] = j.cursor, j.cursor
	}
	st.enqueue(j)
	return queued
}

// onCursor queues a fetch or a close behind the request that fills the cursor.
func (s *session) onCursor(j *job) hrana.RawAnswer {
	j.cursor = s.cursors[j.CursorID]
	switch {
	case j.cursor == nil && j.Type == hrana.MsgCloseCursor:
		return ok("close_cursor") // its opening was refused
	case j.cursor == nil:
		return failure("CURSOR_NOT_FOUND", "cursor %d is not open", j.CursorID)
	case j.Type == hrana.MsgCloseCursor:
		delete(s.cursors, j.CursorID)
		j.cursor.stream.cursor = nil
	}
	j.cursor.stream.enqueue(j)
	return queued
}

// close rolls back what the client left open. No stream may be running.
func (s *session) close() {
	for _, c := range s.cursors {
		for _, hold := range c.close() {
			hold.Release()
		}
	}
	for id := range s.stored {
		s.closeSQL(id)
	}
	var closing sync.WaitGroup
	for _, st := range s.streams {
		closing.Go(func() { s.conn.panics(st.close) })
	}
	closing.Wait()
}
