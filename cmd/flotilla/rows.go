package main

import (
	"encoding/csv"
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

// csvRows leaves errors to flush: a csv.Writer keeps the first.
type csvRows struct {
	w        *csv.Writer
	terminal bool // a file or a pipe gets the exact text
}

func newCSVRows(w io.Writer, columns []string) rowWriter {
	c := csvRows{csv.NewWriter(w), isTerminal(w)}
	c.writeCells(slices.Clone(columns))
	return c
}

func (c csvRows) write(row []hrana.Value) {
	cells := make([]string, len(row))
	for i, v := range row {
		cells[i] = formatValue(v, "")
	}
	c.writeCells(cells)
}

func (c csvRows) writeCells(cells []string) {
	if c.terminal {
		for i, cell := range cells {
			cells[i] = printable(cell)
		}
	}
	c.w.Write(cells)
}

func (c csvRows) flush() error {
	c.w.Flush()
	return c.w.Error()
}

// jsonRows prints an object to a line, with its keys in the order of the columns.
type jsonRows struct {
	w       io.Writer
	columns []string
	err     error
}

func newJSONRows(w io.Writer, columns []string) rowWriter {
	return &jsonRows{w: w, columns: columns}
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
		_, j.err = j.w.Write(append(line, "}\n"...))
	}
}

func (j *jsonRows) flush() error { return j.err }
