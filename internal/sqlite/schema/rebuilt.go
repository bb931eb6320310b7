package schema

import (
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// CheckCopy fails if a table's rows are not those of the copy that is to take its place, in the columns that the
// rebuild leaves as they are.
func (c DB) CheckCopy(table string) error {
	name := rebuildPrefix + table
	if rebuilt, err := c.exists("SELECT 1 FROM sqlite_schema"+thatTable, name); !rebuilt {
		return err
	}
	before, err := c.columns(table)
	if err != nil {
		return err
	}
	after, err := c.columns(name)
	if err != nil || len(before) == 0 {
		return err
	}
	kept := "NULL"
	for _, old := range before {
		if old.kind == ordinaryColumn && slices.ContainsFunc(after, func(now column) bool {
			return now.kind == ordinaryColumn && sqltext.SameName(now.name, old.name) && sqltext.SameName(now.declType, old.declType)
		}) {
			kept += ", " + sqltext.Quoted(old.name) + " COLLATE BINARY"
		}
	}
	differs, err := c.exists(fmt.Sprintf(`SELECT 1 WHERE (SELECT count(*) FROM main.%[1]s) != (SELECT count(*) FROM main.%[2]s)
		OR EXISTS (SELECT %[3]s FROM main.%[1]s EXCEPT SELECT %[3]s FROM main.%[2]s)`, sqltext.Quoted(table), sqltext.Quoted(name), kept))
	if differs {
		return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf(
			"dropping %[1]s could lose writes that came after it was copied, since %[2]s has other rows. Drop %[2]s, and rebuild in one "+
				`transaction (give drizzle-kit dialect "turso"). If they are meant to differ, drop %[1]s within a transaction`, table, name)}
	}
	return err
}
