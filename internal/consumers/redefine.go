package consumers

import (
	"cmp"
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// This file changes a table's definition. columns.go and tidy.go say what that is to be.

// define runs a statement that is not worth keeping.
func (t *tables) define(statements ...string) (err error) {
	for i := 0; i < len(statements) && err == nil; i++ {
		var stmt driver.Stmt
		if stmt, err = t.conn.Prepare(statements[i]); err == nil {
			_, err = stmt.(driver.StmtExecContext).ExecContext(context.Background(), nil)
			stmt.Close()
		}
	}
	return err
}

func createTable(table string, columns []column) string {
	var sql strings.Builder
	sql.WriteString("CREATE TABLE " + sqltext.Quoted(table) + firstColumns)
	for _, c := range columns {
		sql.WriteString(c.definition() + ", ")
	}
	return sql.String() + "PRIMARY KEY (_database, _key)) WITHOUT ROWID"
}

func (t *tables) hasFewRows(table string) (bool, error) {
	many, err := t.finds("SELECT 1 FROM main."+sqltext.Quoted(table)+" LIMIT 1 OFFSET ?", int64(fewRows))
	return !many, err
}

// redefine gives a table other columns, if they differ. Unless they are fewer, each is in its place, or in that of one which
// has only NULLs. It then leaves the rows as they are stored, since a copy would give each a byte for every column.
func (t *tables) redefine(table string, present, columns []column) error {
	same := func(a, b column) bool { return a.Name == b.Name && actAlike(a.Type, b.Type) }
	if slices.EqualFunc(present, columns, same) {
		return nil
	}
	// A database may spell the name otherwise, and SQLite drops a table's row by the name in its SQL.
	err := t.query("SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE",
		func(row []driver.Value) { table = row[0].(string) }, table)
	few, failed := t.hasFewRows(table)
	if err = cmp.Or(err, failed); err != nil {
		return err
	} else if few || len(columns) < len(present) {
		return t.rebuild(table, present, columns)
	} else if err := t.editSchema(table, columns, affected(present, columns)); err != nil {
		return err
	}
	var sets, stored []string // a REAL column stores its whole numbers as integers
	for i, was := range present {
		if name := sqltext.Quoted(was.Name); was.Name == columns[i].Name && affinityOf(was.Declared) == "REAL" && affinityOf(columns[i].Declared) != "REAL" {
			sets = append(sets, fmt.Sprintf("%s = iif(typeof(%[1]s) = 'integer', CAST(%[1]s AS REAL), %[1]s)", name))
			stored = append(stored, "typeof("+name+")")
		}
	}
	if len(sets) == 0 {
		return nil
	}
	return t.define("UPDATE main." + sqltext.Quoted(table) + " SET " + strings.Join(sets, ", ") + " WHERE 'integer' IN (" + strings.Join(stored, ", ") + ")")
}

// affected returns the names of the columns that get another type, and of the user's that may be computed from those.
func affected(present, columns []column) (names []string) {
	for i, c := range present {
		if !actAlike(c.Type, columns[i].Type) {
			names = append(names, c.Name)
		}
	}
	for before := 0; len(names) > before; {
		before = len(names)
		for _, c := range present {
			if !slices.Contains(names, c.Name) && namesAny(c.byUser, names) {
				names = append(names, c.Name)
			}
		}
	}
	return names
}

func namesAny(sql string, names []string) bool {
	words := wordsOf(sql)
	return len(words) > 0 && slices.ContainsFunc(names, func(name string) bool { return words[sqltext.Upper(name)] })
}

// wordsOf has them without quotes, and in upper case.
func wordsOf(sql string) map[string]bool {
	words := map[string]bool{}
	for w := sqltext.Words(sql); len(w) > 0; {
		words[sqltext.Upper(w.Name())] = true
	}
	return words
}

// editSchema follows https://sqlite.org/lang_altertable.html#otheralter, for a change that moves no stored value.
// It rebuilds the indexes that name one of the affected columns.
func (t *tables) editSchema(table string, columns []column, affected []string) error {
	var version int64
	var afterwards []string
	err := t.query("PRAGMA main.schema_version", func(row []driver.Value) { version = row[0].(int64) })
	if err == nil {
		const indexes = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'index' AND tbl_name = ? COLLATE NOCASE AND sql NOT NULL"
		err = t.query(indexes, func(row []driver.Value) {
			if namesAny(row[1].(string), affected) {
				afterwards = append(afterwards, "REINDEX main."+sqltext.Quoted(row[0].(string)))
			}
		}, table)
	}
	if err = cmp.Or(err, t.define("PRAGMA writable_schema = ON")); err == nil {
		_, err = t.conn.Exec("UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
			[]driver.Value{createTable(table, columns), table})
	}
	if err == nil {
		err = t.define(fmt.Sprint("PRAGMA main.schema_version = ", version+1))
	}
	if err = cmp.Or(err, t.define("PRAGMA writable_schema = RESET")); err != nil {
		return err
	}
	return t.define(append(afterwards, "SELECT 1 FROM main."+sqltext.Quoted(table)+" WHERE 0")...) // which fails if it does not load
}

// rebuild makes a table anew, and keeps the user's indexes and triggers. It copies the rows twice, since any ALTER
// TABLE has SQLite read the whole schema again.
func (t *tables) rebuild(table string, present, columns []column) error {
	names, had := "_database, _key", byName(present)
	for _, c := range columns {
		if _, kept := had[sqltext.Upper(c.Name)]; kept && !sqltext.HasKeyword(c.byUser, "AS") {
			names += ", " + sqltext.Quoted(c.Name)
		}
	}
	quoted := "main." + sqltext.Quoted(table)
	statements := []string{
		"CREATE TABLE main." + rebuiltTable + " AS SELECT " + names + " FROM " + quoted,
		"DROP TABLE " + quoted,
		createTable(table, columns),
		"INSERT INTO " + quoted + "(" + names + ") SELECT * FROM main." + rebuiltTable,
		"DROP TABLE main." + rebuiltTable,
	}
	err := t.query("SELECT sql FROM main.sqlite_schema WHERE type IN ('index', 'trigger') AND tbl_name = ? COLLATE NOCASE AND sql NOT NULL",
		func(row []driver.Value) { statements = append(statements, row[0].(string)) }, table)
	if err != nil {
		return err
	}
	return t.define(statements...)
}
