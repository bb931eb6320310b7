package sqlite

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// An alteration is libSQL's ALTER TABLE table ALTER [COLUMN] column TO definition, which replaces
// a column's whole definition. libSQL changes only the text. Here the rows that exist are converted
// and checked too, so that the file stays one that SQLite's integrity check passes.
type alteration struct{ table, column, definition string }

// parseAlteration returns nil unless the first statement in sql is one, and then also what follows.
func parseAlteration(sql []byte) (*alteration, []byte) {
	w := words(sql)
	if !w.take("ALTER") || !w.take("TABLE") {
		return nil, nil
	}
	a := &alteration{table: w.name()}
	if strings.EqualFold(a.table, "main") && w.takeByte('.') {
		a.table = w.name()
	}
	if !w.take("ALTER") {
		return nil, nil
	}
	w.take("COLUMN")
	if a.column = w.name(); !w.take("TO") {
		return nil, nil // SQLite's own SET NOT NULL, perhaps
	}
	definition := w.item(len(sql))
	if a.definition = string(sql[definition.from:definition.to]); a.definition == "" || !w.ended() {
		return nil, nil
	}
	return a, w
}

func (a *alteration) errorf(code, format string, args ...any) error {
	return &Error{code,
		fmt.Sprintf("cannot alter %s.%s: ", a.table, a.column) + fmt.Sprintf(format, args...)}
}

// A tableShape is what SQLite makes of a CREATE TABLE, with an eye on one of its columns.
type tableShape struct {
	column    column
	collation string
	// The rest decides how rows are stored and found, and cannot be altered in place.
	indexes       []index
	autoincrement bool
}

func (c *Conn) alterColumn(a *alteration) error {
	if IsReserved(a.table) {
		return refused(reservedRefusal)
	}
	return c.atomically(func() error {
		before, err := c.definitionOf(a)
		if err != nil {
			return err
		}
		columns, err := c.columns(a.table)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(columns, func(c column) bool { return sameName(c.name, a.column) })
		if i < 0 {
			return a.errorf(codeError, "no such column")
		}
		after := items(before)[i].replace(before, a.definition)
		was, err := c.shapeOf(before, a.table, i)
		if err != nil {
			return err
		}
		will, err := c.shapeOf(after, a.table, i)
		if err == nil {
			err = a.checkShapes(was, will)
		}
		if err == nil {
			err = c.redefineColumn(a, after, was, will)
		}
		if err == nil {
			err = c.checkRows(a, will.column)
		}
		return err
	})
}

// sameName compares as SQLite does, which folds only ASCII.
func sameName(a, b string) bool {
	fold := func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}
	return strings.Map(fold, a) == strings.Map(fold, b)
}

// definitionOf returns the CREATE TABLE of the table to alter.
func (c *Conn) definitionOf(a *alteration) (sql string, err error) {
	var kind string
	err = c.privileged("PRAGMA main.table_list("+quoted(a.table)+")",
		func(row *Stmt) { kind = row.text(2) })
	switch {
	case err != nil:
		return "", err
	case kind == "":
		return "", a.errorf(codeError, "no such table")
	case kind != "table" || hasPrefixFold(a.table, "sqlite_"):
		return "", a.errorf(codeError, "that is not an ordinary table")
	}
	err = c.privileged("SELECT sql FROM sqlite_schema"+thatTable,
		func(row *Stmt) { sql = row.text(0) }, a.table)
	return sql, err
}

const thatTable = " WHERE type = 'table' AND name = ?1 COLLATE NOCASE"

// shapeOf runs a CREATE TABLE in an empty database, in the sandbox, and describes the result.
func (c *Conn) shapeOf(sql, table string, i int) (shape tableShape, err error) {
	scratch, err := Open(bytes.NewReader(nil), Options{MemoryLimit: int64(c.c.memory_limit)})
	if err != nil {
		return shape, err
	}
	defer scratch.Close()
	scratch.StartClock(time.Duration(c.c.time_limit))
	if err := cmp.Or(scratch.runAll("BEGIN"), scratch.Query(sql, nil, nil)); err != nil {
		return shape, err
	}
	columns, err := scratch.columns(table)
	if err != nil {
		return shape, err
	} else if i >= len(columns) { // the definition was that of a constraint
		return shape, &Error{codeError, "TO must be followed by a column's definition"}
	}
	shape.column = columns[i]
	if shape.indexes, err = scratch.indexes(table); err != nil {
		return shape, err
	}
	shape.collation, shape.autoincrement, err = scratch.columnMetadata(table, shape.column.name)
	return shape, err
}

func (a *alteration) checkShapes(was, will tableShape) error {
	switch {
	case !sameName(was.column.name, will.column.name):
		return a.errorf(codeError, "the definition must keep the name; use RENAME COLUMN")
	case was.column.kind != ordinaryColumn || will.column.kind != ordinaryColumn:
		return a.errorf(codeError, "a generated column can only be dropped and added")
	case was.column.keyPosition > 0 &&
		affinity(was.column.declType) != affinity(will.column.declType):
		return a.errorf(codeError, "to change the type of a PRIMARY KEY, rebuild the table")
	case was.column.keyPosition != will.column.keyPosition ||
		was.autoincrement != will.autoincrement || !reflect.DeepEqual(was.indexes, will.indexes):
		return a.errorf(codeError, "the definition must keep the column's PRIMARY KEY or UNIQUE "+
			"constraint as it is, and can add none; to change those, rebuild the table")
	}
	return nil
}

// redefineColumn gives the table its new definition, and its rows the form that goes with that.
func (c *Conn) redefineColumn(a *alteration, sql string, was, will tableShape) error {
	name := quoted(a.column)
	from, to := affinity(was.column.declType), affinity(will.column.declType)
	// Rows that are older than their column do not store it, and would change with its default.
	if was.column.initial != will.column.initial || was.column.initial != "" && from != to {
		if err := c.rewrite(a, name); err != nil {
			return err
		}
	}
	c.redefine()
	err := c.editSchema(func() error {
		return c.privileged("UPDATE sqlite_schema SET sql = ?2"+thatTable, nil, a.table, sql)
	})
	if err != nil || from == to && was.collation == will.collation {
		return err
	}
	// An UPDATE must find each row's old entries where the new definition would have put them.
	if err := c.runAll("REINDEX main." + quoted(a.table)); err != nil {
		return err
	}
	if from == "REAL" { // the whole ones are integers in the file
		name = fmt.Sprintf("iif(typeof(%[1]s) = 'integer', %[1]s + 0.0, %[1]s)", name)
	}
	return c.rewrite(a, name)
}

// rewrite stores a column anew in every row, and does nothing else to any: it fires no trigger,
// and a conflict replaces no row.
func (c *Conn) rewrite(a *alteration, value string) error {
	defer c.setOption(fireTriggers, false)()
	defer c.setOption(enforceForeignKeys, false)()
	return c.withoutChecks(func() error {
		return c.runAll(fmt.Sprintf("UPDATE OR ABORT main.%s SET %s = %s",
			quoted(a.table), quoted(a.column), value))
	})
}

// checkRows fails if a row breaks a constraint in the column's new definition.
func (c *Conn) checkRows(a *alteration, will column) error {
	var breaches []string
	if will.notNull { // SQLite would take the definition's word for IS NULL
		breaches = append(breaches, "typeof("+quoted(a.column)+") = 'null'")
	}
	for _, check := range clauses(a.definition, "CHECK") {
		breaches = append(breaches, "NOT ("+check.of(a.definition)+")")
	}
	for _, breach := range breaches {
		found, err := c.exists("SELECT 1 FROM main." + quoted(a.table) + " WHERE " + breach)
		if found {
			return a.errorf(codeConstraint, "update the rows for which %s", breach)
		} else if err != nil {
			return err
		}
	}
	if !c.option(enforceForeignKeys) {
		return nil
	}
	keys, err := c.foreignKeysOf(a.table)
	keys = slices.DeleteFunc(keys, func(k foreignKey) bool { return !sameName(k.column, a.column) })
	if err != nil || len(keys) == 0 {
		return err
	}
	orphans := false
	err = c.privileged("PRAGMA main.foreign_key_check("+quoted(a.table)+")", func(row *Stmt) {
		id := row.Column(3).Int
		orphans = orphans ||
			slices.ContainsFunc(keys, func(k foreignKey) bool { return k.id == id })
	})
	if orphans {
		return a.errorf(codeConstraint, "update the rows that break its foreign key")
	}
	return err
}

// affinity applies SQLite's rules to a declared type, in their order.
func affinity(declType string) string {
	has := func(parts ...string) bool {
		return slices.ContainsFunc(parts,
			func(part string) bool { return strings.Contains(strings.ToUpper(declType), part) })
	}
	switch {
	case has("INT"):
		return "INTEGER"
	case has("CHAR", "CLOB", "TEXT"):
		return "TEXT"
	case has("BLOB") || declType == "":
		return "BLOB"
	case has("REAL", "FLOA", "DOUB"):
		return "REAL"
	}
	return "NUMERIC"
}
