package consumers

import (
	"crypto/sha256"
	"database/sql/driver"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// schemasTable has each layout that some database has, once.
const (
	schemasTable  = "_flotilla_schemas"
	createSchemas = "CREATE TABLE IF NOT EXISTS " + schemasTable + "(id TEXT PRIMARY KEY, tables TEXT NOT NULL);" +
		"CREATE INDEX IF NOT EXISTS " + placesTable + "_by_schema ON " + placesTable + "(schema)"
)

// A layout has the columns of a database's tables, by the names that they have in the mirror.
type layout map[string][]column

// A column is one of a database's, or of the mirror's.
type column struct {
	Name string `json:"name"`
	feed.Type
	// byUser is the definition of one that the mirror's user has added.
	byUser string
}

// isUntyped reports whether its type is not known.
func (c column) isUntyped() bool { return c.Collation == "" }

// UnmarshalJSON also takes a bare name, which is all that release 0.2 has stored.
func (c *column) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &c.Name)
	}
	type plain column
	return json.Unmarshal(text, (*plain)(c))
}

// byName has the names in upper case.
func byName(columns []column) map[string]column {
	named := make(map[string]column, len(columns))
	for _, c := range columns {
		named[sqltext.Upper(c.Name)] = c
	}
	return named
}

// layouts returns those that a query gives, by id.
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

// untyped returns the databases whose layouts are from release 0.2.
func (t *tables) untyped() (map[string]bool, error) {
	all, err := t.layouts("")
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	return names, t.query("SELECT name, schema FROM "+placesTable+" WHERE schema NOT NULL", func(row []driver.Value) {
		for _, columns := range all[row[1].(string)] {
			names[row[0].(string)] = slices.ContainsFunc(columns, column.isUntyped)
			break // since all are alike
		}
	})
}

// layoutOf returns no id, and an empty layout, for a database that is not in the mirror.
func (t *tables) layoutOf(database string) (id string, l layout, _ error) {
	found, err := t.layouts(" WHERE id = (SELECT schema FROM "+placesTable+" WHERE name = ?)", database)
	for id, l := range found {
		return id, l, err
	}
	return "", layout{}, err
}

// relayout gives a database the layout that change makes of a copy of its own. Nil is for one that leaves the mirror.
func (t *tables) relayout(database string, change func(layout) (layout, error)) error {
	formerID, former, err := t.layoutOf(database)
	if err != nil {
		return err
	}
	var id driver.Value
	l, err := change(maps.Clone(former))
	if err == nil && l != nil {
		text, _ := json.Marshal(l) // it has nothing that can fail
		sum := sha256.Sum256(text)
		id = hex.EncodeToString(sum[:16])
		err = t.exec("INSERT OR IGNORE INTO "+schemasTable+" VALUES (?, ?)", id, string(text))
	}
	if err == nil {
		err = t.exec("INSERT INTO "+placesTable+" VALUES (?1, '', '', ?2) ON CONFLICT DO UPDATE SET schema = ?2", database, id)
	}
	if err == nil {
		err = t.retire(formerID, former, l)
	}
	return err
}

// retire drops a layout once no database has it. Its successor may be nil.
func (t *tables) retire(id string, l, successor layout) error {
	dropped, err := t.change("DELETE FROM "+schemasTable+" WHERE id = ?1 AND NOT EXISTS (SELECT 1 FROM "+placesTable+" WHERE schema = ?1)", id)
	for table, columns := range l {
		if dropped > 0 && !slices.Equal(columns, successor[table]) {
			t.markUntidy(table)
		}
	}
	return err
}
