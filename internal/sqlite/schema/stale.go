package schema

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// This file keeps indexes away from the STORED values that another version has left: see mayBeStale.

// unreadBy returns the generated columns that none of these indexes or keys reads, not even through others.
func (t indexedTable) unreadBy(indexes []string) indexedTable {
	t = maps.Clone(t)
	for i, list := 0, slices.Clone(indexes); i < len(list); i++ {
		list = t.takeExpressions(list, list[i])
	}
	return t
}

// staleColumns returns the definitions of a table's STORED columns that may be stale, and that one of
// these indexes or keys reads.
func staleColumns(table string, indexes ...string) (found []sqltext.Span) {
	if !strings.Contains(sqltext.Upper(table), "STORED") {
		return nil
	}
	generated := generatedColumns(table)
	unread := generated.unreadBy(indexes)
	for _, item := range sqltext.Items(table) {
		definition := item.Of(table)
		w, as := sqltext.Words(definition), sqltext.Clauses(definition, "AS")
		name := sqltext.Upper(w.Name())
		if len(as) > 0 && isStored(definition[as[0].To:]) && unread[name] == "" && generated.mayBeStale(name) {
			found = append(found, item)
		}
	}
	return found
}

// indexesAndKeys returns the SQL of these indexes, and the parts of their table's that make a UNIQUE one.
func indexesAndKeys(table Object, indexes []Object) (list []string) {
	for _, item := range sqltext.Items(table.SQL) {
		if definition := item.Of(table.SQL); sqltext.HasKeyword(definition, "UNIQUE") {
			list = append(list, definition)
		}
	}
	for _, index := range indexes {
		list = append(list, index.SQL)
	}
	return list
}

// checkStale fails if one of these indexes would lose a row to an UPDATE of another column, which gives
// stored columns the values that they get here. If any has another, the indexes are compared with a table in which
// those columns are virtual, and ordinary ones take their places in the row. That is rolled back.
func (c DB) checkStale(name string, indexes ...string) error {
	table, err := c.tableSQL(name)
	if err != nil {
		return err
	}
	sql, stale, differs := table, staleColumns(table, indexes...), false
	if len(sqltext.Items(table))+len(stale) > c.Limit(ColumnCount, -1) {
		return nil // as in addTwins
	}
	hash := maphash.String(complaintSeed, table) // for names that are no word of the definition
	for i, item := range slices.Backward(stale) {
		definition := item.Of(table)
		w, as := sqltext.Words(definition), sqltext.Clauses(definition, "AS")[0]
		if !differs {
			differs, err = c.exists(fmt.Sprintf("SELECT 1 FROM main.%s WHERE %s COLLATE BINARY IS NOT +(%s)",
				sqltext.Quoted(name), sqltext.Quoted(w.Name()), as.Of(definition)))
			if err = unlessItsOwn(err); err != nil {
				return err
			}
		}
		rest := sqltext.Words(sqltext.SkipSpace([]byte(definition[as.To:])))
		rest.Next() // the parenthesis
		rest.Next() // STORED
		sql = item.Replace(sql, fmt.Sprintf(`"%x %d" %s, %s) %s`,
			hash, i, typeIn(definition), definition[:as.To], []byte(rest)))
	}
	if !differs {
		return nil
	}
	passed := errors.New("to be rolled back")
	if err = c.Atomically(func() error { return cmp.Or(c.compareRedefined(name, sql), passed) }); err != passed {
		return err
	}
	return nil
}

// compareRedefined gives a table another definition, and fails if an index then disagrees with it.
func (c DB) compareRedefined(table, sql string) error {
	err := c.EditSchema(func() error {
		return c.Query("UPDATE sqlite_schema SET sql = ?2"+thatTable, nil, table, sql)
	})
	if err != nil {
		return err
	}
	complaint, err := indexComplaint(c, table)
	if complaint != "" {
		return &result.Error{Code: result.CodeError, Message: fmt.Sprintf("an UPDATE of %.60s would change STORED JSONB or other values that "+
			"another SQLite wrote, and leave %.100q; go without that index until all rows have had an UPDATE here",
			table, complaint)}
	}
	return unlessItsOwn(err)
}

// unlessItsOwn passes over the failure of an expression, as that of a virtual column on older rows.
func unlessItsOwn(err error) error {
	if e, ok := err.(*result.Error); ok && e.Code == result.CodeError {
		return nil
	}
	return err
}

// CreateOverStale runs a CREATE INDEX that reads staleColumns.
func (c DB) CreateOverStale(table, sql string, run func() error) error {
	return c.Atomically(func() error {
		if err := run(); err != nil {
			return err
		}
		return c.checkStale(table, sql)
	})
}
