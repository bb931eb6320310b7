package hrana

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"
)

// MessageType says what a client's WebSocket message is: a hello, or a request of some type.
type MessageType uint8

// The types of message.
const (
	MsgHello MessageType = iota + 1
	MsgOpenStream
	MsgCloseStream
	MsgStoreSQL
	MsgCloseSQL
	MsgOpenCursor
	MsgFetchCursor
	MsgCloseCursor
	MsgOnStream // execute, batch, sequence, describe or get_autocommit
)

// Message is a client's WebSocket message. Its byte slices point into the frame.
type Message struct {
	Type      MessageType
	Token     []byte // of MsgHello
	RequestID int32
	StreamID  int32
	CursorID  int32
	MaxCount  uint32 // of MsgFetchCursor
	SQLID     int32  // of MsgStoreSQL and MsgCloseSQL
	SQL       []byte // of MsgStoreSQL

	// Request is, for MsgOnStream and MsgOpenCursor, the JSON of a valid pipeline request that
	// does the same work. It refers to the stored SQL in SQLIDs, each listed once.
	Request []byte
	SQLIDs  []int32
}

// maxMessageDepth leaves room for the deepest condition. Skipping a value takes stack for each of
// its levels, and each socket has a stack of its own.
const maxMessageDepth = 2*maxCondDepth + 32

// nestsDeeper reports whether JSON has more than limit levels.
func nestsDeeper(text []byte, limit int) bool {
	if bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) <= limit {
		return false
	}
	depth, quoted := 0, false
	for i := 0; i < len(text) && depth <= limit; i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
	}
	return depth > limit
}

// DecodeMessage reads a WebSocket message, using p as scratch space.
func (p *Pipeline) DecodeMessage(frame []byte) (Message, error) {
	var m Message
	var name, request []byte
	hasID := false
	if nestsDeeper(frame, maxMessageDepth) {
		return m, fmt.Errorf("a message can nest at most %d deep", maxMessageDepth)
	}
	if !utf8.Valid(frame) {
		return m, ErrNotUnicode
	}
	p.reset(frame)
	defer p.Release()
	for key := range p.s.fields {
		switch string(key) {
		case "type":
			name = p.s.string()
		case "jwt":
			m.Token = p.s.string()
		case "request_id":
			hasID, m.RequestID = true, p.s.int32()
		case "request":
			request = p.s.raw()
		default:
			p.s.skip()
		}
	}
	if err := p.s.finish(); err != nil {
		return m, err
	}
	switch string(name) {
	case "hello":
		m.Type = MsgHello
	case "request":
		p.s.reset(request)
		p.require(hasID && request != nil, `a request needs "request_id" and "request"`)
		p.socketRequest(&m, request)
	default:
		p.s.failf("unknown message type %.32q", name)
	}
	return m, p.s.err
}

func (p *Pipeline) socketRequest(m *Message, request []byte) {
	var name, batch []byte
	var hasStream, hasCursor, hasSQLID bool
	for key := range p.s.fields {
		switch string(key) {
		case "type":
			name = p.s.string()
		case "stream_id":
			hasStream, m.StreamID = true, p.s.int32()
		case "cursor_id":
			hasCursor, m.CursorID = true, p.s.int32()
		case "sql_id":
			hasSQLID, m.SQLID = true, p.s.int32()
		case "max_count":
			m.MaxCount = p.s.uint32()
		case "sql":
			m.SQL = p.s.string()
		case "batch":
			batch = p.s.raw()
		default:
			p.s.skip()
		}
	}
	complete := hasStream
	switch string(name) {
	case "open_stream":
		m.Type = MsgOpenStream
	case "close_stream":
		m.Type = MsgCloseStream
	case "store_sql":
		m.Type, complete = MsgStoreSQL, hasSQLID && m.SQL != nil
		p.require(utf8.Valid(m.SQL), ErrNotUnicode.Error())
	case "close_sql":
		m.Type, complete = MsgCloseSQL, hasSQLID
	case "fetch_cursor":
		m.Type, complete = MsgFetchCursor, hasCursor
	case "close_cursor":
		m.Type, complete = MsgCloseCursor, hasCursor
	case "open_cursor":
		m.Type, complete = MsgOpenCursor, hasStream && hasCursor && batch != nil
		m.Request = slices.Concat([]byte(`{"type":"batch","batch":`), batch, []byte("}"))
	case "execute", "batch", "sequence", "describe", "get_autocommit":
		m.Type, m.Request = MsgOnStream, request // a pipeline ignores "stream_id"
	default:
		p.s.failf("unknown request type %.32q", name)
	}
	p.require(complete, "a request lacks a field that its type needs")
	if m.Request != nil && p.s.err == nil {
		var r Request
		p.s.reset(m.Request)
		p.request(&r)
		m.SQLIDs = r.storedSQL()
	}
}

func (r *Request) storedSQL() (ids []int32) {
	switch r.Type {
	case Batch:
		for i := range r.Steps {
			if stmt := &r.Steps[i].Stmt; stmt.SQL == nil {
				ids = append(ids, stmt.SQLID)
			}
		}
		slices.Sort(ids)
	case Execute, Sequence, Describe:
		if r.Stmt.SQL == nil {
			ids = append(ids, r.Stmt.SQLID)
		}
	}
	return slices.Compact(ids)
}

// RawAnswer is the answer to one request, left as JSON: exactly one of a response and an Error.
// Both look the same in a pipeline and on a WebSocket.
type RawAnswer struct{ Response, Error []byte }

// SplitResponse takes the response to a pipeline call apart. The results point into the body.
func SplitResponse(body []byte) (baton []byte, answers []RawAnswer, err error) {
	var s scanner
	s.reset(body)
	for key := range s.fields {
		switch string(key) {
		case "baton":
			baton = s.string()
		case "results":
			for range s.elements {
				answers = append(answers, s.rawAnswer())
			}
		default:
			s.skip()
		}
	}
	return baton, answers, s.finish()
}

func (s *scanner) rawAnswer() (a RawAnswer) {
	for key := range s.fields {
		switch string(key) {
		case "response":
			a.Response = s.raw()
		case "error":
			a.Error = s.raw()
		default:
			s.skip()
		}
	}
	return a
}

// Parse decodes the answer.
func (raw RawAnswer) Parse() (Answer, error) { return raw.parse(false) }

// ParseAroundRows is Parse, but leaves rows as JSON. Decoded, they can take thirty times as much.
func (raw RawAnswer) ParseAroundRows() (Answer, error) { return raw.parse(true) }

func (raw RawAnswer) parse(rawRows bool) (a Answer, err error) {
	p := responseParser{rawRows: rawRows}
	if raw.Error != nil {
		p.reset(raw.Error)
		a.Err = p.error()
	} else {
		p.reset(raw.Response)
		p.response(&a)
	}
	return a, p.s.finish()
}

// Message returns the WebSocket message that gives the answer to a request.
func (raw RawAnswer) Message(requestID int32) []byte {
	head, field, content := `{"type":"response_ok","request_id":`, `,"response":`, raw.Response
	if raw.Error != nil {
		head, field, content = `{"type":"response_error","request_id":`, `,"error":`, raw.Error
	}
	b := append(make([]byte, 0, 64+len(content)), head...)
	b = append(strconv.AppendInt(b, int64(requestID), 10), field...)
	return append(append(b, content...), '}')
}
