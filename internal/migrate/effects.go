package migrate

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An action is what a statement does to one object.
type action int

const (
	makes action = iota + 1
	removes
	renames
	inserts
	updates
	deletes
	replaces // inserts, and may overwrite any column
	numbers  // sets user_version or application_id
)

// An effect is what a statement does by its grammar, without what its triggers add. Its names are in upper case.
type effect struct {
	action action // zero if it changes nothing that lasts
	object string // a table, index, view, trigger or PRAGMA
	table  bool   // the object is one
	column string // of that table, if the action is on a column
	was    string // the name before a rename; object or column has the new one
	// columns are those that an UPDATE sets, or that a CREATE TABLE names. One that takes all of another's has "*".
	columns     []string
	conditional bool // it has IF EXISTS or IF NOT EXISTS
	everyRow    bool // an UPDATE has no WHERE
}

func (e effect) changesRows() bool { return e.action >= inserts && e.action <= replaces }

// takesAway reports whether a table or a column loses its name.
func (e effect) takesAway() bool { return e.table && (e.action == removes || e.action == renames) }

func effectOf(sql string) effect {
	w := sqltext.Words(sqltext.SkipEmpty([]byte(sql)))
	if w.Take("WITH") {
		skipTo(&w, "INSERT", "REPLACE", "UPDATE", "DELETE", "SELECT", "VALUES")
	}
	switch {
	case w.Take("CREATE"):
		return creation(w)
	case w.Take("DROP"):
		return definition(&w, removes)
	case w.Take("ALTER") && w.Take("TABLE"):
		return alteration(w)
	case w.Take("INSERT"):
		action := inserts
		if takeConflictClause(&w) || sqltext.HasKeyword(string(w), "UPDATE") {
			action = replaces
		}
		return rowsOf(&w, action, "INTO")
	case w.Take("REPLACE"):
		return rowsOf(&w, replaces, "INTO")
	case w.Take("DELETE"):
		return rowsOf(&w, deletes, "FROM")
	case w.Take("UPDATE"):
		return update(w)
	case w.Take("PRAGMA"):
		if name := sqltext.Upper(w.Table()); (name == "USER_VERSION" || name == "APPLICATION_ID") && !w.Ended() {
			return effect{action: numbers, object: "PRAGMA " + name}
		}
	}
	return effect{}
}

// skipTo stops at the first of some keywords that no parentheses enclose, and reports whether there is one.
func skipTo(w *sqltext.Words, keywords ...string) bool {
	for !w.Ended() {
		if slices.ContainsFunc(keywords, func(keyword string) bool { rest := *w; return rest.Take(keyword) }) {
			return true
		}
		for inside := w.Next()[0] == '('; inside; inside = !w.Ended() && w.Next()[0] == ',' {
			w.Item(len(*w))
		}
	}
	return false
}

// takeConflictClause reports whether that is OR REPLACE.
func takeConflictClause(w *sqltext.Words) bool {
	return w.Take("OR") && sqltext.SameName(w.Name(), "REPLACE")
}

func rowsOf(w *sqltext.Words, a action, preposition string) effect {
	w.Take(preposition)
	return effect{action: a, object: sqltext.Upper(w.Table()), table: true}
}

// definition reads from the kind of an object to its name.
func definition(w *sqltext.Words, a action) effect {
	isTable := sqltext.SameName(w.Name(), "TABLE")
	conditional := w.Take("IF")
	if conditional {
		w.Take("NOT")
		w.Take("EXISTS")
	}
	return effect{action: a, object: sqltext.Upper(w.Table()), table: isTable, conditional: conditional}
}

func creation(w sqltext.Words) effect {
	if w.Take("TEMP") || w.Take("TEMPORARY") {
		return effect{}
	}
	skipTo(&w, "TABLE", "INDEX", "VIEW", "TRIGGER")
	e := definition(&w, makes)
	switch {
	case !e.table:
	case w.Take("AS"):
		for !w.Ended() {
			e.columns = append(e.columns, sqltext.Upper(w.Name()))
		}
	default:
		list := string(w)
		for _, item := range sqltext.Items(list) {
			column := sqltext.Words(list[item.From:item.To])
			e.columns = append(e.columns, sqltext.Upper(column.Name()))
		}
	}
	return e
}

func alteration(w sqltext.Words) effect {
	e := effect{object: sqltext.Upper(w.Table()), table: true}
	column := func() string {
		w.Take("COLUMN")
		return sqltext.Upper(w.Name())
	}
	switch {
	case w.Take("ADD"):
		e.action, e.column = makes, column()
	case w.Take("DROP"):
		e.action, e.column = removes, column()
	case w.Take("ALTER"): // which may convert its values
		e.action, e.columns, e.everyRow = updates, []string{column()}, true
	case !w.Take("RENAME"):
	case w.Take("TO"):
		e.action, e.was, e.object = renames, e.object, sqltext.Upper(w.Name())
	default:
		e.action, e.was = renames, column()
		w.Take("TO")
		e.column = sqltext.Upper(w.Name())
	}
	return e
}

func update(w sqltext.Words) effect {
	takeConflictClause(&w)
	e := effect{action: updates, object: sqltext.Upper(w.Table()), table: true}
	skipTo(&w, "SET")
	rest := w
	e.everyRow = !skipTo(&rest, "WHERE")
	for more := w.Take("SET"); more; more = w.TakeByte(',') {
		for !w.Ended() && !w.TakeByte('=') { // one column, or several in parentheses
			if name := w.Name(); name != "(" && name != "," && name != ")" {
				e.columns = append(e.columns, sqltext.Upper(name))
			}
		}
		w.Item(len(w))
	}
	return e
}
