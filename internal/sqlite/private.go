package sqlite

// The column "record" of a reserved table is private. It holds the results of earlier calls, and so
// rows that may have been deleted since. It reads as NULL, also with System access: that runs
// migrations, and with them a tenant's views and virtual tables. To refuse it would fail the tools that
// read every table.

// privateTable is the one that has such a column.
const privateTable = ReservedPrefix + "_keys"

// QueryPrivate is Query for SQL that may read private columns. It must involve no object of a tenant's.
func (c *Conn) QueryPrivate(sql string, args []Value, row func(*Stmt)) error {
	c.guard.private = true
	defer func() { c.guard.private = false }()
	return c.Query(sql, args, row)
}

// readsAsNull is the authorizer's part.
func (c *Conn) readsAsNull(table, column string) bool {
	if column != "record" || c.guard.private || c.guard.vacuuming || !IsReserved(table) {
		return false
	}
	c.guard.volatile = true // or QueryPrivate might find the statement in the cache
	return true
}
