package sqlite

// TotalChanges is the session's total_changes(), which counts the rows of triggers too.
func (s *Stmt) TotalChanges() int64 { return int64(s.conn.c.total_changes) }

// Scanned returns about how many rows the statement has visited in scans of whole tables or indexes. It must
// have just ended. SQLite does not count the rows that it finds by a key.
func (s *Stmt) Scanned() int64 {
	steps := int64(s.conn.c.scan_steps)
	return steps + min(steps, 1) // the first row takes no step
}
