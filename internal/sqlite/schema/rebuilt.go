package schema

import (
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// gormSuffix ends the name of the copy with which GORM rebuilds a table, in one transaction.
const gormSuffix = "__temp"

// HasGORMCopy reports whether such a copy has all of a table's rows, and its primary key. The name alone is too common
// to go by, and a backup by CREATE TABLE AS has no key with which to adopt the children.
func (c DB) HasGORMCopy(table string) (bool, error) {
	exists, differs, err := c.compareCopy(table, table+gormSuffix)
	if !exists || differs || err != nil {
		return false, err
	}
	before, err := c.keyColumns(table)
	if err != nil {
		return false, err
	}
	after, err := c.keyColumns(table + gormSuffix)
	return slices.EqualFunc(before, after, column.isKeptAs), err
}

func (c DB) keyColumns(table string) ([]column, error) {
	columns, err := c.columns(table)
	return slices.DeleteFunc(columns, func(c column) bool { return c.keyPosition == 0 }), err
}

// isKeptAs reports whether a rebuild leaves a column's values as they are.
func (c column) isKeptAs(now column) bool {
	stored := c.kind == ordinaryColumn && now.kind == ordinaryColumn
	return stored && sqltext.SameName(now.name, c.name) && sqltext.SameName(now.declType, c.declType)
}

// CheckCopy fails if a table's rows are not those of the copy that is to take its place.
func (c DB) CheckCopy(table string) error {
	name, err := c.successorOf(table)
	if name == "" || err != nil {
		return err
	}
	_, differs, err := c.compareCopy(table, name)
	if differs {
		return &result.Error{Code: result.CodeConstraint, Message: fmt.Sprintf(
			"dropping %[1]s could lose writes that came after it was copied, since %[2]s has other rows. Drop %[2]s, and rebuild in one "+
				`transaction (give drizzle-kit dialect "turso"). If they are meant to differ, drop %[1]s within a transaction`, table, name)}
	}
	return err
}

// compareCopy looks at the columns that the rebuild leaves as they are.
func (c DB) compareCopy(table, name string) (exists, differs bool, err error) {
	if rebuilt, err := c.exists("SELECT 1 FROM sqlite_schema"+thatTable, name); !rebuilt {
		return false, false, err
	}
	before, err := c.columns(table)
	if err != nil {
		return false, false, err
	}
	after, err := c.columns(name)
	if err != nil || len(before) == 0 {
		return false, false, err
	}
	kept := "NULL"
	for _, old := range before {
		if slices.ContainsFunc(after, old.isKeptAs) {
			kept += ", " + sqltext.Quoted(old.name) + " COLLATE BINARY"
		}
	}
	differs, err = c.exists(fmt.Sprintf(`SELECT 1 WHERE (SELECT count(*) FROM main.%[1]s) != (SELECT count(*) FROM main.%[2]s)
		OR EXISTS (SELECT %[3]s FROM main.%[1]s EXCEPT SELECT %[3]s FROM main.%[2]s)`, sqltext.Quoted(table), sqltext.Quoted(name), kept))
	return true, differs, err
}
