package hrana

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strconv"
	"unicode/utf8"
)

const (
	// MaxStatements bounds the requests and steps of one call together. Decoded, each takes ten
	// times the room of its shortest JSON.
	MaxStatements = 200_000

	maxCondDepth = 32

	// maxKeptBody is the largest call whose arenas are kept for the next one.
	maxKeptBody = 64 << 10
)

// Pipeline is a decoded call. Its slices point into the body and into memory that the next Decode
// uses again, and must not be changed. The zero value is ready for use.
type Pipeline struct {
	Baton    []byte // nil opens a new stream
	Requests []Request
	// Room, if set, is asked for so many more bytes as a large call is decoded. See room.go.
	Room func(bytes int64) bool
	// Memo is nil unless the call has a known shape. The caller may keep there what holds for all calls
	// that differ from this one only in their arguments and in the text of their baton.
	Memo *any

	// An arena that grows leaves earlier slices pointing at its old array, which stays valid. Those
	// would come to four times the last, so in a large call batches, conditions and blobs share none.
	requests []Request
	steps    []Step
	terms    []term
	args     []Value
	named    []NamedArg
	blobs    []byte
	baton    Value

	earlierSteps int // in other arrays than steps
	covered      int // by Room

	s        scanner
	bodySize int
	shapes   shapes
	learning *shape // set if this Pipeline is part of that shape
}

// Decode reads the body of a pipeline call. Its errors quote no SQL and no argument.
func (p *Pipeline) Decode(body []byte) error {
	if p.decodeKnown(body) {
		return nil
	}
	if !utf8.Valid(body) {
		p.reset(nil)
		return ErrNotUnicode
	}
	err := p.decodeUnknown(body)
	if err == nil {
		p.learn(body)
	}
	return err
}

func (p *Pipeline) decodeUnknown(body []byte) error {
	p.reset(body)
	found := false
	for key := range p.s.fields {
		switch string(key) {
		case "baton":
			p.require(p.Baton == nil, "a pipeline has two batons")
			p.set(&p.baton, Text, p.s.raw())
			p.Baton = p.baton.Bytes
		case "requests":
			found, p.requests = true, p.requests[:0]
			for range p.s.elements {
				p.requests = append(p.requests, Request{})
				p.request(&p.requests[len(p.requests)-1])
			}
		default:
			p.s.skip()
		}
	}
	p.Requests = p.requests
	p.require(found, `a pipeline needs "requests"`)
	return p.s.finish()
}

// DecodeCursor reads the body of a cursor call, as a pipeline of one Batch request.
func (p *Pipeline) DecodeCursor(body []byte) error {
	if p.reset(body); !utf8.Valid(body) {
		return ErrNotUnicode
	}
	for key := range p.s.fields {
		switch string(key) {
		case "baton":
			p.Baton = p.s.string()
		case "batch":
			p.requests = append(p.requests[:0], Request{Type: Batch, Steps: p.batch()})
		default:
			p.s.skip()
		}
	}
	p.Requests = p.requests
	p.require(len(p.requests) == 1, `a cursor needs a "batch"`)
	return p.s.finish()
}

// Closes reports whether the call closes its stream.
func (p *Pipeline) Closes() bool {
	for i := range p.Requests {
		if p.Requests[i].Type == Close {
			return true
		}
	}
	return false
}

// Release lets go of a large call, so that an idle Pipeline holds little memory.
func (p *Pipeline) Release() {
	if p.large() {
		*p = Pipeline{Room: p.Room, shapes: p.shapes}
	}
}

func (p *Pipeline) reset(body []byte) {
	p.Release()
	p.Baton, p.Requests, p.Memo, p.requests = nil, nil, nil, p.requests[:0]
	p.steps, p.terms, p.blobs = p.steps[:0], p.terms[:0], p.blobs[:0]
	p.args, p.named = p.args[:0], p.named[:0]
	p.bodySize = len(body)
	p.s.reset(body)
}

func (p *Pipeline) require(ok bool, message string) {
	if !ok && p.s.err == nil {
		p.s.err = errors.New(message)
	}
}

func (p *Pipeline) count() {
	if len(p.requests)+p.earlierSteps+len(p.steps) > MaxStatements {
		p.s.failf("a call can have at most %d requests and steps", MaxStatements)
	}
	p.cover()
}

func (p *Pipeline) request(r *Request) {
	p.count()
	var name, sql []byte
	var id int32
	var hasID, hasStmt, hasBatch bool
	for key := range p.s.fields {
		switch string(key) {
		case "type":
			name = p.s.string()
		case "stmt":
			hasStmt = true
			p.stmt(&r.Stmt)
		case "batch":
			hasBatch, r.Steps = true, p.batch()
		case "sql":
			sql = p.s.string()
		case "sql_id":
			hasID, id = true, p.s.int32()
		default:
			p.s.skip()
		}
	}
	switch r.Type = requestType(name); r.Type {
	case Close, GetAutocommit:
	case Execute:
		p.require(hasStmt, `"execute" needs a "stmt"`)
	case Batch:
		p.require(hasBatch, `"batch" needs a "batch"`)
	case Sequence, Describe:
		p.require((sql != nil) != hasID, oneSQL)
		r.Stmt = Stmt{SQL: sql, SQLID: id}
	case StoreSQL:
		p.require(sql != nil && hasID, `"store_sql" needs "sql" and "sql_id"`)
		r.Stmt = Stmt{SQL: sql, SQLID: id}
	case CloseSQL:
		p.require(hasID, `"close_sql" needs "sql_id"`)
		r.Stmt = Stmt{SQLID: id}
	default:
		p.s.failf("unknown request type %.32q", name)
	}
}

const oneSQL = `exactly one of "sql" and "sql_id" must be given`

func requestType(name []byte) RequestType {
	for t, known := range requestNames {
		if string(name) == known {
			return RequestType(t)
		}
	}
	return 0
}

func (p *Pipeline) batch() (steps []Step) {
	for key := range p.s.fields {
		if string(key) != "steps" {
			p.s.skip()
			continue
		}
		if p.large() {
			p.earlierSteps, p.steps = p.earlierSteps+len(p.steps), nil
		}
		start := len(p.steps)
		for range p.s.elements {
			p.steps = append(p.steps, Step{})
			p.step(&p.steps[len(p.steps)-1])
		}
		steps = p.steps[start:]
	}
	return steps
}

func (p *Pipeline) step(step *Step) {
	p.count()
	hasStmt := false
	for key := range p.s.fields {
		switch string(key) {
		case "stmt":
			hasStmt = true
			p.stmt(&step.Stmt)
		case "condition":
			if p.large() {
				p.terms = nil
			}
			start := len(p.terms)
			p.cond(1)
			step.Cond = p.terms[start:]
		default:
			p.s.skip()
		}
	}
	p.require(hasStmt, `a step needs a "stmt"`)
}

// cond appends one expression to p.terms: its operands, then its own term.
func (p *Pipeline) cond(depth int) {
	if depth > maxCondDepth {
		p.s.failf("conditions can nest at most %d deep", maxCondDepth)
		return
	}
	var name []byte
	var step, operands uint32
	hasStep := false
	for key := range p.s.fields {
		switch string(key) {
		case "type":
			name = p.s.string()
		case "step":
			hasStep, step = true, p.s.uint32()
		case "cond":
			operands++
			p.cond(depth + 1)
		case "conds":
			for range p.s.elements {
				operands++
				p.cond(depth + 1)
			}
		default:
			p.s.skip()
		}
	}
	t, valid := term{n: operands}, true
	switch string(name) {
	case "ok":
		t, valid = term{opOK, step}, hasStep && operands == 0
	case "error":
		t, valid = term{opError, step}, hasStep && operands == 0
	case "is_autocommit":
		t.op, valid = opAutocommit, operands == 0
	case "not":
		t.op, valid = opNot, operands == 1
	case "and":
		t.op = opAnd
	case "or":
		t.op = opOr
	default:
		p.s.failf("unknown condition type %.32q", name)
	}
	p.require(valid, "a condition has the wrong operands for its type")
	p.terms = append(p.terms, t)
}

func (p *Pipeline) readStmt(stmt *Stmt) {
	*stmt = Stmt{WantRows: true}
	hasID, mostArgs, mostNamed := false, len(p.args)+MaxArgs, len(p.named)+MaxArgs
	for key := range p.s.fields {
		switch string(key) {
		case "sql":
			stmt.SQL = p.s.string()
		case "sql_id":
			hasID, stmt.SQLID = true, p.s.int32()
		case "want_rows":
			stmt.WantRows = p.s.bool()
		case "args":
			start := len(p.args)
			for range p.s.elements {
				if p.appendValue(); len(p.args) > mostArgs {
					p.args, stmt.TooManyArgs = p.args[:mostArgs], true
				}
			}
			stmt.Args = p.args[start:]
		case "named_args":
			start := len(p.named)
			for range p.s.elements {
				p.named = append(p.named, NamedArg{})
				if p.namedArg(&p.named[len(p.named)-1]); len(p.named) > mostNamed {
					p.named, stmt.TooManyArgs = p.named[:mostNamed], true
				}
			}
			stmt.NamedArgs = p.named[start:]
		default:
			p.s.skip()
		}
	}
	p.require((stmt.SQL != nil) != hasID, oneSQL)
}

func (p *Pipeline) namedArg(arg *NamedArg) {
	hasValue := false
	for key := range p.s.fields {
		switch string(key) {
		case "name":
			arg.Name = p.s.string()
		case "value":
			p.require(!hasValue, `a named argument has two values`)
			hasValue = true
			p.value(&arg.Value)
		default:
			p.s.skip()
		}
	}
	p.require(arg.Name != nil && hasValue, `a named argument needs "name" and "value"`)
}

// appendValue reads a value into the arena.
func (p *Pipeline) appendValue() {
	p.args = append(p.args, Value{})
	p.value(&p.args[len(p.args)-1])
}

func (p *Pipeline) value(v *Value) {
	var name, token, encoded []byte
	for key := range p.s.fields {
		switch string(key) {
		case "type":
			name = p.s.string()
		case "value":
			token = p.s.raw()
		case "base64":
			encoded = p.s.raw()
		default:
			p.s.skip()
		}
	}
	switch string(name) {
	case "null":
	case "integer":
		p.set(v, Integer, token)
	case "float":
		p.set(v, Float, token)
	case "text":
		p.set(v, Text, token)
	case "blob":
		p.set(v, Blob, encoded)
	default:
		p.s.failf("unknown value type %.32q", name)
	}
}

// set reads one of the parts in which calls of the same shape differ.
func (p *Pipeline) set(v *Value, t ValueType, token []byte) {
	if *v = p.scalar(t, token); p.learning != nil {
		p.learning.cut(token, v)
	}
}

// scalar converts a JSON token, which is nil if it was missing.
func (p *Pipeline) scalar(t ValueType, token []byte) Value {
	text, isString := unquote(token)
	v := Value{Type: t}
	var err error
	switch t {
	case Integer:
		// A bare number is not in the specification, but it is what people type by hand.
		v.Int, err = strconv.ParseInt(string(text), 10, 64)
		p.require(err == nil, "an integer value must be a 64-bit decimal in a string")
	case Float:
		if n, size := wholeNumber(token); size > 0 && size == len(token) { // JavaScript's clients send all numbers as floats
			v.Float = float64(n)
			break
		}
		// Out of range is how JSON spells infinity.
		v.Float, err = strconv.ParseFloat(string(token), 64)
		p.require(err == nil || errors.Is(err, strconv.ErrRange), "a float value must be a number")
	case Text:
		v.Bytes = text
		p.require(isString, "a text value or a baton must be a string")
	case Blob:
		v.Bytes, err = p.blob(text)
		p.require(isString && err == nil, `a blob value needs a valid "base64"`)
	}
	return v
}

// wholeNumber reads the integer with which a text begins, and returns its size. That is zero unless a float holds it
// exactly, and it has no zero first: that may be malformed, or have a sign that would be lost.
func wholeNumber(text []byte) (n int64, size int) {
	const maxDigits = 15
	first, sign := 0, int64(1)
	if len(text) > 0 && text[0] == '-' {
		first, sign = 1, -1
	}
	for size = first; size < len(text) && text[size]-'0' <= 9; size++ {
		n = 10*n + int64(text[size]-'0')
	}
	if size == first || size-first > maxDigits || text[first] == '0' {
		return 0, 0
	}
	return sign * n, size
}

// HadHalfAPair reports whether a decoded text had half of a surrogate pair. All others are UTF-8.
func HadHalfAPair(text []byte) bool { return len(text) == 1 && text[0] == notUnicode }

// blob decodes base64, which some clients pad and some do not.
func (p *Pipeline) blob(encoded []byte) (blob []byte, err error) {
	if p.large() {
		p.blobs = nil
	}
	start := len(p.blobs)
	p.blobs, err = base64.RawStdEncoding.AppendDecode(p.blobs, bytes.TrimRight(encoded, "="))
	if len(p.blobs) == start {
		return []byte{}, err
	}
	return p.blobs[start:], err
}
