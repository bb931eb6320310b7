package schema

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// SQLite takes a few definitions that leave a file which fails its own integrity check. No import
// could tell that from damage, so they are mended or refused when they are made.

// AlterTable runs one of SQLite's own ALTER TABLEs.
func (c DB) AlterTable(table string, run func() error) error {
	return c.Atomically(func() error {
		before, err := c.wordsOfIndexes(table)
		if err != nil {
			return err
		}
		had, err := c.columns(table)
		if err != nil {
			return err
		}
		was, err := c.tableSQL(table)
		if err != nil {
			return err
		}
		var virtual int64 // its row of the schema, if it is a virtual table
		err = c.Query("SELECT rowid FROM sqlite_schema"+thatTable+" AND rootpage = 0",
			func(row result.Row) { virtual = row.Column(0).Int }, table)
		if err != nil {
			return err
		}
		if virtual != 0 { // which can only be renamed
			if err := c.NameVirtualTable(run); err != nil {
				return err
			}
			return c.checkRenamed(virtual)
		} else if err := run(); err != nil {
			return err
		}
		if err := c.checkCreatable(table, was); err != nil {
			return err
		}
		if err := c.checkAddedColumn(table, len(had)); err != nil {
			return err
		}
		if err := c.checkIndexesOf(table); err != nil {
			return err
		}
		return c.reindexStale(table, had, before)
	})
}

// tableSQL returns a table's definition, which is empty if there is no such table.
func (c DB) tableSQL(table string) (sql string, err error) {
	err = c.Query("SELECT sql FROM sqlite_schema"+thatTable,
		func(row result.Row) { sql = row.Text(0) }, table)
	return sql, err
}

// checkCreatable fails if CREATE TABLE, which VACUUM runs, took a table as it was and no longer does.
// ALTER TABLE looks neither for unknown functions nor for a column that is computed from itself.
func (c DB) checkCreatable(table, was string) error {
	sql, err := c.tableSQL(table)
	if sql == "" { // the table itself was renamed
		return err
	}
	if err := c.checkChecks(sql); err != nil && c.checkChecks(was) == nil {
		return err
	}
	if err = c.tryCreating(sql); err != nil && c.tryCreating(was) != nil {
		return nil
	}
	return err
}

// tryCreating runs a definition in an empty database.
func (c DB) tryCreating(sql string) error {
	_, closeScratch, err := c.Scratch(sql)
	if err == nil {
		closeScratch()
	}
	return err
}

// checkRenamed fails if the virtual table in a row of the schema does not open, and so could be neither
// read, renamed nor dropped. A full-text table has a hidden column of its own name, which must be free.
func (c DB) checkRenamed(row int64) error {
	var name string
	err := c.Query(fmt.Sprint("SELECT name FROM sqlite_schema WHERE rowid = ", row),
		func(row result.Row) { name = row.Text(0) })
	if err == nil {
		_, err = c.columns(name)
	}
	if e, ok := err.(*result.Error); ok && e.Code == result.CodeError {
		return &result.Error{Code: result.CodeError, Message: "the table would not open under that name, which may be that of " +
			"one of its columns: " + e.Message}
	}
	return err
}

// checkAddedColumn fails if older rows have NULL in a new NOT NULL column. SQLite refuses DEFAULT
// NULL for one, but not DEFAULT (-NULL), and may then copy the rows to other tables unchecked.
func (c DB) checkAddedColumn(table string, position int) error {
	columns, err := c.columns(table)
	if position >= len(columns) {
		return err
	}
	added := columns[position]
	if !added.notNull || !sqltext.HasKeyword(added.initial, "NULL") {
		return err
	}
	return c.refuseNull(table, added, "Cannot add a NOT NULL column with default value NULL")
}

// refuseNull fails with a message if a row has NULL in a column, whatever its definition says.
func (c DB) refuseNull(table string, in column, message string) error {
	null, err := c.exists("SELECT 1 FROM main." + sqltext.Quoted(table) +
		" WHERE typeof(" + sqltext.Quoted(in.name) + ") = 'null'")
	if null {
		return &result.Error{Code: result.CodeError, Message: message}
	}
	return err
}

// yieldingWords, and any in double quotes, mean something else only while no column has that name.
var yieldingWords = []string{"true", "false", "rowid", "oid", "_rowid_"}

// A vocabulary has words of that kind, in upper case.
type vocabulary struct {
	all    map[string]bool
	stored map[string]bool // those that a stored column may be computed from, also through a virtual one
}

func (v vocabulary) add(expression string, stored bool) {
	for w := sqltext.Words(expression); len(w) > 0; {
		inQuotes := w[0] == '"'
		name := sqltext.Upper(w.Name())
		is := func(other string) bool { return sqltext.SameName(name, other) }
		if inQuotes || slices.ContainsFunc(yieldingWords, is) {
			v.all[name], v.stored[name] = true, v.stored[name] || stored
		}
	}
}

// wordsOfIndexes goes through all that the entries of a table's indexes are computed from.
func (c DB) wordsOfIndexes(table string) (vocabulary, error) {
	const query = `SELECT sql FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE
		AND lower(type) IN ('table', 'index')`
	found := vocabulary{map[string]bool{}, map[string]bool{}}
	err := c.Query(query, func(row result.Row) {
		sql := row.Text(0)
		if w := sqltext.Words(sql); !w.Take("CREATE") || !w.Take("TABLE") {
			found.add(sql, false)
			return
		}
		all, stored := sqltext.Clauses(sql, "AS"), false
		for _, generated := range all {
			stored = stored || isStored(sql[generated.To:])
		}
		for _, generated := range all {
			found.add(generated.Of(sql), stored)
		}
	}, table)
	return found, err
}

// reindexStale rebuilds a table's indexes if a word that they depend on has become the name of a
// column, or ceased to be one. SQLite reads "paid" as a string until a column gets that name, and then
// leaves the indexes as they were. It fails if a virtual column that is NOT NULL has become NULL,
// or if the word is a stored column's, which a later UPDATE would change behind the back of any index,
// even one that is yet to be made.
func (c DB) reindexStale(table string, had []column, before vocabulary) error {
	has, err := c.columns(table)
	if len(has) == 0 { // the table itself was renamed
		return err
	}
	after, err := c.wordsOfIndexes(table)
	onlyIn := func(these, others []column, used map[string]bool) bool {
		return slices.ContainsFunc(these, func(c column) bool {
			return used[sqltext.Upper(c.name)] &&
				!slices.ContainsFunc(others, func(o column) bool { return sqltext.SameName(o.name, c.name) })
		})
	}
	// RENAME and DROP put strings in single quotes, and so leave them their meaning.
	maps.DeleteFunc(after.stored, func(word string, _ bool) bool { return !before.stored[word] })
	if err == nil && (onlyIn(has, had, after.stored) || onlyIn(had, has, after.stored)) {
		return &result.Error{Code: result.CodeError, Message: "a word that a STORED column may be computed from would change its meaning; " +
			"first rename any column to its own name, which puts the table's strings in single quotes"}
	}
	if err == nil && (onlyIn(has, had, before.all) || onlyIn(had, has, after.all)) {
		err = c.runAll("REINDEX main." + sqltext.Quoted(table))
		for _, g := range has {
			if g.notNull && g.kind == virtualColumn {
				err = cmp.Or(err, c.refuseNull(table, g,
					"a word in the expression of a NOT NULL column would change its meaning, and make it NULL"))
			}
		}
	}
	return err
}
