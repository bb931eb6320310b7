package schema

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An Alteration is libSQL's ALTER TABLE table ALTER [COLUMN] column TO definition, which replaces
// a column's whole definition. libSQL changes only the text. Here the rows that exist are converted
// and checked too, so that the file stays one that SQLite's integrity check passes.
type Alteration struct{ table, column, definition string }

// ParseAlteration returns nil unless the first statement in sql is one, and then also what follows.
func ParseAlteration(sql []byte) (*Alteration, []byte) {
	w := sqltext.Words(sql)
	if !w.Take("ALTER") || !w.Take("TABLE") {
		return nil, nil
	}
	a := &Alteration{table: w.Name()}
	if strings.EqualFold(a.table, "main") && w.TakeByte('.') {
		a.table = w.Name()
	}
	if !w.Take("ALTER") {
		return nil, nil
	}
	w.Take("COLUMN")
	if a.column = w.Name(); !w.Take("TO") {
		return nil, nil // SQLite's own SET NOT NULL, perhaps
	}
	definition := w.Item(len(sql))
	if a.definition = string(sql[definition.From:definition.To]); a.definition == "" || !w.Ended() {
		return nil, nil
	}
	for w := sqltext.Words(a.definition); len(w) > 0; w.Next() {
		if _, closed := sqltext.TokenLength(w); !closed {
			return nil, nil // in the table's definition it would run on into the next column
		}
	}
	return a, w
}

func (a *Alteration) errorf(code, format string, args ...any) error {
	return &result.Error{Code: code,
		Message: fmt.Sprintf("cannot alter %s.%s: ", a.table, a.column) + fmt.Sprintf(format, args...)}
}

// A tableShape is what SQLite makes of a CREATE TABLE, with an eye on one of its columns.
type tableShape struct {
	column    column
	affinity  string
	collation string
	others    []column
	// The rest decides how rows are stored and found, and cannot be altered in place.
	indexes       []index
	autoincrement bool
}

// AlterColumn runs an Alteration.
func (c DB) AlterColumn(a *Alteration) error {
	if sqltext.IsReserved(a.table) {
		return result.Refused(sqltext.ReservedRefusal)
	}
	return c.Atomically(func() error {
		before, err := c.definitionOf(a)
		if err != nil {
			return err
		}
		columns, err := c.columns(a.table)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(columns, func(c column) bool { return sqltext.SameName(c.name, a.column) })
		if i < 0 {
			return a.errorf(result.CodeError, "no such column")
		}
		definitions := sqltext.Items(before)
		if i >= len(definitions) {
			return a.errorf(result.CodeError, "its definition cannot be read; rebuild the table")
		}
		after := definitions[i].Replace(before, a.definition)
		if err := c.checkChecks(after); err != nil && c.checkChecks(before) == nil {
			return err
		}
		was, err := c.shapeOf(before, a.table, i)
		if err != nil {
			return err
		}
		will, err := c.shapeOf(after, a.table, i)
		if err == nil {
			err = a.checkShapes(was, will)
		}
		if err != nil {
			return err
		}
		change := func() error {
			err := c.redefineColumn(a, after, was, will)
			if err == nil {
				err = c.checkRows(a)
			}
			if err == nil && c.Option(EnforceForeignKeys) {
				err = c.checkForeignKeys(a, converts(was, will))
			}
			return err
		}
		if converts(was, will) {
			return c.keepingFullText(func() error { return c.sparingContentless(a, change) })
		}
		return change()
	})
}

// converts reports whether a column's values, or how they compare, may change.
func converts(was, will tableShape) bool {
	return was.affinity != will.affinity || was.collation != will.collation
}

// definitionOf returns the CREATE TABLE of the table to alter.
func (c DB) definitionOf(a *Alteration) (sql string, err error) {
	kind, err := c.kindOf(a.table)
	switch {
	case err != nil:
		return "", err
	case kind == "":
		return "", a.errorf(result.CodeError, "no such table")
	case kind != "table" || sqltext.HasPrefixFold(a.table, "sqlite_"):
		return "", a.errorf(result.CodeError, "that is not an ordinary table")
	}
	return c.tableSQL(a.table)
}

const thatTable = " WHERE type = 'table' AND name = ?1 COLLATE NOCASE"

// shapeOf describes the table that a CREATE TABLE makes.
func (c DB) shapeOf(sql, table string, i int) (shape tableShape, err error) {
	scratch, closeScratch, err := c.Scratch(sql)
	if err != nil {
		return shape, err
	}
	defer closeScratch()
	columns, err := scratch.columns(table)
	if err != nil {
		return shape, err
	} else if i >= len(columns) { // the definition was that of a constraint
		return shape, &result.Error{Code: result.CodeError, Message: "TO must be followed by a column's definition"}
	}
	shape.column, shape.others = columns[i], slices.Concat(columns[:i], columns[i+1:])
	if shape.affinity, err = scratch.affinity(table, shape.column.name); err != nil {
		return shape, err
	}
	if shape.indexes, err = scratch.indexes(table); err != nil {
		return shape, err
	}
	shape.collation, shape.autoincrement, err = scratch.ColumnMetadata(table, shape.column.name)
	return shape, err
}

// affinity returns a column's as "INT", "TEXT", "REAL", "NUM" or "". SQLite tells it only as the type
// that it gives a copy, which this leaves behind.
func (c DB) affinity(table, column string) (string, error) {
	probe := "copy of " + table
	err := c.runAll(fmt.Sprintf("CREATE TABLE %s AS SELECT %s FROM %s WHERE 0",
		sqltext.Quoted(probe), sqltext.Quoted(column), sqltext.Quoted(table)))
	if err != nil {
		return "", err
	}
	columns, err := c.columns(probe)
	if err != nil {
		return "", err
	}
	return columns[0].declType, nil
}

func (a *Alteration) checkShapes(was, will tableShape) error {
	switch {
	case !slices.Equal(was.others, will.others) || defersAnother(a.definition):
		return a.errorf(result.CodeError, "the definition would change other columns too")
	case !sqltext.SameName(was.column.name, will.column.name):
		return a.errorf(result.CodeError, "the definition must keep the name; use RENAME COLUMN")
	case was.column.kind != ordinaryColumn || will.column.kind != ordinaryColumn:
		return a.errorf(result.CodeError, "a generated column can only be dropped and added")
	case was.column.keyPosition > 0 && was.affinity != will.affinity:
		return a.errorf(result.CodeError, "to change the type of a PRIMARY KEY, rebuild the table")
	case was.column.keyPosition != will.column.keyPosition ||
		was.autoincrement != will.autoincrement || !reflect.DeepEqual(was.indexes, will.indexes):
		return a.errorf(result.CodeError, "the definition must keep the column's PRIMARY KEY or UNIQUE "+
			"constraint as it is, and can add none; to change those, rebuild the table")
	}
	return nil
}

// defersAnother reports a DEFERRABLE that SQLite would apply to an earlier column's foreign key.
func defersAnother(definition string) bool {
	for w := sqltext.Words(definition); len(w) > 0 && !w.Take("REFERENCES"); w.Next() {
		if w.Take("DEFERRABLE") {
			return true
		}
	}
	return false
}

// redefineColumn gives the table its new definition, and its rows the form that goes with that.
func (c DB) redefineColumn(a *Alteration, sql string, was, will tableShape) error {
	name := sqltext.Quoted(a.column)
	from, to := was.affinity, will.affinity
	var stored []string
	for _, other := range was.others {
		if other.kind == storedColumn {
			stored = append(stored, sqltext.Quoted(other.name))
		}
	}
	// Rows that are older than their column do not store it, and would change with its default.
	if was.column.initial != will.column.initial || was.column.initial != "" && from != to ||
		converts(was, will) && len(stored) > 0 {
		if err := c.rewriteAsItIs(a, stored); err != nil {
			return err
		}
	}
	c.Redefine()
	err := c.EditSchema(func() error {
		return c.Query("UPDATE sqlite_schema SET sql = ?2"+thatTable, nil, a.table, sql)
	})
	if err != nil || !converts(was, will) {
		return err
	}
	// An UPDATE must find each row's old entries where the new definition would have put them.
	if err := c.runAll("REINDEX main." + sqltext.Quoted(a.table)); err != nil {
		return err
	}
	if from == "REAL" { // the whole ones are integers in the file
		name = fmt.Sprintf("iif(typeof(%[1]s) = 'integer', %[1]s + 0.0, %[1]s)", name)
	}
	return c.rewrite(a, name)
}

// rewriteAsItIs stores the column's present values anew, and fails if that changes a stored
// generated column. SQLite computes those again, and json_array, for one, no longer knows that its
// argument came from json().
func (c DB) rewriteAsItIs(a *Alteration, stored []string) error {
	if len(stored) == 0 {
		return c.rewrite(a, sqltext.Quoted(a.column))
	}
	from := "main." + sqltext.Quoted(a.table) + " NOT INDEXED"
	before, err := c.digest(stored, from)
	if err == nil {
		err = c.rewrite(a, sqltext.Quoted(a.column))
	}
	if err != nil {
		return err
	}
	after, err := c.digest(stored, from)
	if err == nil && after != before {
		return a.errorf(result.CodeConstraint, "a stored generated column no longer has the values of "+
			"its expression, and would change too; update the columns that it is made from first")
	}
	return err
}

// rewrite stores a column anew in every row, and does nothing else to any: it fires no trigger,
// and a conflict replaces no row.
func (c DB) rewrite(a *Alteration, value string) error {
	defer c.SetOption(FireTriggers, false)()
	defer c.SetOption(EnforceForeignKeys, false)()
	return c.WithoutChecks(func() error {
		return c.runAll(fmt.Sprintf("UPDATE OR ABORT main.%s SET %s = %s",
			sqltext.Quoted(a.table), sqltext.Quoted(a.column), value))
	})
}

// checkRows fails unless the table passes SQLite's own check. A converted value can break a
// constraint that is written anywhere in the table's definition.
func (c DB) checkRows(a *Alteration) error {
	complaint := ""
	err := c.Query("PRAGMA main.integrity_check("+sqltext.Quoted(a.table)+")", func(row result.Row) {
		complaint = cmp.Or(complaint, row.Text(0))
	})
	if err != nil || complaint == "ok" {
		return err
	}
	return a.errorf(result.CodeConstraint, "update the rows that would break a constraint: %s", complaint)
}

// checkForeignKeys fails if a row breaks a key that the alteration bears on. Once values are
// converted, that is any key from the table or to it, since generated columns follow them.
func (c DB) checkForeignKeys(a *Alteration, converted bool) error {
	tables := []string{a.table}
	if converted {
		var err error
		if tables, err = c.tables(); err != nil {
			return err
		}
	}
	for _, child := range tables {
		keys, err := c.foreignKeysOf(child)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(k foreignKey) bool {
			if sqltext.SameName(child, a.table) {
				return !converted && !sqltext.SameName(k.column, a.column)
			}
			return !sqltext.SameName(k.parent, a.table)
		})
		if len(keys) == 0 {
			continue
		}
		orphans := false
		err = c.Query("PRAGMA main.foreign_key_check("+sqltext.Quoted(child)+")", func(row result.Row) {
			id := row.Column(3).Int
			orphans = orphans ||
				slices.ContainsFunc(keys, func(k foreignKey) bool { return k.id == id })
		})
		if orphans {
			return a.errorf(result.CodeConstraint,
				"update the rows of %s that would break a foreign key", child)
		} else if err != nil {
			return err
		}
	}
	return nil
}
