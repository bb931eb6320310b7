package sqlite

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// These, and schema/quirks.go, work around faults of SQLite 3.54.1.

// avoidFaults returns a statement that means the same as sql, or nil if sql will do.
func avoidFaults(sql []byte, verb Verb, foreignKeys bool) []byte {
	other := schema.WrapDistinctPages(sql)
	if verb == Change && foreignKeys && other == nil && copiesTable(sql) {
		// SQLite would copy the records as they are, and not notice that one is the parent for which
		// a deferred foreign key waits. It never does that after WITH.
		other = slices.Concat([]byte("WITH "+sqltext.ReservedPrefix+"_unused AS (SELECT 1) "), sql)
	}
	return other
}

// copiesTable reports whether sql may be INSERT INTO t SELECT * FROM u.
func copiesTable(sql []byte) bool {
	w := sqltext.Words(sql)
	if !w.Take("INSERT") && !w.Take("REPLACE") {
		return false
	}
	for !w.Ended() && w[0] != '(' { // SQLite makes no such copy to a list of columns
		if w.Take("SELECT") {
			w.Take("ALL")
			return w.TakeByte('*')
		}
		w.Next()
	}
	return false
}
