package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// In a numeric column, SQLite 3.55.0 turns a text just below the smallest integer into the real number
// -2^63, and that number into an integer whenever it converts the row again. It tells no index or stored
// column of the second step. So a connection watches the columns in which it would matter, and a
// statement that has written the number there is followed by a repair. See journal/decisions/sqlite-version.md.

const smallest = "-9223372036854775808"

// A Watch is how a connection learns that the number was written to a table. None is a trigger, since that
// would have SQLite gather a statement's rows before it writes the first, which statements can tell.
type Watch uint8

// The ways to watch, cheapest first.
const (
	Unwatched Watch = iota // the number does no harm there
	ByValues               // SQLite shows the stored values of each row
	ByRowID                // a probe reads each row back
	Blindly                // every statement may have written it
)

// Watch says how a table must be watched, and rechecked if that is not nil. A probe takes a rowid, and returns a row if
// the number is there.
func (c DB) Watch(name string) (how Watch, probe string, recheck *Recheck, err error) {
	table, indexes, err := c.tableWithIndexes(name)
	if err == nil {
		recheck, err = c.recheck(table)
	}
	if err == nil {
		how, probe, err = c.watch(table, indexes)
	}
	return how, probe, recheck, err
}

func (c DB) watch(table Object, indexes []Object) (_ Watch, probe string, _ error) {
	inputs, err := c.numericInputs(table, indexes)
	if len(inputs) == 0 {
		return Unwatched, "", err
	}
	if keyed, err := c.lacksRowID(table.Name); keyed || err != nil {
		return ByValues, "", err
	}
	columns, err := c.columns(table.Name)
	rowid := rowIDName(columns)
	if rowid == "" {
		return Blindly, "", err
	}
	for i, input := range inputs {
		inputs[i] = sqltext.Quoted(input)
	}
	return ByRowID, fmt.Sprintf("SELECT 1 FROM main.%s NOT INDEXED WHERE %s = ? AND %s IN (%s)",
		sqltext.Quoted(table.Name), rowid, smallest, strings.Join(inputs, ", ")), err
}

// lacksRowID relies on this: only a table WITHOUT ROWID passes for an index.
func (c DB) lacksRowID(table string) (keyed bool, err error) {
	err = c.Query("PRAGMA main.index_info("+sqltext.Quoted(table)+")", func(result.Row) { keyed = true })
	return keyed, err
}

// rowIDName returns a name of the rowid that no column has taken, or "".
func rowIDName(columns []column) string {
	for _, rowid := range []string{"rowid", "oid", "_rowid_"} {
		if !slices.ContainsFunc(columns, func(c column) bool { return sqltext.SameName(c.name, rowid) }) {
			return rowid
		}
	}
	return ""
}

// Settle repairs tables to which the number may have been written. It reads all of each, and returns those
// that needed it.
func (c DB) Settle(names []string) (repaired []string, _ error) {
	defer c.SetOption(FireTriggers, false)()
	defer c.SetOption(EnforceForeignKeys, false)()
	for _, name := range names {
		table, indexes, err := c.tableWithIndexes(name)
		if err != nil {
			return repaired, err
		}
		if changed, err := repairTable(c, table, indexes); err != nil {
			return repaired, err
		} else if changed {
			repaired = append(repaired, name)
		}
	}
	return repaired, nil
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
