package consumers

import (
	"cmp"
	"database/sql/driver"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A mirror's table has the columns that any database's table of that name has. One has its sources' affinity if they agree,
// and otherwise none, so that no value is ever converted. The same goes for its collation.
//
// A job that needs more columns, or fewer types, makes that change before it writes. The opposite can wait: see tidy.go.

const (
	firstColumns = "(_database TEXT, _key, "
	// maxColumns is what SQLite leaves for the sources'.
	maxColumns = 2000 - 2
	// rebuiltTable holds a table's rows while that is made anew.
	rebuiltTable = "_flotilla_rebuilt"
	// To copy fewRows is quicker than to have SQLite read a large schema again.
	fewRows = 100
	binary  = "BINARY"
)

// affinityOf follows SQLite's rules, but does not tell INTEGER from NUMERIC, which store and compare alike.
func affinityOf(declared string) string {
	has := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(sqltext.Upper(declared), part) })
	}
	switch {
	case has("INT"):
		return "NUMERIC"
	case has("CHAR", "CLOB", "TEXT"):
		return "TEXT"
	case declared == "" || has("BLOB"):
		return ""
	case has("REAL", "FLOA", "DOUB"):
		return "REAL"
	}
	return "NUMERIC"
}

// shared returns what two types agree on.
func shared(a, b feed.Type) feed.Type {
	if affinityOf(a.Declared) != affinityOf(b.Declared) {
		a.Declared = ""
	} else if !sqltext.SameName(a.Declared, b.Declared) {
		a.Declared = affinityOf(a.Declared)
	}
	if a.Collation != b.Collation {
		a.Collation = binary
	}
	return a
}

// actAlike reports whether no query could tell two types apart.
func actAlike(a, b feed.Type) bool {
	return affinityOf(a.Declared) == affinityOf(b.Declared) && cmp.Or(a.Collation, binary) == cmp.Or(b.Collation, binary)
}

var plainType = regexp.MustCompile(`^[\w (),]{1,64}$`)

// definition is the inverse of parseColumn.
func (c column) definition() string {
	if c.byUser != "" {
		return c.byUser
	}
	sql := sqltext.Quoted(c.Name)
	if !plainType.MatchString(c.Declared) {
		c.Declared = affinityOf(c.Declared)
	}
	if c.Declared != "" {
		sql += " " + sqltext.Quoted(c.Declared)
	}
	if cmp.Or(c.Collation, binary) != binary {
		sql += " COLLATE " + sqltext.Quoted(c.Collation)
	}
	return sql
}

func parseColumn(definition string) column {
	w := sqltext.Words(definition)
	c := column{Name: w.Name(), Type: feed.Type{Collation: binary}}
	for len(w) > 0 {
		if w.Take("COLLATE") {
			c.Collation = w.Name()
		} else {
			c.Declared = w.Name()
		}
	}
	if c.definition() != definition {
		c.byUser = definition
	}
	return c
}

// columnsOf returns those of a table of the mirror, but for the first two.
func (t *tables) columnsOf(table string) (columns []column, exists bool, _ error) {
	err := t.query("SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE AND instr(sql, ?)", func(row []driver.Value) {
		sql := row[0].(string)
		items := sqltext.Items(sql)
		for _, item := range items[2 : len(items)-1] { // the last is the primary key
			columns = append(columns, parseColumn(item.Of(sql)))
		}
		exists = true
	}, table, firstColumns)
	return columns, exists, err
}

// widen makes a table fit for a database's rows, which have these columns.
func (t *tables) widen(database, table string, needed []column) error {
	present, exists, err := t.columnsOf(table)
	if err != nil {
		return err
	} else if !exists {
		return t.define(createTable(table, needed))
	}
	columns, theirs := slices.Clone(present), byName(needed)
	for i, c := range present {
		name := sqltext.Upper(c.Name)
		if other, isNeeded := theirs[name]; isNeeded && c.byUser != "" {
			return fmt.Errorf("its table %.60q has a column %.60q, as you have added to the mirror's; rename that", table, c.Name)
		} else if isNeeded && !actAlike(c.Type, other.Type) {
			columns[i].Type = shared(c.Type, other.Type)
			t.markUntidy(table)
		}
		delete(theirs, name)
	}
	for _, c := range needed {
		if _, isNew := theirs[sqltext.Upper(c.Name)]; isNew {
			columns = append(columns, c)
		}
	}
	if len(columns) > maxColumns {
		live, err := t.makeRoom(database, table, slices.Clone(columns), needed)
		if err != nil {
			return err
		}
		isLive := byName(live)
		for i := 0; len(columns) > maxColumns; i++ { // the last, which is new, takes the place of a dead one
			if _, kept := isLive[sqltext.Upper(columns[i].Name)]; !kept {
				columns[i], columns = columns[len(columns)-1], columns[:len(columns)-1]
			}
		}
	}
	defer func(began time.Time) { t.widening.Add(int64(time.Since(began))) }(time.Now())
	return t.redefine(table, present, columns)
}

// loosen takes away at once all the types that some migrations will, since each time may cost a pass over the table.
func (t *tables) loosen(database string, commits []commit) error {
	types := map[string]map[string]feed.Type{} // by table, and by column in upper case
	for _, c := range commits {
		for _, a := range c.altered {
			if types[a.table] == nil {
				types[a.table] = map[string]feed.Type{}
			}
			for _, altered := range a.columns {
				name := sqltext.Upper(columnName(altered.Name))
				types[a.table][name] = shared(cmp.Or(types[a.table][name], altered.Type), altered.Type)
			}
		}
	}
	for table, theirs := range types {
		present, _, err := t.columnsOf(table)
		var needed []column
		for _, c := range present {
			if other, isNeeded := theirs[sqltext.Upper(c.Name)]; isNeeded && !actAlike(c.Type, other) {
				needed = append(needed, column{Name: c.Name, Type: other})
			}
		}
		if err == nil && len(needed) > 0 {
			err = t.widen(database, table, needed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errEvicted = errors.New("it has had to make way for the columns of others")

// makeRoom returns no more than maxColumns of a table's. It leaves out those that nobody needs, and then evicts the database
// that has the most to itself, unless that is the one which asks. So no tenant keeps another from adding a column.
func (t *tables) makeRoom(database, table string, columns, needed []column) ([]column, error) {
	for wanted := byName(needed); ; {
		all, err := t.layouts("")
		if err != nil {
			return nil, err
		}
		users := map[string][]string{} // up to two others of each column's, by its name in upper case
		err = t.query("SELECT min(name), max(name), schema FROM "+placesTable+" WHERE schema NOT NULL AND name != ? GROUP BY schema", func(row []driver.Value) {
			for name, theirs := range all[row[2].(string)] {
				for i := 0; i < len(theirs) && sqltext.SameName(name, table); i++ {
					c := sqltext.Upper(theirs[i].Name)
					users[c] = slices.Compact(append(users[c][:min(len(users[c]), 2)], row[0].(string), row[1].(string)))
				}
			}
		}, database)
		own := map[string]int{}
		columns = slices.DeleteFunc(columns, func(c column) bool {
			_, isWanted := wanted[sqltext.Upper(c.Name)]
			others := users[sqltext.Upper(c.Name)]
			if isWanted {
				others = slices.Compact(append(others, database))
			}
			if len(others) == 1 {
				own[others[0]]++
			}
			return len(others) == 0 && c.byUser == ""
		})
		if err != nil || len(columns) <= maxColumns {
			return columns, err
		}
		widest := database
		for name, count := range own {
			if count > own[widest] {
				widest = name
			}
		}
		if widest == database {
			return nil, fmt.Errorf("the mirror's table %.60q would have over 2,000 columns, of which %d are this database's alone; "+
				"give it a mirror of its own, through a token that has --match", table, own[database])
		} else if err := cmp.Or(t.replace(widest, nil, false, nil), t.putPlace(widest, place{version: versionUnsure})); err != nil {
			return nil, err
		}
		t.evicted(widest)
	}
}
