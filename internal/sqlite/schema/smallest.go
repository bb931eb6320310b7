package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// In a numeric column, SQLite 3.55.0 turns a text just below the smallest integer into the real number
// -2^63, and that number into an integer whenever it converts the row again. It tells no index or stored
// column of the second step. So temporary triggers watch the columns in which it would matter, and a
// statement that has written the number there is followed by a repair. See journal/sqlite-version.md.

const smallest = "-9223372036854775808"

// alarm is the function that the triggers call: see ../smallest.c.
const alarm = sqltext.ReservedPrefix + "_saw_smallest"

// Watch gives a table its triggers, and reports whether it needs any.
func (c DB) Watch(name string) (needed bool, _ error) {
	table, indexes, err := c.tableWithIndexes(name)
	if err != nil {
		return false, err
	}
	columns, err := c.numericInputs(table, indexes)
	if len(columns) == 0 {
		return false, err
	}
	for i, column := range columns {
		columns[i] = "new." + sqltext.Quoted(column)
	}
	trigger := func(event string) string {
		return fmt.Sprintf("CREATE TEMP TRIGGER IF NOT EXISTS %s AFTER %s ON main.%s WHEN %s IN (%s) BEGIN SELECT %s(); END",
			sqltext.Quoted(sqltext.ReservedPrefix+"_"+event+"_"+table.Name), event, sqltext.Quoted(table.Name),
			smallest, strings.Join(columns, ", "), alarm)
	}
	return true, c.runAll(trigger("insert"), trigger("update"))
}

// Unwatch drops the triggers of all tables.
func (c DB) Unwatch() error {
	var drops []string
	err := c.Query("SELECT name FROM temp.sqlite_schema WHERE type = 'trigger'", func(row result.Row) {
		drops = append(drops, "DROP TRIGGER temp."+sqltext.Quoted(row.Text(0)))
	})
	return cmp.Or(err, c.runAll(drops...))
}

// Settle repairs tables to which the number may have been written. It reads all of each.
func (c DB) Settle(names []string) error {
	defer c.SetOption(FireTriggers, false)()
	defer c.SetOption(EnforceForeignKeys, false)()
	for _, name := range names {
		table, indexes, err := c.tableWithIndexes(name)
		if err == nil {
			_, err = repairTable(c, table, indexes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// tableWithIndexes returns nothing for a view or a virtual table.
func (c DB) tableWithIndexes(name string) (table Object, indexes []Object, err error) {
	const query = "SELECT lower(type), name, sql FROM sqlite_schema " +
		"WHERE tbl_name = ?1 COLLATE NOCASE AND rootpage > 0 AND sql NOT NULL"
	err = c.Query(query, func(row result.Row) {
		if o := (Object{Type: row.Text(0), Name: row.Text(1), Table: name, SQL: row.Text(2)}); o.Type == "table" {
			table = o
		} else {
			indexes = append(indexes, o)
		}
	}, name)
	return table, indexes, err
}

// numericInputs lists the numeric columns with which an index or a stored column does more than compare.
// Only there can it matter whether a number is an integer.
func (c DB) numericInputs(table Object, indexes []Object) (names []string, _ error) {
	expressions := slices.DeleteFunc(keptExpressions(table, indexes), onlyCompares)
	if len(expressions) == 0 {
		return nil, nil
	}
	read := map[string]bool{}
	for _, sql := range generatedColumns(table.SQL).takeSources(expressions) {
		for w := sqltext.Words(sql); len(w) > 0; {
			read[sqltext.Upper(w.Name())] = true
		}
	}
	columns, err := c.columns(table.Name)
	if err != nil {
		return nil, err
	}
	for _, column := range columns {
		if read[sqltext.Upper(column.name)] && affinityOf(column.declType) >= numericAffinity {
			names = append(names, column.name)
		}
	}
	return names, nil
}
