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

// maxWrittenKeys bounds the bytes of a writtenRows. Beyond that, spans of rowids or whole tables are read.
const maxWrittenKeys = 1 << 20

// writtenRows has the keys of the rows that the running statement has written to tables with a [schema.Recheck].
type writtenRows struct {
	keys  map[*schema.Recheck][][]Value
	size  int
	spans map[*schema.Recheck][2]int64 // the lowest and the highest rowid
}

//export goWrites
func goWrites(conn C.uintptr_t, table *C.char, rowid C.int64_t) {
	c := cgo.Handle(conn).Value().(*Conn)
	w, r := &c.watchlist.written, c.watchlist.tables[C.GoString(table)].recheck
	if r == nil {
		return
	} else if w.keys == nil {
		w.keys, w.spans = map[*schema.Recheck][][]Value{}, map[*schema.Recheck][2]int64{}
	}
	id := int64(rowid)
	span, seen := w.spans[r]
	if !seen {
		span = [2]int64{id, id}
	}
	if w.spans[r] = [2]int64{min(span[0], id), max(span[1], id)}; w.size > maxWrittenKeys {
		return
	}
	var key []Value
	if r.Key == nil {
		key = []Value{Int(id)}
	}
	for _, column := range r.Key {
		loaded := C.fl_new_value(c.c, C.int(column))
		v := valueOf(&loaded)
		if w.size += len(v.Bytes); v.Type == Null || w.size > maxWrittenKeys {
			w.size = maxWrittenKeys + 1
			return
		}
		v.Bytes = slices.Clone(v.Bytes)
		key = append(key, v)
	}
	w.keys[r], w.size = append(w.keys[r], key), w.size+(1+len(key))*int(unsafe.Sizeof(Value{}))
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
		case written.size > maxWrittenKeys && r.Between != "":
			if span, wrote := written.spans[r]; wrote {
				c.fault = cmp.Or(failIfFound(c, r.Between, [][]Value{{Int(span[0]), Int(span[1])}}, r.Failure), c.fault)
			}
		case r.One == "" || written.size > maxWrittenKeys || C.FL_SEES_VALUES == 0:
			c.fault = cmp.Or(failIfFound(c, r.All, [][]Value{nil}, r.Failure), c.fault)
		case written.keys[r] != nil:
			c.fault = cmp.Or(failIfFound(c, r.One, written.keys[r], r.Failure), c.fault)
		}
	}
	return cmp.Or(c.fault, outcome)
}

func failIfFound(c *Conn, query string, keys [][]Value, failure error) (found error) {
	err := runPrivileged(c, query+" LIMIT 1", func(*Stmt) { found = failure }, keys...)
	return cmp.Or(found, err)
}
