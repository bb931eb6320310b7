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

// Calls reports whether the statement, which has that text, calls a function before it has changed anything.
func (s *Stmt) Calls(function string, sql []byte) bool {
	for w := sqltext.Words(sqltext.SkipEmpty(sql)); s.Verb() != define && !w.Ended() && !w.Take("RETURNING"); {
		if !w.Take(function) {
			w.Next()
		} else if w.TakeByte('(') && w.TakeByte(')') {
			return true
		}
	}
	return false
}
