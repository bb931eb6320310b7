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
	keys   map[*schema.Recheck][][]Value // or spans, each from one rowid to another
	size   int
	spared []string // see [Stmt.spared]
}

// A setColumn is one that a statement updates, be it by a trigger or the action of a key.
type setColumn struct{ table, column string }

// spared returns the tables whose CHECKs no UPDATE of the statement can break. SQLite skips them too.
func (s *Stmt) spared() []string {
	return slices.DeleteFunc(slices.Clone(s.writes), func(name string) bool {
		r := s.conn.watchlist.tables[name].recheck
		return r == nil || slices.ContainsFunc(s.sets, func(set setColumn) bool { return set.table == name && r.DependsOn(set.column) })
	})
}

//export goWrites
func goWrites(conn C.uintptr_t, table *C.char, rowid C.int64_t, updates C.int) {
	c, name := cgo.Handle(conn).Value().(*Conn), C.GoString(table)
	w, r := &c.watchlist.written, c.watchlist.tables[name].recheck
	if r == nil || updates != 0 && slices.Contains(w.spared, name) {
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
