package hrana

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"unicode/utf8"
)

// A Spooled stands, among the rows of a cursor, for all further rows of their step. Those wait in a file at a node. The
// node that has the client puts them in its place, so no client ever sees one.
type Spooled struct {
	ID   string `json:"spooled"`
	Node string `json:"node"`
	// Size is that of their lines, in bytes.
	Size int64 `json:"size"`
	// Skip is how many bytes of steps that have failed lie between them and the rows of the last step with the same ID.
	Skip int64 `json:"skip,omitempty"`
}

// Spooled adds one in the place of a row.
func (w *Writer) Spooled(s Spooled) {
	text, _ := json.Marshal(s) // it has only strings
	if w.cursor {
		w.buf = append(append(w.buf, text...), '\n')
	} else {
		w.buf = append(separate(w.buf), text...)
	}
}

// ParseSpooled reports whether a line of a cursor is one.
func ParseSpooled(line []byte) (s Spooled, ok bool) {
	ok = bytes.HasPrefix(line, []byte(`{"spooled":`)) && json.Unmarshal(line, &s) == nil
	return s, ok
}

// HasSpooled reports whether some line of a cursor but the first is one.
func HasSpooled(lines []byte) bool { return bytes.Contains(lines, []byte("\n"+`{"spooled":`)) }

// ExpandedSize returns that of a cursor with all its rows.
func ExpandedSize(lines []byte) (size int64) {
	for line := range bytes.Lines(lines) {
		if s, ok := ParseSpooled(line); !ok {
			size += int64(len(line))
		} else {
			size += s.Size
		}
	}
	return size
}

// DropRow takes back a row, given the Len before it.
func (w *Writer) DropRow(before int) { w.buf = w.buf[:before-len(w.stepErrors)] }

// Trim is [Trim] for the response so far.
func (w *Writer) Trim() { w.buf = Trim(w.buf) }

// Trim lets go of what is behind a response, where no budget would count it: room to grow, or rows that were taken back.
func Trim(response []byte) []byte {
	if cap(response)-len(response) > len(response)/4 {
		return bytes.Clone(response)
	}
	return response
}

// TakeRows empties a cursor that has only rows. They stay valid until the next is begun.
func (w *Writer) TakeRows() (rows []byte) {
	rows, w.buf = w.buf, w.buf[:0]
	return rows
}

// valuePiece is how much of a value [Writer.ValueInPieces] encodes at a time. Base64 needs a multiple of three.
const valuePiece = 48 << 10

// ValueInPieces is Value for a cursor whose rows drain takes as they grow. The value's end is left.
func (w *Writer) ValueInPieces(v Value, drain func() error) error {
	if v.Type != Text && v.Type != Blob || len(w.buf)+len(v.Bytes) <= valuePiece {
		w.Value(v)
		return nil
	}
	const end = `"}`
	w.Value(Value{Type: v.Type})
	w.buf = w.buf[:len(w.buf)-len(end)]
	for rest := v.Bytes; len(rest) > 0; {
		n := min(len(rest), valuePiece)
		if v.Type == Blob {
			w.buf = base64.RawStdEncoding.AppendEncode(w.buf, rest[:n])
		} else {
			for n < len(rest) && !utf8.RuneStart(rest[n]) {
				n++
			}
			w.buf = appendEscaped(w.buf, rest[:n])
		}
		if err := drain(); err != nil {
			return err
		}
		rest = rest[n:]
	}
	w.put(end)
	return nil
}

// An Entry is a decoded line of a cursor.
type Entry struct {
	// Type is empty for the first line, which has only the Baton.
	Type  string
	Baton string
	Cols  []Col
	Row   []Value
	Err   *Error
}

// An EntryParser decodes the lines of a cursor. The zero value is ready.
type EntryParser struct{ p responseParser }

// Parse returns an entry whose Row points into the line, and is valid until the next call.
func (ep *EntryParser) Parse(line []byte) (e Entry, _ error) {
	p, result := &ep.p, Result{}
	p.reset(line)
	for key := range p.s.fields {
		switch string(key) {
		case "type":
			e.Type = string(p.s.string())
		case "baton":
			e.Baton = string(p.s.string())
		case "error":
			e.Err = p.error()
		case "cols":
			p.resultField(&result, key)
		case "row":
			for range p.s.elements {
				p.appendValue()
			}
		default:
			p.s.skip()
		}
	}
	if err := p.s.finish(); err != nil {
		return Entry{}, fmt.Errorf("hrana: reading a cursor: %w", err)
	}
	e.Cols, e.Row = result.Cols, p.args
	return e, nil
}
