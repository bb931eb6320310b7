package sqlite

import (
	"crypto/rand"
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
//
// Nor is the authorizer told which virtual table has compiled a statement, and each must read its own index. So one that takes its
// content from another's index is barred too. That goes by the schema as it is at each statement, whatever order of names has led to it.

const joinRefusal = "%.60s leads to a table that can hold deleted rows, by a join with USING or NATURAL or as the content " +
	"of a full-text table; join it with ON, or drop the full-text table"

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

// afterTables are words that no list of tables goes on after. SQLite takes none of them for a name.
var afterTables = strings.Fields("SELECT VALUES WHERE GROUP ORDER LIMIT SET")

// joinable is like mentions, for the words that stand where a table of a join can.
func joinable(sql []byte, test func(name string) bool) (names []string) {
	table, listing := false, []bool{false} // for each open parenthesis, whether a comma leads to a table
	for w := sqltext.Words(sql); len(w) > 0; {
		switch depth := len(listing) - 1; {
		case w.Take("FROM") || w.Take("JOIN"):
			table, listing[depth] = true, true
		case slices.ContainsFunc(afterTables, w.Take):
			table, listing[depth] = false, false
		case w.TakeByte('('):
			listing = append(listing, table)
		case w.TakeByte(')'):
			table, listing = false, listing[:max(depth, 1)]
		case w.TakeByte(',') || w.TakeByte('.'):
			table = listing[depth]
		default:
			if name := w.Name(); table && test(name) {
				names = append(names, sqltext.Upper(name))
			}
			table = false
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// joinedByName returns the tables that SQL may join by name, and that by their own names may have hidden columns.
func joinedByName(sql []byte) []string {
	for w := sqltext.Words(sql); len(w) > 0; {
		if using := w.Take("USING"); using && w.TakeByte('(') || w.Take("NATURAL") {
			return joinable(sql, func(name string) bool { return mayBeHidden(name, "") || isPrivate(name) })
		} else if !using {
			w.Next()
		}
	}
	return nil
}

// readUnseen returns the tables that a definition may read unknown to the authorizer, and that by their own names may have hidden columns.
func readUnseen(sql []byte) []string {
	if w := sqltext.Words(sql); w.Take("CREATE") && w.Take("VIRTUAL") {
		return slices.DeleteFunc(schema.OptionValues(string(sql)), func(name string) bool { return !mayBeHidden(name, "") })
	}
	return joinedByName(sql)
}

// hiddenAmong returns one of the tables that has a hidden or private column, or "".
func hiddenAmong(c *Conn, tables []string) (string, error) {
	for _, table := range tables {
		if shadow, err := c.Schema().IsShadow(table); err != nil || shadow || isPrivate(table) {
			return table, err
		}
	}
	return "", nil
}

// areCommon reports whether a statement means only common table expressions of its own by the hidden tables that it may
// join. Only SQLite knows their scope, so it is given the statement with other names in their place, which no table has.
func areCommon(c *Conn, sql []byte) bool {
	if w := sqltext.Words(sql); w.Take("CREATE") && !w.Take("TABLE") {
		return false // SQLite would not look for its tables until it is used
	}
	others := map[string]string{}
	for _, name := range joinedByName(sql) {
		if hidden, err := hiddenAmong(c, []string{name}); err != nil {
			return false
		} else if hidden != "" {
			others[name] = " [" + rand.Text() + "] "
		}
	}
	var renamed []byte
	for w := sqltext.Words(sql); len(w) > 0; {
		from := w
		if other, found := others[sqltext.Upper(w.Name())]; found {
			renamed = append(renamed, other...)
		} else {
			renamed = append(renamed, from[:len(from)-len(w)]...)
		}
	}
	return checked{c}.Compile(string(renamed)) == nil
}

// storedJoins spares nearly every database the search for what is barred.
type storedJoins struct {
	// known says that the schema has been looked at. suspected is never cleared, since a rollback may undo a DROP.
	known, suspected bool
	// harmless says that nothing is barred in the schema of this version. Once something may have been, that is
	// never relied on: a rollback may return to any schema, which is why each is searched before it changes.
	harmless, everBarred bool
	version              int64
}

// search is barred, unless that is known to find nothing.
func (s *storedJoins) search(c *Conn) (tables, triggers map[string]bool, err error) {
	defer func() { s.everBarred = s.everBarred || len(tables)+len(triggers) > 0 }()
	if err := s.learn(c); err != nil || !s.suspected {
		return nil, nil, err
	}
	version, err := c.number("PRAGMA schema_version")
	if err != nil || s.harmless && !s.everBarred && version == s.version {
		return nil, nil, err
	}
	tables, triggers, err = barred(c)
	s.harmless, s.version = err == nil && len(tables)+len(triggers) == 0, version
	return tables, triggers, err
}

// beforeAlter does the search that checkJoins does before the other changes of the schema.
func (s *storedJoins) beforeAlter(c *Conn) {
	_, _, err := s.search(c)
	s.harmless, s.everBarred = false, s.everBarred || err != nil
}

// note is given each statement that may change the schema.
func (s *storedJoins) note(sql []byte) {
	w := sqltext.Words(sql)
	s.known = s.known && !w.Take("ALTER") // which can rename a table in a view
	s.suspected, s.harmless = s.suspected || len(readUnseen(sql)) > 0, false
}

func (s *storedJoins) learn(c *Conn) error {
	if s.known || s.suspected {
		return nil
	}
	const query = "SELECT sql FROM sqlite_schema WHERE lower(type) NOT IN ('table', 'index') OR NOT coalesce(rootpage > 0, 0)"
	err := c.privileged(query, func(row *Stmt) { s.suspected = s.suspected || len(readUnseen(row.Column(0).Bytes)) > 0 })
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
		var used []string
		switch {
		case o.Module() != "":
			used = schema.OptionValues(o.SQL)
		case o.Type == "view" || o.Type == "trigger":
			used = mentions([]byte(o.SQL), func(string) bool { return true })
		default:
			continue
		}
		if table, err := hiddenAmong(c, readUnseen([]byte(o.SQL))); err != nil {
			return nil, nil, err
		} else if table != "" {
			found = append(found, o)
		}
		for _, name := range used {
			users[sqltext.Upper(name)] = append(users[sqltext.Upper(name)], o)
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
	if err == nil && culprit != "" && areCommon(c, sql) {
		culprit = ""
	}
	if err == nil {
		var tables, triggers map[string]bool
		tables, triggers, err = stored.search(c)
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
