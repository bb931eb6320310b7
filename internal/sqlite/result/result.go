// Package result owns what a statement gives, values or an error, for the binding and the checks of schemas.
package result

import "fmt"

// Type is a storage class.
type Type uint8

// The storage classes. They have SQLite's numbers, but that Null is the zero value.
const (
	Null    Type = 0
	Integer Type = 1
	Float   Type = 2
	Text    Type = 3
	Blob    Type = 4
)

// Value is an SQL value.
type Value struct {
	Type  Type
	Int   int64
	Float float64
	Bytes []byte // of Text and Blob
}

// Brief is for messages.
func (v Value) Brief() string {
	switch v.Type {
	case Integer:
		return fmt.Sprint(v.Int)
	case Float:
		return fmt.Sprintf("%#v (real)", v.Float)
	case Text:
		return fmt.Sprintf("%.30q", v.Bytes)
	case Blob:
		return fmt.Sprintf("x'%.15x'", v.Bytes)
	}
	return "NULL"
}

// A Row is the current row of a statement.
type Row interface {
	// Column returns a value, whose bytes are valid until the next step.
	Column(i int) Value
	// Text returns a value that is text.
	Text(i int) string
}

// Error is a statement's failure, as its author should see it.
type Error struct {
	Code    string // SQLite's primary result code, such as "SQLITE_CONSTRAINT"
	Message string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// The codes that callers act on.
const (
	CodeFull      = "SQLITE_FULL"
	CodeInterrupt = "SQLITE_INTERRUPT"
	CodeNoMemory  = "SQLITE_NOMEM"
)

// Other codes of Flotilla's own errors.
const (
	CodeError      = "SQLITE_ERROR"
	CodeConstraint = "SQLITE_CONSTRAINT"
	CodeCorrupt    = "SQLITE_CORRUPT"
	CodeTooBig     = "SQLITE_TOOBIG"
)

// ErrTimeLimit is returned as it is, and can be compared.
var ErrTimeLimit = &Error{CodeInterrupt, "the call ran past its time limit; do less at once"}

// Refused is the error for what the sandbox does not permit.
func Refused(reason string) *Error { return &Error{"SQLITE_AUTH", "not authorized: " + reason} }
