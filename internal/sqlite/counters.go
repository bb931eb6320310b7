package sqlite

// #include "bridge.h"
import "C"

import (
	"fmt"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Inside a trigger, SQLite's count of changes is the session's until a step has set it, and cannot
// be seen to have been set if the number stays the same. So before a statement whose triggers may
// call changes(), the connection's count is made the session's, in the only way that SQLite offers:
// by changing so many rows. That takes about 0.3 µs for each, so no other statement pays for it.

// adoptChanges sets the connection's count of changes.
func (c *Conn) adoptChanges(count int64) error {
	if c.ownChanges() == count {
		return nil
	}
	deferred, err := c.number("PRAGMA defer_foreign_keys") // which a commit would end
	if err != nil {
		return err
	}
	const table = "temp." + sqltext.ReservedPrefix + "_count"
	err = c.atomically(func() error {
		return c.runAll("CREATE TABLE "+table+"(id INTEGER PRIMARY KEY)",
			fmt.Sprintf(`WITH RECURSIVE n(id) AS (VALUES (1) UNION ALL SELECT id FROM n LIMIT %d)
				REPLACE INTO %s SELECT id FROM n`, count, table),
			"DROP TABLE "+table)
	})
	if err == nil && deferred != 0 {
		err = c.runAll("PRAGMA defer_foreign_keys = ON")
	}
	return err
}

// ownChanges is the connection's count, which may be another session's.
func (c *Conn) ownChanges() int64 { return int64(C.sqlite3_changes64(c.c.db)) }

// LostCounters are those whose 0 a session would take for the count of a write on another one. They are checked as
// they are read, which also finds those in views, triggers and defaults.
type LostCounters struct {
	RowID, Changes, Total bool // last_insert_rowid(), changes() and total_changes()
	// Refusal ends a statement that reads one, unless it or a step of its triggers has set that.
	Refusal *Error
}

// Refuse applies until the statement is released.
func (s *Stmt) Refuse(lost LostCounters) { s.lost = lost }

// Inserts reports whether the statement is an INSERT.
func (s *Stmt) Inserts() bool { return s.inserts }

// ReadsChanges reports whether it calls changes().
func (s *Stmt) ReadsChanges() bool { return s.readsChanges }

func (s *Stmt) terms() C.fl_terms {
	flag := func(b bool) C.char { return C.char(cBool(b)) }
	return C.fl_terms{
		counting: flag(s.verb == Change), triggers_read: flag(s.readsCounter),
		lost_rowid: flag(s.lost.RowID && !s.returnsRowID), lost_changes: flag(s.lost.Changes), lost_total: flag(s.lost.Total),
	}
}

// onlyReturnsRowID reports whether an INSERT names last_insert_rowid() in RETURNING alone. That asks about its own row:
// an upsert learns from the 0 that it has added none.
func onlyReturnsRowID(sql []byte) bool {
	returning := false
	for w := sqltext.Words(sqltext.SkipEmpty(sql)); !w.Ended(); w.Next() {
		returning = w.Take("RETURNING") || returning
		if name := w; sqltext.SameName(name.Name(), "last_insert_rowid") {
			return returning
		}
	}
	return false
}
