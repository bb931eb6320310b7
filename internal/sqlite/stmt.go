package sqlite

// #include "bridge.h"
import "C"

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/prefetch"
	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// A Value is an SQL value, and Type its storage class.
type (
	Value = result.Value
	Type  = result.Type
)

// The storage classes.
const (
	Null    = result.Null
	Integer = result.Integer
	Float   = result.Float
	Text    = result.Text
	Blob    = result.Blob
)

// Int makes an Integer.
func Int(n int64) Value { return Value{Type: Integer, Int: n} }

// A Stmt is a compiled statement.
type Stmt struct {
	// changing is set from the Start of a tenant's write, at changesBefore, until it is counted.
	changing      bool
	changesBefore int64

	// Memo is for the caller to keep what it derives from Columns. It becomes nil whenever they
	// may have changed, which Start finds out.
	Memo []byte

	conn         *Conn
	s            *C.sqlite3_stmt // see handle
	reopened     int             // the connection's count when s was compiled
	sql          string          // if it is cached or a setting, or has created or mayAct, or deletes all rows
	savepoint    string          // the name, of a Savepoint, as it was written
	dropped      string          // the table, of a DROP TABLE
	altered      string          // the table, of one of SQLite's own ALTER TABLEs
	created      string          // the table, of a CREATE TABLE or CREATE INDEX
	lateNames    string          // its text, if that has such: see schema.HasLateNames
	alteration   *schema.Alteration
	removal      schema.Removal
	lost         LostCounters
	footprint    []prefetch.Span // of s
	revisits     []string        // see sighting
	writes       []string        // see sighting
	sets         []setColumn     // see sighting
	watchedUntil int             // the edition of the watchlist that no longer has those
	watched      schema.Watch    // the costliest way that one of those needs
	verb         Verb
	params       int
	advances     int64
	recompiled   C.int
	readOnly     bool
	returnsRows  bool
	rollsBack    bool // on purpose
	counts       bool // see counters.go
	readsCounter bool // see sighting
	inserts      bool // see sighting
	reshapes     bool // see sighting
	returnsRowID bool // see onlyReturnsRowID
	rechecks     bool // see recheck.go
	makesVirtual bool // it is a CREATE VIRTUAL TABLE
	mayAct       bool // it may have the action of a foreign key
	system       bool
	private      bool // compiled by QueryPrivate
	readsChanges bool
	cached       bool
	sharing      sharing
	knowsTables  bool // see mayOpenShared
	noCommitWork bool
	inUse        bool // from Prepare to Release, if it is cached
	running      bool // it has a current row
}

// Verb classifies the statement.
func (s *Stmt) Verb() Verb { return s.verb }

// Savepoint returns the statement's text, less comments and spaces, if it is a Savepoint, and otherwise "".
func (s *Stmt) Savepoint() string {
	if s.verb != Savepoint {
		return ""
	}
	return "SAVEPOINT " + s.savepoint
}

// A Savepoint that begins a transaction can travel in a baton, which must stay small.
const maxOpeningName = 128

var errLongOpening = &Error{Code: result.CodeTooBig,
	Message: "a savepoint that begins a transaction can have a name of at most 128 bytes"}

// ReadOnly reports whether the statement claims to change nothing. A few lie, and fail with
// ErrReadOnly only when they commit.
func (s *Stmt) ReadOnly() bool { return s.readOnly }

// IsExplain reports whether the statement is an EXPLAIN.
func (s *Stmt) IsExplain() bool { return C.sqlite3_stmt_isexplain(s.handle()) != 0 }

// Params returns the number of parameters.
func (s *Stmt) Params() int { return s.params }

// ParamName returns the name of parameter i, counting from zero, or "" if it has none.
func (s *Stmt) ParamName(i int) string {
	return C.GoString(C.sqlite3_bind_parameter_name(s.handle(), C.int(i+1)))
}

// ColumnCount returns the number of columns of the result.
func (s *Stmt) ColumnCount() int { return int(C.sqlite3_column_count(s.handle())) }

// Width is ColumnCount for a statement that has a current row.
func (s *Stmt) Width() int { return int(s.conn.c.row_width) }

// ColumnName returns the name of a column of the result, and its declared type if it has one.
func (s *Stmt) ColumnName(i int) (name, declType string) {
	return C.GoString(C.sqlite3_column_name(s.handle(), C.int(i))),
		C.GoString(C.sqlite3_column_decltype(s.handle(), C.int(i)))
}

// maxKeptArgs is the largest buffer of arguments that a connection keeps for the next statement.
const maxKeptArgs = 16 << 10

// Start runs the statement up to its first row, and reports whether there is one. Missing
// arguments are NULL. What it does beyond that must keep a statement out of a [Series].
func (s *Stmt) Start(args []Value) (bool, error) {
	c := s.conn
	s.advances = 0
	if c.shared && s.admitShared() != nil { // some never come to start
		return false, c.fault
	}
	if c.access == ReadOnly && !s.readOnly && !s.IsExplain() {
		return false, ErrReadOnly
	}
	if len(c.refill.stakes) > 0 && c.Autocommit() {
		c.refill.stakes = nil
	}
	if !s.readOnly && s.verb != BeginWrite {
		if err := c.limited.renew(c); err != nil {
			return false, err
		}
	}
	switch s.verb {
	case Commit, MayEnd:
		if len(c.refill.stakes) > 0 && !s.rollsBack {
			return c.refill.end(s)
		}
	case Change:
		s.changing, s.changesBefore = !s.system, s.TotalChanges()
		if err := c.refill.admit(s, args); err != nil {
			return false, err
		}
		if err := s.watch(); err != nil {
			return false, err
		}
		if s.counts {
			if err := c.adoptChanges(c.Changes()); err != nil {
				return false, err
			}
		}
		if s.sharing == willShare {
			if err := s.join(); err != nil {
				return false, err
			}
		}
		if s.emptiesObserved() {
			return s.empty(args)
		}
	case Savepoint:
		if len(s.savepoint) > maxOpeningName && c.Autocommit() {
			return false, errLongOpening
		}
	case vacuum:
		return c.vacuum(func() (bool, error) { return s.start(args) })
	case setting:
		// Compiled, it does nothing, but fails as any statement would once time is up.
		if more, err := s.start(args); err != nil || s.IsExplain() {
			return more, err
		}
		return false, c.set(s.sql)
	case define:
		if s.fillsTable() {
			return s.fillTable(args)
		}
		return s.runDefinition(args)
	case migration:
		return false, migrating{c}.run(args)
	}
	return s.start(args)
}

func (s *Stmt) start(args []Value) (bool, error) {
	c := s.conn
	if s.handle() == nil {
		return false, ErrInterrupted
	}
	if c.shared && s.admitShared() != nil {
		return false, c.fault
	}
	packed := pack(c.args[:0], args)
	if cap(packed) <= maxKeptArgs {
		c.args = packed
	}
	c.guard.refusal, c.guard.lostCounter, c.c.terms = "", s.lost.Refusal, s.terms()
	c.c.watched, c.c.rechecks = cBool(s.watched != schema.Unwatched || s.rechecks), cBool(s.rechecks)
	if s.rechecks {
		c.watchlist.written = s.nothingWritten()
	}
	rc := C.fl_start(address(c.c), address(s.s), (*C.uint8_t)(unsafe.SliceData(packed)), C.int(len(args)))
	s.noteRecompiling()
	return s.stepped(rc)
}

func (s *Stmt) noteRecompiling() {
	if count := s.conn.c.recompiled; count != s.recompiled {
		s.recompiled, s.Memo = count, nil
	}
}

func address[P *C.fl_conn | *C.sqlite3_stmt](p P) C.uintptr_t {
	return C.uintptr_t(uintptr(unsafe.Pointer(p)))
}

// pack lays arguments out for bind in bridge.c.
func pack(b []byte, args []Value) []byte {
	for i := range args {
		v := &args[i]
		b = append(b, byte(v.Type))
		switch v.Type {
		case Text, Blob:
			b = append(binary.NativeEndian.AppendUint64(b, uint64(len(v.Bytes))), v.Bytes...)
		case Float:
			b = binary.NativeEndian.AppendUint64(b, math.Float64bits(v.Float))
		default:
			b = binary.NativeEndian.AppendUint64(b, uint64(v.Int))
		}
	}
	return b
}

// Next moves on from the current row, and reports whether there is another.
func (s *Stmt) Next() (bool, error) {
	if s.handle() == nil {
		return false, ErrInterrupted
	}
	s.advances++
	return s.stepped(C.fl_step(address(s.conn.c), address(s.s)))
}

// Rows returns how many rows Next has moved past since Start.
func (s *Stmt) Rows() int64 { return s.advances }

func (s *Stmt) stepped(rc C.int) (bool, error) {
	more, err := s.outcome(rc)
	if c := s.conn; s.rollsBack {
		c.c.rollbacks++
	} else if !more && (s.watched == schema.Blindly || s.watched != schema.Unwatched && c.c.saw_smallest != 0) {
		err = s.settle(err)
	}
	if !more && s.rechecks {
		err = s.recheck(err)
	}
	return more, err
}

func (s *Stmt) outcome(rc C.int) (bool, error) {
	s.running = rc == C.SQLITE_ROW
	switch {
	case s.conn.shared && s.conn.checkShared(rc) != nil && !s.running:
		return false, s.conn.error(rc)
	case !s.running && rc != C.SQLITE_DONE:
		return false, s.conn.error(rc)
	case s.conn.c.rolled_back != 0 && !s.rollsBack:
		s.abort()
		return false, errRolledBack
	}
	return s.running, nil
}

// drain goes on from a first step to the end, and calls row, unless it is nil, for each row.
func (s *Stmt) drain(more bool, err error, row func(*Stmt)) error {
	for ; more; more, err = s.Next() {
		if row != nil {
			row(s)
		}
	}
	return err
}

func (s *Stmt) abort() {
	if s.running && s.handle() != nil {
		C.fl_abort(s.conn.c, s.s)
	}
	s.running = false
}

// Text returns a value of the current row that is text.
func (s *Stmt) Text(i int) string { return string(s.Column(i).Bytes) }

// Column returns a value of the current row. Its bytes are valid until the next step.
func (s *Stmt) Column(i int) Value {
	return valueOf(&unsafe.Slice(s.conn.c.row, s.conn.c.row_capacity)[i])
}

func valueOf(v *C.fl_value) Value {
	switch t := Type(v._type); t {
	case Integer:
		return Value{Type: t, Int: int64(v.integer)}
	case Float:
		return Value{Type: t, Float: float64(v.real)}
	case Text, Blob:
		return Value{Type: t, Bytes: unsafe.Slice((*byte)(v.bytes), v.size)}
	}
	return Value{}
}

// Exec runs the statement to its end without arguments, and releases it.
func (s *Stmt) Exec() error {
	defer s.Release()
	more, err := s.Start(nil)
	return s.drain(more, err, nil)
}

// Release ends the caller's use of the statement. A write that has rows left is rolled back, and
// its whole transaction with it.
func (s *Stmt) Release() {
	defer s.countChanges()
	s.leave()
	s.abort()
	s.lost, s.inUse = LostCounters{}, false
	if !s.cached {
		C.fl_finalize(s.conn.c, s.handle())
	}
}
