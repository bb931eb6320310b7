package hrana

import (
	"errors"
	"fmt"
	"strconv"
)

// Statement is SQL with positional arguments, as Flotilla itself sends it. An argument is nil, a
// bool, an int, int64, uint32 or uint64 (stored as its bits), a float64, a string or a []byte.
type Statement struct {
	SQL  string
	Args []any
	// NoRows leaves its rows out of the response, so that none is too large, or cannot be carried.
	NoRows bool
}

// SQL makes a Statement.
func SQL(sql string, args ...any) Statement { return Statement{SQL: sql, Args: args} }

// Steps builds a call that opens a stream, runs the statements in order until one fails, and
// closes the stream. Each commits by itself. ParseSteps reads the response.
func Steps(stmts ...Statement) []byte { return LastSteps("", stmts...) }

// FirstSteps is Steps for a call that leaves its stream open.
func FirstSteps(stmts ...Statement) []byte {
	return append(appendBatch([]byte(`{"requests":[`), stmts), "]}"...)
}

// LastSteps is Steps on the stream of a baton, unless that is empty.
func LastSteps(baton string, stmts ...Statement) []byte {
	b := []byte("{")
	if baton != "" {
		b = append(AppendString(append(b, `"baton":`...), baton), ',')
	}
	return append(appendBatch(append(b, `"requests":[`...), stmts), `,{"type":"close"}]}`...)
}

func appendBatch(b []byte, stmts []Statement) []byte {
	b = append(b, `{"type":"batch","batch":{"steps":[`...)
	for i, stmt := range stmts {
		b = append(separate(b), '{')
		if i > 0 {
			b = fmt.Appendf(b, `"condition":{"type":"ok","step":%d},`, i-1)
		}
		b = AppendString(append(b, `"stmt":{"sql":`...), stmt.SQL)
		if stmt.NoRows {
			b = append(b, `,"want_rows":false`...)
		}
		b = append(b, `,"args":[`...)
		for _, arg := range stmt.Args {
			b = AppendValue(separate(b), ValueOf(arg))
		}
		b = append(b, "]}}"...)
	}
	return append(b, "]}}"...)
}

// ValueOf panics for a type that SQLite lacks.
func ValueOf(arg any) Value {
	switch v := arg.(type) {
	case nil:
		return Value{}
	case bool:
		if v {
			return ValueOf(1)
		}
		return ValueOf(0)
	case int:
		return ValueOf(int64(v))
	case uint32:
		return ValueOf(int64(v))
	case uint64:
		return ValueOf(int64(v))
	case int64:
		return Value{Type: Integer, Int: v}
	case float64:
		return Value{Type: Float, Float: v}
	case string:
		return Value{Type: Text, Bytes: []byte(v)}
	case []byte:
		return Value{Type: Blob, Bytes: v}
	default:
		panic(fmt.Sprintf("hrana: unsupported argument type %T", arg))
	}
}

// Result is what a statement returned.
type Result struct {
	Cols            []Col
	Rows            [][]Value
	RawRows         []byte // their JSON, in place of Rows, from ParseAroundRows
	AffectedRows    int64
	RowsWritten     int64 // with those of triggers
	LastInsertRowID int64
}

// Text returns the content of a Text or Blob value, and "" for any other.
func (v Value) Text() string { return string(v.Bytes) }

// Response is a decoded response to a pipeline call. It points into the body.
type Response struct {
	Baton   string
	Answers []Answer // one for each request
}

// Answer is the answer to one request.
type Answer struct {
	Err          *Error
	Result       *Result   // of Execute
	StepResults  []*Result // of Batch; nil for a step that failed or was skipped
	StepErrors   []*Error  // of Batch; nil for a step that succeeded or was skipped
	IsAutocommit bool      // of GetAutocommit
}

// ParseSteps reads the response to Steps: a result for each statement, or the first *Error.
func ParseSteps(body []byte) ([]Result, error) {
	response, err := ParseResponse(body)
	if err != nil {
		return nil, err
	}
	if len(response.Answers) == 0 {
		return nil, errors.New("hrana: the response has no results")
	}
	batch := response.Answers[0]
	if batch.Err != nil {
		return nil, batch.Err
	}
	for _, err := range batch.StepErrors {
		if err != nil {
			return nil, err
		}
	}
	results := make([]Result, len(batch.StepResults))
	for i, result := range batch.StepResults {
		if result == nil {
			return nil, fmt.Errorf("hrana: step %d has neither a result nor an error", i)
		}
		results[i] = *result
	}
	return results, nil
}

// ParseResponse reads the response to any pipeline call.
func ParseResponse(body []byte) (Response, error) { return parseResponse(body, false) }

// ParseResponseAroundRows is ParseResponse, but leaves the rows as JSON for a [RowReader].
func ParseResponseAroundRows(body []byte) (Response, error) { return parseResponse(body, true) }

func parseResponse(body []byte, rawRows bool) (Response, error) {
	var r Response
	p := responseParser{rawRows: rawRows}
	p.reset(body)
	for key := range p.s.fields {
		switch string(key) {
		case "baton":
			r.Baton = string(p.s.string())
		case "results":
			for range p.s.elements {
				r.Answers = append(r.Answers, p.answer())
			}
		default:
			p.s.skip()
		}
	}
	if err := p.s.finish(); err != nil {
		return Response{}, fmt.Errorf("hrana: reading a response: %w", err)
	}
	return r, nil
}

// responseParser borrows a Pipeline's scanner and its decoding of values.
type responseParser struct {
	Pipeline
	rawRows bool
}

func (p *responseParser) answer() (a Answer) {
	for key := range p.s.fields {
		switch string(key) {
		case "error":
			a.Err = p.error()
		case "response":
			p.response(&a)
		default:
			p.s.skip()
		}
	}
	return a
}

func (p *responseParser) response(a *Answer) {
	for key := range p.s.fields {
		switch string(key) {
		case "is_autocommit":
			a.IsAutocommit = p.s.bool()
		case "result":
			p.result(a)
		default:
			p.s.skip()
		}
	}
}

// result reads the result of an Execute or of a Batch, which have no field in common.
func (p *responseParser) result(a *Answer) {
	var single Result
	for key := range p.s.fields {
		switch string(key) {
		case "step_results":
			for range p.s.elements {
				a.StepResults = append(a.StepResults, p.stepResult())
			}
		case "step_errors":
			for range p.s.elements {
				a.StepErrors = append(a.StepErrors, p.error())
			}
		default:
			a.Result = &single
			p.resultField(&single, key)
		}
	}
}

func (p *responseParser) stepResult() *Result {
	if p.s.null() {
		return nil
	}
	r := new(Result)
	for key := range p.s.fields {
		p.resultField(r, key)
	}
	return r
}

func (p *responseParser) resultField(r *Result, key []byte) {
	switch string(key) {
	case "cols":
		for range p.s.elements {
			name, declType := p.pair("name", "decltype")
			r.Cols = append(r.Cols, Col{name, declType})
		}
	case "rows":
		if p.rawRows {
			r.RawRows = p.s.raw()
			return
		}
		for range p.s.elements {
			start := len(p.args)
			for range p.s.elements {
				p.appendValue()
			}
			r.Rows = append(r.Rows, p.args[start:len(p.args):len(p.args)])
		}
	case "affected_row_count":
		r.AffectedRows = p.integer(p.s.raw())
	case "rows_written":
		r.RowsWritten = p.integer(p.s.raw())
	case "last_insert_rowid":
		r.LastInsertRowID = p.integer(p.s.string())
	default:
		p.s.skip()
	}
}

func (p *responseParser) integer(text []byte) int64 {
	n, err := strconv.ParseInt(string(text), 10, 64)
	p.s.check(err, "a 64-bit integer")
	return n
}

func (p *responseParser) error() *Error {
	if p.s.null() {
		return nil
	}
	e := new(Error)
	for key := range p.s.fields {
		switch string(key) {
		case "code":
			e.Code = string(p.s.string())
		case "message":
			e.Message = string(p.s.string())
		case "not_undone":
			e.NotUndone = p.s.bool()
		default:
			p.s.skip()
		}
	}
	return e
}

// pair reads two string fields of an object.
func (p *responseParser) pair(keyA, keyB string) (a, b string) {
	for key := range p.s.fields {
		switch string(key) {
		case keyA:
			a = string(p.s.string())
		case keyB:
			b = string(p.s.string())
		default:
			p.s.skip()
		}
	}
	return a, b
}
