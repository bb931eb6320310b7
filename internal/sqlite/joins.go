package sqlite

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// SQLite does not show the authorizer the columns that USING or NATURAL compares, and a FULL JOIN returns. Such a
// join names its tables in its own text: behind a view or a subquery, their columns are read in the ordinary way.
// So SQL that joins by name may not name a table with a hidden or private column. If a view or a trigger does, it
// is barred, and so is whatever names a view that is.

const joinRefusal = "%.60s leads to a join with USING or NATURAL of a table that can hold deleted rows; join that with ON"

// mentions returns the words of some SQL, without their quotes, that pass a test.
func mentions(sql []byte, test func(name string) bool) (names []string) {
	for w := sqltext.Words(sql); len(w) > 0; {
		if name := w.Name(); test(name) {
			names = append(names, sqltext.Upper(name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// joinedByName returns the tables that SQL may join by name, and that by their own names may have hidden columns.
func joinedByName(sql []byte) []string {
	for w := sqltext.Words(sql); len(w) > 0; {
		if using := w.Take("USING"); using && w.TakeByte('(') || w.Take("NATURAL") {
			return mentions(sql, func(name string) bool { return mayBeHidden(name, "") || sqltext.SameName(name, privateTable) })
		} else if !using {
			w.Next()
		}
	}
	return nil
}

// hiddenAmong returns one of the tables that has a hidden or private column, or "".
func hiddenAmong(c *Conn, tables []string) (string, error) {
	for _, table := range tables {
		if shadow, err := c.Schema().IsShadow(table); err != nil || shadow || sqltext.SameName(table, privateTable) {
			return table, err
		}
	}
	return "", nil
}

// storedJoins spares nearly every database the search for what is barred.
type storedJoins struct {
	// known says that the schema has been looked at. suspected is never cleared, since a rollback may undo a DROP.
	known, suspected bool
}

// note is given each statement that may change the schema.
func (s *storedJoins) note(sql []byte) {
	w := sqltext.Words(sql)
	s.known = s.known && !w.Take("ALTER") // which can rename a table in a view
	s.suspected = s.suspected || joinedByName(sql) != nil
}

func (s *storedJoins) learn(c *Conn) error {
	if s.known || s.suspected {
		return nil
	}
	const query = "SELECT sql FROM sqlite_schema WHERE lower(type) IN ('view', 'trigger')"
	err := c.privileged(query, func(row *Stmt) { s.suspected = s.suspected || joinedByName(row.Column(0).Bytes) != nil })
	s.known = err == nil
	return err
}

// barred returns the names, in upper case, of the objects that may not be used.
func barred(c *Conn) (tables, triggers map[string]bool, _ error) {
	objects, err := c.Schema().Objects()
	if err != nil {
		return nil, nil, err
	}
	var found []schema.Object
	users := map[string][]schema.Object{}
	for _, o := range objects {
		if o.Type != "view" && o.Type != "trigger" {
			continue
		}
		if table, err := hiddenAmong(c, joinedByName([]byte(o.SQL))); err != nil {
			return nil, nil, err
		} else if table != "" {
			found = append(found, o)
		}
		for _, name := range mentions([]byte(o.SQL), func(string) bool { return true }) {
			users[name] = append(users[name], o)
		}
	}
	if slices.ContainsFunc(found, func(o schema.Object) bool { return o.Type == "view" }) {
		for _, o := range objects { // each module has its own way to spell the view that has its content
			if w := sqltext.Words(o.SQL); w.Take("CREATE") && w.Take("VIRTUAL") && strings.Contains(o.SQL, "=") {
				found = append(found, o)
			}
		}
	}
	tables, triggers = map[string]bool{}, map[string]bool{}
	for ; len(found) > 0; found = found[1:] {
		if name := sqltext.Upper(found[0].Name); found[0].Type == "trigger" {
			triggers[name] = true
		} else if !tables[name] {
			tables[name], found = true, append(found, users[name]...)
		}
	}
	return tables, triggers, nil
}

// checkJoins fails if a statement that has just been compiled could read a hidden column unseen.
func checkJoins(c *Conn, sql []byte) error {
	seen, stored, w := c.guard.sighting, &c.guard.joins, sqltext.Words(sql)
	defer func() { c.guard.sighting = seen }()
	drops := w.Take("DROP") // it reads nothing, but a foreign key's action may fire a trigger
	if c.guard.private || !drops && !slices.ContainsFunc(reading, w.Take) {
		return nil
	}
	culprit, err := hiddenAmong(c, joinedByName(sql))
	if err == nil {
		err = stored.learn(c)
	}
	if err == nil && stored.suspected {
		var tables, triggers map[string]bool
		tables, triggers, err = barred(c)
		for _, name := range mentions(sql, func(name string) bool { return !drops && tables[sqltext.Upper(name)] }) {
			culprit = sqltext.Quoted(name)
		}
		for name := range seen.within {
			if triggers[sqltext.Upper(name)] {
				culprit = sqltext.Quoted(name)
			}
		}
	}
	if err == nil && culprit != "" {
		err = result.Refused(fmt.Sprintf(joinRefusal, culprit))
	}
	return err
}

// reading are the first words of the statements that can return or store what they read.
var reading = strings.Fields("SELECT INSERT UPDATE DELETE WITH VALUES REPLACE CREATE")
