// Package schema owns the checks and repairs of a database's definitions: those that run beside a
// tenant's CREATE, ALTER and DROP, and those of a file from elsewhere. It speaks only SQL, through a
// Conn. Its tests are the binding's, where both are at hand.
package schema

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
)

// A Conn runs SQL outside the sandbox, on the session's clock, and leaves the session's counters as they were.
type Conn interface {
	// Query calls row, unless it is nil, for each row of one statement's result.
	Query(sql string, row func(result.Row), args ...string) error
	// Compile returns the error, if any, of compiling a statement.
	Compile(sql string) error
	// CheckBarred fails if a statement names an object that could show hidden columns, which Query would not refuse.
	CheckBarred(sql string) error
	// ColumnMetadata returns what no PRAGMA tells of a column.
	ColumnMetadata(table, column string) (collation string, autoincrement bool, _ error)

	// Atomically makes what work does one statement.
	Atomically(work func() error) error
	// EditSchema lets edit change sqlite_schema. It needs an open transaction.
	EditSchema(edit func() error) error
	// Redefine says that a new connection may now have more to load.
	Redefine()
	// WithoutChecks runs work with CHECK constraints ignored.
	WithoutChecks(work func() error) error
	Option(Option) bool
	SetOption(o Option, on bool) (restore func())
	// Limit sets a limit unless n is negative, and returns what it was.
	Limit(l Limit, n int) int

	// Scratch runs a CREATE TABLE in the sandbox of an empty database.
	Scratch(sql string) (_ DB, close func(), _ error)

	// IsNewSQL is false for SQL that must run as it always has, such as that of an accepted migration.
	IsNewSQL() bool
	Autocommit() bool
	Rollback()
	StartClock(time.Duration)
	Interrupt()
	// Size is that of the file.
	Size() int64
	// LargestRefused returns the largest request for memory that the connection's limit has refused since
	// ForgetRefused, and whether that limit or another has stopped the last statement.
	LargestRefused() (bytes int64, stopped bool)
	ForgetRefused()
}

// An Option is a flag of a connection. Changing one makes SQLite compile statements again.
type Option uint8

// The options.
const (
	EnforceForeignKeys Option = iota
	FireTriggers
	Defensive
)

// A Limit bounds what a statement may use.
type Limit uint8

// The limits.
const (
	ValueLength Limit = iota
	ProgramLength
	ColumnCount
)

// A DB is a database to check.
type DB struct{ Conn }

const touchSchema = "SELECT 1 FROM sqlite_schema LIMIT 0"

// runAll runs statements until one fails.
func (c DB) runAll(statements ...string) error {
	for _, sql := range statements {
		if err := c.Query(sql, nil); err != nil {
			return err
		}
	}
	return nil
}

// exists reports whether a query has a row.
func (c DB) exists(query string, args ...string) (found bool, err error) {
	err = c.Query(query+" LIMIT 1", func(result.Row) { found = true }, args...)
	return found, err
}

// number returns the result of a query.
func (c DB) number(query string) (n int64, err error) {
	err = c.Query(query, func(row result.Row) { n = row.Column(0).Int })
	return n, err
}
