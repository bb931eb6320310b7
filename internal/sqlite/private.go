package sqlite

import "github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

// The column "record" of a reserved table is private. It holds the results of earlier calls or the
// change feed, and so rows that may have been deleted since. It reads as NULL, also with System access: that runs
// migrations, and with them a tenant's views and virtual tables. To refuse it would fail the tools that
// read every table.

// isPrivate reports whether a table is one of those that have such a column.
func isPrivate(table string) bool {
	return sqltext.SameName(table, ReservedPrefix+"_keys") || sqltext.SameName(table, ReservedPrefix+"_feed")
}

// QueryPrivate is Query for SQL that may read private columns. It must involve no object of a tenant's.
func (c *Conn) QueryPrivate(sql string, args []Value, row func(*Stmt)) error {
	defer c.ShowPrivate(c.guard.private)
	c.ShowPrivate(true)
	return c.Query(sql, args, row)
}

// ShowPrivate makes Query like QueryPrivate, or ends that.
func (c *Conn) ShowPrivate(on bool) { c.guard.private = on }

// readsAsNull is the authorizer's part.
func (c *Conn) readsAsNull(table, column string, inView bool) bool {
	mayRead := c.guard.private && !inView || c.guard.vacuuming
	if column != "record" || mayRead || !IsReserved(table) {
		return false
	}
	c.guard.volatile = true // or QueryPrivate might find the statement in the cache
	return true
}
