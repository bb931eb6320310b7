package hrana

import (
	"bytes"
	"slices"
	"strconv"
	"time"
)

// Writer encodes the response to a pipeline or a cursor call. The same calls produce either:
//
//	call    = Reset request* Finish
//	request = OK | Autocommit | Describe | Fail | Begin stmt* (End | Fail)
//	stmt    = SkipStmt | FailStmt | BeginStmt row* (EndStmt | FailStmt)
//	row     = BeginRow Value* EndRow
//
// An Execute has exactly one stmt, a Batch has one for each step, and a cursor is one Batch.
// Fail and FailStmt may come at any point, and take back what their request or statement wrote.
// The zero value is ready for Reset.
type Writer struct {
	buf    []byte
	cursor bool

	open         RequestType // between Begin and End; else 0
	requestStart int         // where the open request's output begins
	stmtStart    int         // where the output of the current or next statement begins
	step         int         // index of the current or next statement
	stepErrors   []byte      // elements of "step_errors", which follows all results
}

// Reset starts a response in buf[:0].
func (w *Writer) Reset(buf []byte, cursor bool) {
	w.buf, w.cursor, w.open = buf[:0], cursor, 0
	if !cursor {
		w.buf = append(w.buf, `{"results":[`...)
	}
}

// Len returns the size of the response so far.
func (w *Writer) Len() int { return len(w.buf) + len(w.stepErrors) }

// Settled is Len without the statement that is being written, which a failure would take back.
func (w *Writer) Settled() int {
	if w.open == 0 {
		return w.Len()
	}
	return w.stmtStart + len(w.stepErrors)
}

// Finish returns the response, which the Writer no longer refers to. An empty baton says that the
// stream is closed.
func (w *Writer) Finish(baton []byte) []byte {
	b := w.buf
	w.buf = nil
	if w.cursor {
		head := appendStream(append(make([]byte, 0, 256), '{'), baton, "")
		return slices.Insert(b, 0, append(head, '\n')...)
	}
	return appendStream(append(b, "],"...), baton, "")
}

func (w *Writer) put(s string) { w.buf = append(w.buf, s...) }

func (w *Writer) beginResponse(t RequestType) {
	w.buf = append(separate(w.buf), `{"type":"ok","response":{"type":"`...)
	w.buf = append(append(w.buf, requestNames[t]...), '"')
}

// OK answers a request that has no result: Close, Sequence, StoreSQL or CloseSQL.
func (w *Writer) OK(t RequestType) {
	w.beginResponse(t)
	w.put("}}")
}

// Autocommit answers GetAutocommit.
func (w *Writer) Autocommit(autocommit bool) {
	w.beginResponse(GetAutocommit)
	w.buf = strconv.AppendBool(append(w.buf, `,"is_autocommit":`...), autocommit)
	w.put("}}")
}

// Describe answers Describe.
func (w *Writer) Describe(d Description) {
	w.beginResponse(Describe)
	b := append(w.buf, `,"result":{"params":[`...)
	for _, name := range d.Params {
		b = append(appendOptional(append(separate(b), `{"name":`...), name), '}')
	}
	b = AppendCols(append(b, `],"cols":`...), d.Cols)
	b = strconv.AppendBool(append(b, `,"is_explain":`...), d.IsExplain)
	b = strconv.AppendBool(append(b, `,"is_readonly":`...), d.IsReadOnly)
	w.buf = append(b, "}}}"...)
}

// Fail answers a request with an error, in place of End if the request has begun.
func (w *Writer) Fail(code, message string) {
	if w.open != 0 {
		w.buf, w.open, w.stepErrors = w.buf[:w.requestStart], 0, w.stepErrors[:0]
	}
	if !w.cursor {
		w.buf = separate(w.buf)
	}
	w.put(`{"type":"error","error":`)
	w.buf = append(AppendError(w.buf, code, message), '}')
	if w.cursor {
		w.put("\n")
	}
}

// Begin starts the answer to an Execute or a Batch.
func (w *Writer) Begin(t RequestType) {
	w.open, w.requestStart, w.step, w.stepErrors = t, len(w.buf), 0, w.stepErrors[:0]
	if !w.cursor {
		w.beginResponse(t)
		w.put(`,"result":`)
		if t == Batch {
			w.put(`{"step_results":[`)
		}
	}
	w.stmtStart = len(w.buf)
}

// End completes what Begin started. It does nothing if the request has failed.
func (w *Writer) End() {
	switch {
	case w.cursor:
	case w.open == Execute:
		w.put("}}")
	case w.open == Batch:
		w.put(`],"step_errors":[`)
		w.buf = append(append(w.buf, w.stepErrors...), "]}}}"...)
	}
	w.open, w.stepErrors = 0, w.stepErrors[:0]
}

// BeginStmt starts a statement's result. cols comes from AppendCols; nil means no columns.
func (w *Writer) BeginStmt(cols []byte) {
	switch {
	case w.cursor:
		w.beginEntry("step_begin")
		w.put(`,"cols":`)
	case w.step > 0:
		w.put(`,{"cols":`)
	default:
		w.put(`{"cols":`)
	}
	if w.buf = append(w.buf, cols...); len(cols) == 0 {
		w.put("[]")
	}
	if w.cursor {
		w.put("}\n")
	} else {
		w.put(`,"rows":[`)
	}
}

func (w *Writer) beginEntry(name string) {
	w.put(`{"type":"`)
	w.put(name)
	w.buf = strconv.AppendInt(append(w.buf, `","step":`...), int64(w.step), 10)
}

// HasRows reports whether what a Writer has finished, as a pipeline's response or as a cursor, has a row. No string can
// pass for one, since its quotes are escaped.
func HasRows(response []byte) bool {
	if !bytes.HasPrefix(response, []byte(`{"results"`)) {
		return bytes.Contains(response, []byte("\n"+`{"type":"row"`)) || HasSpooled(response)
	}
	const rows = `ws":[` // with a rare letter first, which is quicker to find
	for found := true; found; {
		if _, response, found = bytes.Cut(response, []byte(rows)); len(response) > 0 && response[0] != ']' {
			return true
		}
	}
	return false
}

// BeginRow starts a row of the current statement.
func (w *Writer) BeginRow() {
	// Left to append, which adds a quarter, a large response would be copied four times over.
	const large = 64 << 10
	if n := len(w.buf); n > large && cap(w.buf)-n < n/32 {
		w.buf = append(make([]byte, 0, 2*n), w.buf...)
	}
	if w.cursor {
		w.put(`{"type":"row","row":[`)
	} else {
		w.buf = append(separate(w.buf), '[')
	}
}

// Value adds a value to the current row, copying its bytes.
func (w *Writer) Value(v Value) { w.buf = AppendValue(separate(w.buf), v) }

// EndRow completes the current row.
func (w *Writer) EndRow() {
	if w.cursor {
		w.put("]}\n")
	} else {
		w.put("]")
	}
}

// BareRows adds a [Result.RawRows] to a cursor: a line for each row, with only the array of its values.
// [AroundEntry] makes an entry of that.
func (w *Writer) BareRows(rows []byte) {
	var s scanner
	s.reset(rows)
	for range s.elements {
		w.buf = append(append(w.buf, s.raw()...), '\n')
	}
}

// AroundEntry returns what makes an entry of the line of a cursor that starts so.
func AroundEntry(line []byte) (before, after string) {
	if len(line) == 0 || line[0] != '[' {
		return "", ""
	}
	return `{"type":"row","row":`, "}"
}

// Stats are what a statement has taken. A cursor's entries have no place for them.
type Stats struct {
	RowsRead, RowsWritten int64
	Duration              time.Duration
}

func (s Stats) append(b []byte) []byte {
	b = appendCount(append(b, `,"rows_read":`...), s.RowsRead)
	b = appendCount(append(b, `,"rows_written":`...), s.RowsWritten)
	if b = append(b, `,"query_duration_ms":`...); s.Duration == 0 {
		return append(b, '0')
	}
	return strconv.AppendFloat(b, float64(s.Duration.Microseconds())/1000, 'f', -1, 64)
}

// appendCount is for a number that mostly has one digit.
func appendCount(b []byte, n int64) []byte {
	if uint64(n) <= 9 {
		return append(b, '0'+byte(n))
	}
	return strconv.AppendInt(b, n, 10)
}

// EndStmt is EndStmtWith for a statement that took nothing.
func (w *Writer) EndStmt(affectedRows, lastInsertRowID int64) {
	w.EndStmtWith(affectedRows, lastInsertRowID, Stats{})
}

// EndStmtWith completes the result of a statement that succeeded.
func (w *Writer) EndStmtWith(affectedRows, lastInsertRowID int64, stats Stats) {
	if w.cursor {
		w.put(`{"type":"step_end"`)
	} else {
		w.put("]")
	}
	b := appendCount(append(w.buf, `,"affected_row_count":`...), affectedRows)
	if !w.cursor {
		b = stats.append(b)
	}
	b = strconv.AppendInt(append(b, `,"last_insert_rowid":"`...), lastInsertRowID, 10)
	if w.buf = append(b, `"}`...); w.cursor {
		w.put("\n")
	}
	w.nextStep("", "")
}

// FailStmt gives a step its error. In an Execute it fails the request.
func (w *Writer) FailStmt(code, message string) {
	if w.open == Execute {
		w.Fail(code, message)
		return
	}
	if w.buf = w.buf[:w.stmtStart]; w.cursor {
		w.beginEntry("step_error")
		w.buf = append(AppendError(append(w.buf, `,"error":`...), code, message), "}\n"...)
	} else {
		w.buf = append(separate(w.buf), "null"...)
	}
	w.nextStep(code, message)
}

// NotUndone sets [Error.NotUndone] in the error that Fail or FailStmt has just written.
func (w *Writer) NotUndone() {
	const field = `,"not_undone":true`
	switch {
	case w.cursor:
		w.buf = append(w.buf[:len(w.buf)-len("}}\n")], field+"}}\n"...)
		w.stmtStart = len(w.buf)
	case w.open == Batch:
		w.stepErrors = append(w.stepErrors[:len(w.stepErrors)-len("}")], field+"}"...)
	default:
		w.buf = append(w.buf[:len(w.buf)-len("}}")], field+"}}"...)
	}
}

// SkipStmt passes over a step whose condition did not hold.
func (w *Writer) SkipStmt() {
	if !w.cursor {
		w.buf = append(separate(w.buf), "null"...)
	}
	w.nextStep("", "")
}

// nextStep records the error of the step that has ended; an empty code means none.
func (w *Writer) nextStep(code, message string) {
	w.step, w.stmtStart = w.step+1, len(w.buf)
	switch {
	case w.cursor:
	case code == "":
		w.stepErrors = append(separate(w.stepErrors), "null"...)
	default:
		w.stepErrors = AppendError(separate(w.stepErrors), code, message)
	}
}
