package stateless

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// This file has the oldest API, whose values are plain JSON.

// A query is a string, or an object with parameters.
type query struct {
	Q      *string
	Params json.RawMessage
}

func (q *query) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &q.Q)
	}
	type object query
	return json.Unmarshal(text, (*object)(q))
}

// statements runs a list until one fails. It is one transaction, unless it has a BEGIN of its own.
func statements(body []byte) (Call, error) {
	var request struct{ Statements []query }
	if !hrana.IsUnicode(body) { // which encoding/json would change
		return Call{}, hrana.ErrNotUnicode
	} else if err := json.Unmarshal(body, &request); err != nil {
		return Call{}, err
	}
	queries := request.Statements
	if queries == nil || slices.ContainsFunc(queries, func(q query) bool { return q.Q == nil }) {
		return Call{}, errors.New(`send {"statements": ["SQL", {"q": "SQL", "params": [1]}]}`)
	}
	count := len(queries)
	queries, added, err := inTransaction(queries)
	if err != nil {
		return Call{}, err
	}
	batch := []byte(`{"steps":[{`)
	for i, q := range queries {
		if i > 0 {
			batch = fmt.Appendf(batch, `},{"condition":{"type":"ok","step":%d},`, i-1)
		}
		if batch, err = q.append(batch); err != nil {
			return Call{}, fmt.Errorf("statement %d: %w", i+1-sort.SearchInts(added, i), err)
		}
	}
	if len(queries) > 1 {
		batch = append(batch, `},{"condition":{"type":"not","cond":{"type":"is_autocommit"}},"stmt":{"sql":"ROLLBACK"}`...)
	}
	answer := func(response []byte) ([]byte, error) { return answerStatements(response, added, count) }
	return Call{pipeline("batch", "batch", append(batch, "}]}"...)), answer}, nil
}

func (q query) append(b []byte) (_ []byte, err error) {
	b = hrana.AppendString(append(b, `"stmt":{"sql":`...), *q.Q)
	var params any
	if q.Params != nil {
		decoder := json.NewDecoder(bytes.NewReader(q.Params))
		decoder.UseNumber()
		_ = decoder.Decode(&params) // it has been read once
	}
	var members [][]byte
	add := func(before []byte, param any, after string) {
		value, failure := valueOf(param)
		members, err = append(members, append(hrana.AppendValue(before, value), after...)), cmp.Or(err, failure)
	}
	field := "args"
	switch params := params.(type) {
	case nil:
	case []any:
		for _, param := range params {
			add(nil, param, "")
		}
	case map[string]any:
		field = "named_args"
		for _, name := range slices.Sorted(maps.Keys(params)) { // a repeat under a key must have the same bytes
			add(append(hrana.AppendString([]byte(`{"name":`), name), `,"value":`...), params[name], "}")
		}
	default:
		err = errors.New("params must be an array or an object")
	}
	return fmt.Appendf(b, `,%q:[%s]}`, field, bytes.Join(members, []byte(","))), err
}

func valueOf(param any) (v hrana.Value, err error) {
	switch param := param.(type) {
	case nil:
		return v, nil
	case bool:
		if v.Type = hrana.Integer; param {
			v.Int = 1
		}
		return v, nil
	case string:
		return hrana.Value{Type: hrana.Text, Bytes: []byte(param)}, nil
	case json.Number:
		if v.Type = hrana.Integer; !strings.ContainsAny(string(param), ".eE") {
			v.Int, err = param.Int64()
			return v, err
		}
		v.Type = hrana.Float
		v.Float, _ = param.Float64() // out of range it is infinite, as in SQLite
		return v, nil
	case map[string]any:
		if text, ok := param["base64"].(string); ok {
			v.Type = hrana.Blob
			v.Bytes, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
			return v, err
		}
	}
	return v, errors.New(`a parameter must be null, a boolean, a number, a string or {"base64": TEXT}`)
}

// errLeftOpen is for the lists whose text does not show it, since they have savepoints outside a transaction.
var errLeftOpen = &hrana.Error{Code: "SQLITE_MISUSE", NotUndone: true,
	Message: "the statements left a transaction open, which was rolled back, though any before it have committed; end it with COMMIT"}

type batchResult struct {
	Errors  []*hrana.Error `json:"step_errors"`
	Results []*struct {
		Cols    []hrana.Col
		Rows    json.RawMessage
		Read    int64   `json:"rows_read"`
		Written int64   `json:"rows_written"`
		Took    float64 `json:"query_duration_ms"`
	} `json:"step_results"`
}

// answerStatements has the results of count steps, but for those that were added.
func answerStatements(response []byte, added []int, count int) ([]byte, error) {
	batch, err := resultOf[batchResult](response)
	if err != nil {
		return nil, err
	} else if failure := cmp.Or(batch.Errors...); failure != nil {
		return nil, failure
	}
	if last := len(batch.Results) - 1; last > 0 && batch.Results[last] != nil {
		return nil, errLeftOpen
	}
	for _, step := range slices.Backward(added) {
		batch.Results = slices.Delete(batch.Results, step, step+1)
	}
	b := []byte("[")
	for i, result := range batch.Results[:count] {
		b = append(comma(b, i), `{"results":{"columns":[`...)
		for k, col := range result.Cols {
			b = hrana.AppendString(comma(b, k), col.Name)
		}
		if b, err = appendRows(append(b, `],"rows":[`...), result.Rows); err != nil {
			return nil, err
		}
		b = fmt.Appendf(b, `],"rows_read":%d,"rows_written":%d,"query_duration_ms":%g}}`, result.Read, result.Written, result.Took)
	}
	return append(b, ']'), nil
}

func comma(b []byte, index int) []byte {
	if index > 0 {
		return append(b, ',')
	}
	return b
}

func appendRows(b, raw []byte) ([]byte, error) {
	for i, rows := 0, hrana.NewRowReader(raw); ; i++ {
		row, err := rows.Next()
		if err == io.EOF {
			return b, nil
		} else if err != nil {
			return nil, err
		}
		b = append(comma(b, i), '[')
		for k, v := range row {
			b = appendPlain(comma(b, k), v)
		}
		b = append(b, ']')
	}
}

func appendPlain(b []byte, v hrana.Value) []byte {
	switch v.Type {
	case hrana.Integer:
		return strconv.AppendInt(b, v.Int, 10)
	case hrana.Text:
		return hrana.AppendString(b, v.Bytes)
	case hrana.Blob:
		return append(base64.RawStdEncoding.AppendEncode(append(b, `{"base64":"`...), v.Bytes), `"}`...)
	case hrana.Float:
		text := strconv.FormatFloat(v.Float, 'g', -1, 64)
		if math.IsInf(v.Float, 0) {
			text = strings.NewReplacer("+", "", "Inf", "1e999").Replace(text)
		} else if !strings.ContainsAny(text, ".e") {
			text += ".0" // by which a reader tells it from an integer
		}
		return append(b, text...)
	}
	return append(b, "null"...)
}
