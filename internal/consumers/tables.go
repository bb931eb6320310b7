package consumers

import (
	"crypto/sha256"
	"database/sql/driver"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A mirror's table has the columns that any database's table of that name has, for as long as one does. They have no
// types, which would convert the values of a database that declares others.

const (
	schemasTable  = "_flotilla_schemas"
	createSchemas = "CREATE TABLE IF NOT EXISTS " + schemasTable + "(id TEXT PRIMARY KEY, tables TEXT NOT NULL);" +
		"CREATE INDEX IF NOT EXISTS " + placesTable + "_by_schema ON " + placesTable + "(schema)"
)

// A layout has the columns of tables, by the names that they have in the mirror.
type layout map[string][]string

func (l layout) has(table, column string) (hasTable, hasColumn bool) {
	for name, columns := range l {
		if sqltext.SameName(name, table) {
			return true, slices.ContainsFunc(columns, func(c string) bool { return sqltext.SameName(c, column) })
		}
	}
	return false, false
}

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
	writes map[[2]string]string // by table and columns
	row    []driver.Value
}

func openTables(s *store) (*tables, error) {
	_, err := s.conn.Exec(createSchemas, nil)
	return &tables{store: s, writes: map[[2]string]string{}}, err
}

// replaceInto begins a statement that writes rows with these columns.
func replaceInto(table, columns string) string {
	sql := "REPLACE INTO main." + sqltext.Quoted(table) + "(_database, _key"
	for _, name := range splitNames(columns) {
		sql += ", " + sqltext.Quoted(name)
	}
	return sql + ") "
}

func (t *tables) write(database string, c *change) error {
	sql, known := t.writes[[2]string{c.table, c.columns}]
	if !known && c.columns == "" {
		sql = "DELETE FROM " + sqltext.Quoted(c.table) + " WHERE _database = ? AND _key = ?"
	} else if !known {
		sql = replaceInto(c.table, c.columns) + "VALUES (?, ?" + strings.Repeat(", ?", len(c.values)) + ")"
	}
	if !known && len(t.writes) < maxStatements {
		t.writes[[2]string{c.table, c.columns}] = sql
	}
	t.row = append(append(t.row[:0], database, c.key), c.values...)
	return t.exec(sql, t.row...)
}

// apply makes a commit's deletions first, since the mirror takes the keys 1 and 1.0 for the same.
func (t *tables) apply(database string, commits []commit) error {
	for _, commit := range commits {
		if len(commit.altered) > 0 {
			if err := t.alter(database, commit.altered); err != nil {
				return err
			}
		}
		for _, deletions := range []bool{true, false} {
			for i := range commit.changes {
				if c := &commit.changes[i]; (c.columns == "") != deletions {
					continue
				} else if err := t.write(database, c); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// layouts returns those that a query gives.
func (t *tables) layouts(where string, args ...driver.Value) (found map[string]layout, damage error) {
	found = map[string]layout{}
	err := t.query("SELECT id, tables FROM "+schemasTable+where, func(row []driver.Value) {
		var l layout
		if err := json.Unmarshal([]byte(row[1].(string)), &l); err != nil {
			damage = err
		}
		found[row[0].(string)] = l
	}, args...)
	if err != nil {
		return nil, err
	}
	return found, damage
}

// relayout gives a database the layout that change makes of a copy of its own. Nil is for one that leaves the mirror.
func (t *tables) relayout(database string, change func(layout) (layout, error)) error {
	former, err := t.layouts(" WHERE id = (SELECT schema FROM "+placesTable+" WHERE name = ?)", database)
	if err != nil {
		return err
	}
	l := layout{}
	for _, was := range former { // of which there is one at most
		maps.Copy(l, was)
	}
	var id driver.Value
	if l, err = change(l); err == nil && l != nil {
		text, _ := json.Marshal(l) // it has nothing that can fail
		sum := sha256.Sum256(text)
		id = hex.EncodeToString(sum[:16])
		err = t.exec("INSERT OR IGNORE INTO "+schemasTable+" VALUES (?, ?)", id, string(text))
	}
	if err == nil {
		err = t.exec("INSERT INTO "+placesTable+" VALUES (?1, '', '', ?2) ON CONFLICT DO UPDATE SET schema = ?2", database, id)
	}
	for id, was := range former {
		if err == nil {
			err = t.retire(id, was)
		}
	}
	return err
}

func (t *tables) empty(database, table string) error {
	return t.exec("DELETE FROM "+sqltext.Quoted(table)+" WHERE _database = ?", database)
}

// alter follows a migration in place.
func (t *tables) alter(database string, altered []alteration) error {
	return t.relayout(database, func(l layout) (_ layout, err error) {
		for _, a := range altered {
			had, existed := l[a.table]
			if delete(l, a.table); len(a.columns) > 0 {
				l[a.table], err = t.alterColumns(database, a, had)
			} else if existed {
				err = t.empty(database, a.table)
			}
			if err != nil {
				break
			}
		}
		return l, err
	})
}

// alterColumns returns the names that the table has now. A database's rows are NULL in all other columns, before and after.
func (t *tables) alterColumns(database string, a alteration, had []string) (names []string, _ error) {
	among := func(names []string, name string) bool {
		return slices.ContainsFunc(names, func(other string) bool { return sqltext.SameName(other, name) })
	}
	var sets []string
	var args []driver.Value
	for _, c := range a.columns {
		name := columnName(c.name)
		switch names = append(names, name); {
		case c.kept && !sqltext.SameName(c.name, c.was):
			sets = append(sets, sqltext.Quoted(name)+" = "+sqltext.Quoted(columnName(c.was)))
		case !c.kept && (c.value != nil || among(had, name)):
			sets, args = append(sets, sqltext.Quoted(name)+" = ?"), append(args, c.value)
		}
	}
	for _, name := range had {
		if !among(names, name) {
			sets = append(sets, sqltext.Quoted(name)+" = NULL")
		}
	}
	if err := t.widen(a.table, names); err != nil || len(sets) == 0 {
		return names, err
	}
	return names, t.exec("UPDATE "+sqltext.Quoted(a.table)+" SET "+strings.Join(sets, ", ")+" WHERE _database = ?", append(args, database)...)
}

// replace gives a database the rows of a snapshot, which may be nil. attached is as for [store.commitWith].
func (t *tables) replace(database string, s *feed.Snapshot, attached bool) error {
	return t.relayout(database, func(former layout) (layout, error) {
		for table := range former {
			if err := t.empty(database, table); err != nil {
				return nil, err
			}
		}
		if s == nil {
			return nil, nil
		}
		l := layout{}
		for _, shape := range s.Shapes {
			c := change{table: validName(shape.Table), columns: joinNames(shape.Columns)}
			l[c.table] = splitNames(c.columns)
			err := t.widen(c.table, l[c.table])
			if err == nil && attached && len(shape.Key) <= 1 {
				err = t.exec(replaceInto(c.table, c.columns)+selectExported(shape), database)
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

// selectExported is five times as fast as copyRows. It reads only what is stored, and so runs no expression of a tenant's.
func selectExported(shape *feed.Shape) string {
	sql := "SELECT ?, " + shape.RowID
	for _, column := range shape.Key {
		sql += sqltext.Quoted(shape.Columns[column].Name)
	}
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

func (t *tables) widen(table string, columns []string) error {
	quoted, present := sqltext.Quoted(table), map[string]bool{}
	err := t.exec("CREATE TABLE IF NOT EXISTS " + quoted + "(_database TEXT, _key, PRIMARY KEY (_database, _key)) WITHOUT ROWID")
	if err == nil {
		err = t.query("PRAGMA table_info("+quoted+")", func(row []driver.Value) { present[sqltext.Upper(row[1].(string))] = true })
	}
	for _, column := range columns {
		if folded := sqltext.Upper(column); err == nil && !present[folded] {
			present[folded], err = true, t.exec("ALTER TABLE "+quoted+" ADD "+sqltext.Quoted(column))
		}
	}
	return err
}

// retire drops what only one layout had, once no database has that.
func (t *tables) retire(id string, l layout) error {
	inUse := false
	err := t.query("SELECT 1 FROM "+placesTable+" WHERE schema = ? LIMIT 1", func([]driver.Value) { inUse = true }, id)
	if err != nil || inUse {
		return err
	} else if err := t.exec("DELETE FROM "+schemasTable+" WHERE id = ?", id); err != nil {
		return err
	}
	rest, err := t.layouts("")
	if err != nil {
		return err
	}
	for _, table := range slices.Sorted(maps.Keys(l)) {
		for _, column := range l[table] {
			var keepTable, keepColumn bool
			for _, other := range rest {
				hasTable, hasColumn := other.has(table, column)
				keepTable, keepColumn = keepTable || hasTable, keepColumn || hasColumn
			}
			if !keepTable {
				err = t.exec("DROP TABLE IF EXISTS main." + sqltext.Quoted(table))
			} else if !keepColumn {
				err = t.exec("ALTER TABLE " + sqltext.Quoted(table) + " DROP " + sqltext.Quoted(column))
			}
			if err != nil && t.conn.AutoCommit() { // any other error is of a user's index or view that needs the column
				return err
			}
		}
	}
	return nil
}
