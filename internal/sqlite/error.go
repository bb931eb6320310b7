package sqlite

// #include "bridge.h"
import "C"
import "github.com/flotilla-db/flotilla/internal/sqlite/result"

// An Error is the failure of a statement.
type Error = result.Error

// The codes that callers act on.
const (
	CodeConstraint = result.CodeConstraint
	CodeFull       = result.CodeFull
	CodeInterrupt  = result.CodeInterrupt
	CodeNoMemory   = result.CodeNoMemory
)

// Errors that are returned as they are, and can be compared.
var (
	ErrTimeLimit   = result.ErrTimeLimit
	ErrImpatient   = &Error{Code: CodeInterrupt, Message: "the statement is a long one"}
	ErrInterrupted = &Error{Code: CodeInterrupt, Message: "the statement was interrupted"}
	ErrReadOnly    = &Error{Code: "SQLITE_READONLY", Message: "attempt to write with read-only access"}

	// ErrStuck is ErrImpatient for a statement that had to be cut short, with its transaction: see cut.c.
	ErrStuck = &Error{Code: CodeInterrupt, Message: "the statement is a long one"}

	ErrNoStatement    = &Error{Code: "SQL_NO_STATEMENT", Message: "the SQL text holds no statement"}
	ErrManyStatements = &Error{Code: "SQL_MANY_STATEMENTS", Message: "the SQL text holds more than one statement"}
)

// errRolledBack is for a statement that SQLite lets succeed although its transaction is gone. A
// virtual table runs statements of its own, and does not report every failure of theirs.
var errRolledBack = &Error{Code: CodeNoMemory,
	Message: "the statement ran out of memory or space, and its transaction was rolled back"}

var codeNames = [...]string{
	"OK", "ERROR", "INTERNAL", "PERM", "ABORT", "BUSY", "LOCKED", "NOMEM", "READONLY", "INTERRUPT",
	"IOERR", "CORRUPT", "NOTFOUND", "FULL", "CANTOPEN", "PROTOCOL", "EMPTY", "SCHEMA", "TOOBIG",
	"CONSTRAINT", "MISMATCH", "MISUSE", "NOLFS", "AUTH", "FORMAT", "RANGE", "NOTADB", "NOTICE",
	"WARNING",
}

// error explains the result code of the last call. It returns an *Error, unless the connection has a
// Fault: SQLite's name for that would blame the statement.
func (c *Conn) error(rc C.int) error {
	c.c.failures++
	stranded := c.spilling.strands(rc, c.c.cut != 0)
	if c.c.cut != 0 {
		if c.reopen(); c.fault == nil && c.c.stopped == C.FL_IMPATIENT {
			return ErrStuck
		}
	}
	if c.fault != nil {
		return c.fault
	}
	err := c.explain(rc)
	// Only OR FAIL commits and then reports an error on purpose.
	if c.c.wrote != 0 && rc == C.SQLITE_CONSTRAINT {
		c.notUndone = err
	} else if c.c.wrote != 0 || stranded {
		c.fault = err
	} else if rc == C.SQLITE_CONSTRAINT && c.c.terms.counting != 0 && c.ownChanges() > 0 && !c.Autocommit() {
		c.keptRows = err // any other way to resolve a conflict leaves a count of zero
	}
	return err
}

// KeptRows reports whether the statement that has just failed with err has left rows in the open transaction, as OR FAIL does.
func (c *Conn) KeptRows(err error) bool { return err != nil && err == c.keptRows }

// NotUndone reports whether the statement that has just failed with err committed changes all the
// same. SQL cannot tell: changes() leaves out what triggers wrote, and total_changes() counts what
// was rolled back.
func (c *Conn) NotUndone(err error) bool { return err != nil && err == c.notUndone }

func (c *Conn) explain(rc C.int) *Error {
	refusal := c.guard.refusal
	c.guard.refusal = ""
	switch {
	case c.c.stopped == C.FL_DEADLINE:
		return ErrTimeLimit
	case c.c.stopped == C.FL_IMPATIENT:
		return ErrImpatient
	case c.c.stopped == C.FL_INTERRUPTED:
		return ErrInterrupted
	case c.c.stopped == C.FL_READ_ONLY:
		return ErrReadOnly
	case c.c.stopped == C.FL_MUST_NOT_COMMIT && c.refill.loss != nil:
		return c.refill.loss
	case c.c.stopped == C.FL_ROLLED_BACK:
		return errRolledBack
	case c.c.stopped == C.FL_NO_MEMORY || rc == C.SQLITE_NOMEM:
		return &Error{Code: CodeNoMemory, Message: "the statement needs more memory, or nests deeper, than it may"}
	case rc == C.SQLITE_MISUSE && c.guard.lostCounter != nil:
		return c.guard.lostCounter
	case refusal != "":
		return result.Refused(refusal)
	case rc == C.SQLITE_FULL:
		return &Error{Code: CodeFull, Message: "the database, or its temporary space, is at its size limit"}
	}
	name := "ERROR"
	if int(rc&0xff) < len(codeNames) {
		name = codeNames[rc&0xff]
	}
	return &Error{Code: "SQLITE_" + name, Message: C.GoString(C.sqlite3_errmsg(c.c.db))}
}
