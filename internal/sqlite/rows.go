package sqlite

// #include "bridge.h"
import "C"

// fullScanSteps is SQLITE_STMTSTATUS_FULLSCAN_STEP.
const fullScanSteps = 1

// TotalChanges is the session's total_changes(), which counts the rows of triggers too.
func (s *Stmt) TotalChanges() int64 { return int64(s.conn.c.total_changes) }

// Scanned returns about how many rows the statement has visited in scans of whole tables or indexes, since
// it was last asked. SQLite does not count the rows that it finds by a key.
func (s *Stmt) Scanned() int64 {
	if s.handle() == nil {
		return 0
	}
	steps := int64(uint32(C.sqlite3_stmt_status(s.handle(), fullScanSteps, 1)))
	return steps + min(steps, 1) // the first row takes no step
}
