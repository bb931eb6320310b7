package sqlite

// #include <stdlib.h>
// #include "bridge.h"
import "C"

import (
	"cmp"
	"encoding/binary"
	"math"
	"runtime/cgo"
	"unsafe"
)

// An Observer is told what a session does to the database, also of what is rolled back later. It may run no SQL meanwhile,
// unless it says so here.
type Observer interface {
	// Row is for each write to an ordinary table of the tenant's, be it by a trigger, a key's action or REPLACE. They come
	// in order, and at the latest with [Conn.Deliver].
	Row(*RowChange)
	// Define comes before a CREATE, ALTER or DROP, and Defined after it, even if it has failed. Both may read, in [Conn.StepAside].
	Define(Definition)
	Defined()
	// Empties comes before a DELETE of all of a table's rows, and may read too. It reports whether the observer can do
	// without seeing those.
	Empties(table string) bool
	// Vacuumed follows a VACUUM, which may have given rows other rowids.
	Vacuumed()
}

// A Definition is a statement that may change a table's rows unseen.
type Definition struct {
	// Table is the one that it creates, indexes, alters or drops, if any.
	Table string
	// Converts says that it may change values. Table is then empty.
	Drops, Converts bool
}

// A RowChange is valid only until [Observer.Row] returns.
type RowChange struct {
	Table []byte
	// Old and New are for [Unpack], with a value for each of the table's Columns. An insert has no Old, and a deletion
	// no New. A row of tens of megabytes has neither.
	Old, New []byte
	Columns  int
	// Both are zero in a table WITHOUT ROWID.
	OldRowID, NewRowID int64
	// These were the connection's when the row was written.
	Commits, Undoings uint64
}

// observation is a connection's part in that.
type observation struct {
	observer Observer
	change   RowChange
}

// CanObserve is false for a build without the tag sqlite_preupdate_hook.
const CanObserve = C.FL_SEES_VALUES != 0

// Observe sets the connection's observer, which may be nil. No statement may be running.
func (c *Conn) Observe(o Observer) {
	if o == nil && c.observation == nil {
		return
	}
	c.forgetStatements() // SQLite compiles a DELETE of all rows differently
	if c.observation = nil; o != nil {
		c.observation = &observation{observer: o}
	}
	c.c.has_observer, c.c.observed, c.c.changed_size = cBool(o != nil), cBool(o != nil), 0
	C.fl_watch(c.c, 0)
}

// Undoings rises whenever writes that the observer has seen may have been taken back: with a rollback, be it to a
// savepoint, and with a statement that fails.
func (c *Conn) Undoings() uint64 { return uint64(c.c.rollbacks + c.c.failures) }

//export goDeliver
func goDeliver(conn C.uintptr_t) (ignored C.int) {
	c := cgo.Handle(conn).Value().(*Conn)
	defer c.contain(&ignored, 0)
	c.Deliver()
	return 0
}

// maxKeptChanges is the largest buffer for rows that a connection keeps.
const maxKeptChanges = 16 << 10

// Deliver tells the observer of the rows that have been written since it was last told.
func (c *Conn) Deliver() {
	rest := unsafe.Slice((*byte)(c.c.changed), c.c.changed_size)
	take := func(size C.int) (bytes []byte) {
		bytes, rest = rest[:size], rest[size:]
		return bytes
	}
	for c.c.changed_size = 0; len(rest) > 0; {
		var h C.fl_change
		copy(unsafe.Slice((*byte)(unsafe.Pointer(&h)), C.sizeof_fl_change), take(C.sizeof_fl_change))
		o := c.observation
		o.change = RowChange{
			Table: take(h.name_size), Old: take(h.old_size), New: take(h.new_size), Columns: int(h.columns),
			OldRowID: int64(h.old_rowid), NewRowID: int64(h.new_rowid), Commits: uint64(h.commits), Undoings: uint64(h.undoings),
		}
		o.observer.Row(&o.change)
	}
	if c.c.changed_capacity > maxKeptChanges {
		C.free(unsafe.Pointer(c.c.changed))
		c.c.changed, c.c.changed_capacity = nil, 0
	}
}

// Unread is the type of a value that a RowChange cannot give: that of a virtual column, or one for which memory has run out.
const Unread Type = C.FL_UNREAD

// Unpack appends the first so many of a RowChange's values, which alias packed.
func Unpack(values []Value, packed []byte, count int) []Value {
	for range count {
		v, word := Value{Type: Type(packed[0])}, binary.NativeEndian.Uint64(packed[1:])
		switch packed = packed[9:]; v.Type {
		case Integer:
			v.Int = int64(word)
		case Float:
			v.Float = math.Float64frombits(word)
		case Text, Blob:
			v.Bytes, packed = packed[:word:word], packed[word:]
		case C.SQLITE_NULL:
			v.Type = Null
		}
		values = append(values, v)
	}
	return values
}

// announceDefinition returns what must follow the statement.
func (s *Stmt) announceDefinition() (end func()) {
	c, o := s.conn, s.conn.observation
	if o == nil || s.IsExplain() {
		return func() {}
	}
	c.Deliver()
	if s.alteration != nil {
		o.observer.Define(Definition{Converts: true})
	} else {
		o.observer.Define(Definition{Table: cmp.Or(s.dropped, s.altered, s.created), Drops: s.dropped != ""})
	}
	return func() {
		c.Deliver()
		o.observer.Defined()
	}
}

// An Aside is a connection between two statements of its session, for Flotilla's own SQL.
type Aside struct{ *Conn }

// StepAside lends the connection to work that has no time limit, though it is paced like the session's. It is not observed,
// and leaves the session's access, clock and counters as they were.
func (c *Conn) StepAside(work func(Aside) error) error {
	s, access := c.c, c.access
	rowid, changes, total, observed := s.last_rowid, s.changes, s.total_changes, s.observed
	limit, impatient, ticks, started, paused := s.time_limit, s.impatient, s.ticks, s.started, s.paused
	s.time_limit, s.impatient, s.observed = math.MaxInt64, 0, 0
	c.SetAccess(System)
	err := work(Aside{c})
	c.SetAccess(access)
	s.last_rowid, s.changes, s.total_changes, s.observed = rowid, changes, total, observed
	s.time_limit, s.impatient, s.ticks, s.started, s.paused = limit, impatient, ticks, started, paused
	return cmp.Or(c.fault, err)
}

// Run is QueryPrivate outside the sandbox. The SQL must have no view, virtual table or function of a tenant's in it, and
// row may run no other.
func (a Aside) Run(sql string, row func(*Stmt), args ...Value) error {
	c := a.Conn
	off, private := c.guard.off, c.guard.private
	c.guard.off, c.guard.private = true, true
	defer func() { c.guard.off, c.guard.private = off, private }()
	text := unsafe.Slice(unsafe.StringData(sql), len(sql))
	s := c.statements.find(text)
	if s == nil || !s.private {
		taken := s != nil // by a tenant
		if VerbOf(text) == define {
			defer c.forgetStatements() // a write that SQLite finds stale is rolled back before it is compiled again
		}
		var err error
		if s, _, err = c.prepare(text); err != nil {
			return err
		}
		if s.system, s.private = true, true; !taken && len(sql) <= maxCachedSQL && !isPragma(text) {
			c.keep(text, s)
		}
	}
	defer s.Release()
	more, err := s.start(args)
	return s.drain(more, err, row)
}

// isPragma reports a statement that may be answered as it is compiled.
func isPragma(sql []byte) bool { return len(sql) > 6 && string(sql[:6]) == "PRAGMA" }
