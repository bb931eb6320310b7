package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"runtime/cgo"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// A watchlist says in which tables smallest.c looks for the number of schema/smallest.go. A table is looked at
// when a statement first writes it, and again once its definition may have changed.
type watchlist struct {
	tables    map[string]watchedTable
	edition   int        // rises whenever that is emptied
	tentative bool       // a rollback could undo a definition that was looked at
	rollbacks C.uint64_t // the connection's count when that was last checked
	written   writtenRows
}

type watchedTable struct {
	how     schema.Watch
	probe   *Stmt // if ByRowID
	recheck *schema.Recheck
}

func (w *watchlist) forget() {
	for _, table := range w.tables {
		if table.probe != nil {
			table.probe.Release()
		}
	}
	w.tables, w.tentative = nil, false
	w.edition++
}

func (w *watchlist) find(c *Conn, name string) (table watchedTable, err error) {
	table, known := w.tables[name]
	if known {
		return table, nil
	}
	var probe string
	if table.how, probe, table.recheck, err = c.Schema().Watch(name); err == nil && table.how == schema.ByRowID {
		defer func(was guard) { c.guard = was }(c.guard)
		c.guard.off = true
		table.probe, _, err = c.prepare([]byte(probe))
	}
	if err != nil {
		return table, err
	}
	if table.how == schema.ByValues && C.FL_SEES_VALUES == 0 {
		table.how = schema.Blindly
	}
	if w.tables == nil {
		w.tables = map[string]watchedTable{}
	}
	w.tables[name], w.tentative = table, w.tentative || c.guard.defined
	return table, nil
}

//export goProbe
func goProbe(conn C.uintptr_t, table *C.char) *C.sqlite3_stmt {
	if probe := cgo.Handle(conn).Value().(*Conn).watchlist.tables[C.GoString(table)].probe; probe != nil {
		return probe.s
	}
	return nil
}

func (w *watchlist) isCurrent(c *Conn) bool { return w.rollbacks == c.c.rollbacks }

// watch comes before each run of a statement that writes rows.
func (s *Stmt) watch() error {
	c, w := s.conn, &s.conn.watchlist
	if !w.isCurrent(c) {
		if w.rollbacks = c.c.rollbacks; w.tentative {
			w.forget()
		}
	}
	if s.watchedUntil > w.edition || s.IsExplain() {
		return nil
	}
	s.watched, s.rechecks = schema.Unwatched, false
	for _, name := range s.writes {
		table, err := w.find(c, name)
		if err != nil {
			return err
		}
		s.watched, s.rechecks = max(s.watched, table.how), s.rechecks || table.recheck != nil
	}
	s.watchedUntil = w.edition + 1
	return nil
}

// The repair comes too late for a trigger, which may have missed the row or taken its index for damaged.
var errSmallestInTrigger = &Error{Code: "SQLITE_MISMATCH", Message: "a number just below the smallest integer, " +
	"-9223372036854775808, was written to a column that an index or a stored column computes with. " +
	"SQLite cannot show such a row to a trigger rightly; CAST the value AS INTEGER"}

// settle follows a statement that may have written the number, even one that has failed: with OR FAIL
// its rows stay. It may have committed, so a failure to settle is a Fault.
func (s *Stmt) settle(outcome error) error {
	c := s.conn
	tables := slices.DeleteFunc(slices.Clone(s.writes), func(name string) bool {
		return c.watchlist.tables[name].how == schema.Unwatched
	})
	revisited := func(name string) bool { return slices.Contains(s.revisits, name) }
	if e, failed := outcome.(*Error); failed && e.Code == result.CodeCorrupt && c.fault == nil &&
		c.c.saw_smallest != 0 && slices.ContainsFunc(tables, revisited) {
		c.fault = errSmallestInTrigger
	}
	if c.fault == nil && c.c.rolled_back == 0 {
		defer c.SetImpatient(c.c.impatient != 0)
		c.SetImpatient(false)
		repaired, err := c.Schema().Settle(tables)
		if err == nil && slices.ContainsFunc(repaired, revisited) {
			err = errSmallestInTrigger
		}
		c.fault = cmp.Or(c.fault, err)
	}
	c.c.saw_smallest = 0
	return cmp.Or(c.fault, outcome)
}
