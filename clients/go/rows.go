package flotilla

import (
	"database/sql/driver"
	"io"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// rows has a result set for each statement that has columns. It decodes a row when that is asked for.
type rows struct {
	sets    []*hrana.Result // the first is being read
	layouts [][]string      // for each of its columns
	source  interface{ Next() ([]hrana.Value, error) }
	cursor  *cursor      // the source, if the one set is streamed
	broke   func(*Error) // is told if that fails
}

func newRows(results []*hrana.Result, streamed *cursor, broke func(*Error)) *rows {
	r := &rows{cursor: streamed, broke: broke}
	for _, result := range results {
		if len(result.Cols) > 0 {
			r.sets = append(r.sets, result)
		}
	}
	if len(r.sets) == 0 {
		r.sets = []*hrana.Result{{RawRows: []byte("[]")}}
	}
	r.open()
	return r
}

func (r *rows) open() {
	if r.source = r.cursor; r.cursor == nil {
		r.source = hrana.NewRowReader(r.sets[0].RawRows)
	}
	r.layouts = make([][]string, len(r.sets[0].Cols))
	for i, col := range r.sets[0].Cols {
		r.layouts[i] = layoutsFor(col.DeclType)
	}
}

func (r *rows) Columns() []string {
	names := make([]string, len(r.sets[0].Cols))
	for i, col := range r.sets[0].Cols {
		names[i] = col.Name
	}
	return names
}

func (r *rows) ColumnTypeDatabaseTypeName(i int) string {
	return strings.ToUpper(r.sets[0].Cols[i].DeclType)
}

func (r *rows) Next(into []driver.Value) error {
	row, err := r.source.Next()
	if err == nil && len(row) != len(r.layouts) {
		err = errMalformed
	}
	if err != nil && err != io.EOF && r.cursor != nil {
		e := &Error{Outcome: ErrNotApplied, Retryable: true, Message: "the rows were cut short: " + err.Error(), cause: err}
		r.broke(e)
		return partly(e, r.cursor.ofWrite)
	}
	for i := 0; err == nil && i < len(row); i++ {
		into[i] = fromValue(row[i], r.layouts[i])
	}
	return err
}

func (r *rows) HasNextResultSet() bool { return len(r.sets) > 1 }

func (r *rows) NextResultSet() error {
	if !r.HasNextResultSet() {
		return io.EOF
	}
	r.sets = r.sets[1:]
	r.open()
	return nil
}

func (r *rows) Close() error {
	if r.cursor != nil {
		r.cursor.close()
	}
	return nil
}

// result has the rows that all statements of a script have changed, and the last id.
type result struct{ affected, lastID int64 }

func (r result) LastInsertId() (int64, error) { return r.lastID, nil }
func (r result) RowsAffected() (int64, error) { return r.affected, nil }
