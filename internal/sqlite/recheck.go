package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"runtime/cgo"
	"slices"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// maxWrittenKeys bounds the bytes of a writtenRows. Beyond that, wider spans of rowids or whole tables are read.
const maxWrittenKeys = 1 << 20

// writtenRows has the rows that the running statement has written to tables with a [schema.Recheck].
type writtenRows struct {
	keys map[*schema.Recheck][][]Value // or spans, each from one rowid to another
	size int
	// The tables in which the statement can update a column that the CHECKs read, and one of a [schema.Recheck.Key].
	// An UPDATE of neither is passed over, as SQLite skips the CHECKs too.
	changed, rekeyed []string
}

// A setColumn is one that a statement updates, be it by a trigger or the action of a key.
type setColumn struct{ table, column string }

// nothingWritten is the state in which the statement starts.
func (s *Stmt) nothingWritten() (w writtenRows) {
	for _, set := range s.sets {
		r := s.conn.watchlist.tables[set.table].recheck
		if r != nil && r.DependsOn(set.column) {
			w.changed = append(w.changed, set.table)
		} else if r != nil && r.IsInKey(set.column) {
			w.rekeyed = append(w.rekeyed, set.table)
		}
	}
	return w
}

// mayMove reports whether an UPDATE may take a row that is yet to be checked from the key under which it is listed.
func (w *writtenRows) mayMove(table string, r *schema.Recheck, from, to int64) bool {
	if r.Key != nil {
		return w.keys[r] != nil && slices.Contains(w.rekeyed, table)
	}
	return from != to && slices.ContainsFunc(w.keys[r], func(span []Value) bool { return span[0].Int <= from && from <= span[1].Int })
}

//export goWrites
func goWrites(conn C.uintptr_t, table *C.char, from, rowid C.int64_t, updates C.int) {
	c, name := cgo.Handle(conn).Value().(*Conn), C.GoString(table)
	w, r := &c.watchlist.written, c.watchlist.tables[name].recheck
	if r == nil || updates != 0 && !slices.Contains(w.changed, name) && !w.mayMove(name, r, int64(from), int64(rowid)) {
		return
	} else if w.keys == nil {
		w.keys = map[*schema.Recheck][][]Value{}
	}
	if r.Key == nil {
		w.addRowID(r, int64(rowid))
		return
	}
	var key []Value
	for _, column := range r.Key {
		loaded := C.fl_new_value(c.c, C.int(column))
		v := valueOf(&loaded)
		if w.size += len(v.Bytes); v.Type == Null || w.size > maxWrittenKeys {
			w.keys[r], w.size = [][]Value{}, maxWrittenKeys+1
			return
		}
		v.Bytes = slices.Clone(v.Bytes)
		key = append(key, v)
	}
	w.add(r, key)
}

func (w *writtenRows) add(r *schema.Recheck, key []Value) {
	w.keys[r], w.size = append(w.keys[r], key), w.size+(1+len(key))*int(unsafe.Sizeof(Value{}))
}

func (w *writtenRows) addRowID(r *schema.Recheck, id int64) {
	if spans := w.keys[r]; len(spans) > 0 {
		if last := spans[len(spans)-1]; w.size > maxWrittenKeys || id > last[1].Int && id-1 == last[1].Int {
			last[0].Int, last[1].Int = min(last[0].Int, id), max(last[1].Int, id)
			return
		}
	}
	w.add(r, []Value{Int(id), Int(id)})
}

// recheck follows a statement that may have written such rows, even one that has failed: with OR FAIL
// they stay. It may have committed, so one that breaks a CHECK is a Fault.
func (s *Stmt) recheck(outcome error) error {
	c := s.conn
	written := c.watchlist.written
	c.watchlist.written = writtenRows{}
	if c.c.rolled_back != 0 || c.switches&ignoresChecks != 0 {
		return outcome
	}
	defer c.SetImpatient(c.c.impatient != 0)
	c.SetImpatient(false)
	for _, name := range s.writes {
		switch r := c.watchlist.tables[name].recheck; {
		case r == nil || c.fault != nil:
		case written.keys[r] == nil && C.FL_SEES_VALUES != 0:
		case written.keys[r] != nil && r.Between != "":
			c.fault = cmp.Or(failIfFound(c, r.Between, written.keys[r], r.Failure), c.fault)
		case written.keys[r] != nil && r.One != "" && written.size <= maxWrittenKeys:
			c.fault = cmp.Or(failIfFound(c, r.One, written.keys[r], r.Failure), c.fault)
		default:
			c.fault = cmp.Or(failIfFound(c, r.All, [][]Value{nil}, r.Failure), c.fault)
		}
	}
	return cmp.Or(c.fault, outcome)
}

func failIfFound(c *Conn, query string, keys [][]Value, failure error) (found error) {
	err := runPrivileged(c, query+" LIMIT 1", func(*Stmt) { found = failure }, keys...)
	return cmp.Or(found, err)
}
