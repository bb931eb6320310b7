package sqlite

// #include "bridge.h"
import "C"

import (
	"cmp"
	"slices"
)

// A watchlist says which tables have the temporary triggers of schema/smallest.go. A table is looked at
// when a statement first writes it, and again once its definition may have changed.
type watchlist struct {
	watched   map[string]bool // of the tables that have been looked at
	edition   int             // rises whenever that is emptied
	any       bool            // there have been triggers, which a rollback may bring back
	tentative bool            // a rollback could undo a trigger, or a definition that was looked at
	rollbacks C.uint64_t      // the connection's count when that was last checked
}

func (w *watchlist) forget() {
	w.watched, w.tentative = nil, false
	w.edition++
}

// watch comes before each run of a statement that writes rows.
func (s *Stmt) watch() error {
	c, w := s.conn, &s.conn.watchlist
	if w.rollbacks != c.c.rollbacks {
		if w.rollbacks = c.c.rollbacks; w.tentative {
			w.forget()
		}
	}
	if s.watchedUntil > w.edition || s.IsExplain() {
		return nil
	}
	for _, table := range s.writes {
		if _, known := w.watched[table]; known {
			continue
		}
		needed, err := c.Schema().Watch(table)
		if w.any = w.any || needed; err != nil {
			return err
		}
		if w.watched == nil {
			w.watched = map[string]bool{}
		}
		w.watched[table], w.tentative = needed, w.tentative || needed || c.guard.defined
	}
	s.watchedUntil = w.edition + 1
	return nil
}

// unwatch comes before a change of the schema, which the triggers could stand in the way of.
func (c *Conn) unwatch() error {
	if c.watchlist.forget(); !c.watchlist.any {
		return nil
	}
	return c.Schema().Unwatch()
}

// settle follows a statement whose triggers have raised the alarm, even one that has failed: with OR FAIL
// its rows stay. It may have committed, so a failure to settle is a Fault.
func (s *Stmt) settle(outcome error) error {
	c := s.conn
	if c.fault == nil && c.c.rolled_back == 0 {
		defer c.SetImpatient(c.c.impatient != 0)
		c.SetImpatient(false)
		tables := slices.DeleteFunc(slices.Clone(s.writes), func(table string) bool { return !c.watchlist.watched[table] })
		err := c.Schema().Settle(tables)
		c.fault = cmp.Or(c.fault, err)
	}
	c.c.saw_smallest = 0
	return cmp.Or(c.fault, outcome)
}
