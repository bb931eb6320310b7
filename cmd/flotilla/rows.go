package main

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A rowWriter prints rows that have the same columns.
type rowWriter interface {
	write(row []hrana.Value)
	// flush prints what was held back, and returns the first error of any write.
	flush() error
}

// A rowFormat starts the output of one result.
type rowFormat func(w io.Writer, columns []string) rowWriter

var rowFormats = map[string]rowFormat{"table": newTableRows, "csv": newCSVRows, "json": newJSONRows}

func columnNames(result hrana.Result) []string {
	names := make([]string, len(result.Cols))
	for i, column := range result.Cols {
		names[i] = column.Name
	}
	return names
}

// formatValue returns v as text, with the given spelling of NULL.
func formatValue(v hrana.Value, null string) string {
	switch v.Type {
	case hrana.Integer:
		return strconv.FormatInt(v.Int, 10)
	case hrana.Float:
		return formatFloat(v.Float)
	case hrana.Text:
		return v.Text()
	case hrana.Blob:
		return fmt.Sprintf("x'%x'", v.Bytes)
	default:
		return null
	}
}

// formatFloat returns text that both SQL and JSON read back as the same real number.
func formatFloat(f float64) string {
	switch size := math.Abs(f); {
	case math.IsInf(f, 0):
		return fmt.Sprintf("%.0fe999", math.Copysign(9, f))
	case size != 0 && (size < 1e-6 || size >= 1e21):
		return strconv.FormatFloat(f, 'e', -1, 64)
	}
	text := strconv.FormatFloat(f, 'f', -1, 64)
	if !strings.Contains(text, ".") {
		text += ".0"
	}
	return text
}

type tableRows struct{ *table }

func newTableRows(w io.Writer, columns []string) rowWriter {
	header := make([]any, len(columns))
	for i, name := range columns {
		header[i] = name
	}
	t := newTable(w, header...)
	t.underline = true
	return tableRows{t}
}

func (t tableRows) write(row []hrana.Value) {
	cells := make([]any, len(row))
	for i, v := range row {
		cells[i] = formatValue(v, "NULL")
	}
	t.add(cells...)
}

// csvRows prints NULL as nothing and empty text as "", like sqlite3 and unlike encoding/csv. But a
// row is never an empty line, which readers pass over.
type csvRows struct {
	w        *bufio.Writer // it keeps the first error for flush
	terminal bool          // a file or a pipe gets the exact text
}

func newCSVRows(w io.Writer, columns []string) rowWriter {
	c := csvRows{bufio.NewWriter(w), isTerminal(w)}
	header := make([]hrana.Value, len(columns))
	for i, name := range columns {
		header[i] = hrana.Value{Type: hrana.Text, Bytes: []byte(name)}
	}
	c.write(header)
	return c
}

func (c csvRows) write(row []hrana.Value) {
	cells := make([]string, len(row))
	for i, v := range row {
		cell := formatValue(v, "")
		if c.terminal {
			cell = printable(cell)
		}
		empty := cell == "" && (v.Type == hrana.Text || len(row) == 1)
		if empty || strings.ContainsAny(cell, ",\"\r\n") || strings.TrimSpace(cell) != cell {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		}
		cells[i] = cell
	}
	c.w.WriteString(strings.Join(cells, ",") + "\n")
}

func (c csvRows) flush() error { return c.w.Flush() }

// jsonRows prints an object to a line, with its keys in the order of the columns.
type jsonRows struct {
	w       io.Writer
	columns []string
	err     error
}

func newJSONRows(w io.Writer, columns []string) rowWriter {
	// A reader keeps one value of a repeated key, so repeats are numbered, as in a SQLite view.
	keys := slices.Clone(columns)
	for i, name := range columns {
		for n := 1; slices.Contains(keys[:i], keys[i]); n++ {
			keys[i] = fmt.Sprintf("%s:%d", name, n)
		}
	}
	return &jsonRows{w: w, columns: keys}
}

func (j *jsonRows) write(row []hrana.Value) {
	line := []byte{'{'}
	for i, v := range row {
		if i > 0 {
			line = append(line, ',')
		}
		line = append(hrana.AppendString(line, j.columns[i]), ':')
		if text := formatValue(v, "null"); v.Type == hrana.Text || v.Type == hrana.Blob {
			line = hrana.AppendString(line, text)
		} else {
			line = append(line, text...)
		}
	}
	if j.err == nil {
		_, j.err = io.WriteString(j.w, escapeControls(string(line))+"}\n")
	}
}

func (j *jsonRows) flush() error { return j.err }
