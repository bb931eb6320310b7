package keys

import (
	"math"
	"strings"

	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// MaxImported bounds the index that a leader will keep in memory for a file from outside.
const MaxImported = 5_000_000

// findUnsound finds a record whose result [EraseResults] could overlook.
const findUnsound = "SELECT 1 FROM " + TableName + " WHERE typeof(record) = 'text' LIMIT 1"

var definitions = map[string]string{TableName: Create, spent.Table: spent.Create, undoneTable: createUndone}

// Definition returns the SQL that a table of this name must have, or "" if it is none of this package's. It folds only
// ASCII, as SQLite does. Any other letter that EqualFold takes is longer.
func Definition(name string) string {
	for table, sql := range definitions {
		if len(name) == len(table) && strings.EqualFold(name, table) {
			return sql
		}
	}
	return ""
}

// Import makes a table of a file from outside fit for a leader, if it is one of this package's, with the right Definition.
// It reports whether its rows can be Flotilla's.
func Import(conn *sqlite.Conn, table string) (sound bool, err error) {
	switch sound = true; table {
	case TableName:
		if err = conn.Query(findUnsound, nil, func(*sqlite.Stmt) { sound = false }); sound && err == nil {
			return trim(conn)
		}
	case spent.Table:
		err = conn.Query(spent.FindUnsound, nil, func(*sqlite.Stmt) { sound = false })
	}
	return sound, err
}

// trim retires all but the newest keys. It is the range of ids that counts, since one summary stands for many.
func trim(conn *sqlite.Conn) (sound bool, _ error) {
	var first, last, now int64
	err := conn.Query("SELECT min(id), max(id) FROM "+TableName, nil, func(row *sqlite.Stmt) {
		first, last = row.Column(0).Int, row.Column(1).Int
	})
	if sound = first >= 0 && last <= math.MaxInt64/2; err != nil || !sound || last-first < MaxImported {
		return sound, err
	}
	t := ForReader(offline, conn)
	t.spent = spent.New(t.query)
	err = t.query(lastKey, func(row *sqlite.Stmt) { now = row.Column(0).Int })
	for more := true; more && err == nil; {
		_, more, err = t.retire(last-MaxImported, math.MaxInt64, now)
	}
	return true, err
}
