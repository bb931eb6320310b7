package schema

import (
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An Object is a row of sqlite_schema.
type Object struct {
	Type, Name, Table, SQL string
	virtual                bool // a table
}

// Objects lists the schema.
func (c DB) Objects() (objects []Object, err error) {
	const query = "SELECT lower(type), name, tbl_name, sql FROM sqlite_schema"
	err = c.Query(query, func(row result.Row) {
		objects = append(objects, NewObject(row.Text(0), row.Text(1), row.Text(2), row.Text(3)))
	})
	return objects, err
}

// NewObject takes a row of sqlite_schema, with its type in lower case.
func NewObject(kind, name, table, sql string) Object {
	w := sqltext.Words(sql)
	return Object{Type: kind, Name: name, Table: table, SQL: sql, virtual: w.Take("CREATE") && w.Take("VIRTUAL")}
}

// tables lists the tables that are not virtual.
func (c DB) tables() (names []string, err error) {
	const query = "SELECT name FROM sqlite_schema WHERE lower(type) = 'table' AND rootpage > 0"
	err = c.Query(query, func(row result.Row) { names = append(names, row.Text(0)) })
	return names, err
}

// kindOf returns "table", "view", "virtual", "shadow", or "" if there is nothing of that name.
func (c DB) kindOf(table string) (kind string, err error) {
	err = c.Query("PRAGMA main.table_list("+sqltext.Quoted(table)+")",
		func(row result.Row) { kind = row.Text(2) })
	return kind, err
}

// IsShadow reports whether a table holds the data of a virtual one.
func (c DB) IsShadow(table string) (bool, error) {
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
	for w := sqltext.Words(o.SQL); len(w) > 0; {
		if w.Take("REFERENCES") {
			parents = append(parents, w.Name())
		} else {
			w.Next()
		}
	}
	return parents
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

func (c DB) columns(table string) (columns []column, err error) {
	err = c.Query("PRAGMA main.table_xinfo("+sqltext.Quoted(table)+")", func(row result.Row) {
		columns = append(columns, column{
			name: row.Text(1), declType: row.Text(2), notNull: row.Column(3).Int != 0,
			initial: row.Text(4), keyPosition: row.Column(5).Int,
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

func (c DB) indexes(table string) (indexes []index, err error) {
	err = c.Query("PRAGMA main.index_list("+sqltext.Quoted(table)+")", func(row result.Row) {
		indexes = append(indexes, index{
			name: row.Text(1), partial: row.Column(4).Int != 0, primary: row.Text(3) == "pk",
		})
	})
	for i := range indexes {
		if err == nil {
			indexes[i].keys, err = c.indexKeys(indexes[i].name)
		}
	}
	return indexes, err
}

func (c DB) indexKeys(index string) (keys []indexKey, err error) {
	err = c.Query("PRAGMA main.index_xinfo("+sqltext.Quoted(index)+")", func(row result.Row) {
		if isKey := row.Column(5).Int != 0; isKey {
			keys = append(keys,
				indexKey{row.Column(1).Int, row.Column(3).Int != 0, sqltext.Upper(row.Text(4))})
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

func (c DB) foreignKeysOf(table string) (keys []foreignKey, err error) {
	err = c.Query("PRAGMA main.foreign_key_list("+sqltext.Quoted(table)+")", func(row result.Row) {
		keys = append(keys, foreignKey{
			row.Column(0).Int, row.Text(2), row.Text(3), row.Text(4), row.Text(5), row.Text(6),
		})
	})
	return keys, err
}
