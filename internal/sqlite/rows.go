package sqlite

import "github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

// TotalChanges is the session's total_changes(), which counts the rows of triggers too.
func (s *Stmt) TotalChanges() int64 { return int64(s.conn.c.total_changes) }

// Scanned returns about how many rows the statement has visited in scans of whole tables or indexes. It must
// have just ended. SQLite does not count the rows that it finds by a key.
func (s *Stmt) Scanned() int64 { return scanned(uint32(s.conn.c.scan_steps)) }

func scanned(steps uint32) int64 { return int64(steps) + int64(min(steps, 1)) } // the first row takes no step

// countChanges ends what Start began.
func (s *Stmt) countChanges() {
	if s.changing {
		s.changing = false
		s.conn.RowsWritten += max(s.TotalChanges()-s.changesBefore, 0)
	}
}

// fillsTable reports whether the statement is a CREATE TABLE AS.
func (s *Stmt) fillsTable() bool {
	for w := sqltext.Words(s.sql); s.created != "" && !w.Ended() && !w.TakeByte('('); w.Next() {
		if w.Take("AS") {
			return true
		}
	}
	return false
}

// fillTable runs one, and counts its rows.
func (s *Stmt) fillTable(args []Value) (more bool, err error) {
	c, existed := s.conn, false
	const find = "SELECT 1 FROM sqlite_schema WHERE name = ? COLLATE NOCASE AND type != 'trigger'"
	if err := c.privileged(find, func(*Stmt) { existed = true }, s.created); err != nil {
		return false, err
	}
	if more, err = s.define(args); err == nil && !existed {
		// The table may be committed by now, so this must not fail the statement.
		rows, _ := c.number("SELECT count(*) FROM main." + sqltext.Quoted(s.created))
		c.RowsWritten += rows
	}
	return more, err
}
