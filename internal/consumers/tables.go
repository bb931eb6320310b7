package consumers

import (
	"database/sql/driver"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// This file has the rows of a mirror's tables. columns.go has their definitions.

// columnName adds an underscore to a name that the mirror has taken, or that another would get so.
func columnName(name string) string {
	if bare := strings.TrimLeft(name, "_"); bare != name && (sqltext.SameName(bare, "database") || sqltext.SameName(bare, "key")) {
		return "_" + name
	}
	return name
}

// joinNames ends each with a zero, which no name has. Like the feed's JSON, it makes them valid UTF-8.
func joinNames(columns []feed.Column) (joined string) {
	for _, c := range columns {
		joined += validName(c.Name) + "\x00"
	}
	return joined
}

func validName(name string) string { return strings.ToValidUTF8(name, "\uFFFD") }

func splitNames(joined string) (names []string) {
	for name := range strings.SplitSeq(strings.TrimSuffix(joined, "\x00"), "\x00") {
		names = append(names, columnName(name))
	}
	return names
}

// tables has the jobs of a mirror's store.
type tables struct {
	*store
	logger  *slog.Logger
	evicted func(database string) // is told of one whose rows a job may have removed, for another's sake
	untidy  map[string]bool       // the tables that may have columns or lack types, needlessly
	tidier  work.Bell
	// widening is the time that widen has taken since the tidier last rested.
	widening atomic.Int64

	writes map[[2]string]string // by table and columns
	row    []driver.Value
}

func openTables(s *store, logger *slog.Logger, evicted func(database string)) (*tables, error) {
	t := &tables{store: s, logger: logger, evicted: evicted, untidy: map[string]bool{}, tidier: work.NewBell(), writes: map[[2]string]string{}}
	if _, err := s.conn.Exec(createSchemas, nil); err != nil {
		return nil, err
	}
	return t, s.query("SELECT name FROM sqlite_schema WHERE type = 'table' AND instr(sql, ?)",
		func(row []driver.Value) { t.markUntidy(row[0].(string)) }, firstColumns)
}

// insertInto begins a statement that writes rows with these columns. It replaces none, so a conflict in a user's index is an error.
func insertInto(table, columns string) string {
	sql := "INSERT INTO main." + sqltext.Quoted(table) + "(_database, _key"
	for _, name := range splitNames(columns) {
		sql += ", " + sqltext.Quoted(name)
	}
	return sql + ") "
}

// write inserts a row, or deletes it if there are no columns.
func (t *tables) write(database string, c *change) error {
	sql, known := t.writes[[2]string{c.table, c.columns}]
	if !known && c.columns == "" {
		sql = "DELETE FROM main." + sqltext.Quoted(c.table) + " WHERE _database = ? AND _key = ?"
	} else if !known {
		sql = insertInto(c.table, c.columns) + "VALUES (?, ?" + strings.Repeat(", ?", len(c.values)) + ")"
	}
	if !known && len(t.writes) == maxStatements {
		clear(t.writes)
	}
	if !known {
		t.writes[[2]string{c.table, c.columns}] = sql
	}
	t.row = append(append(t.row[:0], database, c.key), c.values...)
	return t.exec(sql, t.row...)
}

// advance moves the place of a database that has rows in the mirror.
func (t *tables) advance(database string, to place) error {
	rows, err := t.change("UPDATE "+placesTable+" SET cursor = ?, version = ? WHERE name = ? AND schema NOT NULL", to.cursor, to.version, database)
	if err == nil && rows == 0 {
		return errEvicted
	}
	return err
}

// apply stores a new layout once, however many of the commits are migrations.
func (t *tables) apply(database string, commits []commit) error {
	each := func(l layout) (_ layout, err error) {
		for i := 0; i < len(commits) && err == nil; i++ {
			if err = t.alter(database, l, commits[i].altered); err == nil {
				err = t.applyRows(database, &commits[i])
			}
		}
		return l, err
	}
	if slices.ContainsFunc(commits, func(c commit) bool { return len(c.altered) > 0 }) {
		if err := t.loosen(database, commits); err != nil {
			return err
		}
		return t.relayout(database, each)
	}
	_, err := each(nil)
	return err
}

// applyRows first deletes all rows that a commit has changed. So no order of them can break a user's unique index that holds
// before and after, nor the mirror's own, which takes the keys 1 and 1.0 for the same.
func (t *tables) applyRows(database string, commit *commit) error {
	err := commit.eachChange(false, func(c *change) error {
		if c.inserts {
			return nil
		}
		return t.write(database, &change{table: c.table, key: c.key})
	})
	if err != nil {
		return err
	}
	return commit.eachChange(true, func(c *change) error {
		if c.columns == "" {
			return nil
		}
		return t.write(database, c)
	})
}

func (t *tables) empty(database, table string) error {
	return t.exec("DELETE FROM main."+sqltext.Quoted(table)+" WHERE _database = ?", database)
}

// alter follows a migration in place, and changes the database's layout to match.
func (t *tables) alter(database string, l layout, altered []alteration) (err error) {
	for i := 0; i < len(altered) && err == nil; i++ {
		a := altered[i]
		had, existed := l[a.table]
		if delete(l, a.table); existed { // perhaps only since the stored layout
			t.markUntidy(a.table)
		}
		if len(a.columns) > 0 {
			l[a.table], err = t.alterColumns(database, a, had)
		} else if existed {
			err = t.empty(database, a.table)
		}
	}
	return err
}

// alterColumns returns those that the table has now. A database's rows are NULL in all others, before and after.
func (t *tables) alterColumns(database string, a alteration, had []column) (columns []column, _ error) {
	var sets []string
	var args []driver.Value
	unused := byName(had)
	for _, c := range a.columns {
		name := columnName(c.Name)
		_, reused := unused[sqltext.Upper(name)]
		delete(unused, sqltext.Upper(name))
		switch columns = append(columns, column{Name: name, Type: c.Type}); {
		case c.kept && !sqltext.SameName(c.Name, c.was):
			sets = append(sets, sqltext.Quoted(name)+" = "+sqltext.Quoted(columnName(c.was)))
		case !c.kept && (c.value != nil || reused):
			sets, args = append(sets, sqltext.Quoted(name)+" = ?"), append(args, c.value)
		}
	}
	needed := slices.Clone(columns)
	for _, name := range slices.Sorted(maps.Keys(unused)) {
		sets, needed = append(sets, sqltext.Quoted(name)+" = NULL"), append(needed, unused[name])
	}
	if err := t.widen(database, a.table, needed); err != nil || len(sets) == 0 {
		return columns, err
	}
	return columns, t.exec("UPDATE main."+sqltext.Quoted(a.table)+" SET "+strings.Join(sets, ", ")+" WHERE _database = ?", append(args, database)...)
}

// replace gives a database the rows of a snapshot, which may be nil. attached is as for [store.commitWith], and
// known may be nil.
func (t *tables) replace(database string, s *feed.Snapshot, attached bool, known differences) error {
	return t.relayout(database, func(former layout) (layout, error) {
		patches := func(table string) bool {
			_, compared := known[table]
			return compared && attached && former[table] != nil // unless it has been evicted since
		}
		for table := range former {
			if patches(table) {
				continue
			} else if err := t.empty(database, table); err != nil {
				return nil, err
			}
		}
		if s == nil {
			return nil, nil
		}
		l := layout{}
		for _, shape := range s.Shapes {
			c := change{table: validName(shape.Table), columns: joinNames(shape.Columns)}
			l[c.table] = exportedColumns(s, shape)
			err := t.widen(database, c.table, l[c.table])
			if err == nil && patches(c.table) {
				err = t.patch(database, shape, c, known[c.table])
			} else if err == nil && attached && len(shape.Key) <= 1 {
				err = t.exec(insertInto(c.table, c.columns)+selectExported(shape), database)
			} else if err == nil {
				err = t.copyRows(database, s, shape, c)
			}
			if err != nil {
				return nil, err
			}
		}
		return l, nil
	})
}

func exportedColumns(s *feed.Snapshot, shape *feed.Shape) (columns []column) {
	for i, name := range splitNames(joinNames(shape.Columns)) {
		columns = append(columns, column{Name: name, Type: s.Types(shape)[i]})
	}
	return columns
}

// selectExported is five times as fast as copyRows. It reads only what is stored, and so runs no expression of a tenant's.
func selectExported(shape *feed.Shape) string {
	sql := "SELECT ?, " + exportedKey(shape)
	for _, c := range shape.Columns {
		sql += ", " + sqltext.Quoted(c.Name)
	}
	return sql + " FROM export." + sqltext.Quoted(shape.Table) + " NOT INDEXED"
}

// copyRows is given a change that has only its table and columns.
func (t *tables) copyRows(database string, s *feed.Snapshot, shape *feed.Shape, c change) error {
	var key []driver.Value
	return s.EachRow(shape, func(rowid int64, row []sqlite.Value) error {
		if c.values, key = c.values[:0], key[:0]; len(shape.Key) == 0 {
			key = append(key, rowid)
		}
		for _, v := range row {
			c.values = append(c.values, driverValue(v))
		}
		for _, column := range shape.Key {
			key = append(key, c.values[column])
		}
		c.key = keyOf(key)
		return t.write(database, &c)
	})
}
