package migrate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An application that made a database's tables may have run the files too, and left no record. If they look it, then until the
// operator states that past, a file must leave the rows as it has found them. A column that the database did not come with ends this too:
// the application cannot have got that far. See journal/decisions/migrations-by-effect.md.

const (
	// listColumns has TABLE.COLUMN for each that listTables has.
	listColumns = `SELECT upper(t.name) AS owner, upper(t.name || '.' || c.name) AS name
		FROM (` + listTables + ` AND rootpage > 0) AS t, pragma_table_info(t.name) AS c`
	// noteColumns fills doubtTable with those that the database came with.
	noteColumns = `INSERT INTO ` + doubtTable + ` SELECT name FROM (` + listColumns + `)`
	isInDoubt   = `SELECT 1 FROM ` + doubtTable
)

// lacksProof returns a query with a row if a database is in doubt, and has no new column but those that may be fleeting.
func lacksProof(fleeting []string) string {
	list := strings.Join(fleeting, ",")
	return isInDoubt + ` WHERE NOT EXISTS (SELECT 1 FROM (` + listColumns + `)
		WHERE name NOT IN ` + doubtTable + ` AND name NOT IN (` + list + `) AND owner NOT IN (` + list + `))`
}

// byItsApplication follows leftAlone in the refusal of such a database.
const byItsApplication = " or its application may have migrated it"

// MadeByItsApplication reports whether the database would be left alone for that reason.
func (o Outcome) MadeByItsApplication() bool {
	return strings.HasPrefix(o.Error, leftAlone+byItsApplication)
}

func errChangesOwnRows(what string) error {
	return refusal(fmt.Sprintf("%s%s with these files: it had tables and no record, and %s%s", leftAlone, byItsApplication, what, adoptionAdvice))
}

// MayChangeRows reports whether any of the files has a statement that could.
func MayChangeRows(files []Migration) bool {
	return slices.ContainsFunc(files, func(m Migration) bool { return m.read(parse).mayChangeRows() })
}

func (s script) effects() (all []effect) {
	for _, sql := range s.statements() {
		all = append(all, effectOf(sql))
	}
	return all
}

func (s script) mayChangeRows() bool {
	return slices.ContainsFunc(s.effects(), func(e effect) bool { return e.changesRows() || e.takesAway() })
}

// mayBeHistoryOf reports whether h makes one of a database's tables, or begins with a file that is written to run
// again and again, as one is that nothing keeps a record of. Other files only build on the tables.
func (h history) mayBeHistoryOf(tables []string) bool {
	makesOne := func(e effect) bool {
		isOne := func(table string) bool { return sqltext.SameName(table, e.object) }
		return e.table && e.column == "" && (e.action == makes || e.action == renames) && slices.ContainsFunc(tables, isOne)
	}
	isRepeatable := func(sql string) bool {
		return slices.ContainsFunc([]string{"EXISTS", "IGNORE", "CONFLICT", "REPLACE"}, func(k string) bool { return sqltext.HasKeyword(sql, k) })
	}
	return len(h) > 0 && slices.ContainsFunc(h[0].statements(), isRepeatable) ||
		slices.ContainsFunc(h, func(r record) bool { return slices.ContainsFunc(r.effects(), makesOne) })
}

// checkOwnTables refuses h for a database whose history it may be, where a run of its files could not tell.
// comparesRows says that every node can.
func (h history) checkOwnTables(comparesRows bool) error {
	if h[0].follows != "" && h[0].follows != NoMigration {
		return refusal(fmt.Sprintf("%s%s: it has tables, but no record of %s, up to which %s replaces migrations. "+
			"Make the changes that it lacks by hand, and then use 'flotilla migrate --applied-through none'",
			leftAlone, byItsApplication, h[0].follows, h[0].name))
	}
	for _, r := range h {
		if uncompared := !comparesRows || len(r.earlier.statements) > 0; uncompared && r.mayChangeRows() {
			return errChangesOwnRows(r.name + " could change its rows")
		}
	}
	return nil
}

// guarded returns a script of h that fails if it changes the rows of a database whose past is in doubt. With startsDoubt,
// it is the first of such a database.
func (h history) guarded(s script, startsDoubt bool) script {
	if startsDoubt {
		s.first = []hrana.Statement{hrana.SQL(markDoubt), hrana.SQL(noteColumns)}
	}
	if !s.mayChangeRows() {
		return s
	}
	// An application's schema may grow from release to release, so what the first file adds proves nothing about that file.
	keep := sqlite.RowCheck{Before: isInDoubt, After: isInDoubt, File: s.name}
	if !startsDoubt {
		keep.After = lacksProof(h[h.index(s.name)+1:].takenAway())
		if !slices.ContainsFunc(s.effects(), effect.takesAway) {
			keep.Before = keep.After
		}
	}
	s.body.KeepsRows = &keep
	return s
}

// takenAway returns the tables and columns that a database may lack because it has had h, as strings in SQL.
func (h history) takenAway() (names []string) {
	for _, r := range h {
		for _, e := range r.effects() {
			name := e.object + "." + e.column
			switch {
			case !e.takesAway():
				continue
			case e.dropsObject():
				name = e.object
			case e.action == renames && e.column == "":
				name = e.was
			case e.action == renames:
				name = e.object + "." + e.was
			}
			names = append(names, "'"+strings.ReplaceAll(sqltext.Upper(name), "'", "''")+"'")
		}
	}
	return names
}
