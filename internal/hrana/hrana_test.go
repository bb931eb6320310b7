package hrana

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"
)

// What @libsql/client sends for a batch in write mode.
const stockBatch = `{"requests":[
{"type":"store_sql","sql_id":0,"sql":"INSERT INTO t VALUES(?,?,?,?)"},
{"type":"batch","batch":{"steps":[
{"stmt":{"sql":"BEGIN IMMEDIATE","args":[],"named_args":[],"want_rows":false}},
{"condition":{"type":"ok","step":0},"stmt":{"sql_id":0,"args":[{"type":"float","value":1},
{"type":"integer","value":"-42"},{"type":"text","value":"rent"},{"type":"blob","base64":"AQI="}],
"named_args":[{"name":"a","value":{"type":"null"}}],"want_rows":true}},
{"condition":{"type":"ok","step":1},"stmt":{"sql":"COMMIT","args":[],"named_args":[]}},
{"condition":{"type":"not","cond":{"type":"ok","step":2}},"stmt":{"sql":"ROLLBACK"}}]}},
{"type":"close"}]}`

func TestDecodeStockBatch(t *testing.T) {
	var p Pipeline
	if err := p.Decode([]byte(stockBatch)); err != nil {
		t.Fatal(err)
	}
	if len(p.Requests) != 3 || p.Baton != nil || !p.Closes() {
		t.Fatalf("decoded %+v", p.Requests)
	}
	want := Stmt{
		WantRows: true,
		Args: []Value{
			{Type: Float, Float: 1}, {Type: Integer, Int: -42},
			{Type: Text, Bytes: []byte("rent")}, {Type: Blob, Bytes: []byte{1, 2}},
		},
		NamedArgs: []NamedArg{{Name: []byte("a")}},
	}
	if got := p.Requests[1].Steps[1].Stmt; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestWarmCodecDoesNotAllocate(t *testing.T) {
	var p Pipeline
	var w Writer
	body, buf := []byte(stockBatch), make([]byte, 0, 4096)
	for range learnEvery {
		_ = p.Decode(body)
	}
	allocs := testing.AllocsPerRun(100, func() {
		if err := p.Decode(body); err != nil {
			t.Fatal(err)
		}
		w.Reset(buf, false)
		writeBatch(&w)
		w.Finish(nil)
	})
	if allocs != 0 {
		t.Fatalf("%v allocations per call", allocs)
	}
}

func withCond(cond string) string {
	return `{"batch":{"steps":[{"stmt":{"sql":""},"condition":` + cond + `}]}}`
}

func TestConditions(t *testing.T) {
	const yes, no = `{"type":"ok","step":0}`, `{"step":0,"type":"error"}`
	for cond, want := range map[string]bool{
		`null`: true, yes: true, no: false,
		`{"type":"error","step":1}`:         true,
		`{"type":"ok","step":2}`:            false,
		`{"type":"ok","step":9}`:            false,
		`{"type":"is_autocommit"}`:          true,
		`{"type":"and","conds":[]}`:         true,
		`{"type":"or","conds":[]}`:          false,
		`{"cond":` + yes + `,"type":"not"}`: false,

		`{"type":"and","conds":[` + no + `,{"type":"or","conds":[` + yes + `]}]}`: false,
		`{"type":"or","conds":[{"type":"not","cond":` + no + `},` + no + `]}`:     true,
	} {
		var p Pipeline
		if err := p.DecodeCursor([]byte(withCond(cond))); err != nil {
			t.Fatalf("%s: %v", cond, err)
		}
		got := p.Requests[0].Steps[0].Cond.Holds([]Outcome{Succeeded, Failed, Skipped}, true)
		if got != want {
			t.Errorf("%s = %v", cond, got)
		}
	}
}

func TestDecodeRefuses(t *testing.T) {
	request := func(r string) string { return `{"requests":[` + r + `]}` }
	arg := func(v string) string {
		return request(`{"type":"execute","stmt":{"sql":"","args":[` + v + `]}}`)
	}
	deep := strings.Repeat(`{"type":"not","cond":`, 99) + `{"type":"is_autocommit"}` +
		strings.Repeat("}", 99)
	for _, body := range []string{
		``, `[]`, `{}`, `{"requests":[]}{}`, `{"requests":[`, request(`{}`), request(`null`),
		request(`{"type":"execute"}`),
		request(`{"type":"execute","stmt":{}}`),
		request(`{"type":"sequence","sql":"","sql_id":1}`),
		request(`{"type":"batch",` + withCond(deep)[1:]),
		request(`{"type":"batch",` + withCond(`{"type":"not"}`)[1:]),
		request(strings.Repeat(`{"type":"close"},`, MaxStatements) + `{"type":"close"}`),
		`{"x":` + strings.Repeat("[", 1<<20),
		arg(`{"type":"integer","value":"9223372036854775808"}`),
		arg(`{"type":"float","value":"1"}`),
		arg(`{"type":"text","value":1}`),
		arg(`{"type":"blob","base64":"!"}`),
	} {
		var p Pipeline
		if err := p.Decode([]byte(body)); err == nil || len(err.Error()) > 100 {
			t.Errorf("%.80s: %v", body, err)
		}
	}
}

var oneCol = AppendCols(nil, []Col{{Name: "n"}})

// writeBatch writes a step that succeeds, one that fails inside a row, and one that is skipped.
func writeBatch(w *Writer) {
	w.Begin(Batch)
	w.BeginStmt(oneCol)
	for i := range int64(2) {
		w.BeginRow()
		w.Value(Value{Type: Integer, Int: i})
		w.EndRow()
	}
	w.EndStmt(1, 7)
	w.BeginStmt(nil)
	w.BeginRow()
	w.FailStmt("SQLITE_FULL", "no room")
	w.SkipStmt()
	w.End()
}

func TestWritePipeline(t *testing.T) {
	var w Writer
	w.Reset(nil, false)
	w.Begin(Execute)
	w.BeginStmt(nil)
	w.FailStmt("A", "A: first")
	w.End()
	writeBatch(&w)
	w.Autocommit(true)
	w.Describe(Description{Params: []string{"", ":a"}})
	w.Begin(Execute)
	w.BeginStmt(nil)
	w.EndStmt(3, -1)
	w.End()
	w.OK(Close)
	body := w.Finish([]byte("b"))
	got, err := ParseResponse(body)
	if err != nil || !json.Valid(body) {
		t.Fatalf("%s: %v", body, err)
	}
	rows := [][]Value{{{Type: Integer}}, {{Type: Integer, Int: 1}}}
	want := Response{Baton: "b", Answers: []Answer{
		{Err: &Error{Code: "A", Message: "A: first"}},
		{
			StepResults: []*Result{{[]Col{{Name: "n"}}, rows, nil, 1, 0, 7}, nil, nil},
			StepErrors:  []*Error{nil, {Code: "SQLITE_FULL", Message: "SQLITE_FULL: no room"}, nil},
		},
		{IsAutocommit: true},
		{Result: &Result{}},
		{Result: &Result{AffectedRows: 3, LastInsertRowID: -1}},
		{},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s", body)
	}
}

func TestWriteCursor(t *testing.T) {
	var w Writer
	w.Reset(nil, true)
	writeBatch(&w)
	const want = `{"baton":"b","base_url":null}
{"type":"step_begin","step":0,"cols":[{"name":"n","decltype":null}]}
{"type":"row","row":[{"type":"integer","value":"0"}]}
{"type":"row","row":[{"type":"integer","value":"1"}]}
{"type":"step_end","affected_row_count":1,"last_insert_rowid":"7"}
{"type":"step_error","step":1,"error":{"code":"SQLITE_FULL","message":"SQLITE_FULL: no room"}}
`
	if got := w.Finish([]byte("b")); string(got) != want {
		t.Fatalf("got\n%s", got)
	}
}

func TestParseStepsReturnsTheFirstError(t *testing.T) {
	var w Writer
	w.Reset(nil, false)
	writeBatch(&w)
	_, err := ParseSteps(w.Finish(nil))
	if e, ok := errors.AsType[*Error](err); !ok || e.Code != "SQLITE_FULL" {
		t.Fatal(err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(stockBatch))
	f.Add([]byte(withCond(`{"type":"and","conds":[{"type":"is_autocommit"}]}`)))
	f.Add([]byte(`{"results":[{"response":{"result":{"rows":[[{"type":"null"}]]}}}]}`))
	var p Pipeline
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = ParseSteps(body)
		for _, decode := range []func([]byte) error{p.Decode, p.DecodeCursor} {
			if decode(body) != nil {
				continue
			}
			if !json.Valid(body) {
				t.Fatal("accepted invalid JSON")
			}
			for _, r := range p.Requests {
				for _, step := range r.Steps {
					step.Cond.Holds([]Outcome{Succeeded}, false)
				}
			}
		}
	})
}

func FuzzValuesSurviveTheWire(f *testing.F) {
	f.Add("", []byte{}, int64(math.MinInt64), math.Inf(-1))
	f.Add("\"\\\n\x00é😀", []byte{255}, int64(1), 1e21)
	f.Add("a\xff\xc3", []byte("abcd"), int64(0), 5e-324)
	f.Fuzz(func(t *testing.T, text string, blob []byte, n int64, x float64) {
		body := Steps(SQL("BEGIN"), SQL("SELECT ?,?,?,?", text, blob, n, x), SQL("COMMIT"))
		var p Pipeline
		if err := p.Decode(body); err != nil || !json.Valid(body) || !utf8.Valid(body) {
			t.Fatalf("%s: %v", body, err)
		}
		args := p.Requests[0].Steps[1].Stmt.Args
		if args[0].Text() != string([]rune(text)) || args[0].Bytes == nil ||
			!bytes.Equal(args[1].Bytes, blob) || args[1].Bytes == nil || args[2].Int != n ||
			args[3].Float != x && !math.IsNaN(x) {
			t.Fatalf("%s decoded as %+v", body, args)
		}
	})
}

// Whatever a socket passes on must be a valid pipeline, or it would fail its neighbours too.
func FuzzDecodeMessage(f *testing.F) {
	f.Add([]byte(`{"type":"hello","jwt":null}`))
	f.Add([]byte(`{"type":"request","request_id":1,"request":` +
		`{"type":"execute","stream_id":1,"stmt":{"sql_id":1}}}`))
	f.Add([]byte(`{"type":"request","request_id":1,"request":` +
		`{"type":"open_cursor","stream_id":1,"cursor_id":1,` + withCond("null")[1:] + `}`))
	var p Pipeline
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := p.DecodeMessage(frame)
		if err != nil || m.Request == nil {
			return
		}
		err = p.Decode([]byte(`{"requests":[` + string(m.Request) + `]}`))
		if err != nil || len(p.Requests) != 1 || p.Closes() {
			t.Fatalf("%s: %v", m.Request, err)
		}
	})
}

func TestARequestThatIsNotUnicodeIsRefused(t *testing.T) {
	var p Pipeline
	for _, c := range []struct {
		text  string
		valid bool
	}{
		{"a", true}, // whose shape the next ones have
		{`\ud83d\uDE00 \\ud800 \ufffd \u0000 é\\`, true},
		{"Caf\xe9", false}, {"\xed\xa0\x80", false}, {`\ud83d`, false}, {`\\\ude00`, false},
		{`\ud83d\ud83d\ude00`, false}, {`\ud83d\n`, false}, {`\ude00\ud83d`, false},
	} {
		stmt := `"stmt":{"sql":"SELECT ?","args":[{"type":"text","value":"` + c.text + `"}]}`
		// Half a pair is left for its statement to refuse, as a text that is not UTF-8.
		malformed := !utf8.ValidString(c.text)
		runs := func(err error) bool {
			if (err != nil) != malformed {
				t.Errorf("%q: %v", c.text, err)
			}
			if err != nil {
				return false
			}
			r := &p.Requests[0]
			if r.Type == Batch {
				return utf8.Valid(r.Steps[0].Stmt.Args[0].Bytes)
			}
			return utf8.Valid(r.Stmt.Args[0].Bytes)
		}
		const frame = `{"type":"request","request_id":1,"request":{"type":`
		m, onSocket := p.DecodeMessage([]byte(frame + `"execute","stream_id":1,` + stmt + `}}`))
		if (onSocket != nil) != malformed {
			t.Errorf("%q, on a socket: %v", c.text, onSocket)
		}
		_, stored := p.DecodeMessage([]byte(frame + `"store_sql","sql_id":1,"sql":"` + c.text + `"}}`))
		for i, ran := range []bool{
			stored == nil, onSocket == nil && runs(p.Decode([]byte(`{"requests":[`+string(m.Request)+`]}`))),
			runs(p.Decode([]byte(`{"requests":[{"type":"execute",` + stmt + `}]}`))),
			runs(p.DecodeCursor([]byte(`{"batch":{"steps":[{` + stmt + `}]}}`))),
		} {
			if ran != c.valid {
				t.Errorf("%q, in form %d: taken is %v", c.text, i, ran)
			}
		}
	}
}
