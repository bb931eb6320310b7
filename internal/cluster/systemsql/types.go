// Package systemsql runs Flotilla's own SQL on replicated databases.
//
// It speaks Hrana to the router like any client, so the directory has the same guarantees as a
// tenant's database: a call is one transaction, linearizable, and [ErrNotApplied] is proof.
package systemsql

import "errors"

var (
	// ErrNotApplied is proof that the call changed nothing and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknown reports a call that is applied wholly or not at all.
	ErrUnknown = errors.New("outcome unknown")
	// ErrNoDatabase reports that the call found no database to run on.
	ErrNoDatabase = errors.New("no such database")
)

// Statement is one SQL statement. Its arguments are nil, strings, booleans or integers.
type Statement struct {
	SQL  string
	Args []any
}

// SQL builds a [Statement].
func SQL(sql string, args ...any) Statement { return Statement{SQL: sql, Args: args} }

// Result is what one statement returned.
type Result struct {
	Rows    []Row
	Changed int64
}

// Row holds nil, int64, float64 and string values. A blob is a string.
type Row []any

// Int returns column i, or 0 if it is not an integer.
func (r Row) Int(i int) int64 {
	v, _ := r[i].(int64)
	return v
}

// Text returns column i, or "" if it is not text.
func (r Row) Text(i int) string {
	v, _ := r[i].(string)
	return v
}

// Error is SQLite's own answer to a statement. The call's transaction was rolled back.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }
