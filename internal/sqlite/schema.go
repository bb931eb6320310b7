package sqlite

// #include <stdlib.h>
// #include "bridge.h"
import "C"

import (
	"errors"
	"strings"
	"time"
	"unsafe"
)

// An Object is a row of sqlite_schema.
type Object struct {
	Type, Name, Table, SQL string
	virtual                bool // a table
}

// Objects lists the schema.
func (c *Conn) Objects() (objects []Object, err error) {
	const query = "SELECT lower(type), name, tbl_name, sql FROM sqlite_schema"
	err = c.privileged(query, func(row *Stmt) {
		o := Object{Type: row.text(0), Name: row.text(1), Table: row.text(2), SQL: row.text(3)}
		w := words(o.SQL)
		o.virtual = w.take("CREATE") && w.take("VIRTUAL")
		objects = append(objects, o)
	})
	return objects, err
}

// tables lists the tables that are not virtual.
func (c *Conn) tables() (names []string, err error) {
	const query = "SELECT name FROM sqlite_schema WHERE lower(type) = 'table' AND rootpage > 0"
	err = c.privileged(query, func(row *Stmt) { names = append(names, row.text(0)) })
	return names, err
}

// kindOf returns "table", "view", "virtual", "shadow", or "" if there is nothing of that name.
func (c *Conn) kindOf(table string) (kind string, err error) {
	err = c.privileged("PRAGMA main.table_list("+quoted(table)+")",
		func(row *Stmt) { kind = row.text(2) })
	return kind, err
}

// isShadow reports whether a table holds the data of a virtual one.
func (c *Conn) isShadow(table string) (bool, error) {
	end := strings.LastIndexByte(table, '_')
	if end < 0 {
		return false, nil
	}
	// This comes first because kindOf compiles every view.
	const owner = "SELECT 1 FROM sqlite_schema" + thatTable + " AND rootpage = 0"
	if found, err := c.exists(owner, table[:end]); !found {
		return false, err
	}
	kind, err := c.kindOf(table)
	return kind == "shadow", err
}

// Parents returns the tables that the object's foreign keys refer to.
func (o Object) Parents() (parents []string) {
	if o.Type != "table" || o.virtual {
		return nil
	}
	for w := words(o.SQL); len(w) > 0; {
		if w.take("REFERENCES") {
			parents = append(parents, w.name())
		} else {
			w.next()
		}
	}
	return parents
}

// RenameFormerTables gives the tables whose names have FormerPrefix the present one.
func (c *Conn) RenameFormerTables() error {
	const former = " WHERE type = 'table' AND name GLOB ?1 || '_*'"
	found, err := c.exists("SELECT 1 FROM sqlite_schema"+former, FormerPrefix)
	if !found {
		return err
	}
	return c.atomically(func() error {
		return c.editSchema(func() error {
			return c.privileged(`UPDATE sqlite_schema SET name = replace(name, ?1, ?2),
				tbl_name = replace(tbl_name, ?1, ?2), sql = replace(sql, ?1, ?2)
				WHERE tbl_name IN (SELECT name FROM sqlite_schema`+former+")",
				nil, FormerPrefix, ReservedPrefix)
		})
	})
}

// A connection loads the whole schema before it runs anything, even the DROP that would shrink it.
// So a schema is committed only once a new connection has loaded it with resources to spare.

// A schemaBudget is what loading a schema may take.
type schemaBudget struct {
	bytes int64 // of memory, and of the file
	stack int64
	time  time.Duration
}

// budgetFor returns half of what any connection has, where a writer has this much memory and time.
func budgetFor(memory int64, limit time.Duration) schemaBudget {
	return schemaBudget{bytes: memory / 8, stack: maxStack / 2, time: limit / 2}
}

var errSchemaTooLarge = &Error{"SQLITE_TOOBIG",
	"the schema is too large, or nests too deep, for the database to be opened with it"}

// reviewSchema makes a Fault of a committed schema that is beyond its budget.
func (c *Conn) reviewSchema() {
	if c.Commits() != c.guard.redefinedAt && c.fault == nil {
		budget := budgetFor(int64(c.c.memory_limit), time.Duration(c.c.time_limit))
		c.fault = loadSchema(c.main.source, budget)
	}
	c.guard.redefines, c.guard.redefinedAt = !c.Autocommit(), c.Commits()
}

const touchSchema = "SELECT 1 FROM sqlite_schema LIMIT 0"

// loadSchema tries whether a new connection can load a schema within a budget.
func loadSchema(source Source, b schemaBudget) error {
	c, err := connect(&meteredSource{source, b.bytes}, Options{MemoryLimit: b.bytes}, b.stack)
	if err != nil {
		return err
	}
	c.StartClock(b.time)
	err = c.closeFor(c.runAll(touchSchema))
	if e, ok := errors.AsType[*Error](err); ok && e.Code == CodeNoMemory {
		return errSchemaTooLarge
	}
	return err
}

// A meteredSource fails once so many bytes have been read. Statistics are read but not kept.
type meteredSource struct {
	Source
	left int64
}

func (m *meteredSource) ReadAt(p []byte, offset int64) (int, error) {
	if m.left -= int64(len(p)); m.left < 0 {
		return 0, errSchemaTooLarge
	}
	return m.Source.ReadAt(p, offset)
}

// A column is a row of PRAGMA table_xinfo.
type column struct {
	name, declType string
	initial        string // the DEFAULT, as SQL
	notNull        bool
	keyPosition    int64 // in the PRIMARY KEY, from 1
	kind           columnKind
}

type columnKind int64

const (
	ordinaryColumn columnKind = 0
	virtualColumn  columnKind = 2
	storedColumn   columnKind = 3
)

func (c *Conn) columns(table string) (columns []column, err error) {
	err = c.privileged("PRAGMA main.table_xinfo("+quoted(table)+")", func(row *Stmt) {
		columns = append(columns, column{
			name: row.text(1), declType: row.text(2), notNull: row.Column(3).Int != 0,
			initial: row.text(4), keyPosition: row.Column(5).Int,
			kind: columnKind(row.Column(6).Int),
		})
	})
	return columns, err
}

// An index is a row of PRAGMA index_list, with its columns.
type index struct {
	name    string
	partial bool
	primary bool
	keys    []indexKey
}

type indexKey struct {
	column     int64 // or ofExpression
	descending bool
	collation  string
}

const ofExpression = -2

func (c *Conn) indexes(table string) (indexes []index, err error) {
	err = c.privileged("PRAGMA main.index_list("+quoted(table)+")", func(row *Stmt) {
		indexes = append(indexes, index{
			name: row.text(1), partial: row.Column(4).Int != 0, primary: row.text(3) == "pk",
		})
	})
	for i := range indexes {
		if err == nil {
			indexes[i].keys, err = c.indexKeys(indexes[i].name)
		}
	}
	return indexes, err
}

func (c *Conn) indexKeys(index string) (keys []indexKey, err error) {
	err = c.privileged("PRAGMA main.index_xinfo("+quoted(index)+")", func(row *Stmt) {
		if isKey := row.Column(5).Int != 0; isKey {
			keys = append(keys,
				indexKey{row.Column(1).Int, row.Column(3).Int != 0, upper(row.text(4))})
		}
	})
	return keys, err
}

// A foreignKey is a row of PRAGMA foreign_key_list: one column of a key.
type foreignKey struct {
	id                 int64
	parent, column     string
	to                 string // the parent's column, unless that is its PRIMARY KEY's
	onUpdate, onDelete string
}

func (c *Conn) foreignKeysOf(table string) (keys []foreignKey, err error) {
	err = c.privileged("PRAGMA main.foreign_key_list("+quoted(table)+")", func(row *Stmt) {
		keys = append(keys, foreignKey{
			row.Column(0).Int, row.text(2), row.text(3), row.text(4), row.text(5), row.text(6),
		})
	})
	return keys, err
}

// columnMetadata returns what no PRAGMA tells of a column.
func (c *Conn) columnMetadata(table, name string) (collation string, autoincrement bool, _ error) {
	names := []*C.char{C.CString(table), C.CString(name)}
	defer C.free(unsafe.Pointer(names[0]))
	defer C.free(unsafe.Pointer(names[1]))
	m := C.fl_column_metadata(c.c, names[0], names[1])
	if m.rc != C.SQLITE_OK {
		return "", false, c.error(m.rc)
	}
	return upper(C.GoString(m.collation)), m.autoincrement != 0, nil
}
